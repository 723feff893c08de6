package nemesis

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// dayStories are told in a day of operation only. In return that has no `island`, which needs a
// time without runs.
var dayStories = []story{
	{"missed-slots", (*Nemesis).missedSlots},
	{"unheard-revocation", (*Nemesis).unheardRevocation},
	{"rotation", (*Nemesis).rotation},
}

// maroon cuts a replica off from the command line too, which the network knows as no node.
var maroon = injury{"partition, even from the administrator", func(b *blow) (func(), error) {
	return b.between(append(b.others(), nil), testbed.Rule{Cut: true}), nil
}}

// missedSlots takes away the coordinator's majority for longer than two slots.
func (n *Nemesis) missedSlots(random *rand.Rand, _ int) error {
	s := strike{
		injury: load.Pick(random, losses), victims: n.byRank(record.Coordinator)[:2],
		leader: true, disables: []string{record.Coordinator},
	}
	return n.during(random, s, func() error { return n.wait(10 * time.Second) })
}

// unheardRevocation revokes a certificate in every party while one replica is paused or cut off.
// That one comes back to a flood of the holder's calls, and is then given a disk from before the revocation.
func (n *Nemesis) unheardRevocation(random *rand.Rand, telling int) error {
	var strands errgroup.Group
	for i, group := range n.cluster.Groups() {
		random, loss := fork(random), []injury{maroon, pause}[(i+telling)%2]
		victims := []*testbed.Node{load.Pick(random, n.cluster.Members(group))}
		strands.Go(func() error {
			if err := n.cluster.Snapshot(victims[0], recentCopy); err != nil {
				return err
			}
			err := n.during(random, strike{injury: loss, victims: victims}, func() error {
				n.load.Host(group, random)(victims[0], 6*time.Second)
				return n.wait(3 * time.Second)
			})
			if err = errors.Join(err, n.load.AwaitServing(record.MustServeLatest, victims...)); err != nil {
				return err
			}
			return n.briefly(random, strike{injury: rollBackToRecent, victims: victims})
		})
	}
	return strands.Wait()
}

// rotation replaces a party's authority and every certificate, as the runbook says. A new run must
// commit after each step. The group's leader is killed once it has its new certificate, and comes
// back only when the old authority is gone.
func (n *Nemesis) rotation(random *rand.Rand, telling int) error {
	defer n.load.Administer()()
	group := n.coordinatorThenArea(random, telling)
	party := func(args ...string) func() error {
		return func() error {
			return testbed.Tieline(append(append([]string{"party"}, args...), n.cluster.Party(group))...)
		}
	}
	sendCard := func() error { return n.cluster.SendCard(group) }
	if err := n.stepwise(party("rotate"), func() error { return n.renewAll(group) }, sendCard); err != nil {
		return err
	}
	s := strike{injury: injury{"rotation, with a kill", kill.inflict}, victims: n.byRank(group)[:1], leader: true}
	err := n.during(random, s, func() error {
		return n.stepwise(party("revoke", "--superseded"), party("retire"), sendCard)
	})
	if err = errors.Join(err, n.recovered()); err != nil {
		return err
	}
	// A trust file from before the rotation is no use to anybody: its replica must be enrolled again.
	for _, node := range n.cluster.Members(group) {
		err = errors.Join(err, node.KeepTrust(firstCopy))
	}
	return err
}

func (n *Nemesis) stepwise(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
		if err := n.load.AwaitCommit(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Nemesis) renewAll(group string) (err error) {
	for _, node := range n.cluster.Where(func(n *testbed.Node) bool { return n.Group() == group }) {
		err = errors.Join(err, n.cluster.Enrol(group, filepath.Dir(node.Config), node.Role, node.Name))
	}
	for _, role := range testbed.People(group) {
		err = errors.Join(err, n.cluster.Enrol(group, n.cluster.Party(group), role, role))
	}
	return err
}

// requestedStories are told only by name, so that a seed's day stays as it was.
var requestedStories = []story{
	{"revised-meanwhile", (*Nemesis).revisedMeanwhile},
	{"failover-before-decision", (*Nemesis).failoverBeforeDecision},
	{"flipped-claim", (*Nemesis).flippedClaim},
}

// failoverBeforeDecision keeps an area from voting until the search for a cheaper agreement is over, and
// then kills the coordinator's leader. The next must take up any run that had an agreement. Whether
// one has is up to chance, so this is done several times.
func (n *Nemesis) failoverBeforeDecision(random *rand.Rand, _ int) (err error) {
	for i := 0; err == nil && i < 6; i++ {
		area := load.Pick(random, n.cluster.Groups()[1:])
		silent := strike{injury: pause, victims: n.cluster.Members(area), disables: []string{area}}
		load.Sleep(n.ctx, load.Between(random, time.Second, 3*time.Second))
		err = n.during(random, silent, func() error {
			load.Sleep(n.ctx, 4*time.Second)
			leader := strike{injury: kill, victims: n.byRank(record.Coordinator)[:1], leader: true}
			return n.during(random, leader, func() error { return n.wait(3 * time.Second) })
		})
		err = errors.Join(err, n.recovered())
	}
	return err
}

// revisedMeanwhile holds up a run that is under way until an area has a newer file, and a new leader.
func (n *Nemesis) revisedMeanwhile(random *rand.Rand, _ int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	workers := n.cluster.Where(func(n *testbed.Node) bool { return n.IsWorker() && n.Area == area })
	leader := strike{injury: kill, victims: n.byRank(area)[:1], leader: true}
	ended := n.load.Underway()
	err := n.during(random, strike{injury: pause, victims: workers}, func() error {
		if err := n.wait(3500 * time.Millisecond); err != nil { // A forecaster rests for 3 s at most.
			return err
		}
		return n.during(random, leader, func() error { return n.wait(2 * time.Second) })
	})
	<-ended
	return err
}
