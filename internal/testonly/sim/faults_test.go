package sim

import (
	"slices"
	"time"

	"tieline/internal/host/store"
)

const (
	election = 500 * ms
	// restoreTakes is longer than any message or paused process of the lost group can linger. A
	// real restore takes minutes, and calls time out in seconds.
	restoreTakes = 8 * time.Second
)

func (g *group) leader() *leader { return g.leaders[len(g.leaders)-1] }

func (w *world) kill(l *leader) {
	w.logf("%s dies", l.name)
	if l.current() {
		w.elect(l.group, w.upTo(election))
	}
	l.dead = true
}

// pause stops a leader. Its group waits for it.
func (w *world) pause(l *leader, d time.Duration) {
	w.logf("%s is paused for %v", l.name, d)
	l.pausedUntil = max(l.pausedUntil, w.now+d)
}

// usurp stops a leader, and has its group elect another meanwhile.
func (w *world) usurp(l *leader, d time.Duration) {
	w.pause(l, d)
	w.elect(l.group, w.upTo(min(d, election)))
}

func (w *world) loseMajority(g *group, d time.Duration) {
	w.logf("group %q loses its majority for %v", g.area, d)
	g.downUntil = max(g.downUntil, w.now+d)
	w.elect(g, d)
}

// cutOff parts an area from the coordinator. The two directions can heal at different times.
func (w *world) cutOff(g *group, deaf, mute time.Duration) {
	w.logf("%s is deaf for %v and mute for %v", g.area, deaf, mute)
	g.deafUntil, g.muteUntil = w.now+deaf, w.now+mute
}

// backUp returns a function that destroys every replica of the group and restores this backup.
func (w *world) backUp(g *group) (restore func()) {
	entries, epoch := slices.Clone(g.entries), g.epoch
	return func() {
		w.logf("group %q is lost, and will be restored", g.area)
		if g == w.coordinator {
			w.promises.noteDetails()
		}
		for _, l := range g.leaders {
			l.dead = true
		}
		g.entries, g.epoch = slices.Clone(entries), epoch
		g.life++
		g.write(store.Change{Put: []store.Entry{{Key: store.RestoredKey}}})
		w.loseMajority(g, restoreTakes)
		w.callOperator(g)
	}
}

// strike is one fault at random.
func (w *world) strike() {
	s := &w.scheduler
	g, lasts := pick(s, w.coordinator, pick(s, w.areas...)), w.upTo(1500*ms)
	switch w.IntN(6) {
	case 0, 1:
		w.interrupt(g.leader())
	case 2:
		w.elect(g, 0) // With the old leader still running.
	case 3:
		w.loseMajority(g, lasts)
	case 4:
		w.cutOff(pick(s, w.areas...), pick(s, 0, lasts), pick(s, 0, lasts))
	case 5:
		if worker := pick(s, w.workers...); w.chance(0.5) {
			worker.pausedUntil = w.now + 2*lasts
		} else {
			w.replace(worker, lasts)
		}
	}
}

// interrupt kills or pauses a leader, at random.
func (w *world) interrupt(l *leader) {
	switch lasts := w.upTo(1500 * ms); w.IntN(3) {
	case 0:
		w.kill(l)
	case 1:
		w.pause(l, lasts)
	case 2:
		w.usurp(l, lasts)
	}
}
