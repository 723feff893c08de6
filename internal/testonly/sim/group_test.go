package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/gateway"
)

// group is the coordinator's replicas or an area's, seen as one linearizable store.
type group struct {
	// area is empty for the coordinator.
	area     string
	entries  []store.Entry // Sorted by key.
	revision int64
	epoch    uint64
	// life counts the restores. Nothing from an earlier life has any effect.
	life int
	// downUntil is when the group gets its majority back.
	downUntil time.Duration
	// hungUntil is when a gateway's disks answer again. It keeps its leader meanwhile.
	hungUntil time.Duration
	// full refuses new work, and otherProtocol has the coordinator told that the area must be upgraded.
	full, otherProtocol bool
	// Until slowUntil, each call to the store takes slowBy longer.
	slowUntil, slowBy time.Duration
	// deafUntil and muteUntil are when an area's links from and to the coordinator come back.
	deafUntil, muteUntil time.Duration
	// cannotInquire leaves it only its stream to the coordinator's leader.
	cannotInquire bool
	inquiries     int
	// Until misledUntil, the area is told that there is no version.
	misledUntil time.Duration
	// otherClock is how far a gateway's second clock is ahead of its leader's, while nothing says which is right.
	otherClock time.Duration
	// sharesOffers says that the files which the area loads consent to offers.
	sharesOffers bool
	// givesVotes says that they set standing_vote.
	givesVotes bool
	voter

	// files outlives a restore, as what the operators have loaded.
	files disk

	// shelf is nil unless the group archives its versions in a shared folder, and keepers unless each replica has its own.
	shelf   shelf
	keepers []*keeper

	// leaders has the processes that believe they lead. Only the last can be right.
	leaders []*leader
	// site is the replica that leads, in a world with a mesh.
	site *site
}

// leader is one term's process, and its machine.Host. It has one of the two machines once started.
type leader struct {
	process
	world *world
	group *group
	epoch uint64
	site  *site
	// leaps is how far the monotonic clock has jumped, as it can when a virtual machine is moved.
	leaps time.Duration

	coordinator coordinator.Machine
	gateway     *gateway.Leader
}

func (l *leader) current() bool { return !l.dead && l.epoch == l.group.epoch }

// Now is the monotonic clock, which starts anywhere. Only the clocks of clocks_test.go tell the time of day.
func (l *leader) Now() time.Time { return dawn.AddDate(-1, 0, 0).Add(l.world.now + l.leaps) }

func (l *leader) Go(effect machine.Effect) {
	l.world.spawn(&l.process, func() { l.world.after(0, &l.process, effect(context.Background())) })
}

func (g *group) find(span store.Span) (from, to int) {
	from, found := slices.BinarySearchFunc(g.entries, span.Key, func(e store.Entry, key string) int { return strings.Compare(e.Key, key) })
	if to = from; found && !span.Prefix {
		to++
	}
	for span.Prefix && to < len(g.entries) && strings.HasPrefix(g.entries[to].Key, span.Key) {
		to++
	}
	if span.Last > 0 {
		from = max(from, to-span.Last)
	}
	return from, to
}

func (g *group) read(span store.Span) []store.Entry {
	from, to := g.find(span)
	entries := slices.Clone(g.entries[from:to])
	for i := range entries {
		if span.KeysOnly {
			entries[i].Value = nil
		}
	}
	return entries
}

func (g *group) write(change store.Change) bool {
	for _, condition := range change.If {
		from, to := g.find(store.Key(condition.Key))
		if from < to != condition.Exists || condition.Value != nil && !bytes.Equal(g.entries[from].Value, condition.Value) {
			return false
		}
	}
	g.revision++
	for _, entry := range change.Put {
		entry.Revision = g.revision
		from, to := g.find(store.Key(entry.Key))
		g.entries = slices.Replace(g.entries, from, to, entry)
	}
	for _, span := range change.Delete {
		from, to := g.find(span)
		if slices.ContainsFunc(g.entries[from:to], func(e store.Entry) bool { return e.Revision == g.revision }) {
			panic(fmt.Sprintf("etcd would refuse to both put and delete under %s", span.Key))
		}
		g.entries = slices.Delete(g.entries, from, to)
	}
	return true
}

// replica is a group's store as one of its replicas offers it: fenced, if that replica leads.
type replica struct {
	world  *world
	group  *group
	life   int
	leader *leader
}

func (r replica) refusal() error {
	switch {
	case r.life != r.group.life || r.world.now < r.group.downUntil:
		return store.ErrUnavailable
	case r.leader != nil && r.leader.epoch != r.group.epoch:
		return store.ErrDeposed
	}
	return nil
}

// reach is the way to the store. A caller without a majority waits a while to be told so.
func (r replica) reach() error {
	w := r.world
	w.sleep(w.latency())
	if w.now < r.group.slowUntil {
		w.sleep(r.group.slowBy)
	}
	err := r.refusal()
	if err == nil && w.chance(w.weather.storeErrors) {
		err = store.ErrUnavailable
	}
	if err != nil {
		w.sleep(w.upTo(200 * ms))
	}
	return err
}

func (r replica) Read(_ context.Context, spans []store.Span) ([][]store.Entry, error) {
	if err := r.reach(); err != nil {
		return nil, err
	}
	found := make([][]store.Entry, len(spans))
	for i, span := range spans {
		found[i] = r.group.read(span)
	}
	r.world.step(step{leader: r.leader, kind: readStore})
	r.world.sleep(r.world.latency())
	return found, nil
}

func (r replica) Write(_ context.Context, change store.Change) (bool, error) {
	w := r.world
	w.step(step{leader: r.leader, kind: startWrite, change: change})
	if w.now < r.group.hungUntil {
		w.sleep(4 * time.Second)
		return false, store.ErrUnavailable
	}
	if stall := w.stall; stall > 0 {
		w.stall = 0
		w.sleep(stall)
	}
	if err := r.reach(); err != nil {
		return false, err
	}
	if change.NewWork && r.group.full {
		return false, store.ErrFull
	}
	if slices.ContainsFunc(change.Put, func(entry store.Entry) bool { return len(entry.Value) > store.MaxChangeBytes }) {
		return false, store.ErrTooLarge
	}
	if w.chance(w.weather.storeErrors) { // It times out, and takes effect all the same.
		w.after(w.upTo(pick(&w.scheduler, 0, 10*ms, time.Second)), nil, func() {
			if r.refusal() == nil {
				r.apply(change)
			}
		})
		w.sleep(w.latency())
		return false, store.ErrUnavailable
	}
	done := r.apply(change)
	w.step(step{leader: r.leader, kind: endWrite, change: change})
	w.sleep(w.latency())
	return done, nil
}

func (r replica) apply(change store.Change) bool {
	done := r.group.write(change)
	if done {
		r.world.promises.stored(r.group, change)
	}
	return done
}
