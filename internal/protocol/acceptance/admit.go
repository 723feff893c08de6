package acceptance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

const whatIfStartsKey, operatorsStartsKey = participant.WhatIfStartsKey, participant.OperatorsStartsKey

// limitsKeptFor is how long a run keeps the limits that it began with, whatever the operator withdraws
// meanwhile. It cannot be for ever, because it is the coordinator that says when a run is over.
const limitsKeptFor = 15 * time.Minute

// KeepsItsLimits reports whether a run is still young enough for that. If not, each of its orders must be admitted.
func KeepsItsLimits(run *pb.AnsweredRun, now time.Time) bool {
	return now.Sub(run.GetReceived().AsTime()).Abs() < limitsKeptFor
}

// numberKey is the key which says that the area has joined a run. Its value is the run's number in the list
// of answered runs, by which a new leader finds the entry to continue.
func numberKey(run string) string { return participant.Joined(run).Key }

// Admit decides whether the area answers the orders that have a brief, and enters the run in the
// list. The area must have joined the run. The objection is nil if it answers.
func Admit(ctx context.Context, area participant.Area, brief *pb.Brief, sharesMarketFlows bool, now time.Time) (*pb.AnsweredRun, *Objection, error) {
	for {
		a := admission{area: area, brief: brief, sharesMarketFlows: sharesMarketFlows, now: now}
		if err := a.read(ctx); err != nil {
			return nil, nil, err
		}
		objection, err := a.decide(ctx)
		if err != nil {
			return nil, nil, err
		}
		if done, err := a.write(ctx); err != nil || done {
			return a.entry, objection, err
		}
	}
}

// Foresee returns the objection that Admit would make to a new publishing run on a grid, if it had no scenario. It
// changes nothing. Each tie counts with the widest limits in the whole of its series.
func Foresee(ctx context.Context, area participant.Area, grid *pb.Grid, sharesMarketFlows bool, now time.Time) (*Objection, error) {
	asked, err := limitsIn(grid, area.Name, "")
	if err != nil {
		return nil, err
	}
	brief := &pb.Brief{Periods: asked.Periods, PeriodMs: asked.PeriodMs}
	for _, wide := range asked.Ties {
		tie := &pb.Tie{Name: wide.Name, FromArea: wide.FromArea, ToArea: wide.ToArea, LossFactor: wide.LossFactor}
		tie.LimitMw, tie.ReverseLimitMw = slices.Repeat([]float64{wide.LimitMw}, int(asked.Periods)), slices.Repeat([]float64{wide.ReverseLimitMw}, int(asked.Periods))
		if wide.HasReactance {
			tie.Reactance = new(1.0) // Only whether it has one counts.
		}
		brief.Ties = append(brief.Ties, tie)
	}
	a := admission{area: area, brief: brief, kept: grid.KeptTies, sharesMarketFlows: sharesMarketFlows, now: now, isForeseen: true, entry: &pb.AnsweredRun{}}
	if err := store.Read(ctx, area.Store, store.One(acceptanceKey, &a.accepted)); err != nil {
		return nil, err
	}
	return a.decide(ctx)
}

// admission is one attempt by Admit. It is repeated if another run has taken the next number meanwhile,
// which also keeps two what-ifs from taking the cap's last place.
type admission struct {
	area  participant.Area
	brief *pb.Brief
	now   time.Time
	// sharesMarketFlows is what the area's file says.
	sharesMarketFlows bool
	// isForeseen says that the run has yet to be submitted. Its brief then names no version, so its kept ties are given.
	isForeseen bool
	kept       []string

	accepted                *pb.Acceptance
	starts, operatorsStarts *records.WhatIfStarts
	hasPatch                bool
	count, charges          uint64
	// stored is the run's entry as it was read, or nil, and entry is what it is to become.
	stored, entry *pb.AnsweredRun
	change        store.Change
}

func (a *admission) read(ctx context.Context) error {
	var joined bool
	var number uint64
	var inputs *records.Inputs
	err := store.Read(ctx, a.area.Store,
		store.One(acceptanceKey, &a.accepted), store.Count(countKey, &a.count), store.Count(participant.ChargeCountKey, &a.charges),
		store.One(whatIfStartsKey, &a.starts), store.One(operatorsStartsKey, &a.operatorsStarts),
		store.Has(numberKey(a.brief.Run), &joined), store.Count(numberKey(a.brief.Run), &number), store.One(participant.InputsKey(a.brief), &inputs))
	if err == nil && !joined {
		err = publish.ErrRunOver
	}
	if err == nil && number != 0 {
		err = store.Read(ctx, a.area.Store, store.One(answeredKey(number), &a.stored))
	}
	if a.entry = proto.CloneOf(a.stored); a.entry == nil {
		a.entry = &pb.AnsweredRun{
			Number: a.count + 1, Received: timestamppb.New(a.now), WhatIf: a.brief.WhatIf, FromPeriod: a.brief.FromPeriod,
			Run: fmt.Sprintf("%.*s", MaxNameBytes, a.brief.Run), Scenario: fmt.Sprintf("%.*s", MaxNameBytes, a.brief.Scenario),
			ForAnotherOperator: a.brief.ForAnotherOperator,
		}
	}
	a.hasPatch = len(inputs.GetPatchGzip()) > 0
	a.entry.AreaRevision = max(a.entry.AreaRevision, inputs.GetRevision())
	return err
}

