// Package gateway is an area's side of the service: it keeps the private data and plans, turns the
// coordinator's orders into jobs for the area's workers, and lets only their numbers out.
//
// Leader is the state machine of one term of leadership. It does no I/O (see package machine), and its
// successor needs nothing from it: the coordinator repeats its orders, and all that an answer refers to is
// stored before the answer leaves. Package gatewayserver connects it to etcd and the network.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// followInterval only backs up the checks made whenever the agenda changes.
const followInterval = 2 * time.Second

// agendaOverdue is a little longer than an idle coordinator waits between two agendas.
const agendaOverdue = 750 * time.Millisecond

// Term is what a Leader has to work with.
type Term struct {
	Name string
	Host machine.Host
	// Area's store must refuse everything once another replica leads the group.
	Area participant.Area
	// Send must not block. It may lose the report.
	Send func(*pb.Report)
	// Random returns 64 random bits.
	Random func() uint64
	// TimeOfDay is that of the area's own clocks. It has a width only if nothing says which of them is right.
	TimeOfDay func() clock.Interval
	// Hung, if set, returns an error while the store's disk hangs. Such a group may keep its leader.
	Hung func() error
	Log  *slog.Logger
}

// Leader carries out the coordinator's orders. Its exported methods are its events.
type Leader struct {
	Term
	// epoch is the highest that has been seen. Nothing is done for it until it has been stored.
	epoch, storedEpoch uint64
	agenda             *pb.Instruction
	runs               []*run
	pool               pool.Pool
	// installed is a number of versions that the area is known to have.
	installed uint64
	// unapplied is the latest news, until its errand has ended.
	unapplied *pb.Decisions
	// began is the time of the first Tick.
	began time.Time
	// firstAgendaAt is when the first agenda of the present epoch came, and agendaAt when the latest did.
	firstAgendaAt, agendaAt time.Time

	far       farEpoch
	audit     epochAudit
	errands   int
	lastFault string

	// See Ahead. Only lower epochs have been heard since oldEpochSince, unless it is zero.
	lostVersion, lostEpoch error
	oldEpochSince          time.Time

	confirmation  confirmation
	standing      standing
	serviceTime   serviceTime
	storage       storageWatch
	whatIfEffects machine.Semaphore[*run]

	raising, rereading, following machine.Periodic
}

// NewLeader reads what a leader must know before it hears from the coordinator.
func NewLeader(ctx context.Context, term Term) (*Leader, error) {
	l := &Leader{Term: term, pool: pool.Pool{Now: term.Host.Now}}
	l.Area.Name, l.whatIfEffects.Limit = term.Name, mostWhatIfEffects
	err := store.Read(ctx, l.Area.Store, store.Count(epochKey, &l.epoch), store.Count(trueEpochKey, &l.audit.confirmed))
	l.storedEpoch = l.epoch
	return l, err
}

// Tick says that time has passed. It is also what retries an effect that failed.
func (l *Leader) Tick() {
	if l.began.IsZero() {
		l.began = l.Host.Now()
	}
	l.raiseEpoch()
	l.auditEpoch()
	l.watchEpoch()
	l.watchConfirmation()
	l.watchVotes()
	l.watchStorage()
	l.follow(l.agenda)
	l.advanceAll()
	l.pool.Dispatch()
}

// IsIdle reports whether the coordinator has just said that no run is open. Its silence may hide one.
func (l *Leader) IsIdle() bool {
	return len(l.runs) == 0 && len(l.agenda.GetAgenda().GetOpenRuns()) == 0 && l.Host.Now().Sub(l.agendaAt) < agendaOverdue
}

