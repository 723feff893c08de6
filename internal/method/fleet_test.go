package method

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A fleet is a modelled area with whole units. Unlike a trader, it has kinks in its costs, and its roundings
// can go wrong. Nothing links its periods, so each is solved by itself, in microseconds.
type fleet struct {
	// hasBand says that it can follow the others with the units of its plan.
	hasBand  bool
	units    []unit
	demandMW []float64
	limitsMW []float64 // of its exports, either way
	// integerOnly says that it gives only whole plans, and proves no bound.
	integerOnly bool
	// quoteError is the share by which it may misstate a price.
	quoteError float64
	// spikes says that some of its whole commitments quote the price of a shortfall in one period.
	spikes bool
	// offers says that it makes offers, as a small area does.
	offers bool
	// network is nil unless its ties have reactances.
	network *network

	// states has one for each answer, after the empty one.
	states []fleetState
	// base is its plan of the base version.
	base fleetState
}

// A unit that is on pays its price for each MW, and noLoad besides.
type unit struct{ leastMW, mostMW, price, noLoad float64 }

// A decision says that a unit is off or on in a period, or free to be partly on.
type decision int

const (
	unitFree decision = iota
	unitOff
	unitOn
)

const shortfallPrice = 1e5

type fleetState struct {
	periods []dispatch
	// bound has been proven at these multipliers.
	bound       float64
	multipliers table.Table
}

// A dispatch is the optimum of one period under some fixings. Its objective includes the terms.
type dispatch struct {
	fixings                []decision
	outputsMW, exportsMW   []float64
	multipliers            []float64
	price, cost, objective float64
	shortfallMW            float64
}

// periodTerms are the terms of one period. A tie has a weight, a premium, both or neither.
type periodTerms struct {
	targetsMW, multipliers, weights, premiums []float64
	netWeight                                 float64
}

func (p periodTerms) charge(i int, mw float64) float64 {
	offMW := mw - p.targetsMW[i]
	return p.multipliers[i]*mw + p.weights[i]*offMW*offMW/2 + p.premiums[i]*math.Abs(offMW)
}

// bestMW is the best value of a row whose marginal cost has the given price at zero, and the given slope.
func (p periodTerms) bestMW(i int, price, slope, limitMW float64) float64 {
	gain := -price - slope*p.targetsMW[i] - p.multipliers[i]
	beyond := math.Copysign(max(math.Abs(gain)-p.premiums[i], 0), gain)
	return table.Clamp(p.targetsMW[i]+beyond/max(slope+p.weights[i], 1e-300), -limitMW, limitMW)
}

// respond sets the quantities that are best where the ties see the given price, and returns what is left over.
func (f *fleet) respond(d *dispatch, t int, terms periodTerms, atTies float64) (surplusMW float64) {
	d.price, d.shortfallMW, surplusMW = atTies, 0, -f.demandMW[t]
	for i, limitMW := range f.limitsMW {
		d.exportsMW[i] = terms.bestMW(i, atTies, 0, limitMW)
		d.price -= terms.netWeight * (d.exportsMW[i] - terms.targetsMW[i])
		surplusMW -= d.exportsMW[i]
	}
	for n, u := range f.units {
		switch fixed := d.fixings[n]; {
		case fixed == unitOn && d.price > u.price, fixed == unitFree && d.price > u.price+u.noLoad/u.mostMW:
			d.outputsMW[n] = u.mostMW
		case fixed == unitOn:
			d.outputsMW[n] = u.leastMW
		default:
			d.outputsMW[n] = 0
		}
		surplusMW += d.outputsMW[n]
	}
	if math.Abs(d.price) > shortfallPrice {
		d.shortfallMW = math.Copysign(1e5, d.price)
	}
	return surplusMW + d.shortfallMW
}

