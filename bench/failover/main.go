// Failover measures how long a run stands still when the leader of a group dies.
//
// The pause is the longest time, from the death on, in which the run's round does not advance as
// a client sees it. Progress is published a few times a second, so the row with no fault shows how
// much of that is not the failover's. Run it with `make bench-failover`.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// A death strikes a leader, and returns what brings it back.
type death func(*testbed.Cluster, *testbed.Node) (undo func() error)

func spared(*testbed.Cluster, *testbed.Node) func() error { return func() error { return nil } }

func killed(c *testbed.Cluster, leader *testbed.Node) func() error {
	c.Kill(leader)
	return func() error { return c.Revive(leader) }
}

// frozen is how a machine dies: it closes no connection.
func frozen(c *testbed.Cluster, leader *testbed.Node) func() error {
	c.Pause(leader)
	return func() error { return killed(c, leader)() }
}

func main() {
	repeats := flag.Int("repeats", 10, "runs for each kind of death")
	flag.Parse()
	if err := measure(context.Background(), *repeats); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context, repeats int) error {
	scratch, err := os.MkdirTemp("", "tieline-failover-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	study := filepath.Join(scratch, "study")
	if err := testbed.Tieline("generate", study, "--areas=3", "--generators=6:10", "--periods=8"); err != nil {
		return err
	}
	cluster, err := testbed.Start(testbed.Options{
		Study: study, Dir: filepath.Join(scratch, "cluster"), Up: []string{"--solve-floor=0.1"},
		Daemon: "tielined", Exited: func(exit record.Exit) { log.Print(exit) },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	area := cluster.Groups()[1]
	fmt.Printf("%-28s %13s %13s %13s\n", "leader", "median pause", "worst pause", "median run")
	for _, row := range []struct {
		name, group string
		death       death
	}{
		{"none dies", area, spared},
		{"coordinator's, killed", record.Coordinator, killed},
		{"coordinator's, frozen", record.Coordinator, frozen},
		{"a gateway's, killed", area, killed},
		{"a gateway's, frozen", area, frozen},
	} {
		pauses, totals := make([]float64, repeats), make([]float64, repeats)
		for i := range repeats {
			pause, total, err := oneRun(ctx, cluster, row.group, row.death)
			if err != nil {
				return fmt.Errorf("%s: %w", row.name, err)
			}
			pauses[i], totals[i] = pause.Seconds(), total.Seconds()
		}
		slices.Sort(pauses)
		slices.Sort(totals)
		fmt.Printf("%-28s %11.2f s %11.2f s %11.2f s\n",
			row.name, pauses[repeats/2], pauses[repeats-1], totals[repeats/2])
	}
	return nil
}

func oneRun(
	ctx context.Context, cluster *testbed.Cluster, group string, die death,
) (pause, total time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	if err := cluster.AwaitReady(ctx); err != nil {
		return 0, 0, err
	}
	leader := cluster.Leader(ctx, group)
	if leader == nil {
		return 0, 0, fmt.Errorf("%s has no leader", group)
	}
	witness := cluster.Where(func(n *testbed.Node) bool { return n.Area == "" && n != leader })[0]
	submitted, err := witness.Coordinator.SubmitRun(ctx, &pb.SubmitRunRequest{
		Key: fmt.Sprint(rand.Uint64()), Deadline: durationpb.New(2 * time.Minute),
	})
	if err != nil {
		return 0, 0, err
	}
	run := submitted.Run
	for fatal := 3 + rand.Uint32N(20); run.GetProgress().GetRound() < fatal; {
		if run, err = advance(ctx, witness, run); err != nil {
			return 0, 0, err
		}
	}
	time.Sleep(rand.N(100 * time.Millisecond)) // Not always just after a checkpoint.
	since, undo := time.Now(), die(cluster, leader)
	for run.Outcome != pb.Run_OUTCOME_COMMITTED {
		if run, err = advance(ctx, witness, run); err != nil {
			return 0, 0, err
		}
		pause, since = max(pause, time.Since(since)), time.Now()
	}
	return pause, run.Decided.AsTime().Sub(run.Submitted.AsTime()), undo()
}

// advance polls until the run has reached a later round, or has committed.
func advance(ctx context.Context, witness *testbed.Node, run *pb.Run) (*pb.Run, error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		poll, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		reply, _ := witness.Coordinator.GetRun(poll, &pb.GetRunRequest{Run: run.Id})
		cancel()
		switch now := reply.GetRun(); {
		case now.GetOutcome() == pb.Run_OUTCOME_REFUSED:
			return nil, fmt.Errorf("refused: %s", now.Reason)
		case now.GetOutcome() == pb.Run_OUTCOME_COMMITTED,
			now.GetProgress().GetRound() > run.GetProgress().GetRound():
			return now, nil
		}
	}
	return nil, ctx.Err()
}
