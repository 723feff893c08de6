package hostile

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

// FuzzGrids checks that LoadGrid names the file and stores nothing, or takes a grid that can be run.
func FuzzGrids(f *testing.F) {
	good := toy.Grid("a", "b", "c")
	f.Add(encode(f, good))
	f.Add(encode(f, toy.Grid("alone")))
	f.Add(encode(f, toy.Grid("a", "a")))
	f.Add([]byte{})
	for _, x := range extremes {
		series := slices.Repeat([]float64{x}, int(good.Periods))
		f.Add(encode(f, altered(good, func(g *pb.Grid) { g.Ties[0].LimitMw = series })))
		f.Add(encode(f, altered(good, func(g *pb.Grid) { g.Ties[0].RampMw, g.Ties[0].FlowT0Mw = series, &x })))
		f.Add(encode(f, altered(good, func(g *pb.Grid) {
			for _, tie := range g.Ties {
				tie.LimitMw, tie.ReverseLimitMw = slices.Repeat([]float64{math.Abs(x)}, len(series)), series
			}
		})))
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		grid, b := decode(t, wire, &pb.Grid{}), newBench(t)
		if err := b.LoadGrid(t.Context(), grid); err != nil {
			if !strings.HasPrefix(err.Error(), "grid.json: ") || len(b.store) > 0 {
				t.Fatalf("stored %d keys, and said: %v", len(b.store), err)
			}
			return
		}
		n := newNegotiation(t, grid)
		n.play(n.answerHonestly)
	})
}

// A run's memory grows with its ties, and no process survives running out of it.
// An accepted run is durable, so it would take down each new leader in turn.
func TestAGridTooLargeToClearIsRefused(t *testing.T) {
	grid := toy.Grid("a", "b")
	for i := range 100_000 {
		grid.Ties = append(grid.Ties, altered(grid.Ties[0], func(tie *pb.Tie) { tie.Name = fmt.Sprint(i) }))
	}
	if err := newBench(t).LoadGrid(t.Context(), grid); err == nil || !strings.HasPrefix(err.Error(), "grid.json: ties: ") {
		t.Errorf("got %v", err)
	}
}
