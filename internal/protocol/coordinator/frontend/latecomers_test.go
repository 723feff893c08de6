package frontend

import (
	"context"
	"errors"
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/protocol/publish"
)

func TestALateCopyOfAnOperatorsRejectedWhatIfStartsNoRun(t *testing.T) {
	now := midnight
	_, operator := withQuota(t, 1, &now)
	for _, step := range []struct {
		minute time.Duration
		id     string
		want   error
	}{{0, "a", nil}, {1, "b", publish.ErrNoRoom}, {61, "b", publish.ErrNoRoom}, {62, "c", nil}} {
		now = midnight.Add(step.minute * time.Minute)
		request := whatIf(step.id)
		request.Id = step.id
		if _, err := operator.Submit(t.Context(), request); !errors.Is(err, step.want) {
			t.Fatalf("%+v: got %v", step, err)
		}
	}
}

func TestACancellationKeepsTheRoundThatClientsHaveSeen(t *testing.T) {
	d := loadedFrontend(t)
	run, err := d.Submit(t.Context(), whatIf("a"))
	if err != nil {
		t.Fatal(err)
	}
	slow := d
	slow.Clock = func(ctx context.Context) (clock.Interval, error) { // The cancellation has read the run by now.
		if err := d.Ledger.Save(ctx, run.Id, &records.Checkpoint{}, &pb.Progress{Round: 7}, nil); err != nil {
			t.Error(err)
		}
		return d.Clock(ctx)
	}
	if cancelled, err := slow.Cancel(t.Context(), run.Id); cancelled.GetProgress().GetRound() != 7 {
		t.Errorf("got %v (%v)", cancelled, err)
	}
}

func TestRunsAreListedInTheOrderOfSubmissionAfterTheClocksAreSetBack(t *testing.T) {
	var now time.Time
	d, _ := withQuota(t, 1, &now)
	for _, hour := range []time.Duration{48, 0, 0, 1, 49} {
		now = midnight.Add(hour * time.Hour)
		run, err := d.Submit(t.Context(), whatIf(""))
		if err != nil {
			t.Fatal(err)
		}
		if newest, err := d.Ledger.Runs(t.Context(), "", 1); err != nil || newest[0].Id != run.Id {
			t.Errorf("after %s, the most recent is %v (%v)", run.Id, newest, err)
		}
	}
}
