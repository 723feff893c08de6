package daemon_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

func TestAReplicaWithAWrongClockStampsNothingHandsOverAndSaysSo(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, toy.Method(20), 3, toy.Grid("north", "south")), t.Context()
	status := func() *pb.GetStatusResponse {
		return must(call(ctx, c.coordinator, atCoordinator.GetStatus, &pb.GetStatusRequest{}))(t)
	}
	for _, ahead := range []time.Duration{20 * time.Minute, -20 * time.Minute} {
		run, wrong := c.submit(&pb.SubmitRunRequest{Key: ahead.String(), Deadline: fiveMinutes}), status().Leader
		c.clocksAhead.Store([2]string{"", wrong}, ahead)
		replica := c.coordinator.clients[wrong[len(wrong)-1]-'0']

		if _, err := replica.SubmitRun(ctx, &pb.SubmitRunRequest{Deadline: fiveMinutes}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("a replica that is %v ahead took a run: %v", ahead, err)
		}
		if run = c.outcome(run); run.Outcome != pb.Run_OUTCOME_COMMITTED || time.Since(run.Decided.AsTime()).Abs() > 5*time.Minute {
			t.Errorf("with a leader that is %v ahead, got %v", ahead, run)
		}
		for told := false; !told || status().Leader == wrong; time.Sleep(50 * time.Millisecond) {
			_, err := replica.GetStatus(ctx, &pb.GetStatusRequest{})
			told = err != nil && strings.Contains(err.Error(), "the clock of coordinator-")
			if time.Since(run.Submitted.AsTime()) > 2*time.Minute {
				t.Fatalf("%s is %v ahead and says %v, and the status is %v", wrong, ahead, err, status())
			}
		}
		c.clocksAhead.Clear()
	}
}
