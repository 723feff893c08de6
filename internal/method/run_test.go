package method

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestACheckpointLosesNothing(t *testing.T) {
	steady, restored := edgy(t), edgy(t)
	restored.watch = func() {
		run, err := Restore(restored.run.Checkpoint())
		if err != nil {
			t.Fatal(err)
		}
		restored.run = run
	}
	steady.agree(200, 190, 15)
	restored.agree(200, 190, 15)

	if !steady.traders["east"].recommitted {
		t.Error("east never recommitted")
	}
	for name, area := range steady.traders {
		if !slices.EqualFunc(area.tasks, restored.traders[name].tasks, func(a, b *pb.Task) bool { return proto.Equal(a, b) }) {
			t.Errorf("%s got other tasks from a run that was restored before every answer", name)
		}
	}
}

func TestAnAreaMayLoseItsStateInAnyRound(t *testing.T) {
	for _, took := range []time.Duration{0, slowCall} {
		steady := newTrial(t, 1)
		steady.traders["east"].takes = each(took)
		steady.play()
		for call := range len(steady.traders["east"].tasks) {
			m := newTrial(t, 1)
			east := m.traders["east"]
			east.takes, east.forgetsAt = each(took), call+1
			m.agree(200, 100, 5)
			if state := east.tasks[call+1].GetFromState(); state != 0 {
				t.Errorf("after a loss in call %d, east is asked to go on from state %d", call, state)
			}
		}
	}
}

func TestReopeningWithdrawsTheAgreementAndFindsAnother(t *testing.T) {
	m := newTrial(t, 1)
	first, _ := m.play()
	m.run.Reopen()
	if agreement, _ := m.run.Outcome(); agreement != nil {
		t.Fatal("the agreement still stands")
	}
	m.agree(200, 100, 2)
	second, _ := m.run.Outcome()
	for name, state := range second.States {
		if state <= first.States[name] {
			t.Errorf("%s is to publish the plan of its old state %d", name, state)
		}
	}
}
