package ledger

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// SkewAllowance is how far apart two clocks of the coordinator's replicas may be and both count as
// right. One majority sets a run's deadline, and another may enforce it.
const SkewAllowance = 250 * time.Millisecond

// ErrGateClosed means that a proposal would change a period whose gate has closed. Its run stays open.
var ErrGateClosed = errors.New("the gate of the run's first period has closed")

// IsTooLate reports whether a gate may have closed by a reading of the clocks. Zero stands for no gate.
func IsTooLate(now, closes time.Time) bool {
	return !closes.IsZero() && now.Add(SkewAllowance).After(closes)
}

// Publish decides a run for which every area has prepared the proposal, and returns the outcome:
// this call's, or that of whoever decided first. The gate of its first open period closes at the given time.
func (l Ledger) Publish(ctx context.Context, run *pb.Run, proposal *records.Proposal, closes time.Time, now clock.Source) (*records.Run, error) {
	_, err := l.Store.Write(ctx, store.Change{
		If:  []store.Condition{store.Exists(OpenKey(run.Id))},
		Put: []store.Entry{store.Record(proposalKey(run.Id), proposal)},
	})
	if err != nil {
		return nil, err
	}
	run = proto.CloneOf(run)
	run.Progress = proposal.Progress

	// The clocks are read after the write has returned, so the proposal was durable by the latest
	// reading. A pause from here on delays the decision, but cannot make a late agreement look timely.
	read, err := now(ctx)
	if err != nil {
		return nil, err
	}
	durable := read.Latest
	if !durable.Add(SkewAllowance).Before(run.Deadline.AsTime()) {
		reason := "the deadline passed before every area was known to have stored its plan"
		return l.Refuse(ctx, run, PublicRefusal(pb.Run_REFUSAL_DEADLINE, reason), now)
	}
	if IsTooLate(durable, closes) {
		return nil, ErrGateClosed
	}
	run.Decided, run.Flows, run.GapBound = timestamppb.New(durable), publish.WithoutTails(proposal.Flows), proposal.GapBound
	run.NoGapBound, run.WideGap, run.Held = proposal.NoGapBound, proposal.WideGap, proposal.Key.Held
	run.Unscheduled = publish.Unscheduled(proposal.Key)
	run.Absent, run.FrozenGapBound, run.ShadowPrices = proposal.Key.Absent, proposal.FrozenGapBound, proposal.Basis.GetShadowPrices()
	if run.Request.WhatIf {
		run.Outcome = pb.Run_OUTCOME_EVALUATED
		basis := &records.Basis{
			Grid: proposal.Basis.GetGrid(), Prices: proposal.Basis.GetPrices(), PhysicalFlows: proposal.Basis.GetPhysicalFlows(), ShadowPrices: run.ShadowPrices,
		}
		return l.keepLatest(ctx, &records.Run{Run: run, Key: proposal.Key}, store.Record(evaluatedPrefix+run.Id, basis))
	}
	unrevoked, err := l.checkFrozenAreas(ctx, proposal, int(run.Request.FromPeriod))
	if err != nil {
		return nil, err
	}
	return l.Commit(ctx, run, l.Secret.Certified(run, proposal), unrevoked...)
}

func (l Ledger) Commit(ctx context.Context, run *pb.Run, next publish.Base, provided ...store.Condition) (*records.Run, error) {
	version, number := next.Version, next.Version.Number
	run.Outcome, run.Version, run.LatestVersion = pb.Run_OUTCOME_COMMITTED, number, number
	entries := []store.Entry{
		store.Record(publish.VersionKey(number), version),
		store.Record(publish.BasisKey(number), next.Basis),
		store.Counter(publish.LatestKey, number), store.Counter(UnheardKey, number),
		store.Record(LatestVotesKey, &records.Basis{StandingVotes: next.Basis.GetStandingVotes()}),
	}
	if len(run.ShadowPrices) > 0 {
		entries = append(entries, store.Entry{Key: shadowPricedKey})
	}
	abandoned, err := l.abandoningLatest(ctx, version)
	if err != nil {
		return nil, err
	}
	return l.decide(ctx, &records.Run{Run: run, Key: version.Key}, number-1, append(entries, abandoned...), provided...)
}

