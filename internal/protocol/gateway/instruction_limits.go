package gateway

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/publish"
)

// The coordinator is trusted to decide truthfully, but it is another party's machine. Nothing that it sends may
// crash a gateway, take its memory, or keep it from following the next honest instruction.
const (
	// mostRuns is more than a coordinator's limits allow at their highest.
	mostRuns = 1000
	// mostOrderBytes bounds the memory of the publishing runs' orders, and that of the what-ifs'.
	mostOrderBytes = 64 << 20
	// mostErrands bounds the news and recalls that are being worked on. The agenda makes up for lost news.
	mostErrands = 8
	// sequenceDoubtedAfter is how long a sequence number outranks every agenda that follows. No true one does for so long.
	sequenceDoubtedAfter = 10 * time.Second
)

// malformed says what is wrong with an instruction that no coordinator sends, or returns "". The ties of a brief
// are for package acceptance to judge.
func malformed(instruction *pb.Instruction) string {
	order, agenda := instruction.GetOrder(), instruction.GetAgenda()
	run := order.GetBrief().GetRun()
	switch {
	case max(len(agenda.GetOpenRuns()), len(agenda.GetGivingWay())) > 10*mostRuns || len(agenda.GetOpenOrders()) > mostRuns*publish.MostBranches:
		return "the agenda is too long"
	case order == nil:
		return ""
	case run == "" || run == replanRun || len(run) > acceptance.MaxNameBytes || strings.Contains(run, "/"): // It is part of keys, and of jobs' names.
		return "the order names no run, or one that cannot be"
	case order.GetPrepare() != nil && order.GetPrepare().GetKey().GetRun() != run:
		return "the plan to be prepared is not of the order's run"
	}
	return ""
}

// rejectMalformed declines an order, so that its run is refused and does not wait. Nothing is kept.
func (l *Leader) rejectMalformed(instruction *pb.Instruction, fault string) {
	l.noteFault(fault)
	if instruction.GetOrder() != nil {
		decline := &pb.Report_Decline{Decline: &pb.Decline{Cause: pb.Decline_CAUSE_MALFORMED}}
		l.Send(&pb.Report{Epoch: instruction.Epoch, Sequence: instruction.Sequence, Body: decline})
	}
}

// noteFault logs why an instruction is ignored, unless the last one was ignored for the same reason.
func (l *Leader) noteFault(fault string) {
	if fault != l.lastFault {
		l.lastFault = fault
		l.Log.Warn("ignored an instruction", "reason", fault)
	}
}

// errand starts an effect that an instruction asks for outside any run, unless too many are out.
func (l *Leader) errand(effect machine.Effect) {
	if l.errands >= mostErrands {
		return
	}
	l.errands++
	l.Host.Go(func(ctx context.Context) func() {
		then := l.guarded(effect)(ctx)
		return func() {
			l.errands--
			then()
		}
	})
}

// guarded has a panic cost only the effect. The end of the term would not help, since the instruction would come again.
func (l *Leader) guarded(effect machine.Effect) machine.Effect {
	return machine.Guarded(effect, func(cause error) { l.Log.Error("an instruction caused a panic", "cause", cause) })
}

// memoryOf estimates the bytes that an order takes once it has been decoded.
func memoryOf(order *pb.Order) int {
	const tieBytes, nameBytes, periodBytes = 256, 16, 4
	brief, task := order.GetBrief(), order.GetTask()
	periods := len(task.GetFix().GetKeptPeriods()) + len(task.GetOffer().GetFreePeriods())
	ties := len(brief.GetTies()) + len(brief.GetStartingFlows()) + len(order.GetPrepare().GetFlows()) + len(order.GetPrepare().GetSalts())
	names := len(brief.GetHeld()) + len(order.GetPrepare().GetKey().GetHeld()) + len(order.GetPrepare().GetKey().GetAbsent())
	return proto.Size(order) + tieBytes*ties + nameBytes*names + periodBytes*periods
}

// makeRoom reports whether a run, which is nil if it is new, may take more memory. What-ifs cannot crowd the others out.
//
// Runs that each hold some memory must not wait for one another, here or across gateways. So a run takes the room of those
// with later names, which are the younger. They lose nothing, as in a failover: the coordinator repeats their orders.
func (l *Leader) makeRoom(r *run, brief *pb.Brief, more int) bool {
	whatIf := brief.WhatIf
	if r != nil {
		whatIf = r.beganAsWhatIf
	} else if len(l.runs) >= mostRuns {
		return false
	}
	lacking := more - mostOrderBytes
	var younger []*run
	for _, other := range l.runs {
		if other.beganAsWhatIf == whatIf {
			if lacking += other.bytes(); other.id > brief.Run && !other.hasEffectOut() {
				younger = append(younger, other)
			}
		}
	}
	if lacking <= 0 {
		return true
	}
	slices.SortFunc(younger, func(a, b *run) int { return strings.Compare(b.id, a.id) })
	for i, other := range younger {
		if lacking -= other.bytes(); lacking <= 0 {
			l.endRuns(func(r *run) bool { return slices.Contains(younger[:i+1], r) })
			return true
		}
	}
	return false
}

func (r *run) bytes() (bytes int) {
	for _, b := range r.branches {
		bytes += b.bytes
	}
	return bytes
}

// hasEffectOut reports whether the run's memory would stay in use without it.
func (r *run) hasEffectOut() bool {
	return r.writing || slices.ContainsFunc(r.branches, func(b *branch) bool { return b.busy })
}
