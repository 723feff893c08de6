package method

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// A day is a kind of seeded study, in which fleets lie on a ring of ties.
type day struct {
	// bands says that the areas have them.
	bands bool
	// Each of the areas has so many units. The largest has at most largestMW.
	areas, units, periods int
	largestMW, limitMW    float64
	// spread is the standard deviation of the logarithm of the units' prices.
	spread float64
	// load is the share of all units that the highest demand takes.
	load float64
	// call is how long a call takes. The first area is slow if slowCall is set.
	call, slowCall time.Duration
	// quoteError is the share by which the areas' solvers may misstate a price.
	quoteError float64
	// spikes and offers are as in fleet.
	spikes, offers bool
	// lineMW, if set, gives the ties reactances, and each area a network whose lines have about this limit.
	lineMW float64
	// engines counts the areas that are integer-only.
	engines int
	// update, if set, has the run follow a version. One period's demand has since risen by this share.
	update float64
	// moves limits the attempts in a row that gain nothing. With none, the first agreement is published.
	moves int
}

const brisk, dearCall = time.Second / 4, 2 * time.Second

var (
	// Few units, whose prices lie far apart: a wrong rounding is dear.
	lumpyDay = day{areas: 3, units: 5, periods: 3, largestMW: 400, limitMW: 400, spread: 1.5, load: 0.8, call: brisk}
	// Such areas make offers, and the search for a cheaper agreement is short.
	tradingDay = day{areas: 3, units: 5, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: brisk, offers: true, moves: 6}
	// Large units of nearly the same price compete across the borders.
	rivalsDay = day{areas: 6, units: 10, periods: 1, largestMW: 1200, limitMW: 400, spread: 0.05, load: 0.6, call: brisk}
	// Small units can make up for the rounding of large ones.
	ordinaryDay = day{areas: 4, units: 20, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.6, call: brisk}
	scarceDay   = day{areas: 3, units: 5, periods: 3, largestMW: 1200, limitMW: 1500, spread: 0.05, load: 0.97, call: dearCall}
	// The areas' solvers misstate their prices a little, and the ties are far from full.
	inexactDay = day{areas: 3, units: 10, periods: 3, largestMW: 400, limitMW: 1500, spread: 0.4, load: 0.8, call: brisk, quoteError: 0.002}

	// After some roundings an area quotes the price of a shortfall.
	spikyDay = day{areas: 3, units: 10, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: brisk, spikes: true}

	slowDay       = day{areas: 2, units: 10, periods: 3, largestMW: 150, limitMW: 400, spread: 0.05, load: 0.8, call: dearCall, slowCall: slowCall}
	slowLumpyDay  = day{areas: 2, units: 10, periods: 3, largestMW: 1200, limitMW: 1500, spread: 0.4, load: 0.97, call: dearCall, slowCall: slowCall}
	bandDay       = day{areas: 4, units: 10, periods: 2, largestMW: 600, limitMW: 400, spread: 0.4, load: 0.7, call: dearCall, slowCall: slowCall, bands: true}
	slowScarceDay = day{areas: 3, units: 10, periods: 3, largestMW: 400, limitMW: 1500, spread: 0.05, load: 0.97, call: dearCall, slowCall: slowCall}

	twoEnginesDay    = day{areas: 2, units: 10, periods: 3, largestMW: 1200, limitMW: 100, spread: 1.5, load: 0.5, call: dearCall, engines: 2}
	fourEnginesDay   = day{areas: 4, units: 10, periods: 3, largestMW: 1200, limitMW: 400, spread: 0.4, load: 0.5, call: brisk, engines: 4}
	scarceEnginesDay = day{areas: 4, units: 10, periods: 1, largestMW: 150, limitMW: 400, spread: 0.4, load: 0.995, call: dearCall, slowCall: slowCall, engines: 4}
	tightEnginesDay  = day{areas: 8, units: 10, periods: 2, largestMW: 150, limitMW: 400, spread: 0.4, load: 0.995, call: slowCall, engines: 8}
	restingDay       = day{areas: 3, units: 10, periods: 2, largestMW: 400, limitMW: 400, spread: 1.5, load: 0.6, call: brisk, slowCall: slowCall, engines: 1}
	spikyEngineDay   = day{areas: 2, units: 10, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: brisk, engines: 1, spikes: true}

	congestedDay = day{areas: 3, units: 6, periods: 1, largestMW: 1200, limitMW: 1500, spread: 0.4, load: 0.7, call: dearCall, lineMW: 50}
	slowLoopDay  = day{areas: 3, units: 10, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: dearCall, slowCall: slowCall, lineMW: 400}
)