// Refuse decides against a run, and returns the outcome: this call's, or that of whoever decided
// first.
func (l Ledger) Refuse(ctx context.Context, run *pb.Run, refusal Refusal, now clock.Source) (*records.Run, error) {
	read, err := now(ctx)
	if err != nil {
		return nil, err
	}
	run, entries := refused(run, refusal, read.Latest)
	return l.keepLatest(ctx, &records.Run{Run: run}, entries...)
}

// refused returns the run with its outcome, and what is stored beside that.
func refused(run *pb.Run, refusal Refusal, now time.Time) (*pb.Run, []store.Entry) {
	run = proto.CloneOf(run)
	run.Outcome, run.Decided = pb.Run_OUTCOME_REFUSED, timestamppb.New(now)
	run.Refusal, run.Reason, run.AreasAtFault = refusal.Kind, refusal.Reason, refusal.Areas
	run.ReasonTold, run.CancelledBy = refusal.Told, refusal.CancelledBy
	if run.Request.WhatIf {
		return run, nil
	}
	return run, []store.Entry{{Key: refusedPrefix + run.Id}}
}

func Spent(run *pb.Run) store.Entry {
	return store.Entry{Key: SpentPrefix + run.Id, Value: []byte(run.Request.Key)}
}

// RefuseOpenRuns decides against each undecided run that matches.
func (l Ledger) RefuseOpenRuns(ctx context.Context, matches func(*pb.Run) bool, refusal Refusal, now clock.Source) error {
	agenda, err := l.Agenda(ctx)
	if err != nil {
		return err
	}
	runs, err := l.Undecided(ctx, agenda.OpenRuns)
	for _, run := range runs {
		if err == nil && matches(run) {
			_, err = l.Refuse(ctx, run, refusal, now)
		}
	}
	return err
}

// keepLatest records an outcome that adds no version, and with it the version that was kept.
func (l Ledger) keepLatest(ctx context.Context, record *records.Run, also ...store.Entry) (*records.Run, error) {
	run := record.Run
	also = append(append(also, Spent(run)), notingWhatIf(run)...)
	for {
		var numbers numbering
		var saves uint64
		var saved *pb.Progress
		err := store.Read(ctx, l.Store, numbers.with(store.Count(savesKey(run.Id), &saves), store.One(progressKey(run.Id), &saved))...)
		if err != nil {
			return nil, err
		}
		run.LatestVersion = numbers.published()
		if isAhead(saved, run.Progress) { // Clients may have seen it.
			run.Progress = saved
		}
		if decided, err := l.decide(ctx, record, numbers.latest, also, store.CounterAt(savesKey(run.Id), saves)); err != publish.ErrBaseMoved {
			return decided, err
		}
	}
}

// decide is the one write that gives an open run its outcome. A leader's store adds the epoch to its
// conditions.
func (l Ledger) decide(ctx context.Context, record *records.Run, latest uint64, also []store.Entry, provided ...store.Condition) (*records.Run, error) {
	id := record.Run.Id
	also = append(also, SlotOutcome(record.Run)...)
	decision := store.Change{
		If:     []store.Condition{store.Exists(OpenKey(id)), store.CounterAt(publish.LatestKey, latest)},
		Put:    append(also, RunEntries(record)...),
		Delete: Closing(id),
	}
	decision.If = append(decision.If, provided...)
	decided, err := l.Store.Write(ctx, decision)
	if err != nil {
		return nil, err
	}
	if decided {
		if l.Decided != nil {
			l.Decided(record.Run)
		}
		return record, nil
	}
	stored, err := l.record(ctx, id)
	if err == nil && stored.Run.Outcome == pb.Run_OUTCOME_UNSPECIFIED {
		return nil, publish.ErrBaseMoved
	}
	return stored, err
}