// solve finds the price by bisection, and shares out the step in supply that lies there.
func (f *fleet) solve(t int, terms periodTerms, fixings []decision) dispatch {
	blank := func() dispatch {
		return dispatch{fixings: fixings, outputsMW: make([]float64, len(f.units)), exportsMW: make([]float64, len(f.limitsMW))}
	}
	d, above, low, high := blank(), blank(), 0.0, 128.0
	for f.respond(&d, t, terms, low) >= 0 {
		low, high = 16*low-128, low
	}
	for f.respond(&d, t, terms, high) < 0 {
		low, high = high, 16*high+128
	}
	for range 24 {
		if middle := (low + high) / 2; f.respond(&d, t, terms, middle) < 0 {
			low = middle
		} else {
			high = middle
		}
	}
	lackMW := -f.respond(&d, t, terms, low)
	share := lackMW / (lackMW + f.respond(&above, t, terms, high))
	d.shortfallMW = math.Abs(d.shortfallMW + share*(above.shortfallMW-d.shortfallMW))
	d.cost = shortfallPrice * d.shortfallMW
	for n, u := range f.units {
		d.outputsMW[n] += share * (above.outputsMW[n] - d.outputsMW[n])
		on := d.outputsMW[n] / u.mostMW
		if fixings[n] == unitOn {
			on = 1
		}
		d.cost += u.price*d.outputsMW[n] + u.noLoad*on
	}
	netOffMW := 0.0
	for i := range d.exportsMW {
		d.exportsMW[i] += share * (above.exportsMW[i] - d.exportsMW[i])
		d.objective += terms.charge(i, d.exportsMW[i])
		netOffMW += d.exportsMW[i] - terms.targetsMW[i]
	}
	d.multipliers = slices.Repeat([]float64{-d.price}, len(d.exportsMW))
	if f.network != nil {
		f.network.extend(&d, terms, netOffMW)
	}
	d.objective += d.cost + terms.netWeight*netOffMW*netOffMW/2
	return d
}

func (d dispatch) with(n int, fixed decision) []decision {
	fixings := slices.Clone(d.fixings)
	fixings[n] = fixed
	return fixings
}

// dive fixes the free units of at least some size, the largest first. It tries a fractional one both ways.
func (f *fleet) dive(t int, terms periodTerms, d dispatch, task *pb.FixTask) dispatch {
	random := rand.New(rand.NewPCG(uint64(task.GetSeed()), uint64(t)))
	for n, u := range f.units {
		switch {
		case d.fixings[n] != unitFree || u.mostMW < task.GetLeastUnitMw():
		case d.outputsMW[n] < exactMW:
			d.fixings = d.with(n, unitOff)
		case d.outputsMW[n] > u.mostMW-exactMW:
			d.fixings = d.with(n, unitOn)
		default:
			off, on, odds := f.solve(t, terms, d.with(n, unitOff)), f.solve(t, terms, d.with(n, unitOn)), 1.0
			if task.GetSeed() > 0 {
				odds = math.Exp(random.NormFloat64())
			}
			up := on.objective-d.objective < odds*(off.objective-d.objective)
			if d = off; task.GetRounding() == pb.FixTask_ROUNDING_UP || up && task.GetRounding() != pb.FixTask_ROUNDING_DOWN {
				d = on
			}
		}
	}
	return d
}

// polish switches one unit at a time for as long as that gains. A thorough search switches two as well.
func (f *fleet) polish(t int, terms periodTerms, d dispatch, thorough bool) dispatch {
	for n := range f.units {
		for other := n; other < len(f.units) && (thorough || other == n); other++ {
			fixings := d.with(n, unitOn+unitOff-d.fixings[n])
			fixings[other] = unitOn + unitOff - d.fixings[other]
			if tried := f.solve(t, terms, fixings); tried.objective < d.objective-1e-3 {
				return f.polish(t, terms, tried, thorough)
			}
		}
	}
	return d
}

func (f *fleet) relaxed(t int, terms periodTerms) dispatch {
	return f.solve(t, terms, make([]decision, len(f.units)))
}

func (f *fleet) planned(t int, terms periodTerms) dispatch {
	return f.polish(t, terms, f.dive(t, terms, f.relaxed(t, terms), nil), false)
}

func (f *fleet) fixed(t int, terms periodTerms, was dispatch, task *pb.FixTask) dispatch {
	fixings := was.fixings
	if task.GetRelease() && !slices.Contains(task.GetKeptPeriods(), uint32(t)) {
		fixings = make([]decision, len(f.units))
		if random := rand.New(rand.NewPCG(uint64(task.GetSeed()), 0)); task.GetReverse() && random.IntN(len(f.demandMW)) == t {
			n := random.IntN(len(f.units) / 2)
			fixings[n] = unitOn + unitOff - was.fixings[n]
		}
	}
	d := f.solve(t, terms, fixings)
	if task.GetShare() > 0 {
		d = f.dive(t, terms, d, task)
	}
	if task.GetPolish() {
		d = f.polish(t, terms, d, false)
	}
	return d
}

