package method

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// descending takes the place of fixing and settling in a congested network. There one start behind a full line changes the prices at
// once, so rounding at given prices is slow and dear. Instead every unit that the relaxation uses is switched on, and in each step all
// areas make the changes that gain more than a falling threshold, with their effect on the prices. A few rounds of ADMM follow each
// step. After the last, they go on until the flows meet: see descentend.go. journal/search-by-periods.md has the measurements.
type descending struct {
	// Steps has those that are left, the present one first. Rounds counts the rounds since it began, or since the last one ended.
	Steps  []descentStep
	Rounds int
	// Marked has the areas' answers of a few rounds ago.
	Marked []point
	End    descentEnd
}

// A descentStep is a round in which the areas may change their units, and the rounds after it. border.proto explains the numbers.
type descentStep struct {
	LeastGain, Caution, Lean, KeptShare float64
	Kicks                               int
	Release                             bool
	Ramps                               pb.Descent_Ramps
	// Strains, by area, is set in a step that mends. The areas are offered a share of it.
	Strains         []table.Table
	StrainMW, Offer float64
}

// descentSettings has the tuned numbers. A gain is a share of an area's cost.
type descentSettings struct {
	MostTies     int     `is:"80"`   // with more, the full matrices of weights take longer than the areas do
	RoundsAStep  int     `is:"8"`    // which are two marks
	SplitShare   float64 `is:"0.3"`  // of pricing's weights on each tie, since no ridges soften them here
	Step         float64 `is:"0.7"`  // of a curve toward its answer
	Softest      float64 `is:"0.1"`  // of a row's firmness
	Firmest      float64 `is:"1000"` // likewise
	Steepest     float64 `is:"30"`   // typical prices a MW, for a move that the loop law does not allow
	Steps        int     `is:"16"`   // from the first gain to the last. With all at once, every area would count on the others' units
	FirstGain    float64 `is:"1e-2"`
	LastGain     float64 `is:"3e-5"`
	Lean         float64 `is:"2"`   // at first, while the prices are far from right
	Caution      float64 `is:"1.5"` // since the other areas change their units too
	LastCaution  float64 `is:"4"`   // since no step follows to make up for a change
	AgainSteps   int     `is:"9"`   // of a descent that departs from the best agreement
	AgainGain    float64 `is:"2e-3"`
	Kicks        int     `is:"24"` // of each area, in a step of the attempts between those
	KickGain     float64 `is:"3e-6"`
	VainRounds   float64 `is:"500"` // after which the main branch tries a dive
	NearMW       float64 `is:"0.1"` // to their targets, at which the areas confirm. It is half of their lines' margins
	Growth       float64 `is:"1.8"` // of an open period's weights at each mark
	MostGrowth   float64 `is:"1000"`
	WeighingMark int     `is:"4"`   // from which they grow, and at which a later attempt is compared with the best
	MostMarks    int     `is:"40"`  // after which the pump takes over
	Strain       float64 `is:"10"`  // times the relaxation's prices, beyond which an open period may lack a unit
	OfferGrowth  float64 `is:"2"`   // from one typical price, until some area starts or stops a unit
	MostOffer    float64 `is:"100"` // times the strain
	Stalls       int     `is:"3"`   // marks in a row that show it
	MostMends    int     `is:"4"`   // steps that are then added
	Premium      float64 `is:"10"`  // usual prices, for a MW off target in the first plan
}

// The weights adapt at every mark.
const roundsAMark = 4

// mostResponses keeps an area's full matrices to half of the 16 MB that an order may have.
const mostResponses = 2_000_000

// descends reports whether the run decides its units by descents. Every area must be able to, and one must want to.
func (b *branch) descends() bool {
	r, m := b.run, b.run.Equilibrium.Market
	able := func(a *area) bool {
		fits := len(a.Ends)*len(a.Ends)/2*r.Coupling.Periods <= mostResponses
		return called(a) && a.Descends != pb.Answer_DESCENDS_UNSPECIFIED && !r.isHeld(a.Index) && fits
	}
	return r.Coupling.Meshed() && len(r.Coupling.RealTies()) <= r.Settings.Descent.MostTies && m.every(able) &&
		m.some(func(a *area) bool { return a.Descends == pb.Answer_DESCENDS_BY_CHOICE })
}

// startDescent chooses the kind of attempt. A dive takes several times as long, but is sometimes cheaper. So one spare
// worker dives, and the main branch does once descents have failed.
func startDescent(b *branch) stage {
	r, s, number := b.run, b.run.Settings.Descent, b.Attempt.Number
	r.Attempts, b.Attempt.SettledAgain = r.Attempts+1, true
	vain := b.isMain() && !r.Search.Dived && r.Search.VainRounds > s.VainRounds
	if r.Search.Dived = r.Search.Dived || vain; vain || b.Number == 1 || r.Best == nil && number%2 == 1 {
		return startDiving(b)
	}
	if !b.departs() || r.Best.Held {
		b.takeDescentsWeights()
		return s.descent(descentStep{Release: true}, s.falling(s.FirstGain, s.Steps)...)
	}
	if b.Market = b.Market.with(r.Best.Areas); number%2 == 1 {
		first := descentStep{LeastGain: s.KickGain, Caution: s.Caution, Kicks: s.Kicks, Ramps: pb.Descent_RAMPS_PRICED}
		return s.descent(first, descentStep{LeastGain: s.KickGain, Caution: 2 * s.Caution, Kicks: s.Kicks})
	}
	keptShare := 0.3 + 0.4*rand.New(rand.NewPCG(uint64(number), 0)).Float64()
	return s.descent(descentStep{Release: true, KeptShare: keptShare}, s.falling(s.AgainGain, s.AgainSteps)...)
}

