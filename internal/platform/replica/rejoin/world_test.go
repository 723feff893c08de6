package rejoin_test

import (
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/platform/replica/rejoin"
)

// The simulation runs Decide in front of etcd's own raft library, while messages
// are delayed, lost and reordered, members crash, and the disks of a minority
// are wiped or rolled back. Each schedule depends on its seed alone.

// shortcut is a step of the protocol left out.
type shortcut string

const (
	noShortcut   shortcut = ""
	trustOwnDisk shortcut = "trusting its own disk"
	askMajority  shortcut = "asking only a majority"
	askOnce      shortcut = "surveying once"
	skipCommit   shortcut = "believing a leader that has not committed"
	forgetVote   shortcut = "voting again in the same term"
	keepOwnTerm  shortcut = "keeping the term of its own log"
)

type tally struct{ commits, elections, badDisks, viaLeader, viaEveryone, viaWitnesses, viaMark, withoutCopy int }

func (t *tally) add(other tally) {
	t.commits += other.commits
	t.elections += other.elections
	t.badDisks += other.badDisks
	t.viaLeader += other.viaLeader
	t.viaEveryone += other.viaEveryone
	t.viaWitnesses += other.viaWitnesses
	t.withoutCopy += other.withoutCopy
	t.viaMark += other.viaMark
}

// disk is replaced, never changed, so any earlier one can come back. nil is blank.
type disk struct {
	term, vote uint64
	entries    []*raftpb.Entry // from index 2
	stop       *rejoin.Stop
	life       string // that last ran on it
}

func (d *disk) last() rejoin.Position {
	if len(d.entries) == 0 {
		return rejoin.Position{Term: 1, Index: 1}
	}
	last := d.entries[len(d.entries)-1]
	return rejoin.Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

type member struct {
	id      uint64
	disk    *disk
	history []*disk
	bad     bool // has lost state and not yet rejoined
	life    int
	stops   []*disk // as it left them at its orderly stops
	witness rejoin.Witness
	machines

	// While it waits:
	evidence rejoin.Evidence
	unasked  []*member
	barriers map[*member]rejoin.Position // the writes that leaders began for this survey

	// Once it votes:
	node    *raft.RawNode
	storage *raft.MemoryStorage
}

func (m *member) name() string { return strconv.FormatUint(m.id, 10) }
func (m *member) leads() bool {
	return m.node != nil && m.node.BasicStatus().RaftState == raft.StateLeader
}

type world struct {
	*rand.Rand
	cut       shortcut
	members   []*member
	inFlight  []*raftpb.Message
	stalled   [6][6]bool // by sender's and receiver's ID
	amnesia   float64    // the chance that a member forgets what it has just saved
	orderly   bool       // whether members also stop in order
	marking   bool       // whether they keep marks
	lateNotes []func()
	tally

	committed map[uint64]*raftpb.Entry
	leaders   map[uint64]string // by term
}

func newWorld(seed uint64, cut shortcut) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), cut: cut,
		committed: map[uint64]*raftpb.Entry{}, leaders: map[uint64]string{},
	}
	w.amnesia = 0.5 * w.Float64() * w.Float64()
	for id := range 3 + 2*(seed%2) {
		founded := &disk{term: 1}
		w.members = append(w.members, &member{id: id + 1, disk: founded, history: []*disk{founded}})
	}
	for _, m := range w.members {
		w.restart(m)
	}
	return w
}