// decide notes in the entry either the objection or the limits that are now answered for.
func (a *admission) decide(ctx context.Context) (*Objection, error) {
	objection, err := a.checkBrief(ctx)
	if objection == nil && a.brief.WhatIf {
		objection = a.countWhatIf()
	} else if objection == nil && err == nil {
		objection, err = a.countUnpublished(ctx)
	}
	if objection != nil {
		a.entry.Declined = objection.Text
	} else {
		a.entry.Limits, a.entry.FromPeriod = union(a.entry.Limits, limitsOf(a.brief)), a.brief.FromPeriod
	}
	return objection, err
}

func (a *admission) checkBrief(ctx context.Context) (*Objection, error) {
	if fault := malformed(a.brief); fault != "" {
		return object(pb.Decline_CAUSE_MALFORMED, 0, "%s", fault), nil
	}
	if a.brief.Scenario != a.entry.Scenario || a.brief.WhatIf != a.entry.WhatIf || a.brief.ForAnotherOperator != a.entry.ForAnotherOperator {
		return object(pb.Decline_CAUSE_MALFORMED, 0, "the run has changed its scenario, or whether it is a what-if"), nil
	}
	if a.brief.NeedsPatch && !a.hasPatch {
		return object(pb.Decline_CAUSE_NO_PATCH, 0, "the area has no patch for scenario %q", a.brief.Scenario), nil
	}
	if objection := checkConsent(a.brief.Ties, a.sharesMarketFlows); objection != nil {
		return objection, nil
	}
	asked, files := limitsOf(a.brief), a.accepted.GetFiles()
	if a.entry.Limits != nil && KeepsItsLimits(a.entry, a.now) {
		files = append(files, a.entry.Limits)
	}
	objection := check(asked, files, a.kept)
	if objection == nil || a.brief.FromPeriod == 0 || a.brief.BaseVersion == 0 || !slices.ContainsFunc(asked.Ties, closed) {
		return objection, nil
	}
	base, err := a.area.Schedule(ctx, publish.PastVersion(a.brief))
	if errors.Is(err, publish.ErrNotFound) {
		return objection, nil
	}
	var past []string
	for _, flow := range base.GetFlows() {
		past = append(past, flow.Tie)
	}
	return check(asked, files, past), err
}

func checkConsent(ties []*pb.Tie, sharesMarketFlows bool) *Objection {
	if i := slices.IndexFunc(ties, func(tie *pb.Tie) bool { return tie.Reactance != nil }); i >= 0 && !sharesMarketFlows {
		return object(pb.Decline_CAUSE_NO_CONSENT, i, "tie %.200q has a reactance, and the area's file does not set share_market_flows", ties[i].Name)
	}
	return nil
}

// countWhatIf counts a what-if against each cap that applies to it, if all of them have room. One that has been
// counted is stopped only by a cap of 0, and only once it is old.
func (a *admission) countWhatIf() *Objection {
	var counts []store.Entry
	counted := a.entry.Limits != nil
	for _, c := range []struct {
		applies   bool
		limit     *pb.WhatIfCap
		starts    *records.WhatIfStarts
		key, kind string
		cause     pb.Decline_Cause
	}{
		{a.brief.ForAnotherOperator, a.accepted.GetOperatorsCap(), a.operatorsStarts, operatorsStartsKey, "what-ifs of other operators", pb.Decline_CAUSE_OPERATORS_CAP},
		{true, a.accepted.GetWhatIfCap(), a.starts, whatIfStartsKey, "what-ifs", pb.Decline_CAUSE_WHAT_IF_CAP},
	} {
		switch starts, hasRoom := TakeStart(c.limit, c.starts, a.now); {
		case !c.applies || c.limit == nil || counted && (c.limit.Most > 0 || KeepsItsLimits(a.entry, a.now)):
		case c.limit.Most == 0:
			return object(c.cause, 0, "%s are refused", c.kind)
		case !hasRoom:
			return object(c.cause, 0, "the cap of %d %s in %v has been reached", c.limit.Most, c.kind, c.limit.Per.AsDuration())
		default:
			counts = append(counts, store.Record(c.key, starts))
		}
	}
	a.change.Put = append(a.change.Put, counts...)
	return nil
}

// write reports false if the admission must be tried again.
func (a *admission) write(ctx context.Context) (bool, error) {
	if proto.Equal(a.entry, a.stored) {
		return true, nil
	}
	change, number := a.change, a.entry.Number
	change.If = []store.Condition{participant.Joined(a.brief.Run), store.CounterAt(countKey, a.count)}
	change.Put = append(change.Put, Entry(a.entry))
	if a.stored == nil {
		change.Put = append(change.Put, store.Counter(countKey, number), store.Counter(numberKey(a.brief.Run), number))
		if a.brief.Charge != nil {
			change.Put = append(change.Put, participant.KeepingCharge(a.charges, a.brief.Charge)...)
		}
		if number > RunsKept {
			change.Delete = append(change.Delete, store.Key(answeredKey(number-RunsKept)))
		}
	}
	return a.area.Store.Write(ctx, change)
}
