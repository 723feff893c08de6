package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// A feasibilityCheck brings the relaxations together under growing weights, until they agree exactly
// or their prices run away. Pricing stops on money, so a lack of a few MW in a large system can pass
// unseen. That is worth finding out once the first attempt has come to nothing, and not before.
type feasibilityCheck struct {
	Rounds, RoundsSinceTry int
	Certificate            *certificate
	// Guess is set if some area has a stand-in, and so cannot take those rounds. It is the one direction that is tried.
	Guess table.Table
}

// feasibilityInDoubt waits for a second failure in a real network, whose relaxations take minutes to agree exactly.
// Beside a stand-in the check is one call, so there is nothing to wait for, and even a hurried run makes one such call.
func feasibilityInDoubt(b *branch) bool {
	r := b.run
	waits := r.Budget.ManyTies && r.Budget.dear() && b.Attempt.Number == 0 && b.Market.every(called)
	inTime := !r.Budget.hurried() || !b.Market.every(called) && !r.Guessed
	return r.Best == nil && !r.FeasibilityChecked && inTime && !waits && r.Settings.Price.FeasibilityRounds > 0
}

func startFeasibilityCheck(b *branch) stage {
	b.run.FeasibilityChecked = true
	f := &feasibilityCheck{}
	if !b.Market.every(called) {
		f.Guess = b.Stage.(*confirming).Pump.unbalancedZones(b)
	}
	b.returnToEquilibrium()
	return f
}

func (c *confirming) noteMiss(b *branch) {
	mw := b.Market.totalMismatchMW()
	if c.PinnedRound == b.StageRounds {
		c.MissedMW = mw
	}
	if c.Dear || b.Market.every(called) {
		if c.Stalls++; c.StalledMW == 0 || mw < c.StalledMW-toleratedMW/2 {
			c.Stalls = 0
		}
		c.StalledMW, c.Dear = mw, false
	}
}

// triesAProof asks for the same guess in the middle of an attempt, once in a run, if two dear calls or a few cheap ones in a
// row have closed nothing. To wait for the attempt's end would take most of the time, and in a large system the
// feasibility stage may not find the direction in its rounds.
func (c *confirming) triesAProof(b *branch) bool {
	r, enough := b.run, 2
	if !r.Budget.anySlow() && !r.Budget.roundsAreLong() {
		enough = r.Settings.Confirm.ExactRounds
	}
	if c.Stalls < enough || r.Best != nil || r.Guessed || !b.isMain() || holding(b) {
		return false
	}
	r.Guessed, c.Certificate = true, askAlong(b, c.Pump.unbalancedZones(b))
	b.StageRounds-- // It is no round of the pump.
	return true
}

// unbalancedZones guesses the direction in which the multipliers would run away, from the periods that the pump could
// not close. It is the same on every tie of the areas that could still have passed the mismatch among themselves.
// Where a shared limit stops them, its toll brings the direction down to zero at the far end.
func (p *pump) unbalancedZones(b *branch) table.Table {
	m := b.Market
	direction, mismatchesMW := table.Zeros(len(m.coupling.Ties), m.coupling.Periods), m.mismatchesMW()
	free, tolls := m.coupling.FreeTies(m.FlowsMW, exactMW/10), table.Zeros(len(direction), m.coupling.Periods)
	excessesMW := m.coupling.ExcessesMW(m.FlowsMW)
	blocked := m.coupling.Tolls(excessesMW.Map(func(l, t int) float64 { return max(excessesMW[l][t]+toleratedMW, 0) }))
	for t, misses := range p.Misses {
		closed := m.every(confirmed) && !slices.ContainsFunc(mismatchesMW, func(row []float64) bool { return math.Abs(row[t]) > exactMW })
		if closed || 2*misses < slices.Max(p.Misses) {
			continue
		}
		sign, zone := math.Copysign(1, p.Pushes.Net(t)), []*area{}
		for _, a := range m.Areas {
			if a.shortIn(t) {
				sign, zone = -1, append(zone, a)
			} else if slices.ContainsFunc(a.Ends, func(end coupling.End) bool {
				return p.Pushes[end.Tie][t] != 0 && m.isFree(end.Tie, t) && (free[t][end.Tie] || sign*end.Sign*blocked[end.Tie][t] > 0)
			}) {
				zone = append(zone, a)
			}
		}
		for k, pushes := range p.Pushes {
			if pushes[t] != 0 {
				direction[k][t] = sign
			}
		}
		for n := 0; n < len(zone); n++ {
			for i, end := range zone[n].Ends[:zone[n].Ties] {
				direction[end.Tie][t] = sign
				if m.isFree(end.Tie, t) {
					tolls[end.Tie][t] += end.Sign * sign
				}
				if other, _ := m.neighbour(zone[n], i); free[t][end.Tie] && !slices.Contains(zone, other) {
					zone = append(zone, other)
				}
			}
		}
	}
	middles := direction.Map(func(k, t int) float64 { return direction[k][t] * (1 - math.Abs(tolls[k][t])/2) })
	return append(middles, m.coupling.ShadowPrices(m.FlowsMW, tolls)...)
}

func (*feasibilityCheck) name() stageName { return feasibilityStage }

func (f *feasibilityCheck) step(b *branch) event {
	if f.Certificate.proves(b) {
		return infeasible
	}
	if f.Guess != nil {
		if f.Certificate != nil {
			return finished
		}
		f.Certificate = askAlong(b, f.Guess)
		return pending
	}
	f.Certificate = nil
	m, s := b.Market, b.run.Settings
	m.clear()
	switch agreed := m.mismatchMW() <= toleratedMW && !m.anywhere((*area).shortIn); {
	case f.Rounds > 0 && agreed, f.Rounds >= s.Price.FeasibilityRounds:
		return finished
	case f.RoundsSinceTry >= s.Confirm.RoundsPerTry && m.mayBeInfeasible():
		f.Certificate, f.RoundsSinceTry = askForCertificate(b), 0
	default:
		f.Rounds, f.RoundsSinceTry = f.Rounds+1, f.RoundsSinceTry+1
		b.ask(priceTask)
	}
	return pending
}

func (f *feasibilityCheck) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.GetCertify() != nil {
		f.Certificate.learn(a, answer)
		return
	}
	b.Market.tighten(a, task.GetPrice().GetTerms(), answer)
	// The weights double wherever the area is still off its targets (Tosserams et al. 2006).
	b.Market.rescale(a, func(t int) float64 {
		if slices.ContainsFunc(a.OffMW, func(row []float64) bool { return math.Abs(row[t]) > toleratedMW/2 }) {
			return 2
		}
		return 1
	})
}