// confirmed tries other unit commitments only in a period that it would miss.
func (f *fleet) confirmed(t int, terms periodTerms, was dispatch, task *pb.ConfirmTask) dispatch {
	if f.integerOnly {
		return f.planned(t, terms)
	}
	d := f.solve(t, terms, was.fixings)
	if task.GetKeepUnits() && (task.GetTrialPremiums() == nil || d.shortfallMW <= exactMW) {
		return d
	}
	if d.shortfallMW > exactMW || !slices.EqualFunc(d.exportsMW, terms.targetsMW, func(x, z float64) bool { return math.Abs(x-z) < exactMW/10 }) {
		return f.polish(t, terms, d, task.GetThorough())
	}
	return d
}

// rows counts its ties and its market flows.
func (f *fleet) rows() int {
	if f.network != nil {
		return 2 * len(f.limitsMW)
	}
	return len(f.limitsMW)
}

// each solves every period under the given terms and premiums. Whatever those leave out is zero.
func (f *fleet) each(terms *pb.Terms, premiums []float64, solve func(int, periodTerms) dispatch) (periods []dispatch) {
	for t := range f.demandMW {
		column := func(flat []float64) []float64 {
			values := make([]float64, f.rows())
			for i := range len(flat) / len(f.demandMW) {
				values[i] = flat[i*len(f.demandMW)+t]
			}
			return values
		}
		periods = append(periods, solve(t, periodTerms{
			column(terms.GetTargetsMw()), column(terms.GetMultipliers()), column(terms.GetTieWeights()), column(premiums), column(terms.GetNetWeights())[0],
		}))
	}
	return periods
}

// tables returns the exports and the multipliers of some periods.
func (f *fleet) tables(periods []dispatch) (exportsMW, multipliers table.Table) {
	exportsMW = table.Of(f.rows(), len(periods), func(i, t int) float64 { return periods[t].exportsMW[i] })
	return exportsMW, exportsMW.Map(func(i, t int) float64 {
		return periods[t].multipliers[i] * (1 + f.quoteError*math.Sin(float64(len(f.states)*(i+1)+t)))
	})
}

func (s fleetState) cost() (sum float64) {
	for _, d := range s.periods {
		sum += d.cost
	}
	return sum
}

func (f *fleet) value(s fleetState) float64 {
	exportsMW, _ := f.tables(s.periods)
	return s.cost() + s.multipliers.Dot(exportsMW)
}

func (f *fleet) prove(s *fleetState, multipliers []float64) {
	s.multipliers = table.Unflatten(multipliers, f.rows(), len(f.demandMW))
	best := fleetState{periods: s.periods, multipliers: s.multipliers}
	if !f.integerOnly {
		best.periods = f.each(&pb.Terms{Multipliers: multipliers}, nil, f.relaxed)
	}
	s.bound = f.value(best)
}

func (f *fleet) answer(task *pb.Task) *pb.Answer {
	s, kind := f.states[task.GetFromState()], KindOf(task)
	answer := &pb.Answer{Status: pb.Answer_STATUS_SOLVED, State: uint64(len(f.states)), PlansOnly: f.integerOnly}
	defer func() { f.states = append(f.states, s) }()
	if kind == "survey" || kind == "check" {
		f.network.answer(task, answer)
		return answer
	}
	answer.NoSolverCall, answer.HasBand = task.InBand, f.hasBand && !task.InBand && (kind == "plan" || kind == "confirm")
	if f.integerOnly && !task.InBand && !slices.Contains([]string{"plan", "confirm", "bound", "certify"}, kind) {
		answer.Status, answer.TypicalPrice = pb.Answer_STATUS_PLANS_ONLY, 30
		return answer
	}
	f.do(task, &s, answer)
	if s.multipliers != nil {
		answer.Residual = max(f.value(s)-s.bound, 0)
	}
	if kind == "bound" || kind == "certify" || kind == "offer" {
		return answer
	}
	exportsMW, multipliers := f.tables(s.periods)
	if answer.ExportsMw = exportsMW.Flatten(); answer.Multipliers == nil {
		answer.Multipliers = multipliers.Flatten()
	}
	if awaitsChoice(task) {
		answer.Multipliers, answer.ResidualChange = nil, new(f.value(s)-f.value(f.states[task.GetFromState()]))
	}
	for _, d := range s.periods {
		answer.Shortfall = append(answer.Shortfall, d.shortfallMW > exactMW)
	}
	if (kind == "confirm" || kind == "plan") && slices.Contains(answer.Shortfall, true) {
		answer.Status = pb.Answer_STATUS_NOT_CONFIRMED
	}
	if f.spikes && (task.GetFix().GetShare() > 0 || kind == "plan") && answer.State%3 == 0 {
		for n := 0; n < len(answer.Multipliers); n += len(f.demandMW) {
			answer.Multipliers[n] = -shortfallPrice
		}
	}
	return answer
}

