package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// This file has the one rule for when a run that has an agreement may stop. journal/counted-search.md has the measurements.
//
// It stops at once if the gap is good enough. Otherwise it makes attempts until so many rounds have gained nothing as the gap is worth.
// Rounds are counted and not timed, so a slower machine only takes longer. An agreement whose proven gap is grossly wide has not
// converged until an attempt to better it has run to its end, and only the user's own limit of time publishes it sooner.

// A search is the record of a run's attempts to better an agreement.
type search struct {
	// LastGainAt is the run's count of attempts when an agreement was last clearly the best so far, and ScoreToBeat that one's score.
	LastGainAt  int
	ScoreToBeat float64
	// Ended counts the attempts that have run to their end, and Gained says that one of them was clearly better.
	Ended  int
	Gained bool
	// VainRounds counts the work of all branches since the last gain.
	VainRounds float64
	// Scouts counts the attempts of that kind: in all, since the last of another kind, and since the last gain.
	Scouts, ScoutsInARow, VainScouts int
	// ScoutingDrags says that they have proved slow while the run had not converged.
	ScoutingDrags bool
	// LargestPlanMW is the largest net export to which an area has gone past a target in those.
	LargestPlanMW float64
}

// goodEnoughGap is the gap at which the run has no reason to go on, in money.
func (r *Run) goodEnoughGap() float64 {
	s := r.Settings.Improve
	return max(s.GoodEnoughMoney, s.WideGap*r.Equilibrium.ValueTraded)
}

// standardGap is good enough for a run whose user has not said otherwise.
func (r *Run) standardGap() float64 {
	return r.Settings.Improve.StandardGap * r.Equilibrium.ValueTraded
}

// hasBound is false if the gap is measured against some area's own plan or approximate twin. That may show it to be wide, but never narrow.
func (r *Run) hasBound() bool { return r.noGapBound() == "" }

// gapIsKnown also believes an engine that has planned at the prices alone. No other call to it could show more to be gained.
func (r *Run) gapIsKnown() bool {
	return !math.IsInf(r.Best.Score, 1) && !r.Equilibrium.Market.some(func(a *area) bool { return a.Unproven && !a.Estimated })
}

func (r *Run) gapIsWide() bool { return !r.hasBound() || r.Best.provenGap() > r.goodEnoughGap() }

// openGap is the most that an attempt could gain on the run's cheapest agreement.
func (r *Run) openGap() float64 { return r.gapToBeat() - r.Best.Unavoidable }

// gapToBeat passes over a cheaper agreement that has lost for its mismatch, since that may owe its gap to the tolerance.
func (r *Run) gapToBeat() float64 {
	if r.Best.Held {
		return r.LeastGap
	}
	return r.Best.GapBound
}

func (r *Run) goodEnough() bool {
	return r.Best != nil && r.gapIsKnown() && r.openGap() <= r.goodEnoughGap()
}

func goodEnough(b *branch) bool { return b.run.goodEnough() }

func (r *Run) gapIsGross() bool {
	return r.openGap() > max(r.goodEnoughGap(), r.Settings.Improve.GrossGap*r.Equilibrium.ValueTraded)
}

// stake is what the attempts may hope to gain. They hardly mend the part of the gap that the slow areas' own bounds and plans leave.
func (r *Run) stake() float64 {
	if !r.Budget.anySlow() {
		return r.openGap()
	}
	return r.openGap() - min(r.Equilibrium.SlowGap, r.Settings.SlowAreas.ExcusedGap*r.Equilibrium.ValueTraded)
}

// idleUnrest is an estimated gap that is too small beside the stake for a later attempt to spend a dear round on.
func (r *Run) idleUnrest() float64 {
	if s := r.Settings.Improve; r.Best != nil && r.Budget.dear() {
		return s.IdleShare * min(r.stake()/r.Equilibrium.ValueTraded, s.DoubtfulGap)
	}
	return 0
}

