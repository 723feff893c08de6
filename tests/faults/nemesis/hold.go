package nemesis

import (
	"math/rand/v2"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
)

var holdStories = []story{
	{"held-under-load", (*Nemesis).heldUnderLoad},
	{"held-between-runs", (*Nemesis).heldBetweenRuns},
}

// heldUnderLoad takes away an area's workers for long enough to hold it, but not for the 30 s after
// which a run gives up on it. Meanwhile its gateway or the coordinator loses its leader.
func (n *Nemesis) heldUnderLoad(random *rand.Rand, telling int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	s := strike{injury: load.Pick(random, losses), victims: n.workersOf(area), disables: []string{area}}
	return n.during(random, s, func() error {
		if err := n.wait(load.Between(random, 4*time.Second, 8*time.Second)); err != nil {
			return err
		}
		group := []string{area, record.Coordinator}[telling%2]
		leader := strike{injury: kill, victims: n.byRank(group)[:1], leader: true}
		return n.during(random, leader, func() error { return n.wait(8 * time.Second) })
	})
}

// heldBetweenRuns kills an area's workers while no run is open. A run that allows a hold must commit
// without them, and so must another, which holds the held plan, once every leader is gone too.
func (n *Nemesis) heldBetweenRuns(random *rand.Rand, _ int) error {
	defer n.load.Quiet()()
	area := load.Pick(random, n.cluster.Groups()[1:])
	return n.during(random, strike{injury: kill, victims: n.workersOf(area), disables: []string{area}}, func() error {
		if err := n.load.DemandHold(); err != nil {
			return err
		}
		leaders := strike{injury: kill, leader: true}
		for _, group := range n.cluster.Groups() {
			leaders.victims = append(leaders.victims, n.byRank(group)[0])
		}
		return n.during(random, leaders, n.load.DemandHold)
	})
}
