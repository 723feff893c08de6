// Package coordinator takes runs from submission to their outcome.
//
// Leader is the state machine of one term of leadership. It does no I/O (see package machine), and all that
// it knows can be read again from the ledger by its successor. Frontend takes clients' requests at any
// replica. Package coordinatorserver connects both to etcd and the network.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

const (
	agendaInterval = 250 * time.Millisecond
	// idleAgendaInterval holds while no run is open. Each end takes the other for gone after three of these.
	idleAgendaInterval = 550 * time.Millisecond
	// refreshInterval only backs up the watch on the ledger.
	refreshInterval = time.Second
	pruneInterval   = time.Minute
	// fewNewRuns are read whole at once, which saves a round trip. Of more, most may be what-ifs that only join the queue.
	fewNewRuns = 4
	// SpentRunsKept is how many refused and what-if runs stay readable, and their keys honoured.
	SpentRunsKept = 2000
)

// Term is what a Machine has to work with.
type Term struct {
	Epoch uint64
	// Host's clock only measures intervals. Clock tells the time of day, and only effects may call it.
	Host  machine.Host
	Clock clock.Source
	// Ledger's store must refuse everything once a later epoch has been claimed.
	Ledger ledger.Ledger
	Method Method
	Limits frontend.Limits
	// Send must not block. It may lose the instruction.
	Send func(area string, instruction *pb.Instruction)
	Log  *slog.Logger
	// Decided, if set, is told of each run that this leader concludes.
	Decided func(*pb.Run)
	// Missed, if set, is told of each slot that this leader records as missed.
	Missed func()
	// Mismatch, if set, says who must upgrade if that is why an area cannot answer. Only events call it.
	Mismatch func(area string) error
	// Watch, if set, is told when an event or an effect begins to calculate for a run, and how much more
	// time than usual the run's size may call for. See RefuseStuck.
	Watch func(run string, more time.Duration) (done func())
	// Briefly, if set, is machine.Briefly. It keeps one run's long step from holding up the others.
	Briefly func(calculate func()) (finish func())
	// Random returns 64 random bits.
	Random func() uint64
	// Secret is drawn for this term, and no area can guess it. The salts of its proposals come from it.
	Secret string
	// Unconfirmed, if set, reports whether the ledger may still be an older copy. See publish.Doubt.
	Unconfirmed func() bool
	// TrustedAreas returns those that have been admitted.
	TrustedAreas func() []string

	// The rest is for a Recovery. RaiseEpoch makes every later epoch higher than the given one.
	RaiseEpoch func(ctx context.Context, above uint64) error
	// Resign ends the term.
	Resign func()
}

// Leader drives every open run. Its exported methods are its events.
type Leader struct {
	Term
	sequence uint64
	// attending has every area that has attended in this term.
	attending []string
	attendance
	revocations
	// noWorkerSince has the areas whose gateways report no worker.
	noWorkerSince map[string]time.Time
	// latest is the latest version that this leader knows of. Its Version is nil until the ledger
	// has been read.
	latest publish.Base
	// heard is the last version that this leader knows an area to have installed.
	heard uint64
	runs  []*run
	// lastCommitted is the last run that committed in this term, or nil.
	lastCommitted *pb.Run
	// lateSlots counts the latest slots that missed their deadlines in a row.
	lateSlots int
	// confirmed is zero until the group has confirmed a time in this term. See timeOfDay.
	confirmed, confirmedAt time.Time

	refreshing, pruning, following, takingBack machine.Periodic
	announcedAt, nextSlot                      time.Time

	// For the what-ifs.
	admitting       machine.Periodic
	steps           machine.Semaphore[*run]
	nextWhatIfWrite time.Time
	nextReread      time.Time
	// stepping has the place in `steps`, and longSteps counts the steps that go on without one.
	stepping      *run
	steppingSince time.Time
	longSteps     int
}

// Tick says that time has passed. It is also what retries an effect that failed.
func (l *Leader) Tick() {
	l.listen(l.Host.Now())
	l.refreshing.Start(l.Host, refreshInterval, l.refresh())
	l.pruning.Start(l.Host, pruneInterval, l.prune)
	l.followTimetable()
	l.revokeForExpelled()
	l.storeSilences()
	for _, r := range l.runs {
		l.guard(r, func() { l.tick(r) })
	}
	l.passLongStep()
	l.admit()
	l.saveWhatIf()
	if since := l.Host.Now().Sub(l.announcedAt); since >= idleAgendaInterval || since >= agendaInterval && !l.IsIdle() {
		l.announce()
	}
}

