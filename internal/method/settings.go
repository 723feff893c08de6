package method

import (
	"encoding/json"
	"reflect"
	"time"
)

// Settings holds the tuned numbers of the method, each with its value and its reason. journal/ablation.md shows what is lost
// without each heuristic. Gaps and tolerances are shares of the value traded, so no number here depends on the currency.
type Settings struct {
	// Penalty shapes the weights. See journal/penalty-rule.md.
	Penalty struct {
		OpeningSlope      float64 `is:"0.5"`  // typical prices by which the opening weight moves the price over an area's tie capacity
		OpeningSplitShare float64 `is:"0.3"`  // of the weight on net export, at which each tie's own weight opens
		LeastSplitShare   float64 `is:"0.01"` // of the same, so that flows round a loop stay determined
		Softest           float64 `is:"1e-3"` // opening weights; beyond this and the next, solvers lose their accuracy
		Stiffest          float64 `is:"1e6"`
		Trust             float64 `is:"0.5"` // the power of its ratio to the latest secant by which a weight moves
		FadingAnswers     float64 `is:"20"`  // halve that trust, as ADMM's convergence proof needs (He et al. 2000)
		StuckShare        float64 `is:"0.7"` // of its distance from its targets that an area keeps if it is stuck
		StuckGrowth       float64 `is:"4"`   // of the weight there, and the most by which a secant moves one
		NoiseDivisor      float64 `is:"200"` // of tie capacity: a smaller move shows only a solver's piecewise-linear penalty
		LeastNoiseMW      float64 `is:"0.05"`
		MostNoiseMW       float64 `is:"2"`
	}

	// Price is for the price stage. See journal/stopping-test.md.
	Price struct {
		Step              float64   `is:"0.75"`     // of a curve toward its answer: over one half is over-relaxation (Eckstein and Bertsekas 1992)
		OverRelaxedTests  int       `is:"2"`        // failed tests or setbacks that end it
		MismatchTolerance float64   `is:"2e-2"`     // the stopping test on the primal residual
		ResidualTolerance float64   `is:"1e-3"`     // and on the sum of the optimality residuals
		TestsForABound    int       `is:"4"`        // failed tests after which the dual residual may take their place
		EstimateTolerance float64   `is:"1e-4"`     // of an estimate of them, at which the test is worth its call
		PatientRounds     int       `is:"20"`       // after which no estimate holds it up, and flows that have not met get stiffer weights
		Stiffening        float64   `is:"2"`        // by this factor
		Softening         float64   `is:"0.5"`      // of the weights after a failed test, since the flows agree on wrong prices
		TestPause         int       `is:"3"`        // rounds before the next test, and one more for each that has failed
		ValuationRange    float64   `is:"10"`       // about the typical price, so that neither a scarce period nor a free one decides a test
		LeastTradeMW      float64   `is:"5"`        // that an idle area is taken to trade, or no test could pass
		LeastTradedShare  float64   `is:"0.05"`     // of its ties, if that is less
		MostLeniency      float64   `is:"4"`        // by which any tolerance widens when calls are dear or time is short
		SamePrice         float64   `is:"1e-6"`     // the share by which an area's equal prices may differ
		ZoneSpreads       []float64 `is:"[0.01,0]"` // within which ties that meet get one price for a bound; each failed test tries the next
		HopelessPrices    float64   `is:"1e4"`      // typical prices that suggest that none can bring agreement
		OrdinaryShare     float64   `is:"0.05"`     // of the largest multiplier, below which a certificate leaves one out
	}

	// Slide is for pricing along ridges in a large study without loops. See journal/calls-before-closing.md.
	Slide struct {
		FlatShare      float64 `is:"0.02"`  // of the weight on a tie that the clearings take, except along ridges
		FlattestMW     float64 `is:"1e6"`   // over which a price doubles even so, or its noise would move the flows
		RidgePrice     float64 `is:"0.007"` // typical prices by which quotes must differ for half a ridge; it grows as the root of the price
		Softening      float64 `is:"0.6"`   // of the ties' weights in each round whose primal residual
		Mismatch       float64 `is:"0.035"` // is below this
		EstimateGrowth float64 `is:"4e-5"`  // with each round, of the estimate at which a test is worth its call, since soft weights hide less
	}

	// Fix is for the fix stage. See journal/rungs.md.
	Fix struct {
		RungsMW            []float64 `is:"[1000,600,400,250,150,100,50,25]"` // each fixes the units of at least its size, and a last one all
		MostRepricing      int       `is:"6"`                                // rounds after a rung
		BriskRepricing     int       `is:"3"`                                // in a large study that loses little by rounding
		CalmTolerance      float64   `is:"1e-4"`                             // the estimated gap that ends them
		ClashTolerance     float64   `is:"0.01"`                             // the gap that shows after them that roundings clash
		RoundsPerRepricing int       `is:"20"`                               // for which there must be time before each
		RoundsPerRung      int       `is:"4"`                                // for which there must be time, or rungs are taken together
		Stiffness          float64   `is:"0.6"`                              // of pricing's weights at first, or an area starts a unit for what others could spare
		RungStiffening     float64   `is:"3"`                                // of the weights over all rungs, since fixed units respond less to prices
		SplitPower         float64   `is:"3"`                                // of that for the split between ties, since no later unit mends a full line
		PolishRounds       int       `is:"8"`                                // in which the areas take turns
		TemperedPrices     float64   `is:"4"`                                // usual prices: any higher one is a shortfall's, and would mislead the others
	}

	// Spikes is for the roundings whose errors cancel. See journal/cancelling-errors.md.
	Spikes struct {
		Tolerance      float64   `is:"1.5e-3"`      // that the errors must be worth, for another round of roundings
		LargeMW        float64   `is:"150"`         // a smaller unit is hardly marginal in a spike, and is not rounded again
		FirmShare      float64   `is:"0.8"`         // of the largest free unit, over which the weights in a spike are to double its price
		Firming        float64   `is:"4"`           // of a weight there in one round, since the first targets are rough
		Fading         float64   `is:"0.5"`         // of those weights with each period from it, since ramps join them
		FirmMW         float64   `is:"30"`          // over which an area's price doubles once its large units are fixed
		ZoneSpread     float64   `is:"0.1"`         // of a spike, within which neighbours share a zone
		MarginMW       float64   `is:"15"`          // times the root of the areas, on the safe side, since ramps and small units take some
		LackingShare   float64   `is:"2"`           // of the spike, that closing pays for a MW on the wrong side
		LeastLacking   float64   `is:"100"`         // typical prices, if that is more
		SpareShare     float64   `is:"0.5"`         // of the spike, that a MW to spare loses
		Asked          float64   `is:"2"`           // times the root of the areas
		Shares         []float64 `is:"[1,0.5,1.5]"` // of a lack, for which they are asked in turn
		MostShiftMW    float64   `is:"600"`
		Pull           float64   `is:"0.5"` // of a lack's price, by which their terms draw them
		ElsewhereShare float64   `is:"0.3"` // of the other periods' penalty, which a rounding really loses
	}

	// Descent takes the place of fixing and settling in congested networks: see descent.go.
	Descent descentSettings
	// Firm ends an attempt among networks on loops: see firming.go.
	Firm firmingSettings

	// Settle ends that stage.
	Settle struct {
		Tolerance    float64 `is:"1e-5"` // of the estimated gap, times the square of the rounds so far
		StalledShare float64 `is:"0.8"`  // of a residual that a step leaves if it has stalled
		MostRounds   int     `is:"10"`
	}

	// Close is for walls and bids. Prices are in typical ones. See journal/closing.md.
	Close struct {
		LeastCells    int       `is:"4000"` // rows of all areas times periods; a smaller study takes the pump
		SettleRounds  int       `is:"2"`    // that come before it
		CalmPrices    float64   `is:"3"`    // beyond which a price is a spike's
		Premium       float64   `is:"60"`   // for a MW off target, besides twice the spike
		PatientMisses int       `is:"3"`    // after which it doubles in a period that stays open
		MostDoublings int       `is:"2"`
		FreePremiums  []float64 `is:"[2,9,27]"` // for which an area changes its units without a bid, by round
		FewWalls      int       `is:"12"`       // beyond which it no longer does
		DetourMW      float64   `is:"1000"`     // how far the flows go to keep a MW inside a wall
		HintMW        float64   `is:"30"`
		Offer         float64   `is:"40"`           // for a MW of room at first, besides twice the spike
		OfferGrowth   float64   `is:"3"`            // where bids leave much of a conflict
		Cover         float64   `is:"1.1"`          // of a conflict, for which room is bought, since its walls are not all known
		Shares        []float64 `is:"[1,0.5,0.25]"` // of that, for which areas bid in turn
		SpareMW       float64   `is:"3"`            // that they are asked for besides
		SparePrice    float64   `is:"10"`           // of room for as much again
		TightPremium  float64   `is:"10"`           // on a bid's side effects, where many areas are walled in
		LoosePremium  float64   `is:"0.5"`          // usual prices, elsewhere
		ChangeShare   float64   `is:"1e-4"`         // that it costs if every area takes a bid, since walls must then be found again
		MostRounds    int       `is:"50"`           // after which the pump takes over
		MostVainBids  int       `is:"5"`            // or after so many rounds of bids in a row that close little
		MostMending   int       `is:"5"`            // or so many that leave one area short
		MostLingering int       `is:"5"`            // or so many over the last kW, which may be too few to show as a conflict
	}

	// Confirm is for the pump. See journal/pump.md.
	Confirm struct {
		OwnPriceShare     float64  `is:"0.3"`             // of a period's price that its first premium has, besides the typical one
		PremiumGrowth     float64  `is:"3"`               // with each round that it stays open, since a fleet's last MW can cost anything
		NegligibleShare   float64  `is:"4e-4"`            // that the whole mismatch is always worth, since the last MW do not merit a round each
		Tilt              float64  `is:"0.5"`             // of the premium, against a tie's last move, so that a gap is passed on and not back
		RoundsBeforeJumps int      `is:"9"`               // after which an open period is going in a circle
		RoundsPerTry      int      `is:"3"`               // between jumps, and between the areas' ways of searching
		MarginPeriods     []uint32 `is:"[2,2,4,8,16,32]"` // about a miss in which an area may change its units, by try
		ExactRounds       int      `is:"5"`               // before the tolerated mismatch is accepted over all ties together
		StrictRounds      int      `is:"12"`              // before it is on each, searches become thorough, and a mere improvement is given up
		Patience          int      `is:"24"`              // rounds before any attempt is, and a try more for each that closed periods
	}

	// Improve is for the search for a cheaper agreement. See journal/improving.md.
	Improve struct {
		NarrowGap float64 `is:"3e-3"` // needs no tighter bounds and no second settling
		WideGap   float64 `is:"5e-3"` // is good enough
		// So is this amount. It is off, since no default would suit every currency, and its gain was not measured. Give it with
		// --good-enough-gap to end a search that is not worth its time where little is traded: see journal/unusual-days.md.
		GoodEnoughMoney  float64       `is:"0"`
		StandardGap      float64       `is:"5e-3"`  // is WideGap for what later runs inherit, whatever this one's user has set
		GrossGap         float64       `is:"0.1"`   // has not converged until an attempt has tried to better it
		DoubtfulGap      float64       `is:"0.015"` // from which a price spike may be shed load
		DoubtfulAttempts int           `is:"24"`    // that gain nothing, after which other kinds of attempt take over
		SideAttempts     int           `is:"5"`     // beside the main one, on spare workers
		Patience         float64       `is:"10"`    // rounds without a gain, times a power of the gap in good-enough ones, less one
		IdleShare        float64       `is:"5e-3"`  // of the stake, below which unrest is not worth a dear round
		PatiencePower    float64       `is:"1.5"`
		MostRounds       float64       `is:"1500"` // without a gain, however wide the gap
		MostFailures     int           `is:"400"`  // attempts likewise
		UnknownWidth     float64       `is:"2"`    // good-enough gaps, for which an unknown one counts, and twice that beside a price spike
		SlowRounds       float64       `is:"20"`   // for which a call to a slow solver counts
		AfreshRounds     float64       `is:"8"`    // and a round in which the areas decide all their units
		GainShare        float64       `is:"0.05"` // of the gap, which renews the patience
		LeastGain        float64       `is:"0.1"`  // and of the standard gap
		WorthwhileGain   float64       `is:"0.01"` // of the residuals, for which polishing and settling go on
		MostTime         time.Duration `is:"-1ns"` // after which a run publishes the agreement that it has; if negative, only its deadline limits it
		ShortestWindow   float64       `is:"0.15"` // horizons that a move decides afresh
		LongestWindow    float64       `is:"2.5"`
		ReverseShare     float64       `is:"0.6"`  // of the moves, in which an area reverses a decision
		KeptStiffness    float64       `is:"10"`   // of the weights outside the window, where no unit can respond
		MostRepricing    int           `is:"10"`   // rounds after a move's rung
		Cutoff           float64       `is:"1.05"` // best gaps, at which it is given up
		MismatchPrices   float64       `is:"100"`  // typical prices that a MW of mismatch counts for between agreements
	}

	// Proof is for branch and price. See journal/branch-and-price.md.
	Proof struct {
		MostRows       int       `is:"200"`  // ends of ties times periods; the master programme then takes some milliseconds
		PricingCalls   int       `is:"1"`    // to slow areas or engines, after which it takes the place of pricing
		HurriedCalls   int       `is:"4"`    // if the user's time leaves no room for so many, since its first agreements are poor
		MostRounds     int       `is:"2500"` // over all branches, which is within what a gateway gives
		Tolerance      float64   `is:"0.25"` // of the good-enough gap, which alone would let a MW be shed needlessly
		StrictRounds   int       `is:"300"`  // after which the next takes its place
		LateTolerance  float64   `is:"0.9"`
		FirstRadius    float64   `is:"1"`  // typical prices, by which a node's multipliers may move at first
		RadiusGrowth   float64   `is:"10"` // once the areas have nothing more to show within it
		VainInquiries  int       `is:"4"`  // after which only the solvers' errors can keep a node's estimate from its mixture
		SoftPremium    float64   `is:"10"` // typical prices for a MW off a candidate's flows, which pays for starting a unit but not for shedding load
		LeastTolerance float64   `is:"1e-6"`
		Roughness      float64   `is:"0.5"` // of a node's possible gain, by which its estimate may be short when it is split
		FirstPremium   float64   `is:"300"` // typical prices for a MW outside a range, which is above the usual prices of shedding
		PremiumGrowth  float64   `is:"10"`
		RootRadii      []float64 `is:"[1e6,1]"`         // typical prices from the best multipliers, at which the first spare workers go on pricing
		HelpingRadii   []float64 `is:"[0.2,1,4,15,60]"` // and at which any that are idle are asked
	}

	// Sweep is for branch and price in windows: see sweep.go.
	Sweep sweepSettings

	// Scout is for the attempts that go round the holes in the areas' reach. See journal/scouting.md.
	Scout struct {
		InARow         int     `is:"3"`   // between two moves, while the best agreement is in doubt
		LeastPremium   float64 `is:"0.1"` // usual prices, for a MW off target
		MostPremium    float64 `is:"8"`
		PremiumGrowth  float64 `is:"4"`   // where no flows suit all areas
		MostMisses     int     `is:"6"`   // rounds in a row that count as showing that
		LeastSpread    float64 `is:"0.2"` // typical prices, by which the areas' are drawn apart
		MostSpread     float64 `is:"3"`
		ChartedPremium float64 `is:"2"`    // from which a hole is more than a dear choice of units, and later attempts may begin with it
		Farthest       float64 `is:"3"`    // largest net exports, beyond which no area is sought
		LeastHole      float64 `is:"0.01"` // of the largest net export
		MostHole       float64 `is:"0.4"`
		Steps          int     `is:"5"`   // flows that all areas have met, after which a period rests
		SettledGaps    float64 `is:"1.5"` // best gaps, within which quick areas then settle the flows
		MostSays       int     `is:"18"`  // calls to each area
		MostSlowSays   int     `is:"7"`   // or to a slow one
		DraggingRounds int     `is:"10"`  // of pricing, which one such call outlasts if it drags
		FirstShare     float64 `is:"0.1"` // of the run's time, after which it then waits until the run has converged
	}

	// Offers is for trading in turns. See journal/offers.md.
	Offers struct {
		Levels         int     `is:"16"`   // of price on each side of an area's own
		HighestFactor  float64 `is:"200"`  // times that price
		LowestPrices   float64 `is:"3"`    // typical prices below zero
		Share          float64 `is:"0.85"` // of the attempts that are turns of several neighbours, at first
		MostInTurn     int     `is:"4"`
		FailuresAnArea int     `is:"25"` // fruitless attempts that end the search
		MostAreas      int     `is:"16"` // a book takes under 1 ms to clear with 12, but up to 0.25 s with 60
		Sweeps         int     `is:"4"`  // over the periods, to clear them within the ties' ramps
	}

	// Warm governs a run that follows a version. See journal/warm-starts.md.
	Warm struct {
		WorthwhileSaving float64 `is:"2e-3"` // for which its flows move
		UnevenGap        float64 `is:"1.5"`  // times their even share of its gap that the remaining periods may hold
		HoldingShare     float64 `is:"0.5"`  // of that saving, within which an estimate calls for new plans at those flows
		HoldingRounds    int     `is:"8"`    // before those are given up
		TrialPremium     float64 `is:"0.2"`  // usual prices by which the flows must be too dear for an area to change its units
		HoldingPremium   float64 `is:"20"`   // usual prices for which it then meets them
		WeightRange      float64 `is:"10"`   // about the opening weight, so that a chain of runs cannot carry the weights off
		MisleadingFactor float64 `is:"4"`    // between the areas' prices and the typical one, at which they quote afresh
	}

	// Time divides the time until the deadline. See journal/deadline.md.
	Time struct {
		Reserve       float64       `is:"0.1"` // of it, for publication and for a failover
		LateShare     float64       `is:"0.5"` // that is left when a run is late; the later stages never claim more
		DearRound     time.Duration `is:"1s"`  // so long that a user cares how many there are
		LaterCalls    int           `is:"6"`   // to the slowest area, for which pricing leaves time
		LaterRounds   int           `is:"60"`  // of the others
		SearchesToEnd int           `is:"16"`  // that must fit into the time left
		AmpleSearch   time.Duration `is:"10s"` // an area is not told of such a limit, so its answers do not depend on the clock
	}

	// SlowAreas says which those are, and how the run goes on round them. See journal/plan-first.md.
	SlowAreas struct {
		Factor             float64       `is:"5"`    // by which their calls lengthen a round
		BriefCall          time.Duration `is:"3s"`   // is never slow
		OverdueCall        time.Duration `is:"6s"`   // a first call is waited for at least so long
		LagFactor          float64       `is:"1.6"`  // by which a quote lengthens the first round before the others go on
		LongCall           time.Duration `is:"20s"`  // one is evidence enough
		LongFactor         float64       `is:"3"`    // in place of Factor for such a call
		ManyTies           int           `is:"9"`    // of any area, with which it takes two in a row
		RestShare          float64       `is:"0.2"`  // of the stand-ins' estimated gap, within which the others are at rest
		MostStaleness      int           `is:"20"`   // rounds between two calls
		MostDistance       float64       `is:"2e-3"` // the stopping test on that gap
		ExcusedGap         float64       `is:"0.02"` // that their own bounds may leave, before it is worth another plan or a search
		AstrayCalls        int           `is:"3"`    // after which a plan is followed however it divides its exports
		NeighbourStiffness float64       `is:"3"`    // of the weight on a tie between two that have bands
		BandPrices         float64       `is:"20"`   // of its latest plan's, beyond which its band says nothing of its supply
		BandMisses         int           `is:"3"`    // of its targets, after which a slow area chooses other units
		PeakShare          float64       `is:"0.25"` // of the largest trade that the areas have offered, which pricing's tests count at least
		StrainShare        float64       `is:"0.01"` // that an area must lose by closing a mismatch, to be relieved
		MildStrain         float64       `is:"0.1"`  // typical prices from its converged one at which it must have done so, until the run is late
		FirstSoftening     float64       `is:"0.5"`  // of the first terms, since the area may have far to go
		SteepestShare      float64       `is:"0.02"` // of tie capacity, within which no stand-in's price doubles
		SplitShare         float64       `is:"0.1"`  // of its weight on net export that each tie has
		Premium            float64       `is:"30"`   // by which its ties are dearer to move, and its premium grows with each call
		HeldRounds         int           `is:"6"`    // for which the others try to follow its plan
		PumpCalls          int           `is:"4"`    // in confirming, from which one that gains little ends the attempt
	}

	// IntegerOnly is for engines that return only whole plans. See journal/integer-only.md and journal/one-stand-in.md.
	IntegerOnly struct {
		NetShare         float64 `is:"0.7"`  // of the weight on net export that is folded into each bid
		BlindStiffness   float64 `is:"15"`   // of the first terms where no area could quote, since their price is a guess
		RestShare        float64 `is:"0.09"` // of an engine's call for which the others price
		QuickRounds      int     `is:"4"`    // of a quick engine between two calls to a slow area
		Growth           float64 `is:"0.1"`  // of the weights in each round of plans
		LastingCalls     float64 `is:"3"`    // in a row that find a lack if it lasts
		LastingShare     float64 `is:"0.4"`  // of it that a call must leave for the weights to grow
		Convexity        float64 `is:"1.5"`  // the power of its first price by which a period's weights open
		MostLumps        float64 `is:"0.01"` // that the stopping test allows for whole units
		DualTolerance    float64 `is:"0.04"` // of the usual price: the test on the mean dual residual
		BalanceTolerance float64 `is:"5e-4"` // the test on the primal residual of a period whose lack lasts
		CreepingNoises   float64 `is:"3"`    // within which of its target an engine may only be creeping
		SwingingCalls    int     `is:"40"`   // after which plans that only swing about their targets will never settle
		StrictCalls      float64 `is:"5"`    // before those tolerances widen
	}

	// Kirchhoff is for networks whose ties have a reactance. See journal/loop-law.md.
	Kirchhoff struct {
		TieSlope          float64 `is:"2.7"` // typical prices by which the weight on a tie moves the price over the mean tie's capacity
		OrdinaryPrices    float64 `is:"3"`   // typical prices, above which it follows a period's own
		TieNets           float64 `is:"3"`   // or so many of the area's usual weights on net export, if that is more
		OpeningRounds     int     `is:"8"`   // in which it grows to that, since the first targets are far from what any area can do
		OpeningGrowth     float64 `is:"1.3"`
		Steering          float64 `is:"0.7"`   // of that weight, on each market flow
		FlatShare         float64 `is:"0.003"` // of the weight on a tie that pricing's clearings take, except along ridges: see ridges.go
		RidgePrice        float64 `is:"0.01"`  // typical prices by which quotes must differ for a ridge of half the weight
		RidgeFading       float64 `is:"0.8"`   // of a quote's evidence with each round
		MismatchTolerance float64 `is:"0.006"` // of the primal residual where ties are many, since it may be that of a line without a price
		StuckMW           float64 `is:"1"`     // off its target, beyond which a row can be stuck
		StuckGrowth       float64 `is:"1.5"`   // of its firmness then
		MostFirmness      float64 `is:"1e4"`
		StrainingFirmness float64 `is:"8"`    // beyond which a stuck row holds up the stopping test
		StrainingRounds   int     `is:"60"`   // but for no longer. Windows then take over: see windows.go
		ProvingSplit      float64 `is:"1e-3"` // of the weights on the split, in the clearings that give a bound's prices
		ProvingTies       float64 `is:"0.01"` // of that again, in an area that steers
		ProvingClearings  int     `is:"3"`
		ProofRounds       int     `is:"150"` // in which a proof's gap must narrow, or it gives way
		FixStiffness      float64 `is:"5"`   // or an area that rounds counts on flows that the law does not allow
		TemperedPrices    float64 `is:"30"`  // since a full line can have a very high true price
		PremiumShare      float64 `is:"0.1"` // of the premium on an export, on a market flow
		PlanSplit         float64 `is:"5"`   // weights on net export, on each tie in a slow area's terms
		PlanSteering      float64 `is:"0.1"` // of that, on each market flow
	}
}

// DefaultSettings returns the settings that every figure in the documentation was measured with.
func DefaultSettings() *Settings {
	settings := &Settings{}
	for _, group := range reflect.ValueOf(settings).Elem().Fields() {
		for field, value := range group.Fields() {
			if duration, err := time.ParseDuration(field.Tag.Get("is")); err == nil && value.Kind() == reflect.Int64 {
				value.SetInt(int64(duration))
			} else if err := json.Unmarshal([]byte(field.Tag.Get("is")), value.Addr().Interface()); err != nil {
				panic(err)
			}
		}
	}
	return settings
}
