package method

import "time"

// Settings holds every tuned number of the method. DefaultSettings gives the values, and
// journal/ablation.md shows what is lost without each heuristic. Money is always measured against the
// typical price or the value traded, so no number here depends on the currency.
type Settings struct {
	Penalty   PenaltySettings
	Price     PriceSettings
	Fix       FixSettings
	Settle    SettleSettings
	Confirm   ConfirmSettings
	Improve   ImproveSettings
	Offers    OfferSettings
	Warm      WarmSettings
	Time      TimeSettings
	SlowAreas SlowAreaSettings

	IntegerOnly IntegerOnlySettings
	Kirchhoff   KirchhoffSettings
}

// PenaltySettings shape the weights. See journal/penalty-rule.md.
type PenaltySettings struct {
	// The opening weight lets the price move by this many typical prices over an area's tie capacity.
	OpeningSlope float64
	// The weight on each tie opens at this share of the weight on net export, and never falls below
	// the second share, so that flows round a loop stay determined.
	OpeningSplitShare, LeastSplitShare float64
	// Weights stay within these multiples of the opening weight, which keeps solvers accurate.
	Softest, Stiffest float64
	// While pricing, a weight moves toward the slope between the area's last two answers. Their ratio
	// is raised to the power Trust, which has halved after FadingAnswers. The moves must fade for
	// ADMM's convergence proof to apply (He et al. 2000).
	Trust, FadingAnswers float64
	// An area is stuck where it is still this share as far off its targets as it was. The weight then
	// grows by StuckGrowth, and no secant moves a weight by more than that either.
	StuckShare, StuckGrowth float64
	// A move of an area's tie capacity divided by this, within the two limits, says more of the breakpoints in
	// a solver's piecewise-linear penalty than of the area's costs.
	NoiseDivisor, LeastNoiseMW, MostNoiseMW float64
}

// PriceSettings are those of the price stage. The tolerances are shares of the value traded. See
// journal/stopping-test.md.
type PriceSettings struct {
	// An area's curve moves this share of the way from its terms to its answer. One half is ADMM,
	// and more is over-relaxation (Eckstein and Bertsekas 1992), which ends once so many stopping tests have failed.
	Step             float64
	OverRelaxedTests int
	// The stopping test: on the primal residual, and on the sum of the areas' optimality residuals.
	MismatchTolerance, ResidualTolerance float64
	// After so many failed tests, the dual residual may meet ResidualTolerance in place of the optimality residuals.
	TestsForABound int
	// The optimality residuals take a call, so they are asked for only when an estimate of them is this
	// small.
	EstimateTolerance float64
	// After so many rounds the estimate no longer holds up the test. In every so many in which the flows
	// have not met, the penalties are multiplied by Stiffening.
	PatientRounds int
	Stiffening    float64
	// After a failed test the flows agree on wrong prices, so the penalties are multiplied by this.
	Softening float64
	// The next test then waits for so many rounds, or for the rounds so far divided by the second number.
	TestPause, TestPauseDivisor int
	// The tests value a MW within this factor of the typical price, so that neither a scarce period nor a free one
	// decides alone. Areas that hardly trade are taken to use this share of their ties, or no test could ever pass.
	ValuationRange, LeastTradedShare float64
	// When calls are dear or time is short, the tolerances widen by at most this factor.
	MostLeniency float64
	// An area's prices on two ties are the same if they differ by less than this share: see loops.go.
	SamePrice float64
	// For a bound, ties that meet get one price if theirs differ by less than one of these shares: see zones.go.
	// Prices that are close may still be truly different, so each failed test tries the next.
	ZoneSpreads []float64
	// A price at which a slow area has proven its bound gives way to the others only by this share.
	TangentLeeway float64
	// Multipliers of this many typical prices suggest that no price can bring agreement. At the second number
	// it is worth a slow area's call to find out.
	RunawayPrices, HopelessPrices float64
	// A certificate of that leaves out the multipliers within so many typical prices, or this share of the largest.
	OrdinaryPrices, OrdinaryShare float64
}