// IsIdle reports whether no run is open.
func (l *Leader) IsIdle() bool { return len(l.runs) == 0 }

// Refresh says that a run may have been submitted or cancelled.
func (l *Leader) Refresh() {
	l.refreshing.Hasten()
	l.refreshing.Start(l.Host, refreshInterval, l.refresh())
}

// Attend says that an area has connected. Its gateway may be a new one, which knows nothing.
func (l *Leader) Attend(area string) {
	if !slices.Contains(l.attending, area) {
		l.attending = append(l.attending, area)
	}
	for _, r := range l.runs {
		for _, order := range r.orders[area] {
			l.Send(area, order)
		}
		// Asking again costs a read, and catches an area that has been restored from a backup.
		delete(r.votes, area)
		l.guard(r, func() { l.advance(r) })
	}
	l.announce()
}

// Receive takes a report from an area. One that replies to no open order changes nothing.
func (l *Leader) Receive(area string, report *pb.Report) {
	if report.Epoch != l.Epoch {
		return
	}
	l.hear(area, report)
	if receipt := report.GetReceipt(); receipt != nil {
		l.noteRevocation(area, receipt)
		l.noteWorkers(area, receipt)
		l.noteClock(area, report)
		l.noteInstalled(receipt)
	}
	for _, r := range l.runs {
		order := r.orders.find(area, func(open *pb.Instruction) bool { return open.Sequence == report.Sequence })
		switch {
		case !r.orders.awaits(area):
		case report.GetReceipt().GetAhead():
			r.refusePublicly(pb.Run_REFUSAL_COORDINATOR_FAILED, area+" remembers a later epoch or version than the coordinator, "+
				"which must have been founded anew instead of restored from a backup")
			l.guard(r, func() { l.advance(r) })
		case report.GetReceipt() != nil:
			l.repeatLost(r, area, report)
		case order != nil:
			l.guard(r, func() { l.receive(r, area, order, report) })
		}
	}
}

// instruct numbers an instruction and sends it.
func (l *Leader) instruct(area string, instruction *pb.Instruction) *pb.Instruction {
	l.sequence++
	instruction.Epoch, instruction.Sequence = l.Epoch, l.sequence
	l.Send(area, instruction)
	return instruction
}

// announce sends every area the agenda.
func (l *Leader) announce() {
	if l.latest.Version == nil {
		return // An empty agenda would make the areas drop their work.
	}
	var openRuns []string
	var givingWay []uint32
	for place, r := range slices.SortedStableFunc(slices.Values(l.runs), byTurn) {
		if openRuns = append(openRuns, r.Id); l.givesWay(r) {
			givingWay = append(givingWay, uint32(place))
		}
	}
	service := publish.ServiceToken(l.Ledger.Service)
	for _, area := range l.attending {
		agenda := &pb.Agenda{LatestVersion: l.latest.Version.Number, OpenRuns: openRuns, OpenOrders: l.openOrders(area), GivingWay: givingWay}
		if agenda.Service = service; !l.confirmed.IsZero() {
			agenda.TimeUnixMs = l.timeOfDay().UnixMilli()
		}
		l.instruct(area, &pb.Instruction{Body: &pb.Instruction_Agenda{Agenda: agenda}})
	}
	l.announcedAt = l.Host.Now()
}

// snapshot is the ledger's agenda, with the parts of it that the leader did not have.
type snapshot struct {
	agenda *pb.Agenda
	latest publish.Base
	// votes are the latest version's standing votes.
	votes []*pb.StandingVote
	// Of the new runs, the what-ifs join the queue. All is read of the others, which start at once.
	whatIfs []*pb.Run
	fresh   []*ledger.Work
}

// refresh returns the effect that brings the leader up to date with the ledger.
func (l *Leader) refresh() machine.Effect {
	latest, known := l.latest, l.runs
	return func(ctx context.Context) func() {
		s, err := readSnapshot(ctx, l.Ledger, latest, known)
		if err != nil {
			l.Log.Warn("cannot read the open runs", "error", err)
			return l.refreshing.Hasten
		}
		setTime := l.confirmTime(ctx)
		return func() {
			setTime()
			l.adopt(s)
		}
	}
}

