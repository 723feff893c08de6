package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// A ballot is all that an effect needs in order to answer a Prepare.
type ballot struct {
	brief    *pb.Brief
	order    *pb.Prepare
	recorded Shortages
	consent  consent
	// tail is nil until a worker has tried to confirm it.
	tail        *frozenJob
	clockOffset time.Duration
	// The effect reads the rest: whether the run continues an adopted plan, and the plan whose past it keeps. An area that
	// could adopt one has a turn.
	turn     []participant.Turn
	departed bool
	kept     *records.Prepared
}

var errAnotherPast = errors.New("the operator has adopted another plan since the run began")

func voting(vote pb.Vote) *pb.Report { return &pb.Report{Body: &pb.Report_Vote{Vote: vote}} }

// prepare answers the coordinator's order to store the confirmed plan, which is the first phase of publishing.
func (l *Leader) prepare(r *run, b *branch) {
	if l.awaitsTail(b) {
		return
	}
	instruction, recorded := b.order, Shortages{r.answered.GetShed(), r.answered.GetReserveShort(), r.answered.GetOverload()}
	l.stopSolving(b)
	asked := ballot{brief: instruction.GetOrder().Brief, order: instruction.GetOrder().GetPrepare(), recorded: recorded, consent: r.consent, tail: b.tail}
	asked.clockOffset = l.moment().clockOffset()
	l.effect(r, &b.busy, func(ctx context.Context) (func(), error) {
		vote, err := l.vote(ctx, asked)
		if unrecorded := (unrecordedError{}); errors.As(err, &unrecorded) {
			return func() { b.unrecorded = &unrecorded.Shortages }, nil // The vote is taken again after that.
		} else if errors.Is(err, errAnotherPast) {
			return func() {
				if r.leave(); err == errAnotherPast { // Otherwise the write may have failed, and the vote is taken again.
					l.respond(b, instruction, voting(pb.Vote_VOTE_FILES_REVISED))
				}
			}, nil
		} else if wanted := (tailWanted{}); errors.As(err, &wanted) {
			return func() {
				if b.order == instruction && b.unanswered() {
					l.askForTail(r, b, wanted.FrozenTask)
				}
			}, nil
		}
		return func() {
			if l.respond(b, instruction, vote); asked.consent.standingVote && !l.standing.hasVote {
				l.standing.watching.Hasten()
			}
		}, err
	})
}

// vote checks the confirmed plan against the agreed flows, and prepares it. It is part of an effect.
func (l *Leader) vote(ctx context.Context, b ballot) (*pb.Report, error) {
	brief, order := b.brief, b.order
	var result *records.Result
	var plan []byte
	var hasVoted, hasTail bool
	var turn participant.Turn
	queries := []store.Query{
		store.One(resultKey(brief.Run, order.State), &result), store.Bytes(planKey(brief.Run, order.State), &plan), store.Has(absence.AdoptedKey(brief), &b.departed),
		store.Has(absence.TailKey(brief), &hasTail), participant.HasStandingPlans(&hasVoted),
	}
	if brief.FromPeriod > 0 {
		queries = append(queries, participant.StoredPlan(publish.PastVersion(brief), &b.kept))
	}
	err := store.Read(ctx, l.Area.Store, append(queries, turn.Queries()...)...)
	if hasVoted && !brief.WhatIf {
		b.turn = []participant.Turn{turn}
	}
	if err == nil && hasTail && !b.departed {
		b.departed, err = absence.OpensInTail(ctx, l.Area, brief)
	}
	if err == nil && hasVoted && !brief.WhatIf && (brief.FromPeriod > 0 || brief.StartUnixMs != 0) {
		var outdated bool
		if outdated, err = absence.ContinuesAnotherPast(ctx, l.Area, brief, allResults(brief.Run)); outdated && err != nil {
			return nil, errors.Join(errAnotherPast, err)
		} else if outdated {
			return nil, errAnotherPast
		}
	}
	if err == nil && b.departed {
		b.kept, err = absence.LastKnownPlan(ctx, l.Area, publish.PastVersion(brief))
	}
	if err == nil && slices.Contains(brief.Held, l.Name) {
		return l.voteToHold(ctx, b)
	}
	if err != nil || plan == nil {
		return voting(pb.Vote_VOTE_PLAN_LOST), err
	}
	planJSON, err := gzipped.Decompress(plan)
	if err != nil {
		return voting(pb.Vote_VOTE_PLAN_LOST), err
	}
	samePast := brief.FromPeriod == 0 && brief.StartUnixMs == 0 || brief.WhatIf || result.BaseVersion == order.GetKey().GetBaseVersion()
	confirmed := result.Answer.Status == pb.Answer_STATUS_SOLVED
	if !samePast || !confirmed || !publish.Meets(l.Name, brief, result.Answer.ExportsMw, planJSON, order.Flows) {
		return voting(pb.Vote_VOTE_PLAN_DIFFERS), nil
	}
	if !brief.WhatIf && result.BaseVersion != order.Key.BaseVersion { // The version that overtook the run may have newer files.
		if revised, err := filesRevised(ctx, l.Area.Store, brief); err != nil || revised || result.BaseVersion != brief.BaseVersion {
			return voting(pb.Vote_VOTE_FILES_REVISED), err
		}
	}
	return l.voteFor(ctx, b, plan, planJSON)
}

// voteFor prepares a plan that has passed the checks, once its shortages are on record.
func (l *Leader) voteFor(ctx context.Context, b ballot, plan, planJSON []byte) (*pb.Report, error) {
	brief, order := b.brief, b.order
	if shortages := shortagesOf(planJSON, brief.FromPeriod); !shortages.equal(b.recorded) {
		return nil, unrecordedError{shortages}
	}
	if !brief.WhatIf && order.Key.GetBaseVersion() == 0 {
		if err := l.Area.AskWhetherLeaving(ctx); err != nil {
			return nil, err
		}
	}
	offer, err := l.offerWith(ctx, b, plan)
	if err != nil {
		return nil, err
	}
	if plan, err = absence.AsPublished(plan, brief, b.kept, b.departed); err != nil {
		return nil, err
	}
	err = l.Area.Prepare(ctx, brief, order, plan, offer, b.turn...)
	if !b.consent.standingVote || brief.WhatIf {
		return voting(pb.Vote_VOTE_PREPARED), err
	}
	given, prepared, unread := l.Area.OfferGiven(ctx, order.Key) // An earlier attempt may have stored another offer.
	if !prepared {
		return nil, cmp.Or(err, unread, publish.ErrBaseMoved)
	}
	if given.GetTrouble() != "" && order.TailPeriods > 0 {
		l.Log.Warn("the standing vote does not cover the next roll", "run", brief.Run, "reason", given.Trouble)
	}
	return reportOf(given, brief), unread
}

// reportOf has the public part of a standing vote, or of nil.
func reportOf(given *pb.StandingVote, brief *pb.Brief) *pb.Report {
	if given == nil {
		return voting(pb.Vote_VOTE_PREPARED)
	}
	report := voting(pb.Vote_VOTE_STANDING)
	if given.RolledStart != nil {
		report = voting(pb.Vote_VOTE_STANDING_WITH_TAIL)
	}
	report.KeptPeriodsCovered, report.CoversEve = brief.FromPeriod-given.FromPeriod, given.EveStart != nil
	report.UnfitOpenings = given.UnfitOpenings
	return report
}