// FixSettings are those of the fix stage. See journal/rungs.md and journal/polishing.md.
type FixSettings struct {
	// A rung fixes every unit of at least its size. After these comes one that fixes all.
	RungsMW []float64
	// After a rung the areas price again, at most so often, until their estimated gap is within the
	// first share of the value traded. If it is still over the second, their roundings clash.
	MostRepricing                 int
	CalmTolerance, ClashTolerance float64
	// Each of those rounds needs time for so many more. Rungs are taken together unless each has time for the second number.
	RoundsPerRepricing, RoundsPerRung int
	// Then, unless their residuals are small, the areas take turns to reconsider their decisions.
	PolishRounds int
	// The stage starts from this multiple of pricing's penalties.
	Stiffness float64
	// As units are fixed the system responds less to prices, and an area that rounds should count on
	// it less. So the penalties grow by this factor over the rungs. To be stiff sooner makes an area
	// start a unit for what its neighbours could spare.
	// The weights on the split between ties grow by a power of that, since no later unit can mend a full line.
	RungStiffening, SplitPower float64
	// An area that a rounding has left short quotes the price of shortfall, which would have the others
	// fix the wrong units. So no multiplier counts for more than so many usual prices.
	TemperedPrices float64
}

// SettleSettings are those of the settle stage.
type SettleSettings struct {
	// The stage ends when the estimated gap is within this share of the value traded times the square of its earlier rounds, when a round
	// leaves over the second share of the primal residual, or after MostRounds.
	Tolerance, StalledShare float64
	MostRounds              int
}

// ConfirmSettings are those of the confirm stage. See journal/pump.md.
type ConfirmSettings struct {
	// A period's premium starts at the typical price plus a share of its own. It grows with each round
	// that the period stays open, since a fleet's last MW can cost almost anything.
	OwnPriceShare, PremiumGrowth float64
	// It is never so low that all the remaining mismatch would be worth less than this share of the
	// value traded. The last few MW are not worth a round each.
	NegligibleShare float64
	// The prices on a tie are tilted by up to this share of the premium against the way that it last
	// moved, so that an area passes a gap on and does not hand it back.
	Tilt float64
	// A period that has been open for so many rounds is going in a circle, and its flows jump.
	RoundsBeforeJumps int
	// Every so many rounds the flows jump again, and the areas search in a new way.
	RoundsPerTry int
	// An area may change its unit commitment within so many periods of a miss, by try.
	MarginPeriods []uint32
	// After the first number of rounds the tolerated mismatch is accepted over all ties together, and
	// after the second on each. A stage that would only better an agreement has no more than that.
	// Any other has the areas search thoroughly from then on, and exactly once in so many rounds.
	ExactRounds, StrictRounds int
	// Otherwise it gives up after so many rounds, and a try more for each round that it took to get the
	// open periods down to their fewest.
	Patience int
}

// ImproveSettings say when an agreement is good enough. The gaps are shares of the value traded.
type ImproveSettings struct {
	// A gap this narrow needs no polishing and no second settling.
	NarrowGap float64
	// A gap within this share, or within this amount of money, is good enough.
	// The amount is off, at 0, since no default would suit every currency. It ends a search that is not worth its
	// time, but the gain was not measured. Give it with --good-enough-gap where little is traded, so that the share is
	// tiny. journal/unusual-days.md describes that case, and journal/improving.md the rule for stopping.
	WideGap, GoodEnoughMoney float64
	// Otherwise attempts go on, with so many side by side on spare workers, until Patience attempts for each
	// multiple of that gap, or MostFailures, have not narrowed the best by WorthwhileGain of itself.
	SideAttempts, MostFailures int
	Patience, WorthwhileGain   float64
	// A run that has an agreement publishes it once it has taken so long. If this is negative, it may take
	// the UsualTime, or the UsualShare of its own if that is less. Where rounds are slow it gets UsualRounds
	// after its first agreement, within MostShare of its time.
	MostTime, UsualTime   time.Duration
	UsualRounds           int
	UsualShare, MostShare float64
	// A move decides a window of periods afresh, whose length is drawn between these multiples of the horizon.
	ShortestWindow, LongestWindow float64
	// In this share of the moves an area reverses a decision.
	ReverseShare float64
	// Outside the window the penalties are this many times stiffer, since no unit can respond there.
	KeptStiffness float64
	// A move may price again so often after each rung, and is given up at this multiple of the best gap.
	MostRepricing int
	Cutoff        float64
	// Between agreements, a MW of mismatch counts as this many typical prices.
	MismatchPrices float64
}

