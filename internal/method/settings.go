package method

import "time"

// Settings holds every tuned number of the method. DefaultSettings gives the values, and
// journal/ablation.md shows what is lost without each. Money is always measured against the typical
// price or the value traded, so no number here depends on the currency.
type Settings struct {
	Penalty   PenaltySettings
	Price     PriceSettings
	Stop      StopSettings
	Certify   CertifySettings
	Fix       FixSettings
	Settle    SettleSettings
	Confirm   ConfirmSettings
	Improve   ImproveSettings
	Warm      WarmSettings
	Time      TimeSettings
	SlowAreas SlowAreaSettings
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
	// While pricing, a weight moves toward the slope between the area's last two answers. The ratio
	// is capped, and then raised to the power Trust, which has halved after FadingAnswers. The moves
	// must fade for ADMM's convergence proof to apply (He et al. 2000).
	LargestSecantFactor, Trust, FadingAnswers float64
	// One period's cost is piecewise linear, so its slope is pooled with so many periods either side.
	PooledPeriods int
	// Once units are fixed, a weight grows by the first factor where an area is off its targets, and
	// by the second where it is still over StalledShare as far off as it was (Tosserams et al. 2006).
	SteadyGrowth, StalledGrowth, StalledShare float64
}

// PriceSettings are those of the price stage.
type PriceSettings struct {
	// An area's curve moves this share of the way from its terms to its answer. One half is ADMM,
	// and more is over-relaxation (Eckstein and Bertsekas 1992).
	Step float64
	// Every so many sweeps in which the flows have not met, the penalties double. After a failed
	// stopping test they are multiplied by Softening. This is residual balancing (He et al. 2000).
	PatientSweeps int
	Softening     float64
}

// StopSettings define when the prices have converged. The tolerances are shares of the value traded.
// See journal/stopping-test.md.
type StopSettings struct {
	// The test itself: on the primal residual, and on the sum of the areas' optimality residuals.
	MismatchTolerance, ResidualTolerance float64
	// The residuals take a call, so they are asked for only when an estimate of them is this small.
	// In a cold run with cheap rounds it must be smaller still, which narrows the gap bound.
	EstimateTolerance, LeisurelyEstimateTolerance float64
	// The estimate is not trusted to hold up the real test for longer than this.
	MostEstimatedSweeps int
	// The tolerances widen by the first factor when an area is slow, and by the second when time is
	// short. They also widen after StrictSweeps, since the solvers' accuracy may be all that is left,
	// but never by more than the second factor.
	SlowLeniency, MostLeniency, StrictSweeps float64
}

// CertifySettings govern the search for a proof that no agreement exists.
type CertifySettings struct {
	// Multipliers of this many typical prices suggest that no price can bring agreement.
	RunawayPrices float64
	// The feasibility stage lasts at most so many rounds, and tries a proof after every few.
	MostRounds, RoundsPerTry int
}

// FixSettings are those of the fix stage. See journal/integers.md and journal/polishing.md.
type FixSettings struct {
	// The dive spreads its decisions over so many rounds, and takes at least this share in each.
	DiveRounds int
	LeastShare float64
	// So many rounds in a row that leave nothing fractional end the dive.
	IntegralRounds int
	// Then, unless their residuals are small, areas reconsider their decisions, and the flows follow.
	PolishRounds, FollowingRounds int
	// Successive attempts start from these multiples of pricing's penalties, so that they end in
	// different unit commitments. Where the last attempt could not close a period, the multiple is
	// StuckStiffening times larger, or its square.
	Stiffness       []float64
	StuckStiffening float64
	// As units are fixed the system responds less to prices, and an area that rounds should count on
	// it less. The penalties grow by the first factor over the dive, and by the second over the
	// polishing. To be stiff sooner makes an area start a unit for what its neighbours could spare.
	DiveStiffening, PolishStiffening float64
	// An area that a rounding has left short quotes the price of shortfall, which would have the others
	// fix the wrong units. So no multiplier counts for more than so many usual prices.
	TemperedPrices float64
	// Each attempt makes the areas this many times less willing to leave a shortfall for later.
	ShortfallGrowth float64
	// In the first attempt an area may fall back on its unit commitment of the base version.
	FollowBase bool
}