// Receive takes an instruction from the coordinator.
func (l *Leader) Receive(instruction *pb.Instruction) {
	if fault := malformed(instruction); fault != "" {
		l.rejectMalformed(instruction, fault)
		return
	}
	if instruction.GetRecall() != nil {
		l.recall(instruction)
		return
	}
	if instruction.Epoch < l.epoch {
		l.rejectOldEpoch(instruction) // From a leader that has been replaced, and may not know it yet.
		return
	}
	if !l.believes(instruction) {
		return
	}
	if instruction.Epoch > l.epoch {
		l.lostVersion = nil
	}
	l.oldEpochSince, l.lostEpoch = time.Time{}, nil
	l.epoch = instruction.Epoch
	l.raiseEpoch()
	switch body := instruction.Body.(type) {
	case *pb.Instruction_Agenda:
		l.takeAgenda(instruction)
	case *pb.Instruction_Order:
		l.takeOrder(instruction)
	case *pb.Instruction_Decisions:
		l.takeNews(body.Decisions)
	}
}

// takeNews applies a decision. The agenda that follows it must not make every area ask for the same decision
// meanwhile, since each inquiry has each replica of the coordinator read the whole version.
func (l *Leader) takeNews(news *pb.Decisions) {
	if l.errands < mostErrands {
		l.unapplied = news
	}
	l.errand(func(ctx context.Context) func() {
		installed, err := l.Area.ApplyNews(ctx, news)
		return func() {
			if l.unapplied == news {
				l.unapplied = nil
				l.following.Hasten()
			}
			l.warn("cannot apply a decision", err)
			l.noteInstalled(installed)
		}
	})
}

// before reports whether one instruction, which may be nil, was issued before another.
func before(a, b *pb.Instruction) bool {
	return a.GetEpoch() < b.Epoch || a.GetEpoch() == b.Epoch && a.GetSequence() < b.Sequence
}

func (l *Leader) raiseEpoch() {
	epoch := l.epoch
	if epoch == l.storedEpoch {
		return
	}
	l.raising.Start(l.Host, 0, func(ctx context.Context) func() {
		if err := store.Raise(ctx, l.Area.Store, epochKey, epoch); err != nil {
			return func() {
				l.warn("cannot store the coordinator's epoch", err)
				l.doubtStorage()
			}
		}
		return func() {
			l.storedEpoch = epoch
			l.audit.asking.Hasten()
			l.advanceAll()
		}
	})
}

// takeAgenda stops work on the runs that are over and the calls that are withdrawn, and says which orders are being worked on.
func (l *Leader) takeAgenda(instruction *pb.Instruction) {
	now := l.Host.Now()
	if !before(l.agenda, instruction) && (l.lostVersion != nil || now.Sub(l.agendaAt) < sequenceDoubtedAfter) {
		l.checkOldAgenda(instruction)
		return
	}
	agenda := instruction.GetAgenda()
	earlier := l.agenda.GetAgenda()
	if l.unapplied == nil && (agenda.LatestVersion != earlier.GetLatestVersion() || !slices.Equal(agenda.OpenRuns, earlier.GetOpenRuns())) {
		l.following.Hasten()
	}
	if instruction.Epoch != l.agenda.GetEpoch() {
		l.firstAgendaAt = now
	}
	l.agenda, l.agendaAt = instruction, now
	l.hearTime(agenda)
	l.endRuns(func(r *run) bool {
		return (before(r.latest, instruction) || now.Sub(r.latestAt) >= sequenceDoubtedAfter) && !slices.Contains(agenda.OpenRuns, r.id)
	})
	for _, r := range l.runs {
		l.withdrawUnlisted(r, instruction)
	}
	l.sendReceipt()
	l.follow(l.agenda)
	l.pool.Rank(agenda)
	l.pool.Dispatch()
}