// OfferSettings are for the attempts in which areas commit their units against the others' offers. See
// journal/offers.md.
type OfferSettings struct {
	// An area offers at so many levels of price on each side of its own. The highest is HighestFactor times that,
	// and the lowest is LowestPrices typical prices below zero.
	Levels                      int
	HighestFactor, LowestPrices float64
	// After each gain, every area takes a turn alone. Of the other attempts, this share are turns of two to MostInTurn neighbours.
	// The run then stops once FailuresAnArea attempts for each of them have gained nothing.
	Share                      float64
	MostInTurn, FailuresAnArea int
	// A run of more areas makes no offers. A book takes under a millisecond to clear with 12, but up to 0.25 s with 60.
	MostAreas int
	// The periods are cleared one after another, within the ties' ramps, so many times over.
	Sweeps int
}

// WarmSettings govern a run that follows a version. See journal/warm-starts.md.
type WarmSettings struct {
	// The base version's flows move only for a saving of this share of the value traded: see allowedGap.
	// The remaining periods may hold the second number times their even share of the base's own gap.
	WorthwhileSaving, UnevenGap float64
	// New plans for those flows are tried if their estimated gap is within this share of the allowed one. They
	// are given up after so many rounds.
	HoldingShare  float64
	HoldingRounds int
	// An area looks for a better unit commitment wherever the flows cost it more than the first number of usual
	// prices beyond the border's. It then meets them for a premium of the second.
	TrialPremium, HoldingPremium float64
	// Inherited weights lie within this factor of the opening weight, so that a chain of runs cannot
	// carry them off, and an hour that was scarce does not stay stiff.
	WeightRange float64
	// A warm start is given up if the areas' prices are this many times higher or lower than its
	// typical price.
	MisleadingFactor float64
}

// TimeSettings divide the time until the deadline. See journal/deadline.md.
type TimeSettings struct {
	// This share of a run's time is kept for publication and for a failover.
	Reserve float64
	// With less than this share left the run is late. The stages after pricing never claim more than that for their rounds.
	LateShare float64
	// A round that takes so long is dear: a user cares how many there are.
	DearRound time.Duration
	// Pricing ends in time for so many calls to the slowest area, and so many rounds of the others.
	LaterCalls, LaterRounds int
	// A search may take the time left divided by this. An area is not told of a limit that is ample,
	// so that its answers do not depend on the clock.
	SearchesToEnd int
	AmpleSearch   time.Duration
}

// SlowAreaSettings say which areas are slow, and how the run goes on round them. See
// journal/plan-first.md.
type SlowAreaSettings struct {
	// An area is slow if its calls make a round this many times as long as it would otherwise be, unless a call is brief.
	// After OverdueCall its first call is not waited for.
	Factor                 float64
	BriefCall, OverdueCall time.Duration
	// The others begin to price once its quote has made the first round this many times as long.
	LagFactor float64
	// No run can wait for a LongCall in every round, so one such call is evidence enough, at LongFactor.
	// Once any area has ManyTies, only two such calls in a row are.
	ManyTies   int
	LongCall   time.Duration
	LongFactor float64
	// It is called again once the others' estimated gap is within the first share of the value traded,
	// or within the second share of its distance from its last answer, or after MostStaleness rounds.
	RestTolerance, RestShare float64
	MostStaleness            int
	// It is not called again while that distance is within this share of the value traded.
	MostDistance float64
	// An area that has lost this share of the value traded by closing a mismatch is relieved.
	StrainShare float64
	// Its first terms are this much softer than the others' curve, since it may have far to go.
	FirstSoftening float64
	// Neither its stand-in nor its terms let a price double within less than this share of its ties'
	// capacity, and each tie has at least the second share of the weight on net export.
	SteepestShare, SplitShare float64
	// This many typical prices hold the flows between two slow areas while both plan. A neighbour's
	// premium is this many times higher on a slow area's tie, and that area's own grows so with each call.
	Premium float64
	// While confirming, the flows at its ties stay for so many rounds, while the others try to close.
	HeldRounds int
}

