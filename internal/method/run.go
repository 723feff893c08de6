package method

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// Run is the state of one negotiation. It is not safe for concurrent use.
type Run struct {
	// trace has the rounds that have ended since TakeTrace was last called.
	trace []*pb.Progress_Sample

	Settings *Settings
	Names    []string // of the areas
	// HeldAreas are never called: see hold.go.
	HeldAreas []string
	HeldLoops map[int]loopRecord // by area
	Coupling  *coupling.Coupling
	// GridDigest tells the next run whether it has the same grid.
	GridDigest [sha256.Size]byte
	// PastMW has each tie's flows in the periods that the run may not change.
	FromPeriod int
	PastMW     table.Table

	Budget *budget
	Solves []uint32 // by area
	Twins  []twin   // by area
	Base   inheritance
	// Equilibrium is where pricing ended. It is nil until the prices have converged.
	Equilibrium *equilibrium
	SlowCalls   slowCalls
	// Attempts counts the times that the fix stage has been entered.
	Attempts int
	Search   search
	// Chart has, by area and period, the reach that all scouting has shown.
	Chart [][]reach
	// NoOffer marks the areas that have declined to make an offer.
	NoOffer []bool
	// BandFailed marks those that could not answer from their bands.
	BandFailed []bool
	Surveyed   bool
	Surveys    map[int]survey // by area
	// KeepsEquivalent lists the areas with a reactance that have not consented to share theirs.
	KeepsEquivalent []int
	Thinned         bool // only in a small checkpoint
	// Repricing says that the run has gone back to pricing by its own choice, with what a later stage had shown.
	Repricing bool
	// Rises says, by area, how much its answers have raised the prices: see reasons.go.
	Rises []float64
	Steps steps

	// Branches are those that are under way, the main one first. The run is over when there are none.
	Branches []*branch
	// Round is the highest round of any branch, and MismatchMW the main branch's as of its last.
	Round      uint32
	MismatchMW float64

	// LeastGap is that of the cheapest agreement, which the base version's flows may have been preferred to.
	Best     *agreement
	LeastGap float64
	Failure  *Failure

	// tooManyMarkets, unless 0, is with how many the whole state has been too large for a checkpoint. Finding that out costs more than a small one.
	tooManyMarkets int
}

// New starts a negotiation.
func New(problem Problem) *Run {
	grid, settings := problem.Grid, cmp.Or(problem.Settings, DefaultSettings())
	r := &Run{
		Settings: settings, Names: grid.GetAreas(), Coupling: coupling.New(grid, problem.FromPeriod, problem.Base...),
		GridDigest: digestOf(grid), FromPeriod: problem.FromPeriod, PastMW: table.Zeros(len(grid.GetTies()), problem.FromPeriod),
		Budget: &budget{Paces: make([]pace, len(grid.GetAreas()))}, Solves: make([]uint32, len(grid.GetAreas())),
		NoOffer: make([]bool, len(grid.GetAreas())), Twins: make([]twin, len(grid.GetAreas())),
		Rises: make([]float64, len(grid.GetAreas())), BandFailed: make([]bool, len(grid.GetAreas())),
		Steps: steps{Unsafe: make([][]uint64, len(grid.GetAreas()))},
	}
	for k, tie := range r.Coupling.RealTies() {
		copy(r.PastMW[k], tie.FlowIn(problem.Base))
	}
	if atFault := r.Coupling.Reconcile(); atFault != nil {
		r.Failure = &Failure{Refusal: pb.Run_REFUSAL_NO_AGREEMENT, Reason: "no agreement exists: no flows that the ties allow can keep " + r.describeLimits(atFault)}
	} else {
		r.Failure = r.holdLoops(problem)
	}
	if r.Failure != nil {
		r.link()
		return r
	}
	main := &branch{Market: newMarket(r.Coupling)}
	r.Branches = []*branch{main}
	r.Budget.ManyTies = main.Market.some(func(a *area) bool { return a.Ties >= settings.SlowAreas.ManyTies })
	r.link()
	r.inherit(problem, main.Market)
	r.HeldAreas = problem.Held
	r.setHeldPaces()
	main.follow(started)
	r.advance()
	return r
}

// Tick tells the run how long is left. Call it a few times a second; it may open calls.
func (r *Run) Tick(left time.Duration) {
	r.setClock(left)
	r.advance()
}

func (r *Run) setClock(left time.Duration) {
	r.Budget.setClock(left)
	for _, b := range r.Branches {
		for _, open := range b.Calls {
			open.Left = cmp.Or(open.Left, left)
		}
	}
}

