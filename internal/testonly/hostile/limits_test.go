package hostile

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// keptOpen is a run in which a hostile coordinator gives the north one task after another.
type keptOpen struct {
	*border
	round uint32
	// alter, if set, changes the brief.
	alter func(*pb.Brief)
}

func (k *keptOpen) isAnswered(task *pb.Task) bool {
	k.round++
	brief := &pb.Brief{Run: "probe", Periods: 3, PeriodMs: 3_600_000, Ties: publish.TiesOf("north", toy.Grid("north", "south"))}
	if k.alter != nil {
		k.alter(brief)
	}
	sent := order(&pb.Order{Brief: brief, Round: k.round, Want: &pb.Order_Task{Task: task}})
	sent.Epoch, sent.Sequence = 1, uint64(k.round)
	k.reports = nil
	k.north.Receive(sent)
	for range 2 {
		k.finishEffects()
		k.work()
	}
	if len(k.reports) != 1 {
		k.t.Fatalf("the reports are %v", k.reports)
	}
	return k.reports[0].GetAnswer() != nil
}

func TestTheLinesAreCheckedOnlyWithinTheAcceptedLimits(t *testing.T) {
	k := &keptOpen{border: newBorder(t)}
	for _, c := range []struct {
		exportMW, marginMW float64
		answered           bool
	}{
		{2020, 0.03, true}, {-2020, 0.99, true}, // The limit is 2,000 MW, and an overload of 1% is tolerated.
		{2021, 0.03, false}, {-1e6, 0.03, false}, {math.NaN(), 0.03, false},
		{0, 1.5, false}, {0, -1, false}, {0, math.NaN(), false},
	} {
		check := &pb.CheckTask{ExportsMw: []float64{0, 0, c.exportMW}, MarginsMw: []float64{0.03, c.marginMW, 0.03}}
		if got := k.isAnswered(&pb.Task{Kind: &pb.Task_Check{Check: check}}); got != c.answered {
			t.Errorf("%v: answered is %v", check, got)
		}
	}
	if runs, err := acceptance.List(t.Context(), k.area.Store, 0); err != nil || runs[0].Calls != 2 || runs[0].Declined == "" {
		t.Errorf("the north lists %v (%v)", runs, err)
	}
}

func TestARunThatIsKeptOpenLosesTheLimitsThatWereWithdrawn(t *testing.T) {
	k := &keptOpen{border: newBorder(t)}
	quote := &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: []float64{0, 0, 0}}}}
	want := func(answered bool, when string) {
		if got := k.isAnswered(quote); got != answered {
			t.Errorf("%s: answered is %v", when, got)
		}
	}
	want(true, "at first")
	k.now = k.now.Add(time.Hour)
	want(true, "an hour later")
	narrow := toy.Grid("north", "south")
	narrow.Ties[0].LimitMw = slices.Repeat([]float64{10}, 3)
	_, err := acceptance.AcceptTies(t.Context(), k.area.Store, "north", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": narrow}})
	must(t, err)
	want(false, "after the withdrawal")
	want(false, "when it asks again")
}

// A narrower brief is admitted, so it must not be answered from the model of the wider one.
func TestAWorkerGetsNewInputsWhenABriefIsNarrowed(t *testing.T) {
	k := &keptOpen{border: newBorder(t)}
	quote := &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: []float64{1e6, 1e6, 1e6}}}}
	k.isAnswered(quote)
	k.isAnswered(quote)
	k.alter = func(b *pb.Brief) { b.Ties[0].LimitMw = slices.Repeat([]float64{10}, 3) }
	k.isAnswered(quote)
	if names := k.inputsNames; len(names) != 3 || names[0] != names[1] || names[1] == names[2] {
		t.Errorf("the jobs' inputs are named %q", names)
	}
}

func TestARunThatIsKeptOpenLosesTheConsentThatWasWithdrawn(t *testing.T) {
	load := func(k *keptOpen, document string) {
		_, err := areafiles.LoadArea(t.Context(), k.area.Store, "north", &pb.LoadAreaRequest{Json: []byte(document)})
		must(t, err)
	}
	quote := &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: []float64{0, 0, 0}}}}
	answers := func(k *keptOpen) bool { return k.isAnswered(quote) }
	for name, c := range map[string]struct {
		alter    func(*pb.Brief)
		withdraw func(*keptOpen)
		leaves   func(*keptOpen) bool
	}{
		"offers": {nil, func(k *keptOpen) { load(k, `{"share_market_flows": true}`) }, func(k *keptOpen) bool {
			return answers(k) && len(k.reports[0].GetAnswer().OfferedMw) > 0
		}},
		"market flows": {func(b *pb.Brief) { b.Ties[0].Reactance = new(1.0) }, func(k *keptOpen) { load(k, `{}`) }, answers},
		"what-ifs": {func(b *pb.Brief) { b.WhatIf = true }, func(k *keptOpen) {
			_, err := acceptance.CapWhatIfs(t.Context(), k.area.Store, &pb.WhatIfCap{})
			must(t, err)
		}, answers},
	} {
		k, grid := &keptOpen{border: newBorder(t), alter: c.alter}, toy.Grid("north", "south")
		k.offeredMW, grid.Ties[0].Reactance = []float64{1, 2, 3}, new(1.0)
		_, err := acceptance.AcceptTies(t.Context(), k.area.Store, "north", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid}})
		must(t, err)
		load(k, `{"share_offers": true, "share_market_flows": true}`)
		atFirst := c.leaves(k)
		k.now = k.now.Add(time.Hour)
		later := c.leaves(k)
		if c.withdraw(k); !atFirst || !later || c.leaves(k) || c.leaves(k) {
			t.Errorf("%s: at first %v, an hour later %v, and after the withdrawal %v", name, atFirst, later, k.reports)
		}
	}
}

func TestNoOfferLeavesOnceItsConsentIsWithdrawn(t *testing.T) {
	k := &keptOpen{border: newBorder(t)}
	k.offeredMW = []float64{1, 2, 3}
	offersWith := func(document string) bool {
		_, err := areafiles.LoadArea(t.Context(), k.area.Store, "north", &pb.LoadAreaRequest{Json: []byte(document)})
		must(t, err)
		k.now = k.now.Add(time.Minute)
		quote := &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: []float64{0, 0, 0}}}}
		return k.isAnswered(quote) && len(k.reports[0].GetAnswer().OfferedMw) > 0
	}
	if !offersWith(`{"share_offers": true}`) {
		t.Fatal("no offer left, despite the consent")
	}
	if offersWith(`{}`) {
		t.Error("an open run sent an offer a minute after the consent was withdrawn")
	}
}
