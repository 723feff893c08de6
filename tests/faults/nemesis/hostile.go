package nemesis

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// hostileStories are told only by name.
var hostileStories = []story{
	{"lying-replica", (*Nemesis).lyingReplica},
	{"revoked-replica", (*Nemesis).revokedReplica},
	{"revoked-workers", (*Nemesis).revokedWorkers},
	{"forged-name", (*Nemesis).forgedName},
}

const (
	// siege is how long an attack lasts that may hold up the runs.
	siege = 10 * time.Second
	// crowd is how many connections the coordinator allows one area's nodes. It shares them out by holder.
	crowd = 16
)

// lyingReplica puts a liar in the place of one of the coordinator's replicas, and has the gateways change leaders
// meanwhile. Runs may have to wait for the end of that, but must take no harm.
func (n *Nemesis) lyingReplica(random *rand.Rand, _ int) error {
	lie := injury{"lying replica", func(b *blow) (func(), error) {
		b.cluster.Kill(b.victims...)
		return b.load.Lie(record.Lie, b.victims[0])
	}}
	return n.during(random, strike{injury: lie, victims: n.byRank(record.Coordinator)[1:2]}, func() error {
		leaders := strike{injury: kill, leader: true}
		for _, area := range n.cluster.Groups()[1:] {
			leaders.victims = append(leaders.victims, n.byRank(area)[0])
		}
		return errors.Join(n.wait(siege/2), n.briefly(random, leaders), n.wait(siege/2))
	})
}

// revokedReplica revokes a replica of the coordinator, and sends the areas no card. The liar has its key, and
// waits for an area's gateway to restart. In the end the replica is replaced, as the runbook says.
func (n *Nemesis) revokedReplica(random *rand.Rand, _ int) error {
	victim := load.Pick(random, n.cluster.Members(record.Coordinator))
	return n.during(random, strike{injury: injury{"revoked replica", kill.inflict}, victims: []*testbed.Node{victim}}, func() error {
		if err := n.stepwise(n.ctx.Err, func() error { return n.revoke(record.Coordinator, victim.Name) }); err != nil {
			return err
		}
		load.Sleep(n.ctx, siege/2) // The gateways have a few seconds to learn of it.
		stop, err := n.load.Lie(record.Impersonate, victim)
		if err != nil {
			return err
		}
		err = n.restartGateway(random, load.Pick(random, n.cluster.Groups()[1:]))
		if stop(); err != nil {
			return err
		}
		err = n.cluster.Enrol(record.Coordinator, filepath.Dir(victim.Config), victim.Role, victim.Name)
		return errors.Join(err, victim.KeepTrust(firstCopy), n.cluster.SendCard(record.Coordinator))
	})
}

// revokedWorkers try to take all of an area's connections to the coordinator while its gateway is down.
func (n *Nemesis) revokedWorkers(random *rand.Rand, telling int) error {
	area, keys := load.Pick(random, n.cluster.Groups()[1:]), make([]tls.Certificate, crowd)
	for i := range keys {
		name := fmt.Sprintf("stolen-%d-%d", telling, i)
		folder := filepath.Join(n.cluster.Dir, "guests", name)
		err := n.cluster.Enrol(area, folder, "worker", name)
		if err == nil {
			keys[i], err = testbed.KeyOf(folder)
		}
		if err = errors.Join(err, n.revoke(area, name)); err != nil {
			return err
		}
	}
	if err := n.cluster.SendCard(area); err != nil {
		return err
	}
	return n.during(random, strike{injury: n.squat("revoked workers", keys...)}, func() error { return n.restartGateway(random, area) })
}

// forgedName has an area call under a name that is not valid text, while its own gateway is down.
func (n *Nemesis) forgedName(random *rand.Rand, _ int) error {
	area := load.Pick(random, n.cluster.Groups()[1:])
	key, err := n.cluster.Forge(area, "%FF")
	if err != nil {
		return err
	}
	down := strike{injury: kill, victims: n.cluster.Members(area), disables: []string{area}}
	return n.together(random, []strike{down, {injury: n.squat("forged name", key)}}, func() error { return n.wait(siege) })
}

func (n *Nemesis) squat(kind string, keys ...tls.Certificate) injury {
	return injury{kind, func(*blow) (func(), error) { return n.load.Squat(keys), nil }}
}

func (n *Nemesis) revoke(group, name string) error {
	return testbed.Tieline("party", "revoke", n.cluster.Party(group), name)
}

// restartGateway has all its replicas dial the coordinator anew, and waits for a commit.
func (n *Nemesis) restartGateway(random *rand.Rand, area string) error {
	down := strike{injury: kill, victims: n.cluster.Members(area), disables: []string{area}}
	if err := n.during(random, down, func() error { return n.wait(2 * time.Second) }); err != nil {
		return err
	}
	return n.load.AwaitCommit()
}
