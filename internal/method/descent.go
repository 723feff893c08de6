package method

import (
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// descending takes the place of fixing and settling in large networks. There one start behind a full line changes the prices at
// once, so rounding at given prices is slow and dear. Instead every unit that the relaxation uses is switched on, and in each step all
// areas make the changes that gain more than a falling threshold, with their effect on the prices. A few rounds of ADMM follow each
// step, and firming follows the last. journal/search-by-periods.md has the measurements.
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
	Release, PriceRamps                 bool
}

// descentSettings has the tuned numbers. A gain is a share of an area's cost.
type descentSettings struct {
	RoundsAStep int     `is:"8"`    // which are two marks
	SplitShare  float64 `is:"0.3"`  // of pricing's weights on each tie, since no ridges soften them here
	Step        float64 `is:"0.7"`  // of a curve toward its answer
	Softest     float64 `is:"0.1"`  // of a row's firmness
	Firmest     float64 `is:"1000"` // likewise
	Steepest    float64 `is:"30"`   // typical prices a MW, for a move that the loop law does not allow
	Steps       int     `is:"16"`   // from the first gain to the last. With all at once, every area would count on the others' units
	FirstGain   float64 `is:"1e-2"`
	LastGain    float64 `is:"3e-5"`
	Lean        float64 `is:"2"`   // at first, while the prices are far from right
	Caution     float64 `is:"1.5"` // since the other areas change their units too
	LastCaution float64 `is:"4"`   // since no step follows to make up for a change
	AgainSteps  int     `is:"9"`   // of a descent that departs from the best agreement
	AgainGain   float64 `is:"2e-3"`
	Kicks       int     `is:"24"` // of each area, in a step of the attempts between those
	KickGain    float64 `is:"3e-6"`
	VainRounds  float64 `is:"500"` // that end the search, however wide the gap. It is mostly the bound's

	// These are for a quick descent.
	MostTies      int     `is:"80"`    // with more, it descends quickly
	OwnShare      float64 `is:"0.015"` // of an area's weights, which it adds to its response
	QuickGain     float64 `is:"1e-5"`
	QuickLean     float64 `is:"0.1"`
	QuickSoftest  float64 `is:"0.3"` // since full lines' prices have few rounds in which to rise
	MendingSteps  int     `is:"7"`   // after the first
	StepsForRamps int     `is:"3"`   // the last of those, which take an exact dispatch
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

// descentSettings gives such a grid fewer and stiffer rounds.
func (r *Run) descentSettings() descentSettings {
	s := r.Settings.Descent
	if r.descendsQuickly() {
		s.RoundsAStep, s.SplitShare, s.Softest, s.LastGain = roundsAMark, 1, s.QuickSoftest, s.QuickGain
	}
	return s
}

// startDescent chooses the kind of attempt. A dive takes several times as long, but is sometimes cheaper. So one spare
// worker dives, and the main branch does after a descent that has found no agreement.
func startDescent(b *branch) stage {
	r, s, number := b.run, b.run.descentSettings(), b.Attempt.Number
	r.Attempts, b.Attempt.SettledAgain = r.Attempts+1, true
	if b.Number == 1 || r.Best == nil && number%2 == 1 {
		return startDiving(b)
	}
	if !b.departs() || r.Best.Held {
		b.Market.takeDescentsWeights(r)
		return r.descentFromRelaxation(0, s.FirstGain, s.Steps)
	}
	if b.Market = b.Market.with(r.Best.Areas); number%2 == 1 {
		first := descentStep{LeastGain: s.KickGain, Caution: s.Caution, Kicks: s.Kicks, PriceRamps: true}
		return s.descent(first, descentStep{LeastGain: s.KickGain, Caution: 2 * s.Caution, Kicks: s.Kicks})
	}
	keptShare := 0.3 + 0.4*rand.New(rand.NewPCG(uint64(number), 0)).Float64()
	return r.descentFromRelaxation(keptShare, s.AgainGain, s.AgainSteps)
}

// descentFromRelaxation lets the gains fall over so many steps. But many areas would all answer the same errors in the prices, and their
// units would flap together. So in a quick descent each area decides at once, while the prices are still right and its errors are its
// own. The later steps only mend, with caution. journal/rounding-at-the-equilibrium.md has the measurements.
func (r *Run) descentFromRelaxation(keptShare, firstGain float64, count int) stage {
	s := r.descentSettings()
	if !r.descendsQuickly() {
		return s.descent(descentStep{Release: true, KeptShare: keptShare}, s.falling(firstGain, count)...)
	}
	steps := []descentStep{{Release: true, KeptShare: keptShare, LeastGain: s.LastGain, Caution: s.Caution, Lean: s.QuickLean, Kicks: s.Kicks}}
	for left := s.MendingSteps; left > 0; left-- {
		steps = append(steps, descentStep{LeastGain: s.LastGain, Caution: s.LastCaution, Lean: s.QuickLean, PriceRamps: left <= s.StepsForRamps})
	}
	return &descending{Steps: steps}
}

// descendFromDive keeps the units that the dive has fixed.
func descendFromDive(b *branch) stage {
	s := b.run.descentSettings()
	b.Market.takeDescentsWeights(b.run)
	return s.descent(descentStep{PriceRamps: true}, descentStep{LeastGain: 10 * s.LastGain, Caution: s.Caution})
}

func (m *market) takeDescentsWeights(r *Run) {
	for i, a := range m.Areas {
		was := *r.Equilibrium.Market.Areas[i]
		a.Firmness = was.Firmness
		m.setPenalty(a, func(t int) (net, split float64) {
			return was.Penalty.Net[t], was.Penalty.Split[t] * r.descentSettings().SplitShare
		})
	}
}

// falling returns steps whose gains fall. Their lean fades until the last three.
func (s descentSettings) falling(firstGain float64, count int) []descentStep {
	steps := make([]descentStep, count)
	for i := range steps {
		gain := firstGain * math.Pow(s.LastGain/firstGain, float64(i)/float64(count-1))
		steps[i] = descentStep{LeastGain: gain, Caution: s.Caution, Lean: max(s.Lean*(1-float64(i)/float64(count-3)), 0)}
	}
	return steps
}

// descent adds the steps that allow for the ramps.
func (s descentSettings) descent(first descentStep, steps ...descentStep) stage {
	last := descentStep{LeastGain: s.LastGain, Caution: s.LastCaution, PriceRamps: true}
	return &descending{Steps: slices.Concat([]descentStep{first}, steps, []descentStep{{PriceRamps: true}, last})}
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
			b.run.descentSettings().firmBySecants(a, d.Marked[i])
		}
		if d.Rounds >= b.run.descentSettings().RoundsAStep {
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
func (s descentSettings) firmBySecants(a *area, earlier point) {
	const noiseMW, mostFactor = 0.3, 9
	weights := a.weights()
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
	descent := &pb.Descent{LeastGain: s.LeastGain, Caution: s.Caution, Response: response, Lean: s.Lean, KeptShare: s.KeptShare, Kicks: uint32(s.Kicks), PriceRamps: s.PriceRamps}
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
		m := r.Equilibrium.Market.copy()
		m.takeDescentsWeights(r)
		r.Equilibrium.responses = m.responses(r.KeepsEquivalent)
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
	a.Curve = asked.toward(a.Latest, b.run.Settings.Descent.Step)
}

// withoutOpenRound takes the present step again.
func (d *descending) withoutOpenRound() stage { return &descending{Steps: d.Steps} }
