// Package nemesis injures a cluster under load, and heals it, as a seed dictates.
//
// The seed fixes the faults, their order in each group and how long they are held. Who happens to
// lead, and what a fault interrupts, differ from one run to the next.
package nemesis

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// Nemesis is the source of all faults in one run.
type Nemesis struct {
	ctx     context.Context
	cluster *testbed.Cluster
	load    *load.Load
	log     *record.Writer
	faults  atomic.Int64
	// ofWorkers is what a storm may do to a worker.
	ofWorkers []injury
}

// Plan says how much to do. Storms and stories alternate until both numbers are reached, and
// every story has been told.
type Plan struct {
	Seed             uint64
	Faults, Versions int
	// Storm is the number of faults that each group suffers in one storm.
	Storm int
	// Stories are the names of the stories to tell. None means all.
	Stories []string
	// Day says that the load is a day of operation.
	Day bool
	// Pool says that it is mostly what-ifs, and that solvers are injured too.
	Pool bool
	// Hold says that most runs allow an area to be held.
	Hold bool
	// Absent says that besides, all areas but one give standing votes.
	Absent bool
	// Enough, unless nil, is asked before each story, and may end the run sooner.
	Enough func() bool
}

// Run carries out the plan. It stops early, with an error, if the cluster fails to recover.
func Run(ctx context.Context, c *testbed.Cluster, l *load.Load, log *record.Writer, plan Plan) error {
	n := &Nemesis{ctx: ctx, cluster: c, load: l, log: log, ofWorkers: ofWorkers}
	if plan.Pool {
		n.ofWorkers = slices.Concat(ofWorkers, ofSolvers)
	}
	chosen, err := choose(plan)
	if err != nil {
		return err
	}
	if err := n.coldFailover(load.Random(plan.Seed, "opening")); err != nil {
		return err
	}
	if err := n.recovered(); err != nil {
		return err
	}
	for _, node := range c.Replicas() {
		if err := c.Snapshot(node, firstCopy); err != nil {
			return err
		}
	}
	random := load.Random(plan.Seed, "nemesis")
	injuries := deck[injury]{cards: ofReplicas}
	for told := 0; told < len(chosen) || n.faults.Load() < int64(plan.Faults) ||
		l.Latest() < uint64(plan.Versions); told++ {
		if plan.Enough != nil && plan.Enough() {
			break
		}
		if err := n.storm(fork(random), &injuries, plan.Storm); err != nil {
			return err
		}
		story := chosen[told%len(chosen)]
		slog.Info("telling", "story", story.name, "faults", n.faults.Load(), "versions", l.Latest())
		if err := story.tell(n, fork(random), told/len(chosen)); err != nil {
			return err
		}
		if err := n.recovered(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Nemesis) recovered() error {
	if err := n.load.AwaitServing(record.MustServeLatest, n.cluster.Replicas()...); err != nil {
		return err
	}
	return n.load.AwaitCommit()
}

// storm injures one replica after another in every group at once, and workers beside them. A
// group's next fault waits until its last victim answers again, so only a minority is ever hurt.
func (n *Nemesis) storm(random *rand.Rand, injuries *deck[injury], length int) error {
	var strands errgroup.Group
	for _, group := range n.cluster.Groups() {
		hand, random := injuries.deal(random, length), fork(random)
		strands.Go(func() error {
			for _, injury := range hand {
				if err := n.strikeReplica(fork(random), group, injury); err != nil {
					return err
				}
			}
			return nil
		})
	}
	strands.Go(func() error {
		for range length {
			worker := load.Pick(random, n.cluster.Where((*testbed.Node).IsWorker))
			fault := strike{injury: load.Pick(random, n.ofWorkers), victims: []*testbed.Node{worker}}
			if err := n.briefly(fork(random), fault); err != nil {
				return err
			}
		}
		return nil
	})
	return strands.Wait()
}

func (n *Nemesis) strikeReplica(random *rand.Rand, group string, injury injury) error {
	victim := load.Pick(random, n.cluster.Members(group))
	leader := n.cluster.Leader(n.ctx, group)
	if random.IntN(3) == 0 && leader != nil {
		victim = leader
	}
	fault := strike{injury: injury, victims: []*testbed.Node{victim}, leader: victim == leader}
	if err := n.briefly(random, fault); err != nil {
		return err
	}
	return n.load.AwaitServing(record.MustServeLatest, victim)
}

// A strike is an injury with its victims, and what the record should say of it.
type strike struct {
	injury   injury
	victims  []*testbed.Node
	leader   bool
	disables []string
}

func (n *Nemesis) briefly(random *rand.Rand, s strike) error {
	load.Sleep(n.ctx, load.Between(random, 0, 2*time.Second))
	hold := load.Between(random, 100*time.Millisecond, 4*time.Second)
	return n.during(random, s, func() error { return n.wait(hold) })
}

func (n *Nemesis) wait(d time.Duration) error {
	load.Sleep(n.ctx, d)
	return n.ctx.Err()
}

// during holds a fault for as long as meanwhile takes, and records it.
func (n *Nemesis) during(random *rand.Rand, s strike, meanwhile func() error) error {
	b := &blow{Nemesis: n, random: fork(random), victims: s.victims}
	cure, err := s.injury.inflict(b)
	if err != nil {
		return err
	}
	n.faults.Add(1)
	fault := record.Fault{
		Span: record.Span{Start: record.Now()}, Kind: s.injury.kind, Detail: b.detail,
		Nodes: testbed.Names(s.victims), Leader: s.leader, Disables: s.disables,
		Silences: s.injury.kind == pause.kind,
	}
	err = meanwhile()
	fault.End = record.Now()
	n.log.Add(record.Entry{Fault: &fault})
	if cure != nil {
		cure()
	}
	return errors.Join(err, n.cluster.Revive(s.victims...))
}

// together holds several faults at once. The last is inflicted first, and healed last.
func (n *Nemesis) together(random *rand.Rand, strikes []strike, meanwhile func() error) error {
	if len(strikes) == 0 {
		return meanwhile()
	}
	last := len(strikes) - 1
	return n.during(random, strikes[last], func() error {
		return n.together(random, strikes[:last], meanwhile)
	})
}

func fork(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

// A deck deals every card once before it repeats any, so that even a short run has them all.
type deck[Card any] struct{ cards, left []Card }

func (d *deck[Card]) deal(random *rand.Rand, count int) []Card {
	for len(d.left) < count {
		fresh := slices.Clone(d.cards)
		random.Shuffle(len(fresh), func(i, j int) { fresh[i], fresh[j] = fresh[j], fresh[i] })
		d.left = append(d.left, fresh...)
	}
	hand := d.left[:count]
	d.left = d.left[count:]
	return hand
}
