package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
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
	// onlyARun is why an area that carries loop flows has no other plan than that of its vote.
	onlyARun = "loop flows pass through the area, and only a run can agree on new market flows"
)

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
	if !b.consent.standingVote || brief.WhatIf || len(plan) > mostOfferBytes/2 {
		return nil, nil
	}
	known, err := absence.ReadConfirmed(ctx, l.Area, brief)
	if err != nil {
		return nil, err
	}
	if known.Standing.Vote.GetRevoked() { // The run may have the very files whose vote was revoked.
		if revised, err := filesRevised(ctx, l.Area.Store, brief); err != nil || revised {
			return nil, err
		}
	}
	from := brief.FromPeriod
	if leadsInto, err := known.LeadsInto(plan); err != nil {
		return nil, err
	} else if leadsInto {
		from = min(from, known.Plans.Vote.FromPeriod)
	}
	offer := &records.StandingPlan{
		Vote: frozen.NewVote(l.Name, order.Key, from, brief.Periods, 0), Brief: brief, Flows: order.Flows, Files: areafiles.FilesDigest(known.Files), PlanGzip: plan,
		Proposal: order.Key.Digest, ClockOffsetMs: b.clockOffset.Milliseconds(),
	}
	if brief.StartUnixMs != 0 {
		tail, err := l.tailOf(ctx, b, offer, known)
		if err != nil {
			return nil, err
		}
		if offer.Vote.Trouble = tail.failure; tail.plan != nil {
			offer.Vote = frozen.NewVote(l.Name, order.Key, from, brief.Periods, order.TailPeriods)
			tail.addTo(offer)
		}
	}
	offer.Vote.UnfitOpenings, err = unfitOpenings(offer)
	return offer, err
}

// unfitOpenings joins those of an offer's plans, whose horizons begin at different periods.
func unfitOpenings(offer *records.StandingPlan) ([]uint32, error) {
	own, ownErr := frozen.UnfitOpenings(offer.PlanGzip)
	eve, eveErr := frozen.UnfitOpenings(offer.EvePlanGzip)
	rolled, rolledErr := frozen.UnfitOpenings(offer.RolledPlanGzip)
	roll := publish.RollOf(offer)
	end := int(offer.Brief.Periods) + roll
	return frozen.Moved(slices.Concat(own, frozen.Moved(eve, 1-roll, end), frozen.Moved(rolled, -roll, end)), 0, end), errors.Join(ownErr, eveErr, rolledErr)
}

// tailOf returns the plan that continues an offer's over the horizon of the next roll, or why there is none.
func (l *Leader) tailOf(ctx context.Context, b ballot, offer *records.StandingPlan, known *absence.ConfirmedEarlier) (frozenOutcome, error) {
	shift, periods := int(b.order.TailPeriods), int(b.brief.Periods)
	lacking := slices.IndexFunc(offer.Flows, func(flow *pb.Flow) bool { return len(flow.TailMw) != shift })
	switch {
	case frozen.CarriesLoopFlows(b.brief.Ties):
		return frozenOutcome{failure: onlyARun}, nil
	case shift == 0 || shift > periods:
		return frozenOutcome{failure: "the grid has no data for it"}, nil
	case lacking >= 0:
		return frozenOutcome{failure: offer.Flows[lacking].Tie + " cannot ramp from its last flow into its limits for the new periods"}, nil
	case b.tail != nil:
		return b.tail.frozenOutcome, nil
	}
	hint := cmp.Or(known.Plans, known.Standing.Own)
	if roll := publish.RollOf(hint); hint.GetBrief().GetStartUnixMs() != b.brief.StartUnixMs || roll != 0 && roll != shift {
		hint = nil
	}
	task, err := frozenTask(offer, shift, periods-shift, offer.PlanGzip, hint.GetRolledPlanGzip())
	if err != nil {
		return frozenOutcome{}, err
	}
	if shift == periods && periods > 1 && int64(periods)*b.brief.PeriodMs == b.brief.DayMs {
		task.EveOfPlanJson = task.BasePlanJson
	}
	// A migrated vote names no run, and its tail may have been confirmed on earlier files.
	answered := hint == known.Plans && hint.GetVote().GetRun() != "" && bytes.Equal(hint.PlanGzip, offer.PlanGzip) && publish.SameMW(hint.Flows, offer.Flows)
	objection, err := acceptance.CheckFrozen(ctx, l.Area.Store, task.Brief) // The vote tells the coordinator whether it was met.
	switch {
	case err != nil:
		return frozenOutcome{}, err
	case objection != nil:
		return frozenOutcome{failure: objection.Text}, nil
	case answered && (hint.RolledPlanGzip != nil || strings.HasPrefix(hint.Vote.Trouble, unmet)):
		return frozenOutcome{plan: hint.RolledPlanGzip, eve: hint.EvePlanGzip, failure: hint.Vote.Trouble}, nil
	case slices.Contains(b.brief.Held, l.Name):
		return frozenOutcome{failure: unanswered}, nil
	}
	return frozenOutcome{}, tailWanted{task}
}
