package method

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// tradingTrial has areas of whole units that make offers, and a gap that stays wide.
func tradingTrial(t *testing.T) *trial {
	m := newTrial(t, 1)
	m.run.Settings.Improve.WideGap, m.run.Settings.Offers.FailuresAnArea = 1e-6, 3
	random := rand.New(rand.NewPCG(1, 0))
	for _, name := range m.run.Names {
		f := day{units: 4, periods: trialPeriods, largestMW: 400, limitMW: trialLimitMW, spread: 0.4, load: 0.6, offers: true}.fleet(random)
		f.limitsMW = f.limitsMW[:len(m.area(name).Ends)]
		m.traders[name] = &trader{fleet: f, takes: each(0)}
	}
	return m
}

func TestTheSearchEndsSoonOnceEveryAreaHasTradedInVain(t *testing.T) {
	m := tradingTrial(t)
	m.run.Settings.Offers.FailuresAnArea = DefaultSettings().Offers.FailuresAnArea
	if m.version(); m.run.Attempts-m.run.Search.LastGainAt > 100 || !m.run.gapIsWide() {
		t.Errorf("it made %d attempts, and the last gain came in attempt %d", m.run.Attempts, m.run.Search.LastGainAt)
	}
}

func TestEveryAreaTakesATurnAloneAfterTheLastGain(t *testing.T) {
	m, alone := tradingTrial(t), map[int]int{}
	m.watch = func() {
		for _, b := range m.run.Branches {
			if s, is := b.Stage.(*trading); is && b.StageRounds == 1 && len(s.Order) == 1 {
				alone[s.Order[0]] = b.Attempt.Number
			}
		}
	}
	m.version()
	for i, name := range m.run.Names {
		if alone[i] < m.run.Search.LastGainAt {
			t.Errorf("%s was last alone in attempt %d, before the gain in %d", name, alone[i], m.run.Search.LastGainAt)
		}
	}
}

func TestACheckpointKeepsTheOffers(t *testing.T) {
	steady, restored := tradingTrial(t), tradingTrial(t)
	restored.watch = func() {
		if _, is := restored.main().Stage.(*trading); is {
			run, err := Restore(restored.run.Checkpoint())
			if err != nil {
				t.Fatal(err)
			}
			restored.run = run
		}
	}
	want, got := steady.version(), restored.version()
	if got.GapBound != want.GapBound || restored.run.Round != steady.run.Round {
		t.Errorf("the gap is %g after %d rounds, and was %g after %d", got.GapBound, restored.run.Round, want.GapBound, steady.run.Round)
	}
}

func TestAStateIsKeptWhileItsAreaWaitsForItsTurn(t *testing.T) {
	m := tradingTrial(t)
	m.watch = func() {
		for _, b := range m.run.Branches {
			if s, is := b.Stage.(*trading); is && len(s.Order) > 0 {
				if next := s.Order[0]; !slices.Contains(m.run.StatesInUse(m.run.Names[next]), b.Market.Areas[next].State) {
					t.Fatalf("branch %d may lose the state of %s", b.Number, m.run.Names[next])
				}
			}
		}
	}
	m.version()
}

func TestAreasThatMakeNoOfferAreNotAskedAgain(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	m.version()
	if asked := m.traders["east"].calls("offer"); asked == 0 || asked > 1+m.run.Settings.Improve.SideAttempts {
		t.Errorf("east was asked %d times in %d attempts", asked, m.run.Attempts)
	}
}

func TestARunOfManyAreasAsksForNoOffers(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	m.run.Settings.Offers.MostAreas = 2
	if m.version(); m.traders["east"].calls("offer") > 0 {
		t.Error("east was asked")
	}
}

// offer answers an OfferTask. Its search tries every unit commitment.
func (f *fleet) offer(task *pb.OfferTask, s *fleetState, answer *pb.Answer) {
	periods, was := len(f.demandMW), s.periods
	shifts := table.Unflatten(task.GetShifts(), len(task.GetShifts())/periods, periods)
	offeredMW := table.Zeros(len(shifts), periods)
	s.periods = f.each(&pb.Terms{Multipliers: task.GetMultipliers()}, nil, func(t int, terms periodTerms) dispatch {
		price, d := -terms.multipliers[0], was[t]
		fixings, isFree := d.fixings, slices.Contains(task.GetFreePeriods(), uint32(t))
		if isFree && task.GetBids() != nil {
			fixings = f.bestAgainst(t, price, task.GetBids())
			d.fixings = fixings
		} else if isFree {
			fixings = make([]decision, len(f.units))
		}
		for k := range shifts {
			offeredMW[k][t] = f.surplusMW(t, fixings, price+shifts[k][t])
		}
		return d
	})
	answer.OfferedMw = offeredMW.Flatten()
}

// surplusMW is what the units give beyond the demand at a price.
func (f *fleet) surplusMW(t int, fixings []decision, price float64) float64 {
	alone := fleet{units: f.units, demandMW: f.demandMW}
	return alone.respond(&dispatch{fixings: fixings, outputsMW: make([]float64, len(f.units))}, t, periodTerms{}, price)
}

// bestAgainst treats each bid as one more unit, which must run.
func (f *fleet) bestAgainst(t int, price float64, bids *pb.NetBids) (best []decision) {
	periods := len(f.demandMW)
	edgesMW := table.Unflatten(bids.GetEdgesMw(), len(bids.GetEdgesMw())/periods, periods)
	joint := fleet{units: slices.Clone(f.units), demandMW: slices.Clone(f.demandMW)}
	joint.demandMW[t] += edgesMW[len(edgesMW)-1][t]
	for k := range edgesMW[1:] {
		if mw := edgesMW[k+1][t] - edgesMW[k][t]; mw > 0 {
			joint.units = append(joint.units, unit{mostMW: mw, price: price + bids.GetShifts()[k*periods+t]})
		}
	}
	least := math.Inf(1)
	for bits := range 1 << len(f.units) {
		fixings := slices.Repeat([]decision{unitOn}, len(joint.units))
		for n := range f.units {
			fixings[n] = unitOff + decision(bits>>n&1)
		}
		if cost := joint.solve(t, periodTerms{}, fixings).cost; cost < least {
			best, least = fixings[:len(f.units)], cost
		}
	}
	return best
}
