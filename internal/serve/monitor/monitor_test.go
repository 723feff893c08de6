package monitor_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"tieline/internal/serve/monitor"
)

// stuck is a leader whose state machine takes no event until it is released.
type stuck chan struct{}

func (stuck) Ready(context.Context) error { return nil }
func (s stuck) Gauges(monitor.Gauge)      { <-s }

func TestAStuckLeaderIsUnhealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := make(stuck)
		handler := monitor.Handler(leader, "token")
		health := func() int {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/healthz", nil))
			return response.Code
		}
		whileStuck := health()
		close(leader)
		if afterwards := health(); whileStuck != http.StatusServiceUnavailable || afterwards != http.StatusOK {
			t.Errorf("got %d while stuck and %d afterwards", whileStuck, afterwards)
		}
	})
}
