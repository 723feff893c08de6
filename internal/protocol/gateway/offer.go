package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// An area whose file sets standing_vote offers one with each vote. It first has a worker confirm the tail, which is the
// plan for the next roll. Whatever goes wrong with that costs only the tail, and never the run.

const (
	// mostOfferBytes leaves room for the plan and its sources in the one write that installs a version.
	mostOfferBytes = store.MaxChangeBytes / 4
	// longestTail bounds the time that a coordinator can allow for it.
	longestTail = 10 * time.Minute
	// unmet begins the one failure for which the same job is not tried again, since a search that fails takes the longest.
	unmet      = "the flows cannot be met: "
	unanswered = "no worker has answered in time"
)

// A frozenJob asks for a plan at flows that cannot change.
type frozenJob struct {
	*pb.Job
	// Once it has ended, it has either a gzipped plan or a failure.
	plan    []byte
	failure string
}

func (j *frozenJob) isOpen() bool { return j != nil && j.plan == nil && j.failure == "" }

// finish takes a plan only if the validator has accepted it, and it has the flows that were asked for.
func (j *frozenJob) finish(result *pb.FinishJobRequest) {
	switch {
	case result.GetAnswer().GetStatus() != pb.Answer_STATUS_SOLVED:
		j.failure = fmt.Sprintf("%.2000s", cmp.Or(strings.ToValidUTF8(result.Failure, ""), "no plan was found"))
		if result.Answer.GetStatus() == pb.Answer_STATUS_NOT_CONFIRMED {
			j.failure = unmet + j.failure
		}
	case !publish.Carries(j.Frozen.Brief, result.PlanJson, j.Frozen.Flows):
		j.failure = "the plan that was found has other flows"
	default:
		if j.plan = compressPlan(result.PlanJson); len(j.plan) > mostOfferBytes/2 {
			j.plan, j.failure = nil, "the plan is too large to store"
		}
	}
}

// tailWanted says that a vote must be taken again once a worker has answered.
type tailWanted struct{ *pb.FrozenTask }

func (tailWanted) Error() string { return "the tail has yet to be confirmed" }

// askForTail gives the workers that job.
func (l *Leader) askForTail(r *run, b *branch, task *pb.FrozenTask) {
	order := b.order.GetOrder()
	id := fmt.Sprintf("%s/tail-%016x/%d", r.id, order.GetPrepare().Key.Digest, order.Branch)
	b.tail = &frozenJob{Job: &pb.Job{Id: id, Run: r.id, Inputs: InputsName(order.Brief, r.files), Frozen: task}}
	b.tailDue = l.Host.Now().Add(time.Duration(min(order.GetPrepare().TailSeconds, longestTail.Seconds()) * float64(time.Second)))
	l.pool.Offer(b.pooled, b.tail.Job)
	l.pool.Dispatch()
}

// awaitsTail reports whether a vote is to wait for that job any longer.
func (l *Leader) awaitsTail(b *branch) bool {
	if b.tail.isOpen() && (l.lacksWorkers() || !l.Host.Now().Before(b.tailDue)) {
		b.tail.failure = unanswered
	}
	return b.tail.isOpen()
}

// offerWith returns the standing vote to go with a plan, or nil for none. It is part of an effect.
func (l *Leader) offerWith(ctx context.Context, b ballot, plan []byte) (*records.StandingPlan, error) {
	brief, order := b.brief, b.order
	if !b.consent.standingVote || brief.WhatIf || publish.CarriesLoopFlows(brief.Ties) || len(plan) > mostOfferBytes/2 {
		return nil, nil
	}
	known, err := readConfirmed(ctx, l.Area, brief)
	if err != nil {
		return nil, err
	}
	if known.standing.Vote.GetRevoked() { // The run may have the very files whose vote was revoked.
		if revised, err := filesRevised(ctx, l.Area.Store, brief); err != nil || revised {
			return nil, err
		}
	}
	from := brief.FromPeriod
	if known.plans != nil { // The periods that the run keeps were confirmed on the same files.
		from = min(from, known.plans.Vote.FromPeriod)
	}
	offer := &records.StandingPlan{
		Vote: frozen.NewVote(l.Name, order.Key, from, brief.Periods, 0), Brief: brief, Flows: order.Flows, Files: filesDigest(known.files), PlanGzip: plan,
		Proposal: order.Key.Digest, ClockOffsetMs: b.clockOffset.Milliseconds(),
	}
	if brief.StartUnixMs == 0 {
		return offer, nil
	}
	if offer.RolledPlanGzip, offer.Vote.Trouble, err = l.rolledPlan(ctx, b, offer, known); offer.RolledPlanGzip != nil {
		offer.Vote = frozen.NewVote(l.Name, order.Key, from, brief.Periods, order.TailPeriods)
	}
	return offer, err
}

// rolledPlan returns the plan that continues an offer's over the horizon of the next roll, or why there is none.
func (l *Leader) rolledPlan(ctx context.Context, b ballot, offer *records.StandingPlan, known *confirmedEarlier) (plan []byte, failure string, err error) {
	shift := int(b.order.TailPeriods)
	lacking := slices.IndexFunc(offer.Flows, func(flow *pb.Flow) bool { return len(flow.TailMw) != shift })
	switch {
	case shift == 0 || shift > int(b.brief.Periods):
		return nil, "the grid has no data for it", nil
	case lacking >= 0:
		return nil, fmt.Sprintf("%s cannot ramp from its last flow into its limits for the new periods", offer.Flows[lacking].Tie), nil
	case b.tail != nil:
		return b.tail.plan, b.tail.failure, nil
	}
	hint := cmp.Or(known.plans, known.standing.Own)
	if roll := publish.RollOf(hint); hint.GetBrief().GetStartUnixMs() != b.brief.StartUnixMs || roll != 0 && roll != shift {
		hint = nil
	}
	task, err := frozenTask(offer, shift, int(b.brief.Periods)-shift, offer.PlanGzip, hint.GetRolledPlanGzip())
	if err != nil {
		return nil, "", err
	}
	// A migrated vote names no run, and its tail may have been confirmed on earlier files.
	answered := hint == known.plans && hint.GetVote().GetRun() != "" && bytes.Equal(hint.PlanGzip, offer.PlanGzip) && publish.SameMW(hint.Flows, offer.Flows)
	objection, err := acceptance.CheckFrozen(ctx, l.Area.Store, task.Brief) // The vote tells the coordinator whether it was met.
	switch {
	case err != nil:
		return nil, "", err
	case objection != nil:
		return nil, objection.Text, nil
	case answered && (hint.RolledPlanGzip != nil || strings.HasPrefix(hint.Vote.Trouble, unmet)):
		return hint.RolledPlanGzip, hint.Vote.Trouble, nil
	case slices.Contains(b.brief.Held, l.Name):
		return nil, unanswered, nil
	}
	return nil, "", tailWanted{task}
}

func frozenTask(standing *records.StandingPlan, shift, from int, basePlan, hint []byte) (task *pb.FrozenTask, err error) {
	task = publish.FrozenTask(standing, shift, from)
	if task.BasePlanJson, err = decompress(basePlan); err == nil {
		task.HintPlanJson, err = decompress(hint)
	}
	return task, err
}

func filesDigest(files *records.Inputs) []byte {
	digest := sha256.Sum256(slices.Concat(files.GetAreaGzip(), files.GetPatchGzip()))
	return digest[:]
}