func readSnapshot(ctx context.Context, book ledger.Ledger, latest publish.Base, known []*run) (s snapshot, err error) {
	ctx = archive.UntilTheArchiveFails(ctx)
	if s.agenda, err = book.Agenda(ctx); err != nil {
		return s, err
	}
	if s.latest = latest; latest.Version == nil || latest.Version.Number != s.agenda.LatestVersion || latest.LacksCarried() {
		if s.latest, err = book.Continuable(ctx, s.agenda.LatestVersion); err != nil && !errors.Is(err, ledger.ErrCarriedArchived) {
			return s, err
		}
	}
	if s.votes, err = book.StandingVotes(ctx, s.latest); err != nil {
		return s, err
	}
	isKnown := func(id string) bool { return slices.ContainsFunc(known, func(r *run) bool { return r.Id == id }) }
	unknown := slices.DeleteFunc(slices.Clone(s.agenda.OpenRuns), isKnown)
	if len(unknown) <= fewNewRuns {
		if book, err = book.ForResuming(ctx, unknown); err != nil {
			return s, err
		}
	}
	runs, err := book.Undecided(ctx, unknown)
	if err != nil {
		return s, err
	}
	var publishing []string
	for _, record := range runs {
		if record.Request.WhatIf {
			s.whatIfs = append(s.whatIfs, record)
		} else {
			publishing = append(publishing, record.Id)
		}
	}
	s.fresh, err = book.Resume(ctx, publishing...)
	return s, err
}

// adopt takes up the new runs, and drops those that have been decided.
func (l *Leader) adopt(s snapshot) {
	first, before := l.latest.Version == nil, len(l.runs)
	l.learn(s.latest)
	for _, vote := range s.votes {
		if vote.Revoked {
			l.noteRevoked(vote.Area, &records.Revocation{ThroughVersion: vote.Version})
		}
	}
	l.drop(func(r *run) bool { return !slices.Contains(s.agenda.OpenRuns, r.Id) })
	dropped := len(l.runs) < before
	if l.confirmed.IsZero() { // A run cannot be paced without the time. A later refresh finds it again.
		s.fresh, s.whatIfs = nil, nil
	}
	for _, work := range s.fresh {
		r := newRun(work.Run)
		if l.runs = append(l.runs, r); l.givesWay(r) {
			l.announce() // Or its first order would take the workers from the runs that it gives way to.
		}
		l.takeUp(r, work)
	}
	for _, record := range s.whatIfs {
		l.runs = append(l.runs, newRun(record))
	}
	l.admit()
	if first || dropped {
		l.announce()
	}
	l.refreshing.Start(l.Host, refreshInterval, l.refresh()) // If it was hastened meanwhile.
}

// learn notes a version, unless the leader knows a later one.
func (l *Leader) learn(base publish.Base) {
	completes := l.latest.LacksCarried() && !base.LacksCarried() && base.Version.Number == l.latest.Version.Number
	if l.latest.Version == nil || base.Version.Number > l.latest.Version.Number || completes {
		l.latest = base
	}
}

// drop forgets runs. It copies the list, which an effect may be reading.
func (l *Leader) drop(decided func(*run) bool) {
	l.runs = slices.DeleteFunc(slices.Clone(l.runs), func(r *run) bool {
		if decided(r) {
			r.phase = over
		}
		return r.phase == over
	})
}

func (l *Leader) prune(ctx context.Context) func() {
	if err := errors.Join(l.Ledger.Prune(ctx, SpentRunsKept), l.Ledger.PruneSlots(ctx, frontend.SlotsKept)); err != nil {
		l.Log.Warn("cannot prune old runs", "error", err)
	}
	return func() {}
}

// noteInstalled lets clients be told of the latest version once an area has it: see
// publish.UnheardKey. Receipts keep coming, so a write that fails is tried again.
func (l *Leader) noteInstalled(receipt *pb.Receipt) {
	number := l.latest.Version.GetNumber()
	if l.heard >= number || receipt.GetInstalledVersion() < number || receipt.Ahead {
		return
	}
	before := l.heard
	l.heard = number
	l.Host.Go(func(ctx context.Context) func() {
		err := l.Ledger.Heard(ctx, number)
		return func() {
			if err != nil && l.heard == number {
				l.heard = before
			}
		}
	})
}