// IntegerOnlySettings are for areas whose engines return only whole plans. See journal/integer-only.md.
type IntegerOnlySettings struct {
	// This share of the weight on net export is folded into each bid.
	NetShare float64
	// Where no area could quote, the first terms are this much stiffer, because their price is only a guess.
	BlindStiffness float64
	// A plan's prices count as within so many usual prices of those that were offered.
	TemperedPrices float64
	// The other areas price for at least this share of the time that an engine's call takes.
	RestShare float64
	// Where several such areas plan at once, their weights grow by this share in each call.
	Growth float64
	// The stopping test allows for whole units, by at most this share of what is traded.
	MostLumps float64
	// The mean dual residual must be within this share of the usual price.
	DualTolerance float64
	// In a period whose price is still on its way, their primal residual must be worth at most this share of the value traded.
	BalanceTolerance float64
	// A lack lasts once so many calls in a row have found it. The weights grow where a call leaves this share of it.
	LastingCalls, LastingShare float64
	// After the first plans, a period's weights are about this power of its price, since supply grows steep near its end.
	Convexity float64
	// A quick engine plans so often between two calls to a slow area.
	QuickRounds int
	// After so many calls the tolerances begin to widen.
	StrictCalls float64
	// An area confirms first under a premium of one typical price. The next makes the remaining mismatch worth
	// FirmShare of the value traded, but is at most MostPremium, since an engine may lose its accuracy.
	FirmShare, MostPremium float64
}

// KirchhoffSettings are for ties that have a reactance. See journal/loop-law.md.
type KirchhoffSettings struct {
	// The weight on an area's market flows opens at this multiple of that on its net export, and then follows
	// the secants, within the other two multiples.
	OpeningSteering, LeastSteering, MostSteering float64
	// A row that is stuck more than StuckMW off its target grows StuckGrowth times firmer, up to MostFirmness,
	// and one that overshoots becomes as much softer again.
	StuckMW, StuckGrowth, MostFirmness float64
	// Pricing goes on while a row of over StrainingFirmness is stuck more than StrainingMW off, up to StrainingRounds.
	StrainingFirmness, StrainingMW float64
	StrainingRounds                int
	// The prices for a bound come from so many clearings with this share of the weights on the split between ties.
	ProvingSplit     float64
	ProvingClearings int
	// Their weights are this many times higher while units are fixed, since pricing ends on soft ones, under which
	// an area that rounds would count on flows that the law does not allow. A full line can have a very high true
	// price, so theirs are tempered less than in FixSettings.
	FixStiffness, TemperedPrices float64
	// Settling goes on for up to so many rounds, until such areas are within StuckMW of all their targets.
	SettleRounds int
	// While confirming, the premium on a market flow is this share of that on an export.
	PremiumShare float64
	// A slow area's terms weigh each tie and each market flow at these multiples of its net export.
	PlanSplit, PlanSteering float64
	// In place of the UsualTime, a run may improve for ImprovingTime, or for so many times as long as its first
	// agreement took. Much of a gap round loops is the relaxation's own, so it stays wide whatever is found.
	ImprovingTime   time.Duration
	ImprovingFactor float64
}