// sendReceipt replies to the latest agenda. It may do so again. A leader that can store nothing cannot take part in a run,
// so it stays silent and lets the area be found absent.
func (l *Leader) sendReceipt() {
	if l.cannotStore() {
		return
	}
	receipt := &pb.Receipt{
		Ahead: l.lostVersion != nil, NoWorker: l.lacksWorkers(), FilesUnconfirmed: l.confirmation.awaited, InstalledVersion: l.installed,
		EveRevokedThrough: l.standing.revoked.GetEveThroughVersion(),
		RevokedThrough:    l.standing.revoked.GetThroughVersion(), RevokedRuns: l.standing.revoked.GetRuns(), TimeUnixS: l.TimeOfDay().Latest.Unix(),
	}
	for _, r := range l.runs {
		for _, b := range r.branches {
			if b.unanswered() && b.order.Epoch == l.epoch {
				receipt.OrdersInHand = append(receipt.OrdersInHand, b.order.Sequence)
			}
		}
	}
	l.Send(&pb.Report{Epoch: l.agenda.Epoch, Sequence: l.agenda.Sequence, Body: &pb.Report_Receipt{Receipt: receipt}})
}

// noteInstalled tells the coordinator of a new version at once, since its clients are waiting for that.
func (l *Leader) noteInstalled(version uint64) {
	if version > l.installed {
		l.standing.watching.Hasten()
		if l.installed = version; l.agenda.GetEpoch() == l.epoch && l.agenda != nil {
			l.sendReceipt()
		}
	}
}

func (l *Leader) endRuns(isOver func(*run) bool) {
	l.runs = slices.DeleteFunc(l.runs, func(r *run) bool {
		if r.over = isOver(r); r.over {
			l.pool.Close(r.pooled)
		}
		return r.over
	})
}

// follow installs the versions and drops the runs that the agenda shows to have been decided.
func (l *Leader) follow(instruction *pb.Instruction) {
	agenda, epoch := instruction.GetAgenda(), instruction.GetEpoch()
	if agenda == nil {
		return
	}
	ahead, installed := l.lostVersion != nil, l.installed
	l.following.Start(l.Host, followInterval, l.guarded(func(ctx context.Context) func() {
		if ahead && l.Area.SharesHistory(ctx) {
			return l.foundVersion
		}
		err := l.Area.Follow(ctx, agenda)
		if errors.Is(err, publish.ErrAhead) {
			return func() { l.noteLostVersion(epoch, err) }
		}
		if err == nil && agenda.LatestVersion > installed { // A receipt must not rest on an agenda's word.
			installed, err = l.Area.Installed(ctx)
		}
		if err == nil {
			return func() { l.noteInstalled(installed) }
		}
		return func() { l.warn("cannot catch up with the coordinator", err) }
	}))
}

func (l *Leader) find(id string) *run {
	if i := slices.IndexFunc(l.runs, func(r *run) bool { return r.id == id }); i >= 0 {
		return l.runs[i]
	}
	return nil
}

func (l *Leader) advanceAll() {
	for _, r := range l.runs {
		l.advance(r)
	}
}

// recall tells a restored coordinator what this area has that the backup may lack.
func (l *Leader) recall(instruction *pb.Instruction) {
	epoch, recall := l.epoch, l.Area.Recall
	if max(epoch, instruction.Epoch) == 1 {
		recall = l.Area.RecallInFirstEpoch
	}
	l.errand(func(ctx context.Context) func() {
		recollection, err := recall(ctx, instruction.GetRecall().AfterVersion)
		if err == nil {
			err = l.Area.AwaitVoid(ctx, instruction.GetRecall().NextVoid)
		}
		if err == nil && instruction.GetRecall().WantsCharges {
			recollection.Charges, err = l.Area.Charges(ctx)
		}
		if err != nil {
			return func() { l.warn("cannot recall the versions", err) }
		}
		recollection.HighestEpoch = epoch
		body := &pb.Report_Recollection{Recollection: recollection}
		return func() { l.Send(&pb.Report{Epoch: instruction.Epoch, Sequence: instruction.Sequence, Body: body}) }
	})
}

// warn logs an error, if there is one, that a later attempt will get past.
func (l *Leader) warn(message string, err error) {
	if err != nil {
		l.Log.Warn(message, "error", err)
	}
}
