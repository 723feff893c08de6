package gateway

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
)

// replayWithin is more than a new coordinator takes to repeat the rounds since its checkpoint. A call
// of an earlier epoch is left alone for so long, since the new one will probably want it too.
const replayWithin = 5 * time.Second

// branch is one of a run's sequences of calls. It has one order at a time.
type branch struct {
	// order is the coordinator's latest, and reply the reply to it once there is one.
	order *pb.Instruction
	reply *pb.Report
	// admitted is the last order for which the operator's acceptance was read.
	admitted *pb.Instruction
	// A withdrawn order is remembered only so that a late copy of it is not taken for a new one.
	withdrawn bool
	pooled    *pool.Branch
	// bytes is the memory of its largest order so far, since the run may still hold parts of that.
	bytes int

	// solving describes the job that the pool offers to the workers, if there is one.
	solving *records.Result
	// finished is a result that has yet to be stored.
	finished *outcome
	// unrecorded has the shortages of the plan to be prepared, until the run's entry has them too.
	unrecorded *Shortages
	// tail is the job that confirms the tail of the order's proposal, if there has been one. It is given up at tailDue.
	tail    *frozenJob
	tailDue time.Time
	// lastState is the newest that the branch has stored or read.
	lastState namedState
	// busy is set while an effect is out for this branch alone.
	busy bool
}

type namedState struct {
	id    uint64
	state []byte
}

func (b *branch) number() uint32 { return b.order.GetOrder().GetBranch() }

func (b *branch) unanswered() bool { return b.reply == nil && !b.withdrawn }

func (r *run) branch(number uint32) *branch {
	if i := slices.IndexFunc(r.branches, func(b *branch) bool { return b.number() == number }); i >= 0 {
		return r.branches[i]
	}
	return nil
}

// takeOrder ignores an order beyond the limits, which no honest coordinator sends.
func (l *Leader) takeOrder(instruction *pb.Instruction) {
	order := instruction.GetOrder()
	r := l.find(order.GetBrief().GetRun())
	more := memoryOf(order)
	if r != nil && r.branch(order.Branch) != nil {
		more = max(0, more-r.branch(order.Branch).bytes)
	}
	if order.GetBranch() >= publish.MostBranches || !l.makeRoom(r, order.Brief, more) {
		l.noteFault("it is beyond the limits on runs, branches or memory")
		return
	}
	if r == nil {
		r = &run{id: order.GetBrief().GetRun(), beganAsWhatIf: order.Brief.WhatIf, pooled: l.pool.Open(order, l.agenda.GetAgenda())}
		l.runs = append(l.runs, r)
	}
	switch b := r.branch(order.GetBranch()); {
	case b == nil:
		b = &branch{order: instruction, pooled: l.pool.Branch(r.pooled, order.GetBranch())}
		r.branches = append(r.branches, b)
		slices.SortFunc(r.branches, func(a, b *branch) int { return int(a.number()) - int(b.number()) })
		l.begin(r, b, instruction)
	case before(b.order, instruction):
		l.begin(r, b, instruction)
	case b.reply != nil && !before(instruction, b.order):
		l.Send(b.reply) // The same order again, so the reply was lost.
	}
	r.branch(order.Branch).bytes += more
}

// begin gives a branch its next order. A run has one brief at a time, that of its latest order: the
// coordinator changes the brief only when it gives up a negotiation, and with it all of its calls.
func (l *Leader) begin(r *run, b *branch, instruction *pb.Instruction) {
	if b.tail.isOpen() {
		l.stopSolving(b)
	}
	b.order, b.reply, b.withdrawn, b.tail = instruction, nil, false, nil
	if before(r.latest, instruction) {
		r.latest, r.latestAt = instruction, l.Host.Now()
	}
	for _, other := range r.branches {
		if other.order != r.latest && !other.withdrawn && !proto.Equal(other.order.GetOrder().GetBrief(), r.brief()) {
			l.withdraw(other)
		}
	}
	r.pooled.Reached(instruction.GetOrder().GetRound())
	l.advance(r)
}

// withdrawUnlisted withdraws the orders that an agenda shows the coordinator to have given up.
func (l *Leader) withdrawUnlisted(r *run, agenda *pb.Instruction) {
	replayed := l.Host.Now().Sub(l.firstAgendaAt) >= replayWithin
	for _, b := range r.branches {
		// Behind an order that has been answered, a job from an earlier epoch may still be under way.
		leftOver := b.order.Epoch < agenda.Epoch || b.reply != nil
		switch {
		case b.withdrawn, !before(b.order, agenda), leftOver && !replayed:
		case b.reply != nil && (b.solving == nil || b.number() == 0):
		case !lists(agenda.GetAgenda(), r.id, b.number()):
			l.withdraw(b)
		}
	}
}

func lists(agenda *pb.Agenda, run string, branch uint32) bool {
	return slices.ContainsFunc(agenda.GetOpenOrders(), func(open *pb.Agenda_OpenOrder) bool {
		return open.GetRun() == run && open.GetBranch() == branch
	})
}

func (l *Leader) withdraw(b *branch) {
	b.withdrawn = true
	l.stopSolving(b)
}

func (l *Leader) stopSolving(b *branch) {
	if b.solving = nil; b.tail.isOpen() {
		b.tail = nil
	}
	l.pool.Offer(b.pooled, nil)
}
