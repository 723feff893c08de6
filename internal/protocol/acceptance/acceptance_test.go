package acceptance

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

const answers = pb.Decline_CAUSE_UNSPECIFIED

// north is a gateway's store, and the runs that reach it.
type north struct {
	*testing.T
	store storetest.Memory
	runs  int
}

func newNorth(t *testing.T) *north { return &north{T: t, store: storetest.Memory{}} }

// grid has one tie of the north's, whose limits are largest in different periods, and one of others'.
func grid(limitMW float64) *pb.Grid {
	return &pb.Grid{Periods: 2, PeriodMinutes: 60, Areas: []string{"north", "south", "west"}, Ties: []*pb.Tie{
		{Name: "far", FromArea: "south", ToArea: "west", LimitMw: []float64{900, 900}, ReverseLimitMw: []float64{900, 900}},
		{Name: "own", FromArea: "north", ToArea: "south", LimitMw: []float64{limitMW, 1}, ReverseLimitMw: []float64{1, 50}},
	}}
}

func (n *north) accept(request *pb.AcceptTiesRequest) {
	if _, err := AcceptTies(n.Context(), n.store, "north", request); err != nil {
		n.Fatal(err)
	}
}

func (n *north) acceptGrids(grids map[string]*pb.Grid) { n.accept(&pb.AcceptTiesRequest{Grids: grids}) }

// newRun joins a run on a grid.
func (n *north) newRun(grid *pb.Grid) *pb.Brief {
	n.runs++
	brief := &pb.Brief{Run: fmt.Sprint("run-", n.runs), Periods: 2, PeriodMs: 3_600_000, Ties: publish.TiesOf("north", grid)}
	_, _ = n.store.Write(n.Context(), participant.Join(brief.Run))
	return brief
}

func (n *north) want(want pb.Decline_Cause, brief *pb.Brief) *pb.AnsweredRun {
	n.Helper()
	entry, objection, err := Admit(n.Context(), participant.Area{Store: n.store}, brief, true, time.Unix(1e9, 0))
	got := answers
	if objection != nil {
		got = objection.Decline.Cause
	}
	if err != nil || got != want {
		n.Errorf("want %v, got %v, %v", want, objection, err)
	}
	return entry
}

