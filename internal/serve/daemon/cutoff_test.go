package daemon_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/testonly/toy"
)

// Each call is made twice, so that the replica has in memory whatever it keeps of the first answer.
func TestAReplicaWithoutAMajorityServesNoReadButItsHealth(t *testing.T) {
	c := startCluster(t, toy.Method(2), 3, toy.Grid("north", "south"))
	c.outcome(c.submit(&pb.SubmitRunRequest{Key: "a", Deadline: fiveMinutes}))
	must(call(t.Context(), c.gateways["north"], atGateway.GetSchedule, &pb.GetScheduleRequest{}))(t)
	callers := []identity.Identity{{Area: "north", Role: identity.Operator, Name: "desk"}, {Role: identity.Reader, Name: "desk"}}
	for _, caller := range callers {
		answered := c.answered(caller, reads())
		if caller.Area != "" && !slices.Contains(answered, api.ExplanationServiceGetExplanationProcedure) {
			t.Fatalf("with a majority, only these were answered: %v", answered)
		}
		for key, stop := range c.stop {
			if key[0] == caller.Area && !strings.HasSuffix(key[1], "-2") {
				stop()
			}
		}
		if alone := c.answered(caller, answered); !slices.Equal(alone, []string{api.ControlRoomServiceGetHealthProcedure}) {
			t.Errorf("%s got answers from %v", caller, alone)
		}
	}
}

func reads() (paths []string) {
	for path, method := range procedures() {
		if name := string(method.Name()); strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List") {
			paths = append(paths, path)
		}
	}
	return paths
}

// answered returns the procedures that the last replica of a caller's group answers, with any of a few requests.
func (c *cluster) answered(caller identity.Identity, procedures []string) (answered []string) {
	client := stamping{c.authorities.Credentials(caller).HTTPClient(caller.Area)}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, procedure := range procedures {
		for _, body := range []string{`{}`, `{"version": 1}`, `{"version": 1, "topic": "TOPIC_DISPATCH"}`} {
			request := must(http.NewRequestWithContext(c.Context(), "POST", "https://"+c.addresses[caller.Area]+procedure, strings.NewReader(body)))(c)
			request.Header.Set("Content-Type", "application/json")
			calls.Go(func() {
				if response, err := client.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
					mu.Lock()
					defer mu.Unlock()
					answered = append(answered, procedure)
				}
			})
		}
	}
	calls.Wait()
	return slices.Compact(slices.Sorted(slices.Values(answered)))
}
