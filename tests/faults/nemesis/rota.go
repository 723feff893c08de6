package nemesis

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// A Rota says which faults a cluster on several machines suffers, and when. Every machine works it out
// from the same seed and inflicts its own share, so none of them takes commands from another.
type Rota struct {
	Seed uint64
	// From is the time of the first turn.
	From  time.Time
	Turns int
}

const (
	turnLength = 20 * time.Second
	// lookAhead is when the victims are chosen. No machine may see another's blow before it has chosen.
	lookAhead = 3 * time.Second
	// holdOutage is long enough to hold an area, and too short for a run to give up on it.
	holdOutage = 14 * time.Second
)

// A turn chooses its strikes. It draws the same numbers on every machine, whatever it finds.
type turn func(n *Nemesis, random *rand.Rand) []strike

// intrusion is the turn of the client's machine, which attacks with a stranger's keys.
var intrusion turn

var turns = []turn{
	atReplicas(kill), atReplicas(pause), atReplicas(stopInOrder), atReplicas(wipe), atReplicas(corrupt),
	atReplicas(fullDisk), atReplicas(flipAnyBit), atReplicas(rollBack), atEveryLeader, atAClock,
	atWorkers(kill), atWorkers(pause), atTheLastArea, intrusion,
}

var flipAnyBit = injury{flipBit("", testbed.AnyPart).kind, func(b *blow) (func(), error) {
	kinds, err := b.cluster.RecordKinds(b.victims[0])
	if err != nil {
		return nil, err
	}
	return flipBit(load.Pick(b.random, kinds), testbed.AnyPart).inflict(b)
}}

// each calls take shortly before every turn that is still to come.
func (r Rota) each(ctx context.Context, take func(t turn, at time.Time, random *rand.Rand) error) error {
	for i, t := range (&deck[turn]{cards: turns}).deal(load.Random(r.Seed, "rota"), r.Turns) {
		at := r.From.Add(time.Duration(i) * turnLength)
		if time.Until(at) < lookAhead {
			continue
		}
		if load.Sleep(ctx, time.Until(at)-lookAhead); ctx.Err() != nil {
			return nil
		}
		if err := take(t, at, load.Random(r.Seed, fmt.Sprint("turn ", i))); err != nil {
			return err
		}
	}
	return nil
}

// Intrude takes the client's turns.
func (r Rota) Intrude(ctx context.Context, l *load.Load) error {
	return r.each(ctx, func(t turn, at time.Time, _ *rand.Rand) error {
		if t == nil {
			load.Sleep(ctx, time.Until(at))
			l.Intrude(turnLength - 2*lookAhead)
		}
		return nil
	})
}

// Inflict takes the turns of one machine.
func (r Rota) Inflict(ctx context.Context, c *testbed.Cluster, host string, log *record.Writer) error {
	n := &Nemesis{ctx: ctx, cluster: c, log: log}
	return r.each(ctx, func(t turn, at time.Time, random *rand.Rand) error {
		if t == nil {
			return nil
		}
		var blows errgroup.Group
		length := load.Between(random, 2*time.Second, 10*time.Second)
		for _, s := range t(n, random) {
			if random := fork(random); len(s.victims) > 0 && s.victims[0].Host == host {
				blows.Go(func() error {
					load.Sleep(ctx, time.Until(at))
					if s.disables != nil {
						return n.during(random, s, func() error { return n.wait(holdOutage) })
					}
					return n.during(random, s, func() error { return n.wait(length) })
				})
			}
		}
		return blows.Wait()
	})
}

// atRanks strikes one replica in each group: its leader for rank 0, or a follower. It spares a group that has
// not got over its last fault, so that only a minority is ever hurt.
func (n *Nemesis) atRanks(how injury, groups []string, ranks []int) []strike {
	ctx, cancel := context.WithTimeout(n.ctx, lookAhead-time.Second/2)
	defer cancel()
	var looks errgroup.Group
	strikes := make([]strike, len(groups))
	for i, group := range groups {
		looks.Go(func() error {
			members, leader := n.cluster.Members(group), n.cluster.Leader(ctx, group)
			if leader == nil || slices.ContainsFunc(members, func(m *testbed.Node) bool { return !m.Ready(ctx) }) {
				slog.Warn("sparing a group that is not whole", "group", group)
				return nil
			}
			ranked := append([]*testbed.Node{leader}, without(members, []*testbed.Node{leader})...)
			strikes[i] = strike{injury: how, victims: ranked[ranks[i]:][:1], leader: ranks[i] == 0}
			return nil
		})
	}
	_ = looks.Wait()
	return strikes
}

// someAreas are the first, which is the slow one, and three others.
func (n *Nemesis) someAreas(random *rand.Rand) []string {
	areas := n.cluster.Groups()[1:]
	random.Shuffle(len(areas)-1, func(i, j int) { areas[i+1], areas[j+1] = areas[j+1], areas[i+1] })
	return areas[:min(4, len(areas))]
}

// drawRank chooses the leader half of the time.
func drawRank(random *rand.Rand) int { return max(0, random.IntN(4)-1) }

func atReplicas(how injury) turn {
	return func(n *Nemesis, random *rand.Rand) []strike {
		groups := append(n.someAreas(random), record.Coordinator)
		ranks := make([]int, len(groups))
		for i := range ranks {
			ranks[i] = drawRank(random)
		}
		return n.atRanks(how, groups, ranks)
	}
}

func atEveryLeader(n *Nemesis, random *rand.Rand) []strike {
	groups := n.cluster.Groups()
	return n.atRanks(load.Pick(random, []injury{kill, pause}), groups, make([]int, len(groups)))
}

// atAClock needs a daemon from skewed/build.
func atAClock(n *Nemesis, random *rand.Rand) []strike {
	return n.atRanks(clockAhead(load.Pick(random, clockErrors)), []string{record.Coordinator}, []int{drawRank(random)})
}

func atWorkers(how injury) turn {
	return func(n *Nemesis, random *rand.Rand) (strikes []strike) {
		for _, area := range n.someAreas(random) {
			strikes = append(strikes, strike{injury: how, victims: []*testbed.Node{load.Pick(random, n.workersOf(area))}})
		}
		return strikes
	}
}

// atTheLastArea takes all the workers of the area that spread.py has made fit to be held.
func atTheLastArea(n *Nemesis, random *rand.Rand) []strike {
	groups := n.cluster.Groups()
	area := groups[len(groups)-1]
	return []strike{{injury: load.Pick(random, []injury{kill, pause}), victims: n.workersOf(area), disables: []string{area}}}
}