// run reports a broken invariant, ours or the raft library's.
func (w *world) run() (err error) {
	defer catch(&err)
	// Each schedule has its own mix, since a rare race needs its own weather.
	var steps []func(*member)
	for _, kind := range []struct {
		step        func(*member)
		least, most int
	}{
		{w.deliver, 40, 200}, {w.survey, 20, 300}, {w.propose, 1, 20}, {w.heartbeat, 2, 10}, {w.campaign, 1, 12},
		{w.lose, 0, 3}, {w.stall, 1, 12}, {w.restart, 0, 1}, {w.swapDisk, 0, 3},
	} {
		steps = append(steps, slices.Repeat([]func(*member){kind.step}, kind.least+w.IntN(kind.most-kind.least+1))...)
	}
	if w.orderly {
		for _, step := range []func(*member){w.stopInOrder, w.swapForAStop, w.noteLate} {
			steps = append(steps, slices.Repeat([]func(*member){step}, 1+w.IntN(6))...)
		}
	}
	if w.marking {
		for _, step := range []func(*member){w.crash, w.move, w.swapForACrash, w.probeAll} {
			steps = append(steps, slices.Repeat([]func(*member){step}, 1+w.IntN(4))...)
		}
	}
	for range 3000 {
		steps[w.IntN(len(steps))](w.anyone())
	}
	return w.heal()
}

// heal requires every member to come back by itself once the faults stop.
func (w *world) heal() error {
	w.stalled, w.amnesia = [6][6]bool{}, 0
	for range 1000 {
		m := w.anyone()
		w.survey(m)
		w.heartbeat(m)
		for len(w.inFlight) > 0 {
			w.deliver(w.anyone())
		}
		if !slices.ContainsFunc(w.members, func(m *member) bool { return m.node == nil }) {
			return nil
		}
		if m.leads() && w.IntN(20) == 0 { // as a leader does that hears from no majority
			w.stepDown(m)
		}
	}
	return fmt.Errorf("a member never rejoined")
}

func (w *world) stepDown(m *member) {
	w.step(m, &raftpb.Message{Type: new(raftpb.MsgAppResp), From: new(m.id%3 + 1), Term: new(m.disk.term + 1), Reject: new(true)})
}

func (w *world) anyone() *member { return w.members[w.IntN(len(w.members))] }

func (w *world) stall(m *member) {
	stalled := w.IntN(3) == 0
	if w.IntN(2) == 0 {
		w.stalled[m.id][w.anyone().id] = stalled
		return
	}
	for _, other := range w.members {
		w.stalled[m.id][other.id], w.stalled[other.id][m.id] = stalled, stalled
	}
}

func (w *world) lose(*member) {
	if len(w.inFlight) > 0 {
		i := w.IntN(len(w.inFlight))
		w.inFlight = slices.Delete(w.inFlight, i, i+1)
	}
}

// deliver passes m its oldest message, or now and then a later one.
func (w *world) deliver(m *member) {
	for i, message := range w.inFlight {
		if message.GetTo() == m.id && !w.stalled[message.GetFrom()][m.id] && w.IntN(8) > 0 {
			w.inFlight = slices.Delete(w.inFlight, i, i+1)
			w.step(m, message)
			return
		}
	}
}

func (w *world) step(m *member, message *raftpb.Message) {
	if m.node != nil {
		before := m.disk
		_ = m.node.Step(message)
		w.settle(m)
		// The worst moment to lose a disk is just after it recorded a promise.
		if m.disk != before && w.Float64() < w.amnesia {
			w.putBack(m, before)
		}
	}
}

func (w *world) campaign(m *member) {
	if m.node != nil && !m.leads() {
		_ = m.node.Campaign()
		w.settle(m)
	}
}

func (w *world) propose(m *member) {
	if m.leads() {
		_ = m.node.Propose(strconv.AppendUint(nil, w.Uint64(), 36))
		w.settle(m)
	}
}

// heartbeat ticks leaders only: a follower's time-out is not seeded.
func (w *world) heartbeat(m *member) {
	if m.leads() {
		m.node.Tick()
		w.settle(m)
	}
}

