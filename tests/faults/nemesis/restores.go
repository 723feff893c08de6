package nemesis

import (
	"errors"
	"math/rand/v2"
	"time"

	"tieline/tests/faults/load"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// restoreStories are told only by name.
var restoreStories = []story{
	{"restore", (*Nemesis).restoreAtAnyTime},
	{"restore-after-commit", (*Nemesis).restoreAfterCommit},
	{"restore-before-news", (*Nemesis).restoreBeforeNews},
	{"restore-twice", (*Nemesis).restoreTwice},
	{"restore-on-new-machines", (*Nemesis).restoreOnNewMachines},
}

const newsDelay = 200 * time.Millisecond

// restoreAtAnyTime loses every disk of the coordinator, while the areas run on.
func (n *Nemesis) restoreAtAnyTime(random *rand.Rand, _ int) error {
	return n.withBackup(random, func() error {
		load.Sleep(n.ctx, load.Between(random, 0, 2*time.Second))
		return n.restore(random, n.cluster.Members(record.Coordinator))
	})
}

// restoreTwice goes back to one backup again, so that the second recovery meets what the first has signed.
func (n *Nemesis) restoreTwice(random *rand.Rand, _ int) error {
	restore := func() error { return n.restore(random, n.cluster.Members(record.Coordinator)) }
	return n.withBackup(random, func() error { return inTurn(restore, n.confirmLate, n.load.AwaitCommit, restore) })
}

// restoreOnNewMachines leaves the replicas no note of their group, so that only the areas can tell whose the backup is.
func (n *Nemesis) restoreOnNewMachines(random *rand.Rand, _ int) error {
	return n.withBackup(random, func() error {
		return n.restore(random, n.cluster.Members(record.Coordinator), func() error { return n.cluster.ForgetGroup(record.Coordinator) })
	})
}

// restoreAfterCommit loses them the moment that a client hears of a version.
func (n *Nemesis) restoreAfterCommit(random *rand.Rand, _ int) error {
	return n.restoreDuringNews(random, func() error {
		latest := n.load.Latest()
		return n.load.AwaitReply(func(call record.Call) bool { return call.Run.Version > latest })
	})
}

// restoreBeforeNews aims at the time when every area has voted, and none has heard the decision.
func (n *Nemesis) restoreBeforeNews(random *rand.Rand, _ int) error {
	return n.restoreDuringNews(random, func() error {
		return errors.Join(n.load.AwaitReply(func(call record.Call) bool {
			return call.Run.Stage == "publish" && call.Run.Outcome == "" && !call.Request.WhatIf
		}), n.wait(load.Between(random, 0, newsDelay)))
	})
}

// restoreDuringNews delays all that the areas hear. Their gateways die with the coordinator, but keep their
// disks, so the news that was on its way is lost.
func (n *Nemesis) restoreDuringNews(random *rand.Rand, awaitMoment func() error) error {
	return n.withBackup(random, func() error {
		coordinator := n.cluster.Members(record.Coordinator)
		lift := n.cluster.Network.Impose(&testbed.Rule{From: coordinator, To: without(n.cluster.Replicas(), coordinator), Delay: newsDelay})
		if err := awaitMoment(); err != nil {
			return err
		}
		n.cluster.Kill(n.cluster.Replicas()...)
		lift()
		return n.restore(random, n.cluster.Replicas())
	})
}

// withBackup takes one under load, and lets it fall behind. After the restore it leaves the files unconfirmed for a while.
func (n *Nemesis) withBackup(random *rand.Rand, loseAndRestore func() error) error {
	backup := record.Fault{Span: record.Span{Start: record.Now()}, Kind: record.Backup}
	if err := n.cluster.BackUp(load.Pick(random, n.cluster.Members(record.Coordinator))); err != nil {
		return err
	}
	backup.End = record.Now()
	n.log.Add(record.Entry{Fault: &backup})
	return inTurn(n.load.AwaitCommit, n.load.AwaitCommit, loseAndRestore, n.confirmLate)
}

func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Nemesis) confirmLate() error {
	if err := n.load.AwaitServing(record.MustServeLatest, n.cluster.Replicas()...); err != nil {
		return err
	}
	err := n.outlastProbe()
	n.load.Confirm()
	return err
}

func (n *Nemesis) restore(random *rand.Rand, victims []*testbed.Node, whileDown ...func() error) error {
	lose := injury{record.Restore, func(b *blow) (func(), error) {
		b.cluster.Kill(b.victims...)
		return nil, errors.Join(inTurn(whileDown...), b.cluster.Restore(record.Coordinator))
	}}
	return n.during(random, strike{injury: lose, victims: victims, disables: []string{record.Coordinator}}, n.ctx.Err)
}
