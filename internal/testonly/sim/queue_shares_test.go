package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
)

func TestAFullQueueHasALittleRoomForOtherDispatchers(t *testing.T) {
	for name, newRequest := range map[string]func(time.Duration) *pb.SubmitRunRequest{"what-ifs": whatIf, "publishing runs": dayAhead} {
		t.Run(name, func(t *testing.T) {
			s := newPools(t, 5, 1, time.Second)
			s.limit(frontend.Limits{RunningWhatIfs: 2, QueuedWhatIfs: 6, PublishingRuns: 8})
			var open []*submission
			flood := func(dispatcher string) (accepted int) {
				for err := error(nil); ; accepted++ {
					request := newRequest(time.Minute)
					request.Key = fmt.Sprint(dispatcher, "-", accepted)
					s.do(func() {
						var run *pb.Run
						if run, err = s.frontend(&process{}).Submit(audit.WithCaller(ctx, audit.Caller{Name: dispatcher}), request); err == nil {
							s.promises.reported(run, 0)
							open = append(open, &submission{run: run})
						}
					})
					if errors.Is(err, publish.ErrNoRoom) {
						return accepted
					} else if err != nil || accepted > 100 {
						t.Fatalf("after %d runs: %v", accepted, err)
					}
				}
			}
			eager, second, others := flood("eager"), flood("second"), 0
			for i := range 30 {
				others += flood(fmt.Sprint("other-", i))
			}
			if eager != 8 || second != 1 || second+others != 16 {
				t.Errorf("the first dispatcher got %d places, the second %d, and the others %d", eager, second, others)
			}
			for _, submitted := range open {
				s.do(func() { s.cancel(submitted) })
			}
			s.runFor(time.Minute)
		})
	}
}
