package acceptance

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/participant"
)

func (n *north) foresee(brief *pb.Brief, sharesMarketFlows bool) pb.Decline_Cause {
	n.Helper()
	asked := &pb.Grid{Periods: brief.Periods, PeriodMinutes: float64(brief.PeriodMs) / 60_000, Areas: []string{"north"}, Ties: brief.Ties}
	objection, err := Foresee(n.Context(), participant.Area{Name: "north", Store: n.store}, asked, sharesMarketFlows, time.Unix(1e9, 0))
	if err != nil {
		n.Fatal(err)
	}
	if objection == nil {
		return answers
	}
	return objection.Decline.Cause
}

// fillCap leaves the cap's only place to a run that is still open.
func (n *north) fillCap() *pb.Brief {
	if _, err := CapUnpublished(n.Context(), n.store, &pb.WhatIfCap{Most: 1, Per: durationpb.New(time.Hour)}); err != nil {
		n.Fatal(err)
	}
	open := n.newRun(grid(100))
	n.want(answers, open)
	return open
}

func TestReadinessForeseesEachCauseForWhichARunIsDeclined(t *testing.T) {
	for want, change := range map[pb.Decline_Cause]func(*north, *pb.Brief){
		answers:                           func(*north, *pb.Brief) {},
		pb.Decline_CAUSE_MALFORMED:        func(_ *north, b *pb.Brief) { b.Ties = append(b.Ties, b.Ties[0]) },
		pb.Decline_CAUSE_OTHER_PERIODS:    func(_ *north, b *pb.Brief) { b.PeriodMs /= 2 },
		pb.Decline_CAUSE_UNKNOWN_TIE:      func(_ *north, b *pb.Brief) { b.Ties[0].Name = "new" },
		pb.Decline_CAUSE_WIDER_LIMIT:      func(_ *north, b *pb.Brief) { b.Ties[0].LimitMw[0]++ },
		pb.Decline_CAUSE_NO_CONSENT:       func(_ *north, b *pb.Brief) { b.Ties[0].Reactance = proto.Float64(0.1) },
		pb.Decline_CAUSE_NOTHING_ACCEPTED: func(n *north, _ *pb.Brief) { delete(n.store, acceptanceKey) },
		pb.Decline_CAUSE_UNPUBLISHED_CAP: func(n *north, _ *pb.Brief) {
			_, _ = n.store.Write(n.Context(), store.Change{Delete: []store.Span{store.Key(numberKey(n.fillCap().Run))}})
		},
	} {
		n := newNorth(t)
		n.acceptGrids(map[string]*pb.Grid{"": grid(100)})
		brief := n.newRun(grid(100))
		change(n, brief)
		foreseen, met := n.foresee(brief, false), answers
		_, objection, err := Admit(n.Context(), participant.Area{Store: n.store}, brief, false, time.Unix(1e9, 0))
		if objection != nil {
			met = objection.Decline.Cause
		}
		if err != nil || foreseen != want || met != want {
			t.Errorf("want %v, but %v was foreseen, and the run met %v, %v", want, foreseen, met, err)
		}
	}
}

func TestAnOpenRunIsNotForeseenToEndWithoutAVersion(t *testing.T) {
	n := newNorth(t)
	n.acceptGrids(map[string]*pb.Grid{"": grid(100)})
	if cause := n.foresee(n.fillCap(), true); cause != answers {
		t.Errorf("got %v", cause)
	}
}