// SettleSettings are those of the settle stage.
type SettleSettings struct {
	// The penalties are softened first, so that flows can still move to where they are cheaper.
	Softening float64
	// The stage ends when every area is this near to its targets, or after MostRounds.
	SettledMW  float64
	MostRounds int
	// From LeastRounds on, a multiplier of so many usual prices shows a gap that no price will close.
	StrainedPrices float64
	LeastRounds    int
}

// ConfirmSettings are those of the confirm stage. See journal/pump.md.
type ConfirmSettings struct {
	// A period's premium starts at the typical price, and grows with each round that it stays open,
	// up to SteepPremium. Then it grows slowly, since a fleet's last MW can cost almost anything.
	PremiumGrowth, SteepPremium, LateGrowth, MostPremium float64
	// The prices on a tie are tilted by up to this share of the premium against the way that it last
	// moved, so that an area passes a gap on and does not hand it back.
	Tilt float64
	// A period that has been open for so many rounds is going in a circle, and its flows jump.
	RoundsBeforeJumps int
	// Every so many rounds the flows jump again, and the areas search in a new way.
	RoundsPerTry int
	// An area may change its unit commitment within so many periods of a miss, by try.
	MarginPeriods []uint32
	// Large areas search thoroughly from this try on. Every so many rounds the search is exact.
	ThoroughTry, RoundsPerExactSearch int
	// After the first number of rounds the tolerated mismatch is accepted over all ties together, and
	// after the second on each.
	ExactRounds, StrictRounds int
	// The stage gives up after Patience rounds, and PatiencePerRound more for each that it took to get
	// the open periods down to their fewest. It has fewer if it would only better an agreement.
	Patience, PatiencePerRound, OptionalPatience int
}

// ImproveSettings say when an agreement is good enough. The gaps are shares of the value traded.
type ImproveSettings struct {
	// A gap this narrow needs no polishing and no second settling.
	NarrowGap   float64
	SettleAgain bool
	// A wide gap earns up to MostAttempts while nobody would notice the wait, and a very wide one half
	// as many even then.
	WideGap, VeryWideGap float64
	UnnoticedWait        time.Duration
	MostAttempts         int
	// Between agreements, a MW of mismatch counts as this many typical prices.
	MismatchPrices float64
}

// WarmSettings govern a run that follows a version. See journal/warm-starts.md.
type WarmSettings struct {
	// The base version is kept at once if its gap is below this share of the value traded.
	NegligibleGap float64
	// Inherited weights lie within this factor of the opening weight, so that a chain of runs cannot
	// carry them off, and an hour that was scarce does not stay stiff.
	WeightRange float64
	// A warm start is given up if the areas' prices are this many times higher or lower than its
	// typical price, or if pricing takes longer than a cold start would.
	MisleadingFactor float64
	MostSweeps       int
	// An update often upsets only a few periods, and a sum over all would hide them. So no period may
	// hold more than this many times its even share of the estimate's tolerance.
	Unevenness float64
}

// TimeSettings divide the time until the deadline. See journal/deadline.md.
type TimeSettings struct {
	// This share of a run's time is kept for publication and for a failover.
	Reserve float64
	// Once this share has gone, the run does without polishing and without further attempts.
	Late float64
	// Pricing ends in time for so many calls to the slowest area, and so many rounds of the others.
	LaterCalls, LaterRounds int
	// A search may take the time left divided by this. An area is not told of a limit that is ample,
	// so that its answers do not depend on the clock.
	SearchesToEnd int
	AmpleSearch   time.Duration
}

