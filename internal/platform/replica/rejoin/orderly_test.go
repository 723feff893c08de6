package rejoin_test

import (
	"slices"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3"

	"tieline/internal/platform/replica/rejoin"
)

// These schedules add orderly stops to those of world_test.go, and swap disks for copies that were
// taken at such a stop.

const (
	trustRecord   shortcut = "believing the disk's record of a stop"
	anyStop       shortcut = "accepting a witness of any stop"
	vouchAgain    shortcut = "vouching to every life"
	ignoreEntries shortcut = "ignoring a witness's later entries"
	anyWitness    shortcut = "accepting any member that noted the stop"
	anyLeader     shortcut = "accounting for entries of a leader that is no witness"
	tooFewWitness shortcut = "making do with one witness"
	ownVote       shortcut = "taking its own vote for the winner"
	recordUnnoted shortcut = "recording a stop before it has been noted"
)

func newOrderlyWorld(seed uint64, cut shortcut) *world {
	w := newWorld(seed, cut)
	w.orderly = true
	return w
}

// runOrderly takes single steps in a quarter of the schedules, and whole moves in the others. To lose
// a write here takes a long sequence of restarts, elections and cuts, which single steps seldom complete.
func runOrderly(seed uint64, cut shortcut) (_ tally, err error) {
	w := newOrderlyWorld(seed, cut)
	if seed%8 >= 6 {
		err = w.run()
	} else {
		err = w.runMoves()
	}
	return w.tally, err
}

func (w *world) runMoves(more ...func(*member)) (err error) {
	defer catch(&err)
	w.amnesia = 0
	moves := []func(*member){w.stopInOrder, w.swapForAStop, w.swapForAStop, w.noteLate, w.write, w.write, w.write, w.tryToRejoin}
	moves = append(moves, more...)
	for range 100 {
		if w.IntN(2) == 0 {
			w.cutLinks()
		}
		m := w.anyone()
		if moves[w.IntN(len(moves))](m); w.IntN(2) == 0 {
			w.cutLinks()
		}
		w.tryToRejoin(m)
	}
	return w.heal()
}

// cutLinks replaces the last cuts: it isolates a minority, or cuts links at random, or mends them all.
func (w *world) cutLinks() {
	w.stalled, w.inFlight = [6][6]bool{}, nil
	isolated, share := w.Perm(len(w.members))[:len(w.members)/2], 0.0
	if w.IntN(2) == 0 {
		isolated, share = nil, 0.6*w.Float64()
	}
	for i := range w.members {
		for j := range i {
			cut := slices.Contains(isolated, i) || slices.Contains(isolated, j) || w.Float64() < share
			w.stalled[i+1][j+1], w.stalled[j+1][i+1] = cut, cut
		}
	}
}

// write has a member seek election, unless it leads, and propose an entry.
func (w *world) write(m *member) {
	w.campaign(m)
	w.flush()
	w.propose(m)
	w.heartbeat(m)
	w.flush()
}

func (w *world) tryToRejoin(m *member) {
	for range 12 * len(w.members) {
		if m.node == nil {
			w.survey(m)
			w.flush()
		}
	}
}

// flush delivers the messages that can pass, and their replies, and loses the others. After a
// shortcut, a leader can argue for ever with a member that has forgotten what it acknowledged.
func (w *world) flush() {
	for delivered := 0; len(w.inFlight) > 0; delivered++ {
		if delivered > 10_000 {
			panic("the messages never end")
		}
		message := w.inFlight[0]
		if w.inFlight = w.inFlight[1:]; !w.stalled[message.GetFrom()][message.GetTo()] {
			w.step(w.members[message.GetTo()-1], message)
		}
	}
}

func TestOrderlyRestartsKeepRaftSafeAndLive(t *testing.T) {
	t.Parallel()
	var total tally
	for seed := range *schedules {
		counted, err := runOrderly(uint64(seed), noShortcut)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		total.add(counted)
	}
	if t.Logf("%+v", total); total.viaWitnesses == 0 || total.withoutCopy == 0 {
		t.Error("no witness ever vouched")
	}
}