// advance lets each branch take its next step.
func (r *Run) advance() {
	if len(r.Branches) == 0 {
		return
	}
	for i := 0; i < len(r.Branches); i++ { // A branch may start others.
		b := r.Branches[i]
		if r.mustEnd(b) {
			b.stop()
		}
		b.advance()
	}
	main := r.Branches[0]
	if main.pricesBesideProof() && r.hasAgreement() {
		clear(main.Calls)
		main.Certificate = nil
		main.follow(overtaken)
	}
	if is[*proving](main.Stage) { // It may be idle, and the others may have left it work or have ended the proof.
		main.advance()
	}
	if r.mustEnd(main) { // One of those steps may have found an agreement.
		endRun(main)
	}
	if r.Branches = slices.DeleteFunc(r.Branches, func(b *branch) bool { return b.Stage == nil }); len(r.Branches) == 0 {
		r.conclude(main)
	}
}

// mustEnd reports whether the run has failed, or must make do with the agreement that it has. The base
// version's flows do not count as one that it has found, nor does the twins' unless the user's time is over.
func (r *Run) mustEnd(b *branch) bool {
	return r.Failure != nil || b.Stage != nil && !is[*appraising](b.Stage) && r.timeIsUp() && !r.relieving() &&
		(r.Budget.mustPublish() || is[*proving](b.Stage) || !r.Best.Held && (!r.Best.ByTwins || r.Budget.userTimeEndsIn(0)))
}

// StatesInUse names the states of an area that the run may come back to, however old they are.
func (r *Run) StatesInUse(name string) (states []uint64) {
	i := slices.Index(r.Names, name)
	states = r.Steps.statesInUse(i)
	if r.Best != nil {
		states = append(states, r.Best.States[i])
	}
	if r.Equilibrium != nil && r.Equilibrium.Market.Areas[i].Plan != nil {
		states = append(states, r.Equilibrium.Market.Areas[i].Plan.State, r.Equilibrium.Market.Areas[i].Plan.BoundState)
	}
	if p := r.openProof(); p != nil {
		states = append(states, p.States[i])
	}
	for _, b := range r.Branches {
		if b.Attempt.Traded { // An area may wait several rounds for its turn, in the state of an earlier best agreement.
			states = append(states, b.Market.Areas[i].State)
		}
		if f, ok := b.Stage.(*fixing); ok && f.Turns.Taken > 0 {
			states = append(states, f.Turns.Clashed[i].State)
		}
	}
	return states
}

// Outcome returns the agreement or the failure, or neither while the run goes on.
func (r *Run) Outcome() (*Agreement, *Failure) {
	if len(r.Branches) > 0 {
		return nil, nil
	}
	if r.Failure != nil {
		return nil, r.Failure
	}
	return r.publishable(), nil
}

// Reopen withdraws the agreement because an area no longer has the plan that it confirmed.
func (r *Run) Reopen() {
	if r.Failure == nil {
		r.startOver()
		r.advance()
	}
}

// startOver recomputes all that the areas keep for this run. The prices are still good.
func (r *Run) startOver() {
	var m *market
	if r.Equilibrium != nil {
		m = r.Equilibrium.Market.copy()
	} else {
		m = r.Branches[0].Market
	}
	stopAll(r.Branches)
	m.forgetStates()
	main := &branch{Market: m, Round: r.Round}
	r.Branches, r.Equilibrium, r.Best, r.Attempts, r.SlowCalls, r.Repricing = []*branch{main}, nil, nil, 0, slowCalls{}, false
	r.Search, r.Chart = search{}, nil
	r.link()
	main.follow(started)
}

// reprice starts over by choice. Nothing has been lost, so a client is not told that the run is back at its first stage.
func (r *Run) reprice() {
	wasPastPricing := r.publicStage() != pb.Progress_STAGE_PRICE
	r.startOver()
	r.Repricing = wasPastPricing
}

// Progress reports where the run stands.
func (r *Run) Progress() *pb.Progress {
	progress := &pb.Progress{
		Stage: pb.Progress_STAGE_PUBLISH, Round: r.Round, MismatchMw: r.MismatchMW,
		Solves: map[string]uint32{}, Warm: r.Base.Warm,
	}
	if len(r.Branches) > 0 {
		progress.Stage = r.publicStage()
	} else if r.Failure == nil {
		progress.MismatchMw = r.Best.MismatchMW
	}
	for i, name := range r.Names {
		progress.Solves[name] = r.Solves[i] - r.Twins[i].Solves
		if slices.ContainsFunc(r.Branches, func(b *branch) bool { return b.Calls[i] != nil }) {
			progress.WaitingFor = append(progress.WaitingFor, name)
		}
	}
	return progress
}
