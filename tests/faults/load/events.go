package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// eventDispatchers join the others in a day with events.
var eventDispatchers = []dispatcher{
	{"plain", 3 * time.Second, func(l *Load, _ *rand.Rand, r record.Request) {
		r.Plain, r.FromPeriod = true, 0
		if id := l.insist(record.Submit, r, "").Run.ID; id != "" {
			l.follow(r, id)
		}
	}},
	{"fleeting", 6 * time.Second, (*Load).runFleetingScenario},
	{"tie outages", 12 * time.Second, func(l *Load, random *rand.Rand, _ record.Request) {
		l.overlapOutages(random, record.Outage{Name: Pick(random, l.ties)}, l.changeTie)
	}},
}

// runFleetingScenario deletes a scenario while its run is under way, or just after, and then asks for another.
func (l *Load) runFleetingScenario(random *rand.Rand, r record.Request) {
	r.Scenario = fmt.Sprint(record.Fleeting, l.keys.Add(1))
	aboutScenario := func(op record.Op, send func(context.Context, *testbed.Node) error) {
		l.atAny(record.Coordinator, record.Call{Op: op, Scenario: r.Scenario}, func(ctx context.Context, node *testbed.Node, _ *record.Call) error {
			return send(ctx, node)
		})
	}
	aboutScenario(record.LoadScenario, func(ctx context.Context, node *testbed.Node) error {
		_, err := node.Coordinator.LoadScenario(ctx, &pb.LoadScenarioRequest{Scenario: r.Scenario})
		return err
	})
	id := l.insist(record.Submit, r, "").Run.ID
	Sleep(l.ctx, Between(random, 0, 3*time.Second))
	aboutScenario(record.DeleteScenario, func(ctx context.Context, node *testbed.Node) error {
		_, err := node.Coordinator.DeleteScenario(ctx, &pb.DeleteScenarioRequest{Scenario: r.Scenario})
		return err
	})
	aboutScenario(record.SubmitDeleted, func(ctx context.Context, node *testbed.Node) error {
		_, err := node.Coordinator.SubmitRun(ctx, &pb.SubmitRunRequest{Scenario: r.Scenario, Deadline: durationpb.New(time.Millisecond)})
		return err
	})
	l.follow(r, id)
}

// overlapOutages records two outages of one tie or unit that overlap, and may then end the first.
// Ending the second would bring back an earlier file, which the checker could not tell from the later.
func (l *Load) overlapOutages(random *rand.Rand, outage record.Outage, change func(record.Op, record.Outage)) {
	period := 2 * l.day.Length / time.Duration(l.periods)
	// No earlier pair begins at the same instant, so that ending one of these can mean no other.
	begins := record.Now().Add(Between(random, period, 3*period)).Truncate(time.Millisecond)
	var pair []record.Outage
	for range 2 {
		outage.Span = record.Span{Start: begins, End: begins.Add(period)}
		change(record.BeginOutage, outage)
		pair, begins = append(pair, outage), begins.Add(period*3/4)
	}
	if random.IntN(2) == 0 {
		change(record.EndOutage, pair[0])
	}
}

func (l *Load) changeTie(op record.Op, outage record.Outage) {
	outages := []*pb.TieOutage{{Tie: outage.Name, From: timestamppb.New(outage.Start), Until: timestamppb.New(outage.End)}}
	request := &pb.ChangeTieOutagesRequest{Add: outages}
	if op == record.EndOutage {
		request = &pb.ChangeTieOutagesRequest{Remove: outages}
	}
	l.atAny(record.Coordinator, record.Call{Op: op, Outage: outage}, func(ctx context.Context, node *testbed.Node, _ *record.Call) error {
		_, err := node.Coordinator.ChangeTieOutages(ctx, request)
		return err
	})
}

// changeUnit uses the command line, and repeats the command while its outcome is unknown.
func (l *Load) changeUnit(op record.Op, outage record.Outage) {
	args := []string{"outage", outage.Name, "--dir", l.cluster.Party(outage.Area), "--from", outage.Start.UTC().Format(time.RFC3339Nano)}
	if op == record.EndOutage {
		args = append(args, "--over")
	} else {
		args = append(args, "--until", outage.End.UTC().Format(time.RFC3339Nano))
	}
	for l.perform(record.Call{Op: op, Outage: outage}, patience, func(ctx context.Context, _ *record.Call) error {
		_, err := exec.CommandContext(ctx, "tieline", args...).Output()
		return err
	}).Code == record.ExitUnknown {
	}
}

// smallestRunningUnit is one whose outage shows in a plan, and that the area can do without.
func smallestRunningUnit(file map[string]any) (smallest string) {
	smallestMW := 0.0
	for name, fields := range file["thermal_generators"].(map[string]any) {
		unit := fields.(map[string]any)
		mw := unit["power_output_maximum"].(float64)
		if unit["unit_on_t0"] == 1.0 && (smallest == "" || mw < smallestMW || mw == smallestMW && name < smallest) {
			smallest, smallestMW = name, mw
		}
	}
	return smallest
}