// settle saves and sends what raft asks for, and checks its two guarantees.
func (w *world) settle(m *member) {
	for m.node.HasReady() {
		ready := m.node.Ready()
		must(m.storage.Append(ready.Entries))
		status := m.node.BasicStatus()
		saved := &disk{term: status.GetTerm(), vote: status.GetVote(), entries: m.disk.entries, life: m.disk.life}
		if len(ready.Entries) > 0 {
			saved.entries = slices.Concat(saved.entries[:ready.Entries[0].GetIndex()-2], ready.Entries)
		}
		m.save(saved)
		w.keepMark(m, ready.Entries)
		w.inFlight = append(w.inFlight, ready.Messages...)
		for _, entry := range ready.CommittedEntries {
			w.checkCommitted(entry)
		}
		m.node.Advance(ready)
	}
	if m.leads() {
		w.checkLeader(m)
	}
}

func (m *member) save(d *disk) {
	if m.disk == nil || d.term != m.disk.term || d.vote != m.disk.vote || d.last() != m.disk.last() || m.disk.stop != nil || d.life != m.disk.life {
		m.disk, m.history = d, append(m.history, d)
	}
}

func (w *world) checkCommitted(entry *raftpb.Entry) {
	earlier := w.committed[entry.GetIndex()]
	if earlier == nil {
		w.committed[entry.GetIndex()] = entry
		w.commits++
	} else if earlier.GetTerm() != entry.GetTerm() || !slices.Equal(earlier.Data, entry.Data) {
		panic(fmt.Sprintf("committed entry %d was replaced", entry.GetIndex()))
	}
}

func (w *world) checkLeader(m *member) {
	leader := fmt.Sprintf("%d in life %d", m.id, m.life)
	if rival, ok := w.leaders[m.disk.term]; !ok {
		w.leaders[m.disk.term] = leader
		w.elections++
	} else if rival != leader {
		panic(fmt.Sprintf("term %d has two leaders: %s and %s", m.disk.term, rival, leader))
	}
}

// swapDisk restarts m on a blank or older disk, most often a recent one.
func (w *world) swapDisk(m *member) {
	var old *disk
	if age := 1 + int(3*w.ExpFloat64()); age < len(m.history) && w.IntN(8) > 0 {
		old = m.history[len(m.history)-1-age]
	}
	w.putBack(m, old)
}

// putBack does nothing if the bad disks would no longer be a minority.
func (w *world) putBack(m *member, old *disk) {
	bad := 0
	for _, other := range w.members {
		if other.bad && other != m {
			bad++
		}
	}
	if bad >= len(w.members)/2 {
		return
	}
	m.bad, m.disk = true, old
	w.badDisks++
	w.restart(m)
}

func (w *world) restart(m *member) {
	m.life++
	m.witness = rejoin.Witness{}
	m.node, m.evidence = nil, rejoin.Evidence{Override: w.cut == askMajority}
	for _, other := range w.members {
		if other != m {
			m.evidence.Others = append(m.evidence.Others, other.name())
		}
	}
	w.takeMark(m)
	w.beginSurvey(m)
}

func (w *world) beginSurvey(m *member) {
	m.evidence.Previous, m.evidence.Latest = m.evidence.Latest, rejoin.Survey{}
	m.unasked = slices.DeleteFunc(slices.Clone(w.members), func(other *member) bool { return other == m })
	m.barriers = map[*member]rejoin.Position{}
}

// survey takes a waiting member one step further: one reply, or the decision.
func (w *world) survey(m *member) {
	switch {
	case m.node != nil:
	case w.cut == trustOwnDisk && m.disk != nil:
		w.vote(m, m.disk)
	case len(m.unasked) > 0:
		if i := w.IntN(len(m.unasked)); w.ask(m, m.unasked[i]) {
			m.unasked = slices.Delete(m.unasked, i, i+1)
		}
	default:
		w.decide(m)
	}
}

