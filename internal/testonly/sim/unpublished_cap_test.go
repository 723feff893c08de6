package sim

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

func TestAnAreaCanCapTheRunsThatEndWithoutAVersion(t *testing.T) {
	s := newStory(t, 1000)
	capAt := func(limit *pb.WhatIfCap) {
		s.must(func() error {
			_, err := acceptance.CapUnpublished(ctx, s.anyReplica(s.west), limit)
			return err
		})
	}
	solver := s.workersOf(s.west)[0]
	answeredOf := func(probes int) (answered int) {
		for range probes {
			solves, submitted := len(solver.started), s.submit(dayAhead(time.Minute))
			if s.runFor(time.Second); !submitted.done {
				s.do(func() { s.cancel(submitted) })
			}
			s.await(submitted)
			if s.runFor(time.Second); len(solver.started) > solves {
				answered++
			}
		}
		return answered
	}
	if answered := answeredOf(5); answered != 5 {
		t.Fatalf("without a cap, the area answered %d of 5 cancelled runs", answered)
	}
	capAt(&pb.WhatIfCap{Most: 2, Per: durationpb.New(time.Hour)})
	for range 3 {
		if run := s.await(s.submit(dayAhead(10 * time.Minute))); run.GetOutcome() != pb.Run_OUTCOME_COMMITTED {
			t.Fatalf("runs with a version must not count: %v", run)
		}
	}
	if answered := answeredOf(10); answered != 2 {
		t.Errorf("with a cap of 2, the area answered %d of 10", answered)
	}
	if run := s.await(s.submit(dayAhead(time.Minute))); !strings.Contains(run.GetReason(), "--unpublished") {
		t.Errorf("the refusal does not name the cap: %v", run)
	}
	if s.runFor(time.Hour); answeredOf(3) != 2 {
		t.Error("an hour later, the area did not answer two more")
	}
	if capAt(nil); answeredOf(3) != 3 {
		t.Error("the cap was not lifted")
	}
}