// SlowAreaSettings say which areas are slow, and how the run goes on round them. See
// journal/slow-areas.md.
type SlowAreaSettings struct {
	// An area is slow if it takes this many times as long as the median one, unless a call is brief
	// both by the clock and as a share of the run's time.
	Factor          int
	BriefCall       time.Duration
	BriefCallsInRun int
	// Whatever the others do, it is slow if the run has room for fewer calls than a whole negotiation
	// takes, or the time left has room for fewer than an orderly end does.
	CallsToNegotiate, CallsToEnd int
	// The others get at least RestRounds to respond to its answer, and play at most MostStaleness
	// rounds against it. After MostSetbacks sweeps that brought the flows no closer, they wait.
	RestRounds, MostStaleness uint32
	MostSetbacks              int
	// It fixes all its units at once, so it should count on the others' help this much less. They in
	// turn should count this much less on an area that cannot tell them when to stop.
	LoneStiffening, AnchorStiffening float64
	// Its premium grows this many times with each call to confirm. After each, the flows at its ties
	// stay for so many rounds, while the others try to close the gaps.
	PremiumGrowth float64
	HeldRounds    int
}

// DefaultSettings returns the settings that every figure in the documentation was measured with.
func DefaultSettings() *Settings {
	return &Settings{
		Penalty: PenaltySettings{
			OpeningSlope: 0.5, OpeningSplitShare: 0.3, LeastSplitShare: 0.01, Softest: 1e-3, Stiffest: 1e6,
			LargestSecantFactor: 4, Trust: 0.5, FadingAnswers: 20, PooledPeriods: 1,
			SteadyGrowth: 2, StalledGrowth: 5, StalledShare: 0.8,
		},
		Price: PriceSettings{Step: 0.75, PatientSweeps: 20, Softening: 0.5},
		Stop: StopSettings{
			MismatchTolerance: 2e-2, ResidualTolerance: 1e-3, EstimateTolerance: 1e-4, LeisurelyEstimateTolerance: 2e-5,
			MostEstimatedSweeps: 20, SlowLeniency: 2, MostLeniency: 4, StrictSweeps: 40,
		},
		Certify: CertifySettings{RunawayPrices: 20, MostRounds: 40, RoundsPerTry: 3},
		Fix: FixSettings{
			DiveRounds: 16, LeastShare: 0.2, IntegralRounds: 3, PolishRounds: 8, FollowingRounds: 2,
			Stiffness: []float64{0.6, 4, 1, 0.2}, StuckStiffening: 10, DiveStiffening: 3, PolishStiffening: 6,
			TemperedPrices: 4, ShortfallGrowth: 4, FollowBase: true,
		},
		Settle: SettleSettings{Softening: 0.3, SettledMW: 1, MostRounds: 10, StrainedPrices: 15, LeastRounds: 5},
		Confirm: ConfirmSettings{
			PremiumGrowth: 3, SteepPremium: 300, LateGrowth: 1.5, MostPremium: 1e6, Tilt: 0.5,
			RoundsBeforeJumps: 9, RoundsPerTry: 3, MarginPeriods: []uint32{2, 2, 4, 8, 16, 32},
			ThoroughTry: 4, RoundsPerExactSearch: 12, ExactRounds: 5, StrictRounds: 12,
			Patience: 24, PatiencePerRound: 3, OptionalPatience: 12,
		},
		Improve: ImproveSettings{
			NarrowGap: 3e-3, SettleAgain: true, WideGap: 0.02, VeryWideGap: 0.1, UnnoticedWait: 3 * time.Second,
			MostAttempts: 6, MismatchPrices: 100,
		},
		Warm: WarmSettings{NegligibleGap: 5e-4, WeightRange: 10, MisleadingFactor: 4, MostSweeps: 30, Unevenness: 2.5},
		Time: TimeSettings{Reserve: 0.1, Late: 0.5, LaterCalls: 6, LaterRounds: 60, SearchesToEnd: 16, AmpleSearch: 10 * time.Second},
		SlowAreas: SlowAreaSettings{
			Factor: 5, BriefCall: 3 * time.Second, BriefCallsInRun: 150, CallsToNegotiate: 50, CallsToEnd: 8,
			RestRounds: 3, MostStaleness: 10, MostSetbacks: 3, LoneStiffening: 10, AnchorStiffening: 30,
			PremiumGrowth: 30, HeldRounds: 5,
		},
	}
}
