package method

import (
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// descending takes the place of fixing and settling in large networks. There one start behind a full line changes the prices at
// once, so rounding at given prices is slow and dear. Instead each area switches on every unit that its relaxation uses, and makes the
// changes that gain, with their effect on the prices. It does all that in the first step, while the prices are still right and its
// errors are its own. Areas that all answered the same error in the prices would flap together, so the later steps only mend, with
// caution. A few rounds of ADMM follow each step, and firming follows the last.
// journal/search-by-periods.md and journal/rounding-at-the-equilibrium.md have the measurements.
type descending struct {
	// Steps has those that are left, the present one first. Rounds counts the rounds since it began.
	Steps  []descentStep
	Rounds int
	// Marked has the areas' answers of a few rounds ago.
	Marked []point
	// Weighing says that the areas have been asked how the attempt compares with the best.
	Weighing bool
}

// A descentStep is a round in which the areas may change their units, and the rounds after it. border.proto explains the numbers.
type descentStep struct {
	LeastGain, Caution, Lean, KeptShare float64
	Kicks                               int
	Release                             bool
}

// descentSettings has the tuned numbers.
type descentSettings struct {
	MostTies       int     `is:"80"`    // with more, it descends quickly
	OwnShare       float64 `is:"0.015"` // of an area's weights, which a quick descent adds to its response
	RoundsAStep    int     `is:"8"`     // which are two marks. A quick descent takes one
	Step           float64 `is:"0.7"`   // of a curve toward its answer
	Softest        float64 `is:"0.3"`   // of a row's firmness
	Firmest        float64 `is:"1000"`  // likewise
	Steepest       float64 `is:"30"`    // typical prices a MW, for a move that the loop law does not allow
	LeastGain      float64 `is:"1e-5"`  // of an area's cost
	Lean           float64 `is:"0.1"`   // since the relaxation knows of ramps and neighbours that a search does not see
	Kicks          int     `is:"48"`    // of each area, in the first step
	Caution        float64 `is:"1.5"`   // there, since the other areas change their units too
	MendingSteps   int     `is:"7"`     // that follow, while the prices of full lines rise
	MendingCaution float64 `is:"4"`
	VainRounds     float64 `is:"500"` // that end the search, however wide the gap. It is mostly the bound's
}

// The weights adapt at every mark.
const roundsAMark = 4

// mostResponses keeps an area's full matrices to half of the 16 MB that an order may have. A larger area does without them.
const mostResponses = 2_000_000

// descends reports whether the run decides its units by descents. Every area must be able to, and one must want to.
func (r *Run) descends() bool {
	m := r.Equilibrium.Market
	able := func(a *area) bool {
		return called(a) && a.Descends != pb.Answer_DESCENDS_UNSPECIFIED && !r.isHeld(a.Index)
	}
	return r.Coupling.Meshed() && m.every(able) && m.some(func(a *area) bool { return a.Descends == pb.Answer_DESCENDS_BY_CHOICE })
}

func (b *branch) descends() bool { return b.run.descends() }

// descendsQuickly is for a grid whose rounds are dear, and whose responses take the coordinator seconds.
func (r *Run) descendsQuickly() bool { return len(r.Coupling.RealTies()) > r.Settings.Descent.MostTies }

func (r *Run) roundsAStep() int {
	if r.descendsQuickly() {
		return roundsAMark
	}
	return r.Settings.Descent.RoundsAStep
}

// startDescent chooses the kind of attempt. A dive takes several times as long, but is sometimes cheaper. So one spare
// worker dives, and the main branch does after a descent that has found no agreement.
func startDescent(b *branch) stage {
	r, s, number := b.run, b.run.Settings.Descent, b.Attempt.Number
	r.Attempts, b.Attempt.SettledAgain = r.Attempts+1, true
	if b.Number == 1 || r.Best == nil && number%2 == 1 {
		return startDiving(b)
	}
	first := descentStep{LeastGain: s.LeastGain, Caution: s.Caution, Kicks: s.Kicks}
	if !b.departs() || r.Best.Held {
		b.Market.takePricingsWeights(r.Equilibrium.Market)
		first.Release, first.Lean = true, s.Lean
	} else if b.Market = b.Market.with(r.Best.Areas); number%2 == 0 {
		first.Release, first.Lean = true, s.Lean
		first.KeptShare = 0.3 + 0.4*rand.New(rand.NewPCG(uint64(number), 0)).Float64()
	}
	return s.descent(first)
}

// descendFromDive keeps the units that the dive has fixed.
func descendFromDive(b *branch) stage {
	b.Market.takePricingsWeights(b.run.Equilibrium.Market)
	return b.run.Settings.Descent.descent(descentStep{})
}

func (m *market) takePricingsWeights(priced *market) {
	for i, a := range m.Areas {
		a.Penalty, a.Firmness = priced.Areas[i].Penalty, priced.Areas[i].Firmness
	}
}

// descent adds the steps that mend.
func (s descentSettings) descent(first descentStep) stage {
	mending := descentStep{LeastGain: s.LeastGain, Caution: s.MendingCaution}
	return &descending{Steps: append([]descentStep{first}, slices.Repeat([]descentStep{mending}, s.MendingSteps)...)}
}

func (d *descending) step(b *branch) event {
	m := b.Market
	switch {
	case d.Weighing && m.gapAtTargets() > b.run.Best.Score:
		return stuck
	case d.Weighing:
	case d.Rounds%roundsAMark == 1:
		d.Marked = table.Each(m.Areas, func(a *area) point { return a.Latest })
	case d.Rounds%roundsAMark == 0 && d.Rounds > 0:
		for i, a := range m.Areas {
			m.firmBySecants(a, d.Marked[i])
		}
		if d.Rounds >= b.run.roundsAStep() {
			d.Steps, d.Rounds = d.Steps[1:], 0
		}
	}
	switch {
	case len(d.Steps) > 0:
		m.clear()
		d.ask(b)
	case b.run.Best != nil && !d.Weighing:
		d.Weighing = true
		b.askAside(func(a *area) *pb.Task { return withMoreDigits(a, descentStep{}.task(b, a, nil)) })
	default:
		b.Attempt.Fixed = m.copy().Areas
		return finished
	}
	return pending
}

// gapAtTargets guesses what the gap will be once the flows have met.
func (m *market) gapAtTargets() float64 {
	return m.refinedGap() + m.sumOverEnds(func(a *area, i, t int) float64 { return a.Latest.Multipliers[i][t] * a.offTargetMW(i, t) })
}

// withMoreDigits asks for the residual's change as well. Under so weak a bound, its last digit is worth more than an attempt gains.
func withMoreDigits(a *area, task *pb.Task) *pb.Task {
	task.ExpectedResidual = new(a.Residual)
	return task
}

func (a *area) noteDigits(task *pb.Task, answer *pb.Answer) {
	if task.ExpectedResidual != nil && answer.ResidualChange != nil {
		a.Refinement = task.GetExpectedResidual() + answer.GetResidualChange() - a.Residual
	}
}

// firmBySecants moves each row's weight toward the ratio of its price's move to its flow's.
func (m *market) firmBySecants(a *area, earlier point) {
	const noiseMW, mostFactor = 0.3, 9
	s, weights := m.settings.Descent, a.weights()
	a.Firmness = weights.Map(func(i, t int) float64 {
		byPriceMW := math.Abs(a.Latest.Multipliers[i][t]-earlier.Multipliers[i][t]) / weights[i][t]
		ratio := (byPriceMW + noiseMW) / (math.Abs(a.Latest.ExportsMW[i][t]-earlier.ExportsMW[i][t]) + noiseMW)
		return table.Clamp(a.firmness(i, t)*math.Sqrt(table.Clamp(ratio, 1.0/mostFactor, mostFactor)), s.Softest, s.Firmest)
	})
}

func (d *descending) ask(b *branch) {
	var step descentStep
	if d.Rounds == 0 {
		step = d.Steps[0]
	}
	responses := make([][]float32, len(b.Market.Areas))
	if d.Rounds++; step.LeastGain > 0 {
		responses = b.responses()
	}
	b.ask(func(a *area) *pb.Task { return step.task(b, a, responses[a.Index]) })
}

func (s descentStep) task(b *branch, a *area, response []float32) *pb.Task {
	descent := &pb.Descent{LeastGain: s.LeastGain, Caution: s.Caution, Response: response, Lean: s.Lean, KeptShare: s.KeptShare, Kicks: uint32(s.Kicks)}
	seed := uint32(b.Attempt.Number<<10 + b.StageRounds)
	return &pb.Task{Kind: &pb.Task_Fix{Fix: &pb.FixTask{Terms: a.terms(), Release: s.Release, Seed: seed, Descent: descent}}}
}

// responses has a full matrix of weights for each area, unless another one keeps its equivalent to itself. Under its own
// weights an area would count on moving each tie by itself, as if each had a phase shifter.
func (b *branch) responses() [][]float32 {
	r := b.run
	if !r.descendsQuickly() {
		return b.Market.responses(r.KeepsEquivalent)
	}
	if r.Equilibrium.responses == nil {
		r.Equilibrium.responses = r.Equilibrium.Market.responses(r.KeepsEquivalent)
	}
	return table.Each(b.Market.Areas, func(a *area) []float32 {
		return a.withOwnWeights(r.Equilibrium.responses[a.Index], r.Settings.Descent.OwnShare)
	})
}

// withOwnWeights adds a share of them to a response. Many areas would otherwise all count on the same flat directions at once.
func (a *area) withOwnWeights(response []float32, share float64) []float32 {
	sum, weights, n := slices.Clone(response), a.weights(), 0
	for t := 0; n < len(sum); t++ {
		for i := range a.Ends {
			for j := 0; j <= i && i < a.Ties; j++ {
				sum[n+j] += single(share * a.Penalty.Net[t])
			}
			sum[n+i] += single(share * weights[i][t])
			n += i + 1
		}
	}
	return sum
}

func (m *market) responses(private []int) [][]float32 {
	curves, flat := table.Each(m.Areas, m.curve), make([][]float32, len(m.Areas))
	shown := m.chosen(func(a *area) bool {
		fits := len(a.Ends)*len(a.Ends)/2*m.coupling.Periods <= mostResponses
		return fits && !slices.ContainsFunc(private, func(other int) bool { return other != a.Index })
	})
	if len(shown) == 0 {
		return flat
	}
	for _, matrices := range m.coupling.Responses(curves, m.settings.Descent.Steepest*m.TypicalPrice) {
		for _, a := range shown {
			for i := range a.Ends {
				flat[a.Index] = append(flat[a.Index], table.Each(matrices[a.Index].RawRowView(i)[:i+1], single)...)
			}
		}
	}
	return flat
}

func (d *descending) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.ExpectedResidual != nil {
		b.Market.Areas[a.Index].noteDigits(task, answer) // The answer comes with a copy of the area.
		return
	}
	asked := b.Market.asked(a, task.GetFix().GetTerms())
	b.Market.record(a, answer)
	a.Latest.Multipliers = b.tempered(a)
	a.Curve = asked.toward(a.Latest, b.run.Settings.Descent.Step)
}

// withoutOpenRound takes the present step again.
func (d *descending) withoutOpenRound() stage { return &descending{Steps: d.Steps} }
