package method

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A plan settles a slow area's unit commitment, but leaves it a band of outputs: each running unit may move within its limits and
// its ramps. That takes no call to its solver. So once it has planned, it fixes, settles and confirms as quickly as any other
// area, and the stages need not know that it is slow. journal/slow-areas-in-a-band.md has the measurements.

// A band is what a market knows of an area's.
type band struct {
	// Offered says that the area has one, and Followed that it answers from it in this attempt.
	Offered, Followed bool
	// Misses counts the times that it has been short, or has missed firm targets, since its solver was last called.
	Misses int
	// Last is its latest answer in a round of pricing, if it has had one.
	Last point
}

func banded(a *area) bool { return a.Band.Followed }

// mayFollow leaves a quick engine to make every plan itself.
func (r *Run) mayFollow(a *area) bool {
	return a.StandIn && a.Band.Offered && r.Budget.dearToCall(a.Index) && !r.BandFailed[a.Index]
}

// pricesInBand reports whether a slow area's band shapes its stand-in. It shows where a scarce hour ends the area's supply,
// as no borrowed slope would. Bands are too steep for two neighbours to find their trade by.
func (b *branch) pricesInBand(a *area) bool {
	r := b.run
	return a.Plan != nil && r.mayFollow(a) && !a.IntegerOnly && !a.ByRounds && !a.meshed() && !b.Market.bordersStandIn(a)
}

func (m *market) bordersStandIn(a *area) bool {
	for i := range a.Ties {
		if other, _ := m.neighbour(a, i); other.StandIn {
			return true
		}
	}
	return false
}

func (b *branch) hasPricedInBand(a *area) bool {
	return a.Band.Last.ExportsMW != nil && b.pricesInBand(a)
}

// learnFromBand moves the stand-in as an answer would move a quick area's curve. The stopping test still goes by the solver's own last answer.
func (p *pricing) learnFromBand(m *market, a *area, terms *pb.Terms, answer *pb.Answer) {
	own, shortfall, earlier, asked := a.Latest, a.Shortfall, a.Band.Last, m.asked(a, terms)
	m.record(a, answer)
	m.temper(a, asked)
	a.Latest.Multipliers = a.Latest.Multipliers.Map(func(i, t int) float64 { // Far from its solver's prices, it would choose other units.
		most := m.settings.SlowAreas.BandPrices * m.usualPrice(a, own.Multipliers, t)
		return table.Clamp(a.Latest.Multipliers[i][t], own.Multipliers[i][t]-most, own.Multipliers[i][t]+most)
	})
	if a.Curve = asked.toward(a.Latest, admmStep); earlier.ExportsMW != nil {
		m.followSecants(a, earlier, uint32(p.Rounds))
		m.stiffenWhereStuck(a, earlier, asked, m.settings.Price.Softening)
	}
	m.setPenalty(a, func(t int) (net, split float64) {
		steepest := m.steepest(a, a.Curve.Multipliers, t)
		return min(a.Penalty.Net[t], steepest), min(a.Penalty.Split[t], steepest)
	})
	a.Band.Last, a.Latest, a.Shortfall, a.Residual, a.State = a.Latest, own, shortfall, a.Plan.Residual, a.Plan.BoundState
}

// followBands begins an attempt from the slow areas' plans. Their supply is steeper than it was with all units free.
func followBands(b *branch) {
	for _, a := range b.Market.chosen(b.run.mayFollow) {
		if !a.ByRounds && !b.hasPricedInBand(a) {
			a.Latest.ExportsMW, a.Curve.ExportsMW = a.Plan.ExportsMW, a.Plan.ExportsMW
			b.Market.stiffenArea(a, b.run.Settings.Fix.RungStiffening)
		}
		a.StandIn, a.Band.Followed, a.Residual, a.State = false, true, a.Plan.Residual, a.Plan.BoundState
	}
}

// bandsCannotFollow repeats the plans' stopping test on the bands' own answers. That test counts on them to take up the distance, and no price
// shows that one cannot until it has been asked. In a small study a single unit can make such a distance, and another plan gains nothing.
// journal/a-band-that-cannot-follow.md has the measurements.
func bandsCannotFollow(b *branch) bool {
	r, m := b.run, b.Market
	return b.Attempt.Number == 0 && m.large() && r.mayRejectPlans() && m.estimatedGap(banded) > r.Settings.Price.MostLeniency*r.toleratedLoss(m)
}

// planAgain drops the first attempt as if it had not been made, since later ones fix their units far more slowly.
func planAgain(b *branch) stage {
	b.run.Attempts, b.run.Repricing = 0, true
	b.returnToEquilibrium()
	return startPlanning(b)
}

// addressBand completes a task. The solver is called only to choose other units: when asked to, or once the band keeps missing.
func (r *Run) addressBand(a *area, task *pb.Task) {
	confirm := task.GetConfirm()
	switches := confirm.GetAfresh() || confirm.GetFromBase() || confirm.GetExact() && a.Band.Misses > 0 || a.Band.Misses >= r.Settings.SlowAreas.BandMisses
	estimates := task.GetBound() != nil && r.mayFollow(a) && a.Plan != nil && a.Plan.Estimates
	task.InBand = a.StandIn && task.GetPrice() != nil || estimates || banded(a) && (task.GetFix() != nil || task.GetSettle() != nil || confirm != nil && (!switches || confirm.KeepUnits && !a.short()))
}

// noteBand takes in an answer that the stage has seen. An area that has been called to confirm follows from that plan.
func (b *branch) noteBand(a *area, task *pb.Task, answer *pb.Answer) {
	switch {
	case task.GetPlan() == nil && task.GetConfirm() == nil:
	case !task.InBand:
		a.Band.Offered, a.Band.Misses = answer.GetHasBand(), 0
		if is[*confirming](b.Stage) && task.GetConfirm() != nil && b.run.mayFollow(a) {
			a.StandIn, a.Pinned, a.Band.Followed = false, false, true
		}
	case !a.Confirmed || !a.within(toleratedMW) && b.StageRounds > b.run.Settings.SlowAreas.HeldRounds: // Earlier misses are mostly by choice.
		a.Band.Misses++
	}
}

// giveUpBand goes on round the area's plans alone, as for an area that has no band.
func (r *Run) giveUpBand(b *branch, a *area) {
	if r.BandFailed[a.Index] = true; r.hasAgreement() {
		endRun(b)
	} else {
		r.reprice()
	}
}
