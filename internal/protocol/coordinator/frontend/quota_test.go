package frontend

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/protocol/publish"
)

var midnight = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func whatIf(key string) *pb.SubmitRunRequest {
	return &pb.SubmitRunRequest{Key: key, WhatIf: true, Deadline: durationpb.New(time.Minute)}
}

// withQuota returns a dispatcher's frontend, and that of an operator who has a quota for an hour.
func withQuota(t *testing.T, most uint32, now *time.Time) (dispatcher, operator Frontend) {
	d := loadedFrontend(t)
	d.Clock = clock.Alone(func() time.Time { return *now })
	grid, _ := d.Grid(t.Context())
	if err := d.SetQuota(t.Context(), &pb.Quota{Area: grid.Areas[0], Most: most, Per: durationpb.New(time.Hour)}); err != nil {
		t.Fatal(err)
	}
	return d, d.For(grid.Areas[0])
}

func TestAQuotaCountsEachWhatIfOnceAndComesBackWithTime(t *testing.T) {
	now := midnight
	d, operator := withQuota(t, 2, &now)
	for _, step := range []struct {
		minute time.Duration
		key    string
		want   error
	}{{0, "a", nil}, {1, "a", nil}, {30, "b", nil}, {31, "c", publish.ErrNoRoom}, {32, "b", nil}, {60, "c", nil}, {61, "d", publish.ErrNoRoom}} {
		now = midnight.Add(step.minute * time.Minute)
		if _, err := operator.Submit(t.Context(), whatIf(step.key)); !errors.Is(err, step.want) {
			t.Fatalf("%+v: got %v", step, err)
		}
	}
	if log, _ := audit.List(t.Context(), d.Ledger.Store, &pb.ListAuditRequest{}); len(log.Entries) != 5 {
		t.Errorf("want the grid, the quota and three what-ifs, got %v", log)
	}
}

func TestAWhatIfThatIsHeldUpCannotPassTheQuota(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		for pause := 1; pause < 12; pause++ {
			d, operator := withQuota(t, 1, new(midnight))
			slow, calls, taken := operator, 0, false
			slow.Ledger.Store = &heldUp{d.Ledger.Store, func(wrote bool) bool {
				if calls++; wrote || calls < pause {
					return wrote
				}
				if taken = true; withdrawn {
					_ = d.SetQuota(t.Context(), &pb.Quota{Area: operator.operator})
				} else {
					_, _ = operator.Submit(t.Context(), whatIf("quick"))
				}
				return true
			}}
			if _, err := slow.Submit(t.Context(), whatIf("slow")); taken == (err == nil) {
				t.Errorf("withdrawn %v, pause %d: got %v", withdrawn, pause, err)
			}
		}
	}
}

func TestAnOperatorCanNeitherTakeNorCancelAnothersRun(t *testing.T) {
	d, operator := withQuota(t, 5, new(midnight))
	own, _ := operator.Submit(t.Context(), whatIf("monday"))
	others, _ := d.Submit(t.Context(), whatIf("monday"))
	again, _ := operator.Submit(t.Context(), whatIf(own.Request.Key))
	if own.Id == others.Id || again.Id != own.Id {
		t.Fatalf("got runs %s, %s and %s", own.Id, others.Id, again.Id)
	}
	if _, err := operator.Cancel(t.Context(), others.Id); !errors.Is(err, publish.ErrNotAllowed) {
		t.Errorf("got %v", err)
	}
	if run, err := operator.Cancel(t.Context(), own.Id); run.GetRefusal() != pb.Run_REFUSAL_CANCELLED {
		t.Errorf("got %v, %v", run, err)
	}
}