// DefaultSettings returns the settings that every figure in the documentation was measured with.
func DefaultSettings() *Settings {
	return &Settings{
		Penalty: PenaltySettings{
			OpeningSlope: 0.5, OpeningSplitShare: 0.3, LeastSplitShare: 0.01, Softest: 1e-3, Stiffest: 1e6,
			Trust: 0.5, FadingAnswers: 20, StuckShare: 0.7, StuckGrowth: 4,
			NoiseDivisor: 200, LeastNoiseMW: 0.05, MostNoiseMW: 2,
		},
		Price: PriceSettings{
			Step: 0.75, OverRelaxedTests: 2, TestsForABound: 4, MismatchTolerance: 2e-2, ResidualTolerance: 1e-3, EstimateTolerance: 1e-4,
			PatientRounds: 20, Stiffening: 2, Softening: 0.5, MostLeniency: 4, SamePrice: 1e-6, ZoneSpreads: []float64{0.01, 0},
			RunawayPrices: 20, HopelessPrices: 1e4, OrdinaryPrices: 5, OrdinaryShare: 0.05,
			TestPause: 3, TestPauseDivisor: 5, ValuationRange: 10, LeastTradedShare: 0.05, TangentLeeway: 1e-3,
		},
		Fix: FixSettings{
			RungsMW: []float64{1000, 600, 400, 250, 150, 100, 50, 25}, MostRepricing: 6, CalmTolerance: 1e-4, ClashTolerance: 0.01,
			RoundsPerRepricing: 20, RoundsPerRung: 4, PolishRounds: 8,
			Stiffness: 0.6, RungStiffening: 3, SplitPower: 3, TemperedPrices: 4,
		},
		Settle: SettleSettings{Tolerance: 1e-5, StalledShare: 0.8, MostRounds: 10},
		Confirm: ConfirmSettings{
			OwnPriceShare: 0.3, PremiumGrowth: 3, NegligibleShare: 4e-4, Tilt: 0.5,
			RoundsBeforeJumps: 9, RoundsPerTry: 3, MarginPeriods: []uint32{2, 2, 4, 8, 16, 32},
			ExactRounds: 5, StrictRounds: 12, Patience: 24,
		},
		Improve: ImproveSettings{
			NarrowGap: 3e-3, WideGap: 5e-3, SideAttempts: 5, MostFailures: 400, Patience: 12, WorthwhileGain: 0.01,
			MostTime: -1, UsualTime: 2 * time.Minute, UsualRounds: 85, UsualShare: 0.25, MostShare: 0.57,
			ShortestWindow: 0.15, LongestWindow: 2.5, ReverseShare: 0.6, KeptStiffness: 10,
			MostRepricing: 10, Cutoff: 1.05, MismatchPrices: 100,
		},
		Offers: OfferSettings{Levels: 16, HighestFactor: 200, LowestPrices: 3, Share: 0.85, MostInTurn: 4, FailuresAnArea: 25, MostAreas: 16, Sweeps: 4},
		Warm:   WarmSettings{WorthwhileSaving: 2e-3, UnevenGap: 1.5, HoldingShare: 0.7, HoldingRounds: 8, TrialPremium: 0.2, HoldingPremium: 20, WeightRange: 10, MisleadingFactor: 4},
		Time:   TimeSettings{Reserve: 0.1, LateShare: 0.5, DearRound: time.Second, LaterCalls: 6, LaterRounds: 60, SearchesToEnd: 16, AmpleSearch: 10 * time.Second},
		SlowAreas: SlowAreaSettings{
			Factor: 5, BriefCall: 3 * time.Second, OverdueCall: 6 * time.Second, LagFactor: 1.6, RestTolerance: 4e-4, RestShare: 0.2, MostStaleness: 20,
			MostDistance: 2e-3, StrainShare: 0.01, FirstSoftening: 0.5, SteepestShare: 0.02, SplitShare: 0.1,
			Premium: 30, HeldRounds: 6, ManyTies: 9, LongCall: 20 * time.Second, LongFactor: 3,
		},
		IntegerOnly: IntegerOnlySettings{
			NetShare: 0.7, BlindStiffness: 15, TemperedPrices: 3, RestShare: 0.09, Growth: 0.1,
			MostLumps: 0.01, DualTolerance: 0.04, BalanceTolerance: 5e-4, LastingCalls: 3, LastingShare: 0.4, Convexity: 1.5, QuickRounds: 4, StrictCalls: 5, FirmShare: 4e-3, MostPremium: 3000,
		},
		Kirchhoff: KirchhoffSettings{
			OpeningSteering: 2, LeastSteering: 0.03, MostSteering: 100,
			StuckMW: 1, StuckGrowth: 1.5, MostFirmness: 1e4, StrainingFirmness: 8, StrainingMW: 2,
			ProvingSplit: 1e-3, ProvingClearings: 3, StrainingRounds: 160, FixStiffness: 5, TemperedPrices: 30,
			SettleRounds: 30, PremiumShare: 0.1, PlanSplit: 5, PlanSteering: 0.5,
			ImprovingTime: 50 * time.Second, ImprovingFactor: 3,
		},
	}
}