func TestWhatARunMayChange(t *testing.T) {
	limits := func(forward, reverse float64) func(*pb.Brief, *pb.Tie) {
		return func(_ *pb.Brief, tie *pb.Tie) {
			tie.LimitMw, tie.ReverseLimitMw = []float64{forward, forward}, []float64{reverse, reverse}
		}
	}
	const wider, unknown, malformed = pb.Decline_CAUSE_WIDER_LIMIT, pb.Decline_CAUSE_UNKNOWN_TIE, pb.Decline_CAUSE_MALFORMED
	for name, c := range map[string]struct {
		want   pb.Decline_Cause
		change func(*pb.Brief, *pb.Tie)
	}{
		"the largest limits throughout": {answers, limits(100, 50)},
		"closed":                        {answers, limits(0, 0)},
		"left out":                      {answers, func(b *pb.Brief, _ *pb.Tie) { b.Ties = nil }},
		"forced to the limit":           {answers, limits(100, -100)},
		"forced to the reverse limit":   {answers, limits(-50, 50)},
		"ramps and a first flow":        {answers, func(_ *pb.Brief, tie *pb.Tie) { tie.RampMw, tie.FlowT0Mw = []float64{1e6, 0}, proto.Float64(1e6) }},
		"a later start":                 {answers, func(b *pb.Brief, _ *pb.Tie) { b.StartUnixMs = 2e12 }},
		"wider in a kept period":        {answers, func(b *pb.Brief, tie *pb.Tie) { b.FromPeriod, tie.LimitMw[0] = 1, 1e6 }},

		"a little wider":          {wider, limits(100.001, 50)},
		"wider in reverse":        {wider, limits(50, 100)},
		"wider in one period":     {wider, func(b *pb.Brief, tie *pb.Tie) { b.FromPeriod, tie.LimitMw[1] = 1, 101 }},
		"forced beyond the limit": {wider, limits(28_000, -28_000)},
		"forced in reverse":       {wider, limits(-100, 100)},

		"another name":      {unknown, func(_ *pb.Brief, tie *pb.Tie) { tie.Name = "new" }},
		"another neighbour": {unknown, func(_ *pb.Brief, tie *pb.Tie) { tie.ToArea = "west" }},
		"a reactance":       {unknown, func(_ *pb.Brief, tie *pb.Tie) { tie.Reactance = proto.Float64(0.1) }},
		"higher losses":     {unknown, func(_ *pb.Brief, tie *pb.Tie) { tie.LossFactor = 0.01 }},
		"swapped ends":      {unknown, func(_ *pb.Brief, tie *pb.Tie) { tie.FromArea, tie.ToArea = tie.ToArea, tie.FromArea }},
		"others' tie":       {unknown, func(b *pb.Brief, _ *pb.Tie) { b.Ties = grid(100).Ties }},
		"closed, with no past": {unknown, func(b *pb.Brief, tie *pb.Tie) {
			limits(0, 0)(b, tie)
			b.FromPeriod, tie.Name = 1, "new"
		}},

		"listed twice":      {malformed, func(b *pb.Brief, tie *pb.Tie) { b.Ties = append(b.Ties, tie) }},
		"an empty range":    {malformed, limits(100, -28_000)},
		"not a number":      {malformed, limits(math.NaN(), 50)},
		"no starting flow":  {malformed, func(b *pb.Brief, tie *pb.Tie) { b.StartingFlows = []*pb.Flow{{Tie: tie.Name}} }},
		"too few limits":    {malformed, func(_ *pb.Brief, tie *pb.Tie) { tie.LimitMw = nil }},
		"after the horizon": {malformed, func(b *pb.Brief, _ *pb.Tie) { b.FromPeriod = 3 }},

		"shorter periods": {pb.Decline_CAUSE_OTHER_PERIODS, func(b *pb.Brief, _ *pb.Tie) { b.PeriodMs /= 4 }},
		"fewer periods": {pb.Decline_CAUSE_OTHER_PERIODS, func(b *pb.Brief, tie *pb.Tie) {
			b.Periods, tie.LimitMw, tie.ReverseLimitMw = 1, tie.LimitMw[:1], tie.ReverseLimitMw[:1]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNorth(t)
			n.acceptGrids(map[string]*pb.Grid{"": grid(100)})
			brief := n.newRun(grid(100))
			c.change(brief, brief.Ties[0])
			n.want(c.want, brief)
		})
	}
}

func TestAScenarioCountsForItsOwnRunsUntilItIsWithdrawn(t *testing.T) {
	n := newNorth(t)
	under := func(scenario string, limitMW float64) *pb.Brief {
		brief := n.newRun(grid(limitMW))
		brief.Scenario = scenario
		return brief
	}
	n.acceptGrids(map[string]*pb.Grid{"wide": grid(500)})
	n.want(pb.Decline_CAUSE_NOTHING_ACCEPTED, under("wide", 500))

	for _, withdrawal := range []map[string]*pb.Grid{{"": grid(100)}, {"wide": {}}, {"wide": grid(200)}} {
		n.acceptGrids(map[string]*pb.Grid{"": grid(100), "wide": grid(500), "narrow": grid(10)})
		n.want(answers, under("wide", 500))
		n.want(answers, under("narrow", 100))
		n.want(answers, under("never loaded", 100))
		n.want(pb.Decline_CAUSE_WIDER_LIMIT, under("", 500))
		n.want(pb.Decline_CAUSE_WIDER_LIMIT, under("narrow", 500))
		n.acceptGrids(withdrawal)
		n.want(pb.Decline_CAUSE_WIDER_LIMIT, under("wide", 500))
	}

	begun := under("narrow", 100)
	n.want(answers, begun)
	begun.Scenario = "wide"
	n.want(pb.Decline_CAUSE_MALFORMED, begun)
}

