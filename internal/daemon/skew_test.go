package daemon_test

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"tieline/internal/coordinator"
	"tieline/internal/daemon"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/identity"
	"tieline/internal/identity/identitytest"
	"tieline/internal/replica/replicatest"
)

// tests/deploy has builds of neighbouring protocols work together.
func TestABuildTwoProtocolsAwayIsTurnedAwayAndToldWhy(t *testing.T) {
	t.Parallel()
	authorities := identitytest.New(t, "north")
	node := replicatest.Coordinator(t, authorities, 1)[0].Node
	served := make(chan error)
	go func() { served <- daemon.Serve(t.Context(), node, coordinator.ADMM, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { <-served })

	for url, caller := range map[string]identity.Identity{
		node.Self().API + api.BorderServiceInquireProcedure: {Area: "north", Role: identity.Gateway, Name: "g"},
		node.Self().Peer + "/tieline/report":                node.Credentials.Self,
	} {
		client := authorities.Credentials(caller).HTTPClient("")
		turnedAway := func(protocol string) bool {
			for range 600 {
				request, _ := http.NewRequest(http.MethodPost, "https://"+url, strings.NewReader("{}"))
				request.Header = http.Header{"Tieline-Protocol": {protocol}, "Content-Type": {"application/json"}}
				if response, err := client.Do(request); err == nil {
					defer response.Body.Close()
					body, _ := io.ReadAll(response.Body)
					return strings.Contains(string(body), "upgrade one protocol at a time")
				}
				time.Sleep(100 * time.Millisecond)
			}
			t.Fatal("the replica never answered")
			return false
		}
		if turnedAway("2") || !turnedAway("3") {
			t.Errorf("%s should admit protocol 2 and not 3", url)
		}
	}
}
