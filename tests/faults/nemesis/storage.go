package nemesis

import (
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// flipBit damages one record under a running replica. Its cure is a restart, which replaces a damaged
// disk if the replica has not found the damage itself, so that bad disks stay a minority.
func flipBit(kind string, part testbed.Draw) injury {
	return injury{"bit flipped under a running replica", func(b *blow) (_ func(), err error) {
		b.detail, err = b.cluster.FlipBit(b.victims[0], kind, part(b.random))
		return func() { b.cluster.Kill(b.victims...) }, err
	}}
}

var stopInOrder = injury{"orderly restart", func(b *blow) (func(), error) {
	b.cluster.Stop(b.victims...)
	return nil, nil
}}

// flippedBits damages each kind of record in turn, in every group at once. Each is damaged on the
// leader in one telling, and on a follower in the next.
func (n *Nemesis) flippedBits(random *rand.Rand, telling int) error {
	var strands errgroup.Group
	for g, group := range n.cluster.Groups() {
		random := fork(random)
		strands.Go(func() error {
			kinds, err := n.cluster.RecordKinds(n.byRank(group)[0])
			for i := 0; err == nil && i < len(kinds); i++ {
				rank := (g + i + telling) % 2
				victim := n.byRank(group)[rank]
				s := strike{injury: flipBit(kinds[i], testbed.AnyPart), victims: []*testbed.Node{victim}, leader: rank == 0}
				served := func() error { return n.load.AwaitServing(record.MustServeLatest, victim) }
				if err = n.during(random, s, func() error { return errors.Join(n.load.AwaitCommit(), served()) }); err == nil {
					err = served()
				}
			}
			return err
		})
	}
	return strands.Wait()
}

// flippedClaim damages the one record that every write of a leader compares, on a follower of each group.
func (n *Nemesis) flippedClaim(random *rand.Rand, _ int) error {
	var strikes []strike
	for _, group := range n.cluster.Groups() {
		strikes = append(strikes, strike{injury: flipBit("replica/claim", testbed.TheValue), victims: n.byRank(group)[1:2]})
	}
	return n.together(random, strikes, func() error { return errors.Join(n.load.AwaitCommit(), n.wait(2*time.Second)) })
}

// orderlyRestart restarts a group's two survivors in turn. A run must commit after each, without the third.
func (n *Nemesis) orderlyRestart(random *rand.Rand, telling int) error {
	group := n.coordinatorThenArea(random, telling)
	members := n.byRank(group)
	dead := members[telling/2%2:][:1]
	return n.during(random, strike{injury: kill, victims: dead, leader: dead[0] == members[0]}, func() error {
		err := n.load.AwaitCommit()
		for _, survivor := range without(members, dead) {
			s := strike{injury: stopInOrder, victims: []*testbed.Node{survivor}, disables: []string{group}}
			if err == nil {
				err = errors.Join(n.briefly(random, s), n.load.AwaitCommit())
			}
		}
		return err
	})
}