func TestABriefWithAFaultyEquivalentOrShiftIsMalformed(t *testing.T) {
	n := newNorth(t)
	n.acceptGrids(map[string]*pb.Grid{"": grid(100)})
	for _, spoil := range []func(*pb.Brief){
		func(b *pb.Brief) { b.Outside = &pb.OutsideEquivalent{} },
		func(b *pb.Brief) {
			b.Outside = &pb.OutsideEquivalent{Cases: make([]uint32, b.Periods), Susceptances: []float64{math.NaN()}}
		},
		func(b *pb.Brief) { b.Ties[0].ShiftDegrees = make([]float64, b.Periods+1) },
		func(b *pb.Brief) { b.Ties[0].EmergencyLimitMw = slices.Repeat([]float64{math.Inf(1)}, int(b.Periods)) },
	} {
		brief := n.newRun(grid(100))
		spoil(brief)
		n.want(pb.Decline_CAUSE_MALFORMED, brief)
	}
}

func TestEarlierLimitsCanBeKeptWhileTheGridChanges(t *testing.T) {
	n := newNorth(t)
	n.acceptGrids(map[string]*pb.Grid{"": grid(100)})
	n.accept(&pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid(10)}, KeepEarlier: true})
	n.want(answers, n.newRun(grid(100)))
	n.acceptGrids(map[string]*pb.Grid{"": grid(10)})
	n.want(pb.Decline_CAUSE_WIDER_LIMIT, n.newRun(grid(100)))
}

func TestAcceptingTheSameTiesAgainLogsNothing(t *testing.T) {
	n := newNorth(t)
	n.acceptGrids(map[string]*pb.Grid{"": grid(100), "calm": grid(10), "gale": grid(1)})
	n.accept(&pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid(100)}, KeepEarlier: true})
	n.acceptGrids(map[string]*pb.Grid{"calm": grid(10)})
	if log, err := audit.List(t.Context(), n.store, &pb.ListAuditRequest{}); err != nil || len(log.Entries) != 1 {
		t.Fatalf("got %v, %v", log, err)
	}
}

func TestBadInputChangesNothing(t *testing.T) {
	n := newNorth(t)
	_, notListed := AcceptTies(t.Context(), n.store, "east", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid(1)}})
	_, infinite := AcceptTies(t.Context(), n.store, "north", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid(1), "x": grid(math.Inf(1))}})
	_, noTime := CapWhatIfs(t.Context(), n.store, &pb.WhatIfCap{Most: 1})
	_, tooMany := CapWhatIfs(t.Context(), n.store, &pb.WhatIfCap{Most: 1001, Per: durationpb.New(time.Hour)})
	for _, err := range []error{notListed, infinite, noTime, tooMany} {
		if !errors.As(err, &machine.InputError{}) || len(n.store) > 0 {
			t.Errorf("got %v, and the store has %v", err, n.store)
		}
	}
}

func TestTheListDropsItsOldestEntryAndCountsShortages(t *testing.T) {
	n := newNorth(t)
	n.acceptGrids(map[string]*pb.Grid{"": grid(100)})
	n.want(answers, n.newRun(grid(100)))
	n.want(answers, n.newRun(grid(100)))
	_, _ = n.store.Write(t.Context(), store.Change{Put: []store.Entry{store.Counter(countKey, RunsKept)}})
	intraday := n.newRun(grid(100))
	intraday.FromPeriod = 1
	entry := n.want(answers, intraday)
	for range 2 {
		entry = WithAnswer(entry, &pb.Answer{Shortfall: []bool{true}})
	}
	_, _ = n.store.Write(t.Context(), store.Change{Put: []store.Entry{Entry(entry)}})

	runs, err := List(t.Context(), n.store, 0)
	if err != nil || len(runs) != 2 || runs[1].Number != 2 || runs[0].Calls != 2 || !slices.Equal(runs[0].ShortPeriods, []uint32{1}) {
		t.Errorf("got %v, %v", runs, err)
	}
}