func (d day) fleet(random *rand.Rand) *fleet {
	f := &fleet{limitsMW: []float64{d.limitMW, d.limitMW}, quoteError: d.quoteError, spikes: d.spikes, offers: d.offers, hasBand: d.bands, states: make([]fleetState, 1)}
	level, capacityMW := 20+25*random.Float64(), 0.0
	for range d.units {
		mw, price := d.largestMW*math.Pow(0.05, random.Float64()), level*math.Exp(d.spread*random.NormFloat64())
		f.units = append(f.units, unit{leastMW: mw * (0.3 + 0.5*random.Float64()), mostMW: mw, price: price, noLoad: 0.3 * price * mw})
		capacityMW += mw
	}
	slices.SortFunc(f.units, func(u, v unit) int { return cmp.Compare(v.mostMW, u.mostMW) })
	for t := range d.periods {
		f.demandMW = append(f.demandMW, d.load*capacityMW*(1-0.45*float64(t)/float64(d.periods)))
	}
	return f
}

// An outcome is what a user cares for in a run. A refusal costs more than any schedule.
type outcome struct{ seconds, cost float64 }

func (d day) study(seed uint64) (*pb.Grid, map[string]*fleet) {
	random, grid, fleets := rand.New(rand.NewPCG(seed, 0)), &pb.Grid{Periods: uint32(d.periods)}, map[string]*fleet{}
	limitsMW := slices.Repeat([]float64{d.limitMW}, d.periods)
	for i := range d.areas {
		name, next := fmt.Sprint(i), fmt.Sprint((i+1)%d.areas)
		grid.Areas, fleets[name] = append(grid.Areas, name), d.fleet(random)
		grid.Ties = append(grid.Ties, &pb.Tie{Name: name + "-" + next, FromArea: name, ToArea: next, LimitMw: limitsMW, ReverseLimitMw: limitsMW})
		if d.lineMW > 0 {
			grid.Ties[i].Reactance, fleets[name].network = proto.Float64(0.1), newNetwork(random, d.lineMW)
			fleets[name].limitsMW[0] = min(d.limitMW, fleets[name].network.lineMW)
		}
		fleets[name].integerOnly = i < d.engines
	}
	return grid, fleets
}

// play runs one seed's study under the given settings.
func (d day) play(t *testing.T, seed uint64, settings Settings) outcome {
	settings.Improve.MostFailures, settings.Improve.SideAttempts = d.moves, 0
	grid, fleets := d.study(seed)
	problem := Problem{Grid: grid, Settings: &settings}
	if d.update != 0 {
		base, result := d.run(t, problem, fleets)
		if base == nil {
			return result
		}
		for name, f := range fleets {
			f.base = f.states[base.States[name]]
			f.demandMW[1] *= 1 + d.update
		}
		problem.Base, problem.WarmStart = base.Flows, base.WarmStart
	}
	_, result := d.run(t, problem, fleets)
	return result
}

func (d day) trial(t *testing.T, problem Problem, fleets map[string]*fleet) *trial {
	m := &trial{t: t, due: map[CallName]time.Duration{}, traders: map[string]*trader{}, run: New(problem)}
	for name, f := range fleets {
		m.traders[name] = &trader{fleet: f, takes: each(d.call)}
	}
	m.traders["0"].takes = each(cmp.Or(d.slowCall, d.call))
	return m
}

func (d day) run(t *testing.T, problem Problem, fleets map[string]*fleet) (*Agreement, outcome) {
	m := d.trial(t, problem, fleets)
	agreement, _ := m.playUntilDeadline()
	if agreement == nil {
		return nil, outcome{trialDeadline.Seconds(), math.MaxFloat32}
	}
	result := outcome{seconds: m.now.Seconds()}
	for _, name := range m.run.Names {
		result.cost += fleets[name].states[agreement.States[name]].cost()
	}
	return agreement, result
}
