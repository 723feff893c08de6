package coordinator

import (
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/publish"
)

func TestAnOvertakenWhatIfKeepsThePricesOfTheVersionWhoseFlowsItKeeps(t *testing.T) {
	grid := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "link", FromArea: "a", ToArea: "b"}}}
	pricedAt := func(number uint64, price float64) publish.Base {
		prices := []*pb.Price{{Tie: "link", PerMwh: []float64{price, price}}}
		return publish.Base{Version: &pb.Version{Number: number, Key: &pb.PlanKey{}}, Basis: &records.Basis{Grid: grid, Prices: prices}}
	}
	for want, held := range map[float64][]string{10: nil, 30: {"a"}} {
		r := &run{Run: &pb.Run{Request: &pb.SubmitRunRequest{WhatIf: true, FromPeriod: 1}}, phase: negotiating, progress: &pb.Progress{}}
		r.grid, r.submittedGrid, r.past, r.held = grid, grid, pricedAt(1, 30), held
		l := &Leader{latest: pricedAt(2, 50)}
		l.propose(r, &method.Agreement{Prices: map[string]method.TiePrices{"link": {Middle: []float64{10}}}})
		if got := r.proposal.Basis.Prices[0].PerMwh; !slices.Equal(got, []float64{30, want}) {
			t.Errorf("with %v held its prices are %v", held, got)
		}
	}
}