func (r *Run) doubtfulGap() float64 {
	return max(r.goodEnoughGap(), r.Settings.Improve.DoubtfulGap*r.Equilibrium.ValueTraded)
}

// doubtful reports whether the best agreement may be far too dear. A few MW of shed load need not make its gap gross, but they
// show in an area's marginal cost. So does any scarce hour, which is why that counts only while much is at stake.
func (r *Run) doubtful() bool {
	spikes := func(prices table.Table) bool {
		return slices.ContainsFunc(prices, func(row []float64) bool { return slices.ContainsFunc(row, r.isSpike) })
	}
	atStake := !r.gapIsKnown() || r.stake() > r.doubtfulGap()
	return r.gapIsGross() || atStake && (slices.ContainsFunc(r.Best.EndPrices, spikes) ||
		slices.ContainsFunc(r.Best.Areas, func(a *area) bool { return !a.meshed() && r.isSpike(a.DearestCost) }))
}

func (r *Run) isSpike(price float64) bool {
	return math.Abs(price) > r.Settings.Price.ValuationRange*r.Equilibrium.Market.TypicalPrice
}

// converged reports whether the best agreement may be published. One move that fails shows little, so it takes one for each
// branch. At the last chance to publish any one will do, since a refusal would keep an old schedule.
func (r *Run) converged() bool {
	s := r.Search
	tried := s.Gained || r.hasAgreement() && (r.searchedEverySchedule() || r.swept()) || s.Ended > r.sideAttempts() || s.Ended > 0 && r.Budget.lastChance()
	return r.hasAgreement() && (tried || r.Budget.userTimeEndsIn(0) || !r.needsAnAttempt())
}

func (r *Run) needsAnAttempt() bool {
	if r.Settings.Improve.MostFailures == 0 { // They are switched off, as only an ablation can do.
		return false
	}
	return r.hasBound() && r.gapIsGross() || !r.goodEnough() && r.plansKeepSwinging(r.Equilibrium.Market)
}

// Withholds reports whether the run has an agreement that has not converged.
func (r *Run) Withholds() bool { return r.hasAgreement() && !r.Best.Appraised && !r.converged() }

// timeIsUp reports whether the run must make do with the agreement that it has. Only its deadline and its user have a say in that.
func (r *Run) timeIsUp() bool {
	late := r.Settings.Improve.MostTime < 0 && r.Budget.late()
	return r.yieldsToNextStep() || r.converged() && (r.Budget.mustPublish() || r.Budget.userTimeEndsIn(0) || late && !r.gapIsGross() && !(r.awaitsProof() && r.doubtful()))
}

// patience is the number of rounds that may gain nothing. Much of a wide gap may be the relaxation's own, so nothing else can show
// that the search is over. It is zero for a gap that is good enough, and grows faster than the gap, as does the share that attempts win back.
func (r *Run) patience() float64 {
	s := r.Settings.Improve
	width := max(r.stake(), 0) / max(min(r.goodEnoughGap(), r.standardGap()), math.SmallestNonzeroFloat64)
	if !r.gapIsKnown() {
		if width = max(width, s.UnknownWidth); r.doubtful() {
			width *= 2
		}
	}
	if r.descends() {
		s.MostRounds = r.Settings.Descent.VainRounds
	}
	// A move changes every area at once. Among very many, one area's luck is lost in the others' bad luck.
	crowd := max(float64(len(r.Names))/float64(r.Settings.Offers.MostAreas), 1)
	return min(s.Patience*(math.Pow(width, s.PatiencePower)/(crowd*crowd)-1), s.MostRounds/(crowd*crowd*crowd))
}

