package nemesis

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// clockStories need a daemon from skewed/build, and are told only by name.
var clockStories = []story{
	{"wrong-clock", (*Nemesis).wrongClock},
	{"slow-clock", (*Nemesis).slowClock},
	{"jumping-clock", (*Nemesis).jumpingClock},
	{"wrong-clock-and-death", (*Nemesis).wrongClockAndDeath},
}

var clockErrors = []time.Duration{20 * time.Minute, -20 * time.Minute, 24 * time.Hour, -5 * time.Second, 5 * time.Second, -24 * time.Hour}

func clockAhead(ahead time.Duration) injury {
	return injury{"wrong clock", func(b *blow) (func(), error) {
		b.detail = ahead.String()
		return func() { _ = b.victims[0].SetClock(0) }, b.victims[0].SetClock(ahead)
	}}
}

// atCoordinator strikes the coordinator's leader, for rank 0, or a follower.
func (n *Nemesis) atCoordinator(how injury, rank int) strike {
	return strike{injury: how, victims: n.byRank(record.Coordinator)[rank:][:1], leader: rank == 0}
}

// wrongClock keeps the leader's clock wrong, and then a follower's, until runs have committed and
// the replica has reported it.
func (n *Nemesis) wrongClock(random *rand.Rand, telling int) (err error) {
	for rank := range 2 {
		s := n.atCoordinator(clockAhead(clockErrors[telling%len(clockErrors)]), rank)
		err = errors.Join(err, n.during(random, s, func() error {
			return errors.Join(n.wait(3*time.Second), n.load.AwaitCommit(), n.reportsItsClock(s.victims[0]))
		}), n.recovered())
	}
	return err
}

func (n *Nemesis) reportsItsClock(replica *testbed.Node) (err error) {
	for range 100 {
		if _, err = replica.Coordinator.GetStatus(n.ctx, &pb.GetStatusRequest{}); strings.Contains(fmt.Sprint(err), "the clock of") {
			return nil
		}
		load.Sleep(n.ctx, 100*time.Millisecond)
	}
	return fmt.Errorf("%s does not report its wrong clock, but %v: is the daemon from skewed/build?", replica.Name, err)
}

// slowClock holds up runs until their deadlines have passed by every clock but the leader's. The
// smaller error passes for agreement, so that leader stays.
func (n *Nemesis) slowClock(random *rand.Rand, telling int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	workers := n.cluster.Where(func(n *testbed.Node) bool { return n.IsWorker() && n.Area == area })
	behind := []time.Duration{time.Minute, 450 * time.Millisecond}[telling%2]
	return n.during(random, n.atCoordinator(clockAhead(-behind), 0), func() error {
		err := n.during(random, strike{injury: pause, victims: workers, disables: []string{area}}, func() error {
			n.load.Probe(3 * time.Second) // Each goes to a replica at random.
			n.load.Probe(3 * time.Second)
			return n.outlastProbe()
		})
		return errors.Join(err, n.load.AwaitCommit())
	})
}

// jumpingClock has the leader's clock jump many times a second, mostly back to the right time, so
// that jumps fall between a check of the clock and its use.
func (n *Nemesis) jumpingClock(random *rand.Rand, _ int) error {
	s := n.atCoordinator(clockAhead(0), 0)
	return n.during(random, s, func() (err error) {
		for range 200 {
			err = errors.Join(err, s.victims[0].SetClock(load.Pick(random, clockErrors)), n.wait(load.Between(random, 0, 5*time.Millisecond)),
				s.victims[0].SetClock(0), n.wait(load.Between(random, 0, 50*time.Millisecond)))
		}
		return err
	})
}

// wrongClockAndDeath leaves two replicas that disagree. They must take no run until that is over.
func (n *Nemesis) wrongClockAndDeath(random *rand.Rand, telling int) error {
	wrong := n.atCoordinator(clockAhead(load.Pick(random, clockErrors)), telling%2)
	wrong.disables = []string{record.Coordinator}
	return n.together(random, []strike{wrong, n.atCoordinator(kill, 2)}, n.outlastProbe)
}
