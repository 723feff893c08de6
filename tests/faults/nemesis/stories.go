package nemesis

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// A story is a sequence of faults that chance would seldom arrange. It starts from a healthy
// cluster, and is told how many times it has been told before.
type story struct {
	name string
	tell func(n *Nemesis, random *rand.Rand, telling int) error
}

var stories = []story{
	{"every-leader", (*Nemesis).everyLeader},
	{"forgetful-majority", (*Nemesis).forgetfulMajority},
	{"lost-majority", (*Nemesis).lostMajority},
	{"island", (*Nemesis).island},
	{"late-news", (*Nemesis).lateNews},
	{"blackout", (*Nemesis).blackout},
	{"bad-blackout", (*Nemesis).badBlackout},
	{"no-workers", (*Nemesis).noWorkers},
	{"full-group", (*Nemesis).fullGroup},
	{"flipped-bits", (*Nemesis).flippedBits},
	{"orderly-restart", (*Nemesis).orderlyRestart},
}

func choose(plan Plan) (chosen []story, err error) {
	known := stories
	if plan.Day {
		known = slices.DeleteFunc(slices.Concat(dayStories, stories), func(s story) bool { return s.name == "island" })
	}
	if plan.Pool {
		known = slices.Concat(poolStories, stories)
	}
	switch {
	case plan.Absent && plan.Day:
		known = slices.Concat(absentDayStories, known, absentDayStories)
	case plan.Absent:
		known = slices.Concat(absenceStories, holdStories, stories)
	case plan.Hold:
		known = slices.Concat(holdStories, stories, holdStories)
	}
	if len(plan.Stories) == 0 {
		return known, nil
	}
	known = slices.Concat(known, clockStories, partitionStories, diskStories, restoreStories, hostileStories, requestedStories)
	for _, name := range plan.Stories {
		i := slices.IndexFunc(known, func(s story) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no story called %q", name)
		}
		chosen = append(chosen, known[i])
	}
	return chosen, nil
}

// coldFailover opens every fault run, by killing all leaders once the first runs have their prices.
// They are the only runs that are sure to be cold.
func (n *Nemesis) coldFailover(random *rand.Rand) error {
	if err := n.load.AwaitServing(record.MustServeLatest, n.cluster.Replicas()...); err != nil {
		return err
	}
	leaders := strike{injury: kill, leader: true}
	for _, group := range n.cluster.Groups() {
		leaders.victims = append(leaders.victims, n.byRank(group)[0])
	}
	if err := n.load.AwaitPricing(); err != nil {
		return err
	}
	return n.during(random, leaders, func() error { return n.wait(2 * time.Second) })
}

// everyLeader takes away the leader of every group, and keeps them away until a new run commits.
func (n *Nemesis) everyLeader(random *rand.Rand, telling int) error {
	var strikes []strike
	for i, group := range n.cluster.Groups() {
		// A paused replica's stale reads come out when it wakes, an isolated one's at once.
		loss := losses[(2+i+telling)%len(losses)]
		strikes = append(strikes, strike{injury: loss, victims: n.byRank(group)[:1], leader: true})
	}
	return n.together(random, strikes, n.load.AwaitCommit)
}

// forgetfulMajority is how etcd alone loses an acknowledged write. A version is stored by two
// replicas while the third lags. The leader dies, and the other returns with an older disk. The two
// that are left are a majority, and neither knows the version.
func (n *Nemesis) forgetfulMajority(random *rand.Rand, telling int) error {
	members := n.byRank(n.coordinatorThenArea(random, telling))
	leader, forgetful, laggard := members[:1], members[1:2], members[2:]
	if err := n.cluster.Snapshot(forgetful[0], recentCopy); err != nil {
		return err
	}
	// The laggard is dead rather than cut off, or what it missed would reach it late.
	return n.during(random, strike{injury: kill, victims: laggard}, func() error {
		if err := n.load.AwaitCommit(); err != nil {
			return err
		}
		s := strike{injury: kill, victims: leader, leader: true}
		return n.during(random, s, func() error {
			err := n.during(random, strike{injury: rollBackToRecent, victims: forgetful}, n.ctx.Err)
			return errors.Join(err, n.cluster.Revive(laggard...), n.wait(6*time.Second))
		})
	})
}

