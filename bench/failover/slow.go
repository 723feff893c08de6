package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
)

// lastMoment is how long before its end a slow solve is hit, so that it ends with no leader.
const lastMoment = 500 * time.Millisecond

// measureSlow strikes a leader during each of a slow area's solves, and prints how long it took
// for the solve to be counted. A lost one would take twice the floor.
func measureSlow(ctx context.Context, study, area string, floor time.Duration) error {
	up := []string{fmt.Sprintf("--solve-floor=%s=%g", area, floor.Seconds())}
	return try(ctx, study, up, func(ctx context.Context, t *trial) error {
		fmt.Printf("%-32s %s\n", "leader", "solve counted after")
		since := time.Now()
		for _, row := range []struct {
			name, group string
			death       death
		}{
			{"none dies", area, spared},
			{"coordinator's, killed", record.Coordinator, killed},
			{"its gateway's, killed", area, killed},
			{"coordinator's, frozen", record.Coordinator, frozen},
			{"its gateway's, frozen", area, frozen},
		} {
			leader, solves := t.Leader(ctx, row.group), t.run.GetProgress().GetSolves()[area]
			if leader == nil || t.committed() {
				return errors.New("there is no leader, or the run is over")
			}
			time.Sleep(time.Until(since.Add(floor - lastMoment)))
			row.death(t, leader)
			if err := t.await(ctx, leader, func(p *pb.Progress) bool { return p.GetSolves()[area] > solves }); err != nil {
				return err
			}
			fmt.Printf("%-32s %.2f s\n", row.name, time.Since(since).Seconds())
			since = time.Now()
			t.Resume(leader)
			if err := errors.Join(t.Revive(leader), t.AwaitReady(ctx)); err != nil {
				return err
			}
		}
		return nil
	})
}
