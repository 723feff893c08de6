package nemesis

import (
	"errors"
	"math/rand/v2"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
)

var absenceStories = []story{
	{"absent-between-runs", (*Nemesis).absentBetweenRuns},
	{"absent-under-load", (*Nemesis).absentUnderLoad},
	{"two-absent", (*Nemesis).twoAbsent},
	{"revoked-vote", (*Nemesis).revokedVote},
	{"no-vote", (*Nemesis).noVote},
	{"vote-runs-out", (*Nemesis).voteRunsOut},
}

// A day has no time without runs, which most of those need.
var absentDayStories = []story{
	{"absent-for-a-day", (*Nemesis).absentForADay},
	{"absent-under-load", (*Nemesis).absentUnderLoad},
	{"held-under-load", (*Nemesis).heldUnderLoad},
}

// longEnough is a deadline within which a run can declare an area absent, and commit.
const longEnough = record.AbsentAfter + 10*time.Second

// voters are the areas with a standing vote, in a random order.
func (n *Nemesis) voters(random *rand.Rand) []string {
	return (&deck[string]{cards: n.load.Voters()}).deal(random, len(n.load.Voters()))
}

// away puts all of an area's gateways out of reach.
func (n *Nemesis) away(area string, how injury) strike {
	return strike{injury: how, victims: n.cluster.Members(area), disables: []string{area}}
}

func someLoss(telling int) injury { return []injury{closeBorder, kill, pause, isolate}[telling%4] }

// betweenRuns waits until every area has installed a version that it voted for, with no other run open.
func (n *Nemesis) betweenRuns(tell func() error) error {
	defer n.load.Quiet()()
	if err := errors.Join(n.load.DemandAll(), n.load.AwaitServing(record.MustServeLatest, n.cluster.Replicas()...)); err != nil {
		return err
	}
	return tell()
}

// absentBetweenRuns cuts an area off. A run must commit without it, and another once the coordinator has lost its leader.
func (n *Nemesis) absentBetweenRuns(random *rand.Rand, _ int) error {
	area := n.voters(random)[0]
	return n.betweenRuns(func() error {
		return n.during(random, n.away(area, closeBorder), func() error {
			err := errors.Join(n.load.DemandHold(), n.load.AwaitServing(record.MustServeInForce, n.cluster.Members(area)...))
			leader := strike{injury: kill, victims: n.byRank(record.Coordinator)[:1], leader: true}
			return errors.Join(err, n.during(random, leader, n.load.DemandHold))
		})
	})
}

// absentUnderLoad takes an area away at any moment of any run, and brings it back at any other.
func (n *Nemesis) absentUnderLoad(random *rand.Rand, telling int) error {
	load.Sleep(n.ctx, load.Between(random, 0, 3*time.Second))
	return n.during(random, n.away(n.voters(random)[0], someLoss(telling)), func() error {
		n.load.TryWithout(longEnough)
		leader := strike{injury: load.Pick(random, losses), victims: n.byRank(record.Coordinator)[:1], leader: true}
		return errors.Join(n.briefly(random, leader), n.wait(load.Between(random, 0, 20*time.Second)))
	})
}

// absentForADay cuts an area off until a roll has been due, while its operator goes on with forecasts and outages.
// Meanwhile its gateway loses its leader, and then the coordinator does.
func (n *Nemesis) absentForADay(random *rand.Rand, _ int) error {
	area := n.load.Voters()[0]
	if err := n.wait(n.load.UntilRoll(longEnough)); err != nil {
		return err
	}
	return n.during(random, n.away(area, closeBorder), func() error {
		var err error
		for _, group := range []string{area, record.Coordinator} {
			leader := strike{injury: pause, victims: n.byRank(group)[:1], leader: true}
			err = errors.Join(err, n.briefly(random, leader), n.wait(longEnough))
		}
		return err
	})
}

// twoAbsent takes a second area away while the first is absent, and brings the second back first.
func (n *Nemesis) twoAbsent(random *rand.Rand, telling int) error {
	areas := n.voters(random)
	return n.betweenRuns(func() error {
		return n.during(random, n.away(areas[0], someLoss(telling+1)), func() error {
			err := n.load.DemandHold()
			return errors.Join(err, n.during(random, n.away(areas[1], someLoss(telling+2)), n.load.DemandHold), n.load.DemandHold())
		})
	})
}

// revokedVote has a dispatcher revoke the vote of an area that is absent. A new leader must know of that too.
func (n *Nemesis) revokedVote(random *rand.Rand, telling int) error {
	area := n.voters(random)[0]
	try := func() error { n.load.TryWithout(longEnough); return n.ctx.Err() }
	return n.betweenRuns(func() error {
		return n.during(random, n.away(area, someLoss(telling)), func() error {
			err := n.load.DemandHold()
			n.load.RevokeVote(area)
			leader := strike{injury: kill, victims: n.byRank(record.Coordinator)[:1], leader: true}
			return errors.Join(err, try(), n.during(random, leader, try))
		})
	})
}

// noVote cuts off the area that has not opted in. It stops the runs, and can still name the latest version.
func (n *Nemesis) noVote(random *rand.Rand, _ int) error {
	area := n.load.NonVoters()[0]
	return n.betweenRuns(func() error {
		return n.during(random, n.away(area, closeBorder), func() error {
			n.load.TryWithout(longEnough)
			return n.load.AwaitServing(record.MustServeLatest, n.cluster.Members(area)...)
		})
	})
}

// voteRunsOut keeps an area away for all the versions that its vote covers, and for one more run.
func (n *Nemesis) voteRunsOut(random *rand.Rand, telling int) error {
	area := n.voters(random)[0]
	return n.betweenRuns(func() error {
		err := n.during(random, n.away(area, someLoss(telling)), func() error {
			for range record.VoteLasts {
				if err := n.load.DemandHold(); err != nil {
					return err
				}
			}
			n.load.TryWithout(longEnough)
			return nil
		})
		return errors.Join(err, n.load.AwaitServing(record.MustCatchUp, n.cluster.Members(area)...))
	})
}
