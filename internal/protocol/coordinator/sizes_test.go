package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// largest returns a grid with every series, and an agreement on it. Its first area has a third of the ties.
func largest(areas, ties, periods, warmBytes int) (*pb.Grid, *method.Agreement) {
	series := slices.Repeat([]float64{1234.5678}, periods)
	grid := &pb.Grid{Periods: uint32(periods), PeriodMinutes: 15}
	agreement := &method.Agreement{Prices: map[string]method.TiePrices{}, WarmStart: make([]byte, warmBytes)}
	for i := range areas {
		grid.Areas = append(grid.Areas, fmt.Sprintf("%040d", i))
	}
	for k := range ties {
		tie := &pb.Tie{
			Name: fmt.Sprintf("%040d", k), FromArea: grid.Areas[k%3*(1+k%7)], ToArea: grid.Areas[areas-1-k%50],
			Kind: pb.Tie_KIND_AC, Reactance: new(0.1), LimitMw: series, ReverseLimitMw: series, RampMw: series,
		}
		grid.Ties, agreement.Flows = append(grid.Ties, tie), append(agreement.Flows, &pb.Flow{Tie: tie.Name, Mw: series})
		agreement.Prices[tie.Name] = method.TiePrices{From: series, To: series, Agreed: make([]bool, periods)}
	}
	return grid, agreement
}

// The warm starts' sizes are those that package method's test of large runs bounds.
func TestNoRecordOrOrderOutgrowsItsLimit(t *testing.T) {
	for _, c := range []struct {
		areas, ties, periods, warmBytes int
		staysWarm                       bool
	}{
		{120, 300, 192, 6_200_000, true},
		{120, 300, 384, 6_200_000, true},
		{120, 300, 384, 12_400_000, false},
		{gridrules.MaxAreas, gridrules.MaxTies, gridrules.MaxTiePeriods / gridrules.MaxTies, 12_400_000, false},
	} {
		grid, agreement := largest(c.areas, c.ties, c.periods, c.warmBytes)
		if err := gridrules.CheckGrid(grid); err != nil {
			t.Fatal(err)
		}
		agreement = gridrules.Fitted(grid, agreement)
		if (agreement.WarmStart != nil) != c.staysWarm {
			t.Errorf("%+v: the warm start has %d bytes", c, len(agreement.WarmStart))
		}
		progress := &pb.Progress{Solves: map[string]uint32{}, WaitingFor: grid.Areas}
		for _, area := range grid.Areas {
			progress.Solves[area] = 1000
		}
		progress.History = slices.Repeat([]*pb.Progress_Sample{{Round: 1000, MismatchMw: 1, WaitedFor: grid.Areas[0], Task: "confirm"}}, mostSamples)
		basis := &records.Basis{Grid: grid, WarmStart: agreement.WarmStart, Prices: borderPrices(grid, agreement.Prices, nil), PhysicalFlows: agreement.Flows}
		ties := publish.TiesOf(grid.Areas[0], grid)
		rows := make([]float64, 2*len(ties)*c.periods) // with its market flows
		task := &pb.Task{ProposedPrices: rows, Kind: &pb.Task_Price{Price: &pb.PriceTask{Terms: &pb.Terms{TargetsMw: rows, Multipliers: rows, TieWeights: rows}}}}
		for name, parts := range map[string][]proto.Message{
			"a proposal": {&records.Proposal{Flows: agreement.Flows, Basis: basis, Progress: progress}},
			"a commit":   {&pb.Version{Flows: agreement.Flows, Ties: namesOf(grid.Ties)}, basis, &pb.Run{Flows: agreement.Flows, Progress: progress}},
			"an order":   {&pb.Order{Brief: &pb.Brief{Ties: ties}, Want: &pb.Order_Task{Task: task}}}, // A message has the same limit.
			"an answer":  {&pb.Answer{ExportsMw: rows, RelaxedExportsMw: rows, Multipliers: rows, EndPrices: rows}},
		} {
			size := 0
			for _, part := range parts {
				size += proto.Size(part)
			}
			if size > store.MaxChangeBytes-c.ties*200 { // The certificate has a hash and a salt for each tie.
				t.Errorf("%+v: %s has %d bytes", c, name, size)
			}
		}
	}
}

func namesOf(ties []*pb.Tie) (names []*pb.Tie) {
	for _, tie := range ties {
		names = append(names, &pb.Tie{Name: tie.Name, FromArea: tie.FromArea, ToArea: tie.ToArea})
	}
	return names
}

func TestAGridWhoseVersionCouldNotBeStoredIsRefused(t *testing.T) {
	if grid, _ := largest(120, 401, 400, 0); gridrules.CheckGrid(grid) == nil {
		t.Error("it is accepted")
	}
}

func TestACheckpointThatCannotBeStoredIsInTheMetrics(t *testing.T) {
	r := newRun(&pb.Run{Request: &pb.SubmitRunRequest{WhatIf: true}, Progress: &pb.Progress{}})
	l := &Leader{runs: []*run{r}}
	for _, r.checkpointFailing = range []bool{true, false} {
		if (l.Stats().Unsaved == 1) != r.checkpointFailing {
			t.Errorf("with a failure (%t), the metrics are %+v", r.checkpointFailing, l.Stats())
		}
	}
}