// lostMajority takes away two of one group's three replicas.
func (n *Nemesis) lostMajority(random *rand.Rand, telling int) error {
	group := n.coordinatorThenArea(random, telling+1)
	members := n.cluster.Members(group)
	majority := without(members, []*testbed.Node{load.Pick(random, members)})
	return n.outage(random, load.Pick(random, losses), majority, group)
}

// island cuts an area off from the coordinator, first under load and then between runs.
func (n *Nemesis) island(random *rand.Rand, _ int) error {
	area := load.Pick(random, n.load.NonVoters())
	gateways := n.cluster.Members(area)
	cutOff := strike{injury: closeBorder, victims: gateways, disables: []string{area}}
	err := n.during(random, cutOff, func() error {
		return errors.Join(n.outlastProbe(), n.load.AwaitServing(record.MustServeOld, gateways...))
	})
	if err = errors.Join(err, n.recovered()); err != nil {
		return err
	}
	// With no plan prepared, the area knows that it has the latest version.
	defer n.load.Quiet()()
	if err := n.load.AwaitServing(record.MustServeLatest, gateways...); err != nil {
		return err
	}
	return n.during(random, cutOff, func() error {
		return n.load.AwaitServing(record.MustServeLatest, gateways...)
	})
}

// lateNews delays what one area hears from the coordinator, but not what it says. It then holds a
// prepared plan for a while after everybody else has seen the version.
func (n *Nemesis) lateNews(random *rand.Rand, _ int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	delay := injury{"slow news from the coordinator", func(b *blow) (func(), error) {
		return n.cluster.Network.Impose(&testbed.Rule{
			From: n.cluster.Members(record.Coordinator), To: b.victims, Delay: 200 * time.Millisecond,
		}), nil
	}}
	return n.during(random, strike{injury: delay, victims: n.cluster.Members(area)}, n.load.AwaitCommit)
}

// blackout kills every process at once.
func (n *Nemesis) blackout(random *rand.Rand, _ int) error {
	return n.briefly(random, strike{injury: kill, victims: n.cluster.Nodes, disables: n.cluster.Groups()})
}

// badBlackout is a blackout after which one replica of every group has a bad disk. Half the time
// it is the leader's, whose log was the latest.
func (n *Nemesis) badBlackout(random *rand.Rand, _ int) error {
	var spoilt []strike
	for _, group := range n.cluster.Groups() {
		rank := random.IntN(2)
		victim := n.byRank(group)[rank]
		if err := n.cluster.Snapshot(victim, recentCopy); err != nil {
			return err
		}
		spoilt = append(spoilt, strike{
			injury:  load.Pick(random, []injury{wipe, corrupt, corrupt, rollBackToRecent}),
			victims: []*testbed.Node{victim}, leader: rank == 0,
		})
	}
	if err := n.load.AwaitCommit(); err != nil {
		return err
	}
	all := strike{injury: kill, victims: n.cluster.Nodes, disables: n.cluster.Groups()}
	return n.together(random, append(spoilt, all), n.ctx.Err)
}

// noWorkers kills all the workers of one area.
func (n *Nemesis) noWorkers(random *rand.Rand, _ int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	return n.outage(random, kill, n.workersOf(area), area)
}

// fullGroup fills the disk of every replica in one group.
func (n *Nemesis) fullGroup(random *rand.Rand, telling int) error {
	group := n.coordinatorThenArea(random, telling)
	return n.outage(random, fullDisk, n.cluster.Members(group), group)
}

// outage disables a group from before a run is submitted until after its deadline.
func (n *Nemesis) outage(random *rand.Rand, how injury, victims []*testbed.Node, group string) error {
	load.Sleep(n.ctx, load.Between(random, 0, 2*time.Second))
	return n.during(random, strike{injury: how, victims: victims, disables: []string{group}}, n.outlastProbe)
}

func (n *Nemesis) outlastProbe() error {
	n.load.Probe(3 * time.Second)
	return n.wait(4 * time.Second)
}

func (n *Nemesis) coordinatorThenArea(random *rand.Rand, telling int) string {
	if telling%2 == 0 {
		return record.Coordinator
	}
	return load.Pick(random, n.cluster.Groups()[1:])
}

// byRank lists a group's replicas, with the leader first if there is one.
func (n *Nemesis) byRank(group string) []*testbed.Node {
	members := n.cluster.Members(group)
	if i := slices.Index(members, n.cluster.Leader(n.ctx, group)); i > 0 {
		members[0], members[i] = members[i], members[0]
	}
	return members
}
