package coordinator

import (
	"errors"
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/method"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

func TestAnOvertakenWhatIfKeepsThePricesOfTheVersionWhoseFlowsItKeeps(t *testing.T) {
	grid := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "link", FromArea: "a", ToArea: "b"}}}
	pricedAt := func(number uint64, price float64) publish.Base {
		prices := []*pb.Price{{Tie: "link", PerMwh: []float64{price, price}, FromPerMwh: []float64{price, price}}}
		return publish.Base{Version: &pb.Version{Number: number, Key: &pb.PlanKey{}}, Basis: &records.Basis{Grid: grid, Prices: prices}}
	}
	for want, held := range map[float64][]string{10: nil, 20: {"a"}} {
		r := &run{Run: &pb.Run{Request: &pb.SubmitRunRequest{WhatIf: true, FromPeriod: 1}}, phase: negotiating, progress: &pb.Progress{}}
		r.grid, r.submittedGrid, r.past, r.held = grid, grid, pricedAt(1, 30), held
		l := &Leader{latest: pricedAt(2, 50)}
		l.propose(r, &method.Agreement{Prices: map[string]method.TiePrices{"link": {From: []float64{10}, To: []float64{10}, Agreed: []bool{true}}}})
		if got := r.proposal.Basis.Prices[0].PerMwh; !slices.Equal(got, []float64{30, want}) {
			t.Errorf("with %v held its prices are %v", held, got)
		}
	}
}

// An area's backup may have the plan of a withdrawn proposal, which only its key can tell from the version's.
func TestAGatewayRestoredWithAWithdrawnPlanDoesNotInstallIt(t *testing.T) {
	grid := &pb.Grid{Periods: 1, PeriodMinutes: 60}
	r := newRun(&pb.Run{Id: "run", Request: &pb.SubmitRunRequest{}, Progress: &pb.Progress{}})
	r.phase, r.grid, r.submittedGrid = negotiating, grid, grid
	l := &Leader{Term: Term{Epoch: 1}, latest: publish.Base{Version: &pb.Version{}}}
	var proposals []*records.Proposal
	for range 3 {
		r.withdraw()
		l.propose(r, &method.Agreement{})
		proposals = append(proposals, r.proposal)
	}
	version := &pb.Version{Number: 1, Key: r.proposal.Key}
	for i, lastInBackup := range proposals {
		area, order := participant.Area{Store: storetest.Memory{}}, &pb.Prepare{Key: lastInBackup.Key}
		_, err := area.Store.Write(t.Context(), participant.Join(r.Id))
		if err = errors.Join(err, area.Prepare(t.Context(), &pb.Brief{Run: r.Id}, order, []byte("plan"), nil)); err != nil {
			t.Fatal(err)
		}
		if _, err := area.Apply(t.Context(), &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{version}}); err != nil {
			t.Fatal(err)
		}
		want := publish.ErrNotFound
		if lastInBackup == r.proposal {
			want = nil
		}
		if _, plan, err := area.Plan(t.Context(), 1); !errors.Is(err, want) {
			t.Errorf("with the plan of proposal %d it gives %q: %v", i, plan, err)
		}
	}
}