// exhausted begins no attempt for the last few rounds beside a slow area, since one takes dozens.
// It also counts the attempts, since few areas have few schedules to try, and trading finds the good ones sooner than moves do.
// But that measures effort and not quality, so a gross gap gets all its rounds.
func (r *Run) exhausted() bool {
	areas := len(r.Names)
	most := areas * r.Settings.Offers.FailuresAnArea
	if len(r.traders()) < areas {
		most *= areas
	}
	failures := r.Attempts - r.Search.LastGainAt
	return r.searchedEverySchedule() || r.Search.VainRounds+r.slowRounds()/2 >= r.patience() || r.nobodyMoves() && !(r.canScout() && r.affordsSlowCalls()) ||
		failures >= r.Settings.Improve.MostFailures || !r.gapIsGross() && (r.swept() || failures >= most)
}

// affordsSlowCalls reports whether the patience that is left covers a call to the slow solvers, and as much work again to follow them.
func (r *Run) affordsSlowCalls() bool {
	return r.slowRounds() == 0 || r.Search.VainRounds+2*r.slowRounds() <= r.patience()
}

// slowRounds is what a call to the slow solvers counts for. The more of them decide afresh at once, the less often all are lucky.
func (r *Run) slowRounds() float64 {
	return r.Settings.Improve.SlowRounds * math.Sqrt(float64(len(r.Equilibrium.Market.chosen(r.slowToDecide))))
}

// searchedFully reports whether later runs may be content with the gap that this one has reached. They may not if its
// deadline or its user has cut the search short.
func (r *Run) searchedFully() bool {
	return r.gapIsKnown() && r.openGap() <= r.standardGap() || r.exhausted()
}

// worthAnotherAttempt is true until the run has converged. A side branch goes on for as long as the main one does, unless its
// attempts call nobody.
func worthAnotherAttempt(b *branch) bool {
	r := b.run
	switch {
	case !b.isMain():
		return b.Attempt.Called
	case !r.converged():
		return true
	case r.Best.Held && r.Attempts == 1 && !r.attemptsAreDear() && !r.Budget.late():
		return true // One unlucky attempt is too little evidence that flows with a wide gap should stay.
	}
	return !r.exhausted() && !r.timeIsUp()
}

// noteScore takes in an agreement before it is compared with the best. Small gains add up until they are worth more patience.
func (r *Run) noteScore(b *branch, score float64) {
	s := r.Settings.Improve
	if r.Best != nil {
		worthwhile := min(max(s.GainShare*r.openGap(), s.LeastGain*r.standardGap()), r.goodEnoughGap())
		if !(score < r.Best.Score && max(r.Search.ScoreToBeat, r.Best.Score)-score > worthwhile) {
			return
		}
	}
	r.Search.LastGainAt, r.Search.ScoreToBeat, b.Attempt.Gained = r.Attempts, score, true
	r.Search.VainRounds, r.Search.VainScouts = 0, 0
}

// noteWork counts a round by its last answer, which is a slow solver's if it has called one.
func (r *Run) noteWork(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	switch s := r.Settings.Improve; {
	case !b.Attempt.Improving || len(b.Calls) > 0:
	case r.slowToDecide(r.Equilibrium.Market.Areas[a.Index]) && callsSolverInFull(answer):
		r.Search.VainRounds += r.slowRounds()
	case task.GetConfirm().GetAfresh():
		r.Search.VainRounds += s.AfreshRounds
	default:
		r.Search.VainRounds++
	}
}

func callsSolverInFull(answer *pb.Answer) bool {
	return !answer.GetNoSolverCall() && answer.GetSource() != pb.Answer_SOURCE_TWIN && answer.GetSource() != pb.Answer_SOURCE_REDISPATCH
}

// noteEnd counts an attempt that has ended by itself. That is work even if it has called nobody.
func (r *Run) noteEnd(b *branch, e event) {
	if b.Attempt.Improving && (e == stuck || e == finished && confirms(b.Stage)) {
		b.Attempt.Improving, r.Search.Gained = false, r.Search.Gained || b.Attempt.Gained
		r.Search.Ended++
		r.Search.VainRounds++
	}
}
