package rejoin_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/platform/replica/rejoin"
)

// These schedules give each member two machines, whose memory outlives its processes. A member that has moved
// leaves a mark behind that is out of date.

const (
	anyDisk        shortcut = "accepting a disk that does not end at the mark"
	anyCallers     shortcut = "ignoring who has called a witness"
	restartedOnes  shortcut = "accepting a witness that has restarted"
	loggedCallers  shortcut = "ignoring the callers that are named in the log"
	unnamedCallers shortcut = "ignoring the entries for a caller that a witness has not read"
	leaveMark      shortcut = "using a mark without taking it away"
	markAndRecord  shortcut = "keeping the mark after an orderly stop"
)

// machines is the part of a member that keeps its marks.
type machines struct {
	marks   [2]*rejoin.Mark
	current int
	mark    *rejoin.Mark // of this life
	callers rejoin.Callers
	crashes []*disk // as it left them
	// hidesCallers has its entries for callers name nobody, like those that reach a witness inside a snapshot.
	hidesCallers bool
}

func runCrashes(seed uint64, cut shortcut) (_ tally, err error) {
	w := newMarkingWorld(seed, cut)
	if seed%8 >= 6 {
		err = w.run()
	} else {
		err = w.runMoves(w.crash, w.crash, w.move, w.probeAll, w.probeAll, w.swapForACrash, w.swapForACrash, w.swapDisk, w.losePower)
	}
	return w.tally, err
}

func newMarkingWorld(seed uint64, cut shortcut) *world {
	w := newOrderlyWorld(seed, cut)
	w.marking = true
	w.members[0].hidesCallers = seed%3 == 1
	return w
}

func (w *world) crash(m *member) {
	if m.node != nil {
		m.crashes = append(m.crashes, m.disk)
	}
	w.restart(m)
}

func (w *world) move(m *member) {
	m.current = 1 - m.current
	w.crash(m)
}

func (w *world) losePower(m *member) {
	m.marks[m.current] = nil
	w.crash(m)
}

// swapForACrash restarts m on either machine, with the disk that it left at a crash, most often the latest.
func (w *world) swapForACrash(m *member) {
	if len(m.crashes) > 0 && m.node != nil {
		m.current = w.IntN(2)
		w.putBack(m, m.crashes[max(0, len(m.crashes)-1-int(w.ExpFloat64()))])
	}
}

// takeMark begins a life.
func (w *world) takeMark(m *member) {
	m.evidence.Mark, m.mark, m.callers = m.marks[m.current], &rejoin.Mark{Life: strconv.Itoa(m.life)}, rejoin.Callers{}
	if w.cut != leaveMark {
		m.marks[m.current] = nil
	}
}

// keepMark follows each write to the log.
func (w *world) keepMark(m *member, saved []*raftpb.Entry) {
	if !w.marking {
		return
	}
	for _, entry := range saved {
		switch words := strings.Fields(string(entry.Data)); {
		case len(words) == 3 && w.cut != loggedCallers:
			m.callers.Count(words[1], words[2])
		case len(words) == 2:
			m.callers.Skip(rejoin.Position{Term: entry.GetTerm(), Index: entry.GetIndex()})
		}
	}
	m.mark.Term, m.mark.Last, m.mark.Saving = m.disk.term, m.disk.last(), m.disk.last()
	if w.cut != leaveMark || m.marks[m.current] == nil {
		m.marks[m.current] = m.mark
	}
}

// proposeFor has a leader make the entry by which a caller may rejoin.
func (w *world) proposeFor(leader, caller *member) {
	name := fmt.Sprint(caller.id, " ", caller.life)
	if leader.hidesCallers {
		name = "somebody"
	}
	_ = leader.node.Propose(fmt.Append(nil, w.Uint64(), " ", name))
	w.settle(leader)
}

// probeAll may hold a probe up until its sender's life has ended.
func (w *world) probeAll(m *member) {
	life, mark := strconv.Itoa(m.life), m.mark
	for _, other := range w.members {
		switch {
		case other == m:
		case w.stalled[m.id][other.id]:
			w.lateNotes = append(w.lateNotes, func() { other.callers.Count(m.name(), life) })
		default:
			mark.See(other.name(), rejoin.Sighting{Life: strconv.Itoa(other.life), Count: other.callers.Count(m.name(), life)})
		}
	}
}

