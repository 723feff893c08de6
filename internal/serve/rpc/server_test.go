package rpc

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

func TestAServerBoundsHeadersAndGivesEachPartnerItsOwnBudget(t *testing.T) {
	authorities := identitytest.New(t, "north", "south")
	self := authorities.Credentials(identity.Identity{Role: identity.Coordinator, Name: "c"})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(self.Self, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if partner := partnerOf(r.Context()); partner != nil {
			fmt.Fprintf(w, "%p", partner.budget)
		}
	}), slog.New(slog.DiscardHandler))
	go server.Serve(self.Listener(listener))
	defer server.Close()

	budgetOf := func(area string, role identity.Role, name string, headerBytes int) string {
		request, _ := http.NewRequest("GET", "https://"+listener.Addr().String(), nil)
		request.Header.Set("Padding", strings.Repeat("x", headerBytes))
		response, err := authorities.Credentials(identity.Identity{Area: area, Role: role, Name: name}).HTTPClient("").Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			return "refused"
		}
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	north := budgetOf("north", identity.Gateway, "a", 0)
	if budgetOf("north", identity.Gateway, "b", 0) != north || budgetOf("", identity.Reader, "a", 0) != "" {
		t.Error("a second certificate had another budget, or the replica's own party had one")
	}
	if budgetOf("south", identity.Gateway, "a", 0) == north || budgetOf("north", identity.Operator, "a", 0) == north {
		t.Error("another area, or the area's people, shared the gateways' budget")
	}
	if budgetOf("north", identity.Gateway, "a", 2*MaxHeaderBytes) != "refused" {
		t.Error("a large header was taken")
	}
}