// do brings the state up to date, and fills in the parts of the answer that only this kind of task has.
func (f *fleet) do(task *pb.Task, s *fleetState, answer *pb.Answer) {
	showRelaxed := func() {
		exportsMW, multipliers := f.tables(s.periods)
		answer.RelaxedExportsMw, answer.Multipliers = exportsMW.Flatten(), multipliers.Flatten()
	}
	was, confirm := s.periods, task.GetConfirm()
	if task.InBand {
		terms := cmp.Or(task.GetPrice().GetTerms(), task.GetFix().GetTerms(), task.GetSettle().GetTerms(), &pb.Terms{TargetsMw: confirm.GetTargetsMw(), Multipliers: confirm.GetMultipliers()})
		s.periods = f.each(terms, confirm.GetPremiums(), func(t int, terms periodTerms) dispatch { return f.solve(t, terms, was[t].fixings) })
		return
	}
	switch KindOf(task) {
	case "quote":
		firm := slices.Repeat([]float64{60}, len(task.GetQuote().GetTargetsMw()))
		s.periods = f.each(&pb.Terms{TargetsMw: task.GetQuote().GetTargetsMw()}, firm, f.relaxed)
	case "price":
		s.periods = f.each(task.GetPrice().GetTerms(), nil, f.relaxed)
	case "bound":
		f.prove(s, task.GetBound().GetMultipliers())
		answer.Unproven = f.integerOnly
	case "certify":
		answer.ExcessMw = -1e9 // Every day of these tests has a schedule.
	case "fix":
		s.periods = f.each(task.GetFix().GetTerms(), nil, func(t int, terms periodTerms) dispatch { return f.fixed(t, terms, was[t], task.GetFix()) })
	case "offer":
		if f.offers {
			f.offer(task.GetOffer(), s, answer)
		}
	case "settle":
		s.periods = f.each(task.GetSettle().GetTerms(), nil, func(t int, terms periodTerms) dispatch { return f.solve(t, terms, was[t].fixings) })
	case "confirm":
		if confirm.GetFromBase() {
			s.periods, was = f.base.periods, f.base.periods
			f.prove(s, confirm.GetBoundMultipliers())
		}
		terms := &pb.Terms{TargetsMw: confirm.GetTargetsMw(), Multipliers: confirm.GetMultipliers()}
		s.periods = f.each(terms, confirm.GetPremiums(), func(t int, terms periodTerms) dispatch { return f.confirmed(t, terms, was[t], confirm) })
	case "plan":
		plan := task.GetPlan()
		if s.multipliers = nil; !f.integerOnly {
			s.periods, answer.Bounded = f.each(plan.GetTerms(), plan.GetPremiums(), f.relaxed), true
			showRelaxed()
			f.prove(s, answer.Multipliers)
		}
		if s.periods = f.each(plan.GetTerms(), plan.GetPremiums(), f.planned); f.integerOnly {
			showRelaxed()
		}
	case "keep": // The demand has always changed, so the base version's plan never stands.
		answer.Status, s.periods = pb.Answer_STATUS_NOT_CONFIRMED, f.base.periods
		if terms := task.GetKeep().GetTerms(); terms != nil {
			s.periods = f.each(terms, nil, f.relaxed)
			showRelaxed()
		}
	}
}