func TestTheSimulationCatchesEachShortcutOfAnOrderlyRestart(t *testing.T) {
	for _, cut := range []shortcut{trustRecord, vouchAgain, anyWitness, recordUnnoted} {
		t.Run(string(cut), func(t *testing.T) {
			t.Parallel()
			for seed := range *schedules {
				if _, err := runOrderly(uint64(seed), cut); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("not caught")
		})
	}
}

// Random schedules seldom find these. In each, b stops in order with c as a witness, comes back, and
// commits a write with a. Then it gets the disk of that stop, and a is out of reach.
func TestAMemberGetsTheDiskOfAnEarlierOrderlyStop(t *testing.T) {
	ofThree := func(stopsAgain bool) func(*world) {
		return func(w *world) {
			a, b, c := w.members[0], w.members[1], w.members[2]
			w.connect(links{a, b, c}).write(a)
			w.connect(links{b, c}).stopInOrder(b)
			w.connect(links{a, b}, links{a, c}).tryToRejoin(b)
			w.connect(links{a, b}).write(a)
			if w.connect(links{b, c}); stopsAgain {
				w.stopInOrder(b)
			}
			w.putBack(b, b.stops[0])
			w.tryToRejoin(b)
			w.write(c)
		}
	}
	ofFive := func(w *world) {
		a, b, c, d, e := w.members[0], w.members[1], w.members[2], w.members[3], w.members[4]
		w.connect(w.members).write(a)
		w.connect(links{b, c, d}).stopInOrder(b)
		w.connect(links{a, b, d, e}).tryToRejoin(b)
		w.connect(links{a, b, d}).write(a)
		w.putBack(b, b.stops[0])
		w.connect(links{b, c, e}).tryToRejoin(b)
		w.write(e)
	}
	for _, c := range []struct {
		cut   shortcut
		seed  uint64 // which decides the size
		story func(*world)
	}{{ignoreEntries, 0, ofThree(false)}, {anyLeader, 0, ofThree(false)}, {anyStop, 0, ofThree(true)}, {tooFewWitness, 1, ofFive}} {
		if err := tell(c.story, c.seed, noShortcut); err != nil {
			t.Error(err)
		}
		if tell(c.story, c.seed, c.cut) == nil {
			t.Errorf("%s was not caught", c.cut)
		}
	}
}

func tell(story func(*world), seed uint64, cut shortcut) (err error) {
	defer catch(&err)
	w := newOrderlyWorld(seed, cut)
	must(w.heal())
	story(w)
	return nil
}

// links are members that all reach each other.
type links = []*member

// connect cuts all other links.
func (w *world) connect(sets ...links) *world {
	for _, from := range w.members {
		for _, to := range w.members {
			both := func(set links) bool { return slices.Contains(set, from) && slices.Contains(set, to) }
			w.stalled[from.id][to.id] = !slices.ContainsFunc(sets, both)
		}
	}
	return w
}

// stopInOrder follows Replica.Close. A member may note the stop though its reply is lost.
func (w *world) stopInOrder(m *member) {
	if m.node == nil {
		return
	}
	life, leader := strconv.Itoa(m.life), strconv.FormatUint(m.node.BasicStatus().Lead, 10)
	for i, mark := range m.marks {
		if mark == m.mark && w.cut != markAndRecord {
			m.marks[i] = nil
		}
	}
	var noted []string
	for _, other := range w.members {
		if other == m || other.node == nil {
			continue
		}
		if w.stalled[m.id][other.id] {
			w.lateNotes = append(w.lateNotes, func() { other.witness.Note(m.name(), life) })
			if w.cut == recordUnnoted {
				noted = append(noted, other.name())
			}
			continue
		}
		if other.witness.Note(m.name(), life); !w.stalled[other.id][m.id] {
			noted = append(noted, other.name())
		}
	}
	vote := strconv.FormatUint(m.disk.vote, 10)
	preferred := leader
	if m.node.BasicStatus().Lead == raft.None {
		preferred = vote
	}
	if witnesses := rejoin.ChooseWitnesses(noted, preferred, len(w.members)); witnesses != nil {
		left := *m.disk
		left.stop = &rejoin.Stop{Life: life, Generation: 1, Term: left.term, Last: left.last(), Leader: leader, Vote: vote, Witnesses: witnesses}
		m.disk, m.history, m.stops = &left, append(m.history, &left), append(m.stops, &left)
	}
	w.restart(m)
}

// noteLate delivers the news of a stop long after its sender gave up.
func (w *world) noteLate(*member) {
	if len(w.lateNotes) > 0 {
		w.lateNotes[0]()
		w.lateNotes = w.lateNotes[1:]
	}
}

// swapForAStop restarts m on the disk that it left at an orderly stop, most often the latest.
func (w *world) swapForAStop(m *member) {
	if len(m.stops) > 0 && m.node != nil {
		w.putBack(m, m.stops[max(0, len(m.stops)-1-int(w.ExpFloat64()))])
	}
}

func (w *world) vouch(witness, asker *member) string {
	life := strconv.Itoa(asker.life)
	if w.cut == vouchAgain {
		life = "any"
	}
	return witness.witness.Vouch(asker.name(), life)
}

// bend changes the evidence so that Decide takes the world's shortcut.
func (w *world) bend(e rejoin.Evidence) rejoin.Evidence {
	if e.Stop == nil || e.Latest.HasLeader() || len(e.Latest) == len(e.Others) {
		return e
	}
	stop, survey, vouching := *e.Stop, rejoin.Survey{}, []string(nil)
	for _, name := range e.Others {
		report, heard := e.Latest[name]
		if !heard {
			continue
		}
		if w.cut == trustRecord || w.cut == anyStop && report.VouchesFor != "" {
			report.VouchesFor, report.Last = stop.Life, stop.Last
		}
		if w.cut == ignoreEntries && report.VouchesFor == stop.Life {
			report.Last = stop.Last
		}
		if survey[name] = report; report.VouchesFor == stop.Life {
			vouching = append(vouching, name)
		}
	}
	switch w.cut {
	case anyWitness:
		stop.Witnesses = vouching
	case anyLeader:
		stop.Leader = stop.Witnesses[0]
	case ownVote:
		stop.Leader = stop.Vote
	case tooFewWitness:
		stop.Witnesses = slices.Repeat(stop.Witnesses[:1], len(stop.Witnesses))
	}
	e.Stop, e.Latest = &stop, survey
	return e
}

func TestEachSurvivorRestartsInOrderWhileAMinorityIsDead(t *testing.T) {
	story := func(w *world) {
		alive := w.members[len(w.members)/2:]
		leader := alive[0]
		for _, m := range alive {
			w.connect(alive).write(leader)
			w.stopInOrder(m)
			if leader != m {
				w.write(leader) // which cannot commit, but reaches the other survivors
				w.stepDown(leader)
			}
			if w.tryToRejoin(m); m.node == nil {
				panic("member " + m.name() + " waits")
			}
		}
	}
	for seed := range uint64(2) { // three members, and five
		if err := tell(story, seed, noShortcut); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The member stops when it has cast the deciding vote, and before it hears who has won. The winner's first entry
// is then beyond the member's record.
func TestASurvivorRestartsInOrderThoughItStoppedInAnElection(t *testing.T) {
	story := func(w *world) {
		alive := w.members[len(w.members)/2:]
		stopping, winner := alive[0], alive[1]
		w.connect(alive).write(stopping)
		for w.campaign(winner); !winner.leads(); w.inFlight = w.inFlight[1:] {
			if message := w.inFlight[0]; !w.stalled[message.GetFrom()][message.GetTo()] {
				w.step(w.members[message.GetTo()-1], message)
			}
		}
		w.stopInOrder(stopping)
		w.flush()
		w.stepDown(winner)
		if w.tryToRejoin(stopping); stopping.node == nil {
			panic("it waits")
		}
	}
	for seed := range uint64(2) { // three members, and five
		if err := tell(story, seed, noShortcut); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In a group of five, b and its witness c vote for c, and yet a wins. So the later entries of d, the other witness,
// are not c's. Here a has let b rejoin and has committed with it, before b gets the disk of its stop.
func TestAVoteForAWitnessThatLostAccountsForNothing(t *testing.T) {
	story := func(w *world) {
		a, b, c, d, e := w.members[0], w.members[1], w.members[2], w.members[3], w.members[4]
		w.connect(w.members).write(e)
		w.connect(links{b, c}).write(c)
		w.connect(links{a, d, e}).write(a)
		w.connect(links{b, c, d}).stopInOrder(b)
		if stop := b.disk.stop; stop.Vote != c.name() || stop.Term != a.disk.term || !a.leads() {
			t.Fatalf("the story has gone astray: %+v", stop)
		}
		w.connect(links{a, b}, links{a, d, e}).tryToRejoin(b)
		w.connect(links{a, b, e}).write(a)
		w.putBack(b, b.stops[0])
		w.connect(links{b, c, d}).tryToRejoin(b)
		w.write(d)
	}
	if err := tell(story, 1, noShortcut); err != nil {
		t.Error(err)
	}
	if tell(story, 1, ownVote) == nil {
		t.Errorf("%s was not caught", ownVote)
	}
}

// runElections is runMoves with elections that are cut short, and with stops in the middle of them.
func runElections(seed uint64, cut shortcut) (_ tally, err error) {
	defer catch(&err)
	w := newOrderlyWorld(seed, cut)
	must(w.heal())
	stopInAnElection := func(m *member) {
		w.campaign(w.anyone())
		w.campaign(w.anyone())
		for range w.IntN(6 * len(w.members)) {
			w.deliver(w.anyone())
		}
		w.stopInOrder(m)
		w.flush()
	}
	moves := []func(*member){stopInAnElection, stopInAnElection, w.swapForAStop, w.swapForAStop, w.noteLate, w.write, w.write, w.tryToRejoin}
	for range 100 {
		if w.IntN(2) == 0 {
			w.cutLinks()
		}
		m := w.anyone()
		if moves[w.IntN(len(moves))](m); w.IntN(2) == 0 {
			w.cutLinks()
		}
		w.tryToRejoin(m)
	}
	err = w.heal()
	return w.tally, err
}

func TestStopsInElectionsKeepRaftSafeAndLive(t *testing.T) {
	t.Parallel()
	var total tally
	for seed := range *schedules / 4 {
		counted, err := runElections(uint64(seed), noShortcut)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		total.add(counted)
	}
	if t.Logf("%+v", total); total.viaWitnesses == 0 || total.withoutCopy == 0 {
		t.Error("no witness ever vouched")
	}
}
