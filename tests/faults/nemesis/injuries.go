package nemesis

import (
	"math/rand/v2"
	"slices"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/testbed"
)

// An injury is one kind of fault. Inflicting it returns its cure. Whoever applies the cure also
// revives the victims, so an injury that kills need not.
type injury struct {
	kind    string
	inflict func(*blow) (cure func(), err error)
}

// A blow is one use of an injury.
type blow struct {
	*Nemesis
	random  *rand.Rand
	victims []*testbed.Node
	detail  string
}

var (
	kill = injury{"kill", func(b *blow) (func(), error) {
		b.cluster.Kill(b.victims...)
		return nil, nil
	}}
	pause = injury{"pause", func(b *blow) (func(), error) {
		b.cluster.Pause(b.victims...)
		return func() { b.cluster.Resume(b.victims...) }, nil
	}}
	fullDisk = injury{"full disk", func(b *blow) (func(), error) {
		return b.cluster.RefuseWrites(b.victims...), nil
	}}

	// Victims are cut off from each other too, or two of them would still be a majority.
	isolate = injury{"partition", func(b *blow) (func(), error) {
		var rules []*testbed.Rule
		for i := range b.victims {
			victim := b.victims[i : i+1]
			rest := without(b.cluster.Nodes, victim)
			rules = append(rules,
				&testbed.Rule{From: victim, To: rest, Cut: true},
				&testbed.Rule{From: rest, To: victim, Cut: true})
		}
		return b.cluster.Network.Impose(rules...), nil
	}}
	// The victim loses one peer, and both still reach the third.
	bridge = injury{"partition from one peer", func(b *blow) (func(), error) {
		peer := load.Pick(b.random, without(b.cluster.Members(b.victims[0].Group()), b.victims))
		b.detail = peer.Name
		return b.between([]*testbed.Node{peer}, testbed.Rule{Cut: true}), nil
	}}
	closeBorder = injury{"partition at the border", func(b *blow) (func(), error) {
		abroad := b.cluster.Where(func(n *testbed.Node) bool { return n.Area != b.victims[0].Area })
		return b.between(abroad, testbed.Rule{Cut: true}), nil
	}}
	mute = injury{"one-way partition, outwards", func(b *blow) (func(), error) {
		return b.cluster.Network.Impose(&testbed.Rule{From: b.victims, To: b.others(), Cut: true}), nil
	}}
	deafen = injury{"one-way partition, inwards", func(b *blow) (func(), error) {
		return b.cluster.Network.Impose(&testbed.Rule{From: b.others(), To: b.victims, Cut: true}), nil
	}}
	slow = injury{"slow links", func(b *blow) (func(), error) {
		delay := load.Between(b.random, 20*time.Millisecond, 600*time.Millisecond)
		b.detail = delay.Round(time.Millisecond).String() + " each way"
		return b.between(b.others(), testbed.Rule{Delay: delay}), nil
	}}

	wipe = injury{"wiped disk", func(b *blow) (func(), error) {
		b.cluster.Kill(b.victims[0])
		return nil, b.victims[0].Wipe()
	}}
	corrupt = injury{"corrupt disk", func(b *blow) (_ func(), err error) {
		b.cluster.Kill(b.victims[0])
		b.detail, err = b.victims[0].Corrupt(b.random)
		return nil, err
	}}
	rollBackFar = injury{"disk rolled back to the start", func(b *blow) (func(), error) {
		b.cluster.Kill(b.victims[0])
		return nil, b.victims[0].RollBack(firstCopy)
	}}
	rollBack = injury{rollBackToRecent.kind, func(b *blow) (func(), error) {
		if err := b.cluster.Snapshot(b.victims[0], recentCopy); err != nil {
			return nil, err
		}
		load.Sleep(b.ctx, load.Between(b.random, 200*time.Millisecond, 3*time.Second))
		return rollBackToRecent.inflict(b)
	}}
	// For a story that has taken the snapshot itself.
	rollBackToRecent = injury{"disk rolled back within its life", func(b *blow) (func(), error) {
		b.cluster.Kill(b.victims[0])
		return nil, b.victims[0].RollBack(recentCopy)
	}}
	// The replica is killed again while it refills its disk.
	interruptRejoin = injury{"wiped disk, and killed while rejoining", func(b *blow) (func(), error) {
		if _, err := wipe.inflict(b); err != nil {
			return nil, err
		}
		err := b.cluster.Revive(b.victims...)
		load.Sleep(b.ctx, load.Between(b.random, 0, 3*time.Second))
		b.cluster.Kill(b.victims...)
		return nil, err
	}}
)

// The names of a disk's snapshots.
const firstCopy, recentCopy = "first", "recent"

var (
	ofReplicas = []injury{
		kill, pause, isolate, bridge, closeBorder, mute, deafen, slow,
		wipe, corrupt, rollBackFar, rollBack, interruptRejoin, fullDisk,
	}
	ofWorkers = []injury{kill, pause, isolate, mute, deafen, slow}
	// losses take a node away altogether.
	losses = []injury{kill, pause, isolate}
)

func (b *blow) others() []*testbed.Node { return without(b.cluster.Nodes, b.victims) }

// between imposes a rule on both directions between the victims and some others.
func (b *blow) between(others []*testbed.Node, rule testbed.Rule) (lift func()) {
	out, back := rule, rule
	out.From, out.To, back.From, back.To = b.victims, others, others, b.victims
	return b.cluster.Network.Impose(&out, &back)
}

func without(nodes, excluded []*testbed.Node) []*testbed.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *testbed.Node) bool {
		return slices.Contains(excluded, n)
	})
}
