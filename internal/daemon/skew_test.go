package daemon_test

import (
	"fmt"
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
	"tieline/internal/release"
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
		node.Self().API + api.BorderServiceInquireProcedure:        {Area: "north", Role: identity.Gateway, Name: "g"},
		node.Self().API + api.CoordinatorServiceGetStatusProcedure: {Role: identity.Reader, Name: "r"},
		node.Self().Peer + "/tieline/report":                       node.Credentials.Self,
	} {
		client := authorities.Credentials(caller).HTTPClient("")
		answer := func(protocol ...string) string {
			for range 600 {
				request, _ := http.NewRequest(http.MethodPost, "https://"+url, strings.NewReader("{}"))
				request.Header = http.Header{release.Header: protocol, "Content-Type": {"application/json"}}
				if response, err := client.Do(request); err == nil {
					defer response.Body.Close()
					body, _ := io.ReadAll(response.Body)
					return string(body)
				}
				time.Sleep(100 * time.Millisecond)
			}
			t.Fatal("the replica never answered")
			return ""
		}
		if got := answer(fmt.Sprint(release.Protocol() + 1)); strings.Contains(got, "upgraded") {
			t.Errorf("%s turns the next protocol away: %s", url, got)
		}
		for _, got := range []string{answer(), answer(fmt.Sprint(release.Protocol() - 2))} {
			if !strings.Contains(got, caller.Name+" must be upgraded") {
				t.Errorf("%s tells an old caller %s", url, got)
			}
		}
		if got := answer(fmt.Sprint(release.Protocol() + 2)); !strings.Contains(got, fmt.Sprint("must be upgraded: it has protocol ", release.Protocol())) {
			t.Errorf("%s tells a new caller %s", url, got)
		}
	}
}