// ask reports whether the call is over, with a reply or a time-out.
func (w *world) ask(m, other *member) bool {
	if w.stalled[m.id][other.id] || w.stalled[other.id][m.id] {
		return w.IntN(4) == 0
	}
	vouchesFor, callers := w.vouch(other, m), other.callers.Count(m.name(), strconv.Itoa(m.life))
	if other.leads() && w.cut != skipCommit {
		barrier, begun := m.barriers[other]
		if !begun {
			w.proposeFor(other, m)
			m.barriers[other] = other.disk.last()
			return false
		}
		if status := other.node.BasicStatus(); status.GetTerm() != barrier.Term || status.GetCommit() < barrier.Index {
			return w.IntN(8) == 0
		}
	}
	reply := report(other)
	reply.VouchesFor, reply.Callers, reply.Unread = vouchesFor, callers, other.callers.Unread
	m.mark.See(other.name(), rejoin.Sighting{Life: reply.Life, Count: callers})
	m.evidence.Latest[other.name()] = reply
	return true
}

func report(m *member) rejoin.Report {
	r := rejoin.Report{Member: m.name(), Life: strconv.Itoa(m.life), State: rejoin.Blank}
	if m.disk == nil {
		return r
	}
	r.State, r.Generation, r.Term, r.Last = rejoin.Waiting, 1, m.disk.term, m.disk.last()
	r.Vote = strconv.FormatUint(m.disk.vote, 10)
	if m.leads() {
		r.State = rejoin.Leading
	} else if m.node != nil {
		r.State = rejoin.Voting
	}
	return r
}

// decide follows Replica.tryToJoin. The source may have changed since it reported.
func (w *world) decide(m *member) {
	m.evidence.Self = report(m)
	if w.cut == askOnce {
		m.evidence.Previous = m.evidence.Latest
	}
	if m.disk != nil {
		m.evidence.Stop, m.evidence.DiskOf = m.disk.stop, m.disk.life
	}
	plan, err := rejoin.Decide(w.bendMark(w.bend(m.evidence)))
	i := slices.IndexFunc(w.members, func(other *member) bool { return other.name() == plan.Source })
	if err != nil || w.members[i].disk == nil || w.members[i].disk.last().Compare(plan.Last) < 0 {
		w.beginSurvey(m)
		return
	}
	source := w.members[i].disk
	adopted := &disk{term: max(plan.Term, source.term), vote: m.id, entries: source.entries}
	if w.marking {
		adopted.life = m.mark.Life
	}
	switch w.cut {
	case forgetVote:
		adopted.vote = raft.None
	case keepOwnTerm:
		adopted.term = adopted.last().Term
	}
	if m.evidence.Latest[plan.Source].State == rejoin.Leading {
		w.viaLeader++
	} else if m.evidence.Latest.HasLeader() {
		w.withoutCopy++
	} else if len(m.evidence.Latest) < len(m.evidence.Others) && m.evidence.Mark != nil && m.evidence.Stop == nil {
		w.viaMark++
	} else if len(m.evidence.Latest) < len(m.evidence.Others) {
		w.viaWitnesses++
	} else {
		w.viaEveryone++
	}
	w.vote(m, adopted)
}

var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// vote starts raft on a disk. Without pre-votes, elections are as wild as can be.
func (w *world) vote(m *member, d *disk) {
	m.save(d)
	m.bad, m.storage = false, raft.NewMemoryStorage()
	base := &raftpb.SnapshotMetadata{Term: new(uint64(1)), Index: new(uint64(1)), ConfState: &raftpb.ConfState{}}
	for _, voter := range w.members {
		base.ConfState.Voters = append(base.ConfState.Voters, voter.id)
	}
	must(m.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: base}))
	must(m.storage.SetHardState(&raftpb.HardState{Term: new(d.term), Vote: new(d.vote), Commit: base.Index}))
	must(m.storage.Append(d.entries))
	var err error
	m.node, err = raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: m.storage, Logger: quiet,
		HeartbeatTick: 1, ElectionTick: 10, MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 16,
	})
	must(err)
	m.callers.Skip(d.last())
	w.keepMark(m, nil)
}

func catch(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%v", cause)
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