// bendMark changes the evidence so that Decide takes the world's shortcut.
func (w *world) bendMark(e rejoin.Evidence) rejoin.Evidence {
	if e.Mark == nil || e.Latest.HasLeader() || len(e.Latest) == len(e.Others) {
		return e
	}
	mark := *e.Mark
	mark.Seen, e.Latest, e.Mark = maps.Clone(mark.Seen), maps.Clone(e.Latest), &mark
	if w.cut == anyDisk {
		mark.Term, mark.Last = e.Self.Term, e.Self.Last
	}
	for name, seen := range mark.Seen {
		report, heard := e.Latest[name]
		switch {
		case !heard:
			continue
		case w.cut == anyCallers:
			seen.Count = report.Callers - 1
		case w.cut == restartedOnes && seen.Life != report.Life:
			seen = rejoin.Sighting{Life: report.Life}
		case w.cut == unnamedCallers:
			report.Unread = rejoin.Position{}
		}
		mark.Seen[name], e.Latest[name] = seen, report
	}
	return e
}

func TestRestartsByAMarkKeepRaftSafeAndLive(t *testing.T) {
	t.Parallel()
	var total tally
	for seed := range *schedules {
		counted, err := runCrashes(uint64(seed), noShortcut)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		total.add(counted)
	}
	if t.Logf("%+v", total); total.viaMark == 0 {
		t.Error("no member ever rejoined by its mark")
	}
}

// In each story b comes to commit a write with a that c lacks. Then b gets an older disk, and a is out of reach.
func TestAMemberThatCrashedGetsAnOlderDisk(t *testing.T) {
	for cut, leave := range map[shortcut]func(w *world, a, b, c *member){
		anyDisk: func(*world, *member, *member, *member) {},
		unnamedCallers: func(w *world, a, b, c *member) {
			a.hidesCallers = true
			w.move(b)
			w.connect(links{a, b}, links{a, c}).tryToRejoin(b)
		},
		loggedCallers: func(w *world, a, b, c *member) {
			w.move(b)
			w.connect(links{a, b}, links{a, c}).tryToRejoin(b)
		},
		anyCallers: func(w *world, a, b, _ *member) {
			w.stepDown(a)
			w.move(b)
			w.tryToRejoin(b)
		},
		restartedOnes: func(w *world, a, b, c *member) {
			w.stepDown(a)
			w.move(b)
			w.tryToRejoin(b)
			w.crash(c)
			w.tryToRejoin(c)
		},
		leaveMark: func(w *world, a, b, _ *member) {
			w.connect(links{a, b}).stepDown(a)
			w.crash(b)
			w.tryToRejoin(b)
		},
		markAndRecord: func(w *world, a, b, _ *member) {
			w.connect(links{a, b}).stepDown(a)
			b.current = 1
			w.stopInOrder(b)
			w.tryToRejoin(b)
		},
	} {
		story := func(w *world) {
			a, b, c := w.members[0], w.members[1], w.members[2]
			w.connect(w.members).write(a)
			w.probeAll(b)
			old := b.disk
			leave(w, a, b, c)
			w.connect(links{a, b}).write(a)
			b.current = 0
			w.connect(links{b, c}).putBack(b, old)
			w.tryToRejoin(b)
			w.write(c)
			w.write(c)
			if !slices.ContainsFunc(w.members, func(m *member) bool { return m.node == nil }) {
				panic("the member has rejoined")
			}
		}
		if err := tellOfMarks(story, noShortcut); err != nil {
			t.Errorf("the story for %s: %v", cut, err)
		}
		if err := tellOfMarks(story, cut); err == nil || err.Error() == "the member has rejoined" {
			t.Errorf("%s lost no write: %v", cut, err)
		}
	}
}

func TestAMemberThatCrashedRejoinsThoughTheOthersWentOnBeforeOneDied(t *testing.T) {
	err := tellOfMarks(func(w *world) {
		a, b, c := w.members[0], w.members[1], w.members[2]
		w.connect(w.members).write(a)
		w.probeAll(b)
		w.crash(b)
		w.connect(links{a, c}).write(a)
		if w.connect(links{b, c}).tryToRejoin(b); b.node == nil {
			panic("it waits")
		}
		w.write(c)
	}, noShortcut)
	if err != nil {
		t.Error(err)
	}
}

func tellOfMarks(story func(*world), cut shortcut) (err error) {
	defer catch(&err)
	w := newMarkingWorld(0, cut)
	must(w.heal())
	story(w)
	return nil
}