// descendFromDive keeps the units that the dive has fixed.
func descendFromDive(b *branch) stage {
	s := b.run.Settings.Descent
	b.takeDescentsWeights()
	return s.descent(descentStep{Ramps: pb.Descent_RAMPS_PRICED}, descentStep{LeastGain: 10 * s.LastGain, Caution: s.Caution})
}

func (b *branch) takeDescentsWeights() {
	for i, a := range b.Market.Areas {
		priced := b.run.Equilibrium.Market.Areas[i]
		a.Firmness = priced.Firmness
		b.Market.setPenalty(a, func(t int) (net, split float64) {
			return priced.Penalty.Net[t], priced.Penalty.Split[t] * b.run.Settings.Descent.SplitShare
		})
	}
}

// falling returns steps whose gains fall. Their lean has faded before the last three.
func (s descentSettings) falling(firstGain float64, count int) []descentStep {
	steps := make([]descentStep, count)
	for i := range steps {
		gain := firstGain * math.Pow(s.LastGain/firstGain, float64(i)/float64(count-1))
		steps[i] = descentStep{LeastGain: gain, Caution: s.Caution, Lean: s.Lean * max(1-float64(i)/float64(count-3), 0)}
	}
	return steps
}

// descent adds the steps that allow for the ramps.
func (s descentSettings) descent(first descentStep, steps ...descentStep) stage {
	return &descending{Steps: slices.Concat([]descentStep{first}, steps, []descentStep{{Ramps: pb.Descent_RAMPS_PRICED}, s.last()})}
}

func (s descentSettings) last() descentStep {
	return descentStep{LeastGain: s.LastGain, Caution: s.LastCaution, Ramps: pb.Descent_RAMPS_PRICED}
}

func (d *descending) step(b *branch) event {
	m := b.Market
	switch {
	case d.End.Confirming:
		return d.judge(b)
	case d.End.Weighing:
		if d.End.Weighing = false; m.gapAtTargets() > b.run.Best.Score {
			return stuck
		}
	case d.Rounds == 1 && d.raisesOffer(b):
	case d.Rounds%roundsAMark == 1:
		d.Marked = table.Each(m.Areas, func(a *area) point { return a.Latest })
	case d.Rounds%roundsAMark == 0 && d.Rounds > 0:
		d.mark(b)
	}
	if !b.waiting() {
		b.Market.clear()
		d.ask(b)
	}
	return pending
}

func (d *descending) mark(b *branch) {
	m := b.Market
	for i, a := range m.Areas {
		m.firmBySecants(a, d.Marked[i])
	}
	if len(d.Steps) == 0 {
		d.close(b)
	} else if d.Rounds >= m.settings.Descent.RoundsAStep {
		if d.Steps, d.Rounds = d.Steps[1:], 0; len(d.Steps) == 0 {
			b.Attempt.Fixed = m.copy().Areas
		}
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
	if len(d.Steps) == 0 && d.Rounds%b.run.Settings.Descent.RoundsAStep == 0 {
		step.Ramps = pb.Descent_RAMPS_KEPT
	} else if len(d.Steps) > 0 && d.Rounds == 0 {
		step = d.Steps[0]
	}
	responses := make([][]float32, len(b.Market.Areas))
	if d.Rounds++; step.LeastGain > 0 {
		responses = b.responses()
	}
	b.ask(func(a *area) *pb.Task { return step.task(b, a, responses[a.Index]) })
}

func (s descentStep) task(b *branch, a *area, response []float32) *pb.Task {
	descent := &pb.Descent{LeastGain: s.LeastGain, Caution: s.Caution, Response: response, Lean: s.Lean, KeptShare: s.KeptShare, Kicks: uint32(s.Kicks), Ramps: s.Ramps}
	if s.Strains != nil {
		descent.Strain, descent.StrainMw = s.Strains[a.Index].Flatten(), s.StrainMW
		floats.Scale(s.Offer, descent.Strain)
	}
	seed := uint32(b.Attempt.Number<<10 + b.StageRounds)
	return &pb.Task{Kind: &pb.Task_Fix{Fix: &pb.FixTask{Terms: a.terms(), Release: s.Release, Seed: seed, Descent: descent}}}
}

// responses has a full matrix of weights for each area, unless another one keeps its equivalent to itself. Under its own
// weights an area would count on moving each tie by itself, as if each had a phase shifter.
func (b *branch) responses() [][]float32 {
	m, private := b.Market, b.run.KeepsEquivalent
	curves, flat := table.Each(m.Areas, m.curve), make([][]float32, len(m.Areas))
	if len(private) > 1 {
		return flat
	}
	for t := range m.coupling.Periods {
		matrices := m.coupling.Responses(curves, t, m.settings.Descent.Steepest*m.TypicalPrice)
		if matrices == nil {
			return make([][]float32, len(m.Areas))
		}
		for _, a := range m.chosen(func(a *area) bool { return len(private) == 0 || private[0] == a.Index }) {
			for i := range a.Ends {
				flat[a.Index] = append(flat[a.Index], table.Each(matrices[a.Index].RawRowView(i)[:i+1], single)...)
			}
		}
	}
	return flat
}

func (d *descending) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.ExpectedResidual != nil {
		d.End.learn(b, a, task, answer)
		return
	}
	asked := b.Market.asked(a, task.GetFix().GetTerms())
	b.Market.record(a, answer)
	d.End.Mended = d.End.Mended || answer.GetMended()
	a.Curve = asked.toward(a.Latest, b.run.Settings.Descent.Step)
}

// withoutOpenRound takes the present step again.
func (d *descending) withoutOpenRound() stage {
	return &descending{Steps: d.Steps, End: descentEnd{Mends: d.End.Mends}}
}
