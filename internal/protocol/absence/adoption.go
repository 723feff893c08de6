package absence

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// ErrNotPlanned means that an adoption must be tried again, once a worker has made the plan.
var ErrNotPlanned = errors.New("the area has yet to plan for its newest files at the flows of its standing vote, which takes a worker")

// Adopt makes the plan for the area's newest files its record. Any replica may call it, with a dated context.
func Adopt(ctx context.Context, area participant.Area, request *pb.AdoptPlanRequest) (*pb.AdoptPlanResponse, error) {
	for {
		response, err := tryToAdopt(ctx, area, request)
		if !errors.Is(err, ErrRaced) {
			return response, err
		}
	}
}

func tryToAdopt(ctx context.Context, area participant.Area, request *pb.AdoptPlanRequest) (*pb.AdoptPlanResponse, error) {
	if _, _, err := InForce(ctx, area); err != nil {
		return nil, err
	}
	if err := SettleMissed(ctx, area); err != nil {
		return nil, err
	}
	s, turn, err := standingToAdopt(ctx, area)
	if err != nil {
		return nil, err
	} else if s.Vote == nil || s.Own == nil {
		return nil, machine.InputErrorf("%s has no standing vote, and so no plan to adopt: the next run will plan for its newest files", area.Name)
	}
	var files records.Inputs
	var measured []byte
	if err := areafiles.ReadFiles(ctx, area.Store, s.Own.Brief.GetScenario(), &files, store.Count(areafiles.RevisionKey, &files.Revision), store.Bytes(areafiles.EventsKey, &measured)); err != nil {
		return nil, err
	}
	newest := s.Newest()
	if !bytes.Equal(s.Files(), areafiles.FilesDigest(&files)) || s.AwaitsPlan() {
		return nil, ErrNotPlanned
	}
	known, err := areafiles.ReadEvents(measured)
	if err != nil {
		return nil, err
	}
	from, err := periodToAdoptFrom(s, request, audit.CallerOf(ctx).At)
	planned := s.Own.Vote.GetFromPeriod()
	if newest != nil {
		planned = newest.FromPeriod
	}
	isOutdated := err == nil && known.MeasuredBetween(s.Own.Brief, int(planned), int(from))
	if err == nil && !isOutdated {
		isOutdated, err = isUnfit(ctx, area, s, from)
	}
	if newest.GetAdopted() && !(isOutdated && request.FromPeriod != nil) {
		plans, err := PlansOf(ctx, area, s, newest)
		return shown(ctx, adoptionOf(s, turn, plans, newest.FromPeriod, false)), err
	}
	if err != nil {
		return nil, err
	}
	if isOutdated || newest != nil && (from < newest.AskedFromPeriod || from > newest.DepartsPeriod) {
		asked := &records.Replans_Replan{Files: s.Files(), AskedFromPeriod: from, Stated: request.FromPeriod != nil}
		if _, err := ListReplan(ctx, area, s, asked, &files); err != nil {
			return nil, err
		}
		return nil, ErrNotPlanned
	}
	if newest.GetState() == Failed {
		return nil, machine.InputErrorf("%s has no plan for its newest files, so nothing was adopted: %s", area.Name, newest.Failure)
	}
	plans, err := PlansOf(ctx, area, s, newest)
	if err != nil {
		return nil, err
	}
	from = max(from, newest.GetFromPeriod())
	response := shown(ctx, adoptionOf(s, turn, plans, from, true))
	return response, storeAdoption(ctx, area, s, turn, plans, from, adoptionNote(response, files.Revision))
}

// isUnfit reports whether the newest plan cannot be followed from a period, as for a scenario's measurement.
func isUnfit(ctx context.Context, area participant.Area, s Standing, from uint32) (bool, error) {
	if s.Newest().GetState() == Failed {
		return false, nil
	}
	plans, err := PlansOf(ctx, area, s, s.Newest())
	if err != nil {
		return false, err
	}
	unfit, err := frozen.UnfitOpenings(plans.PlanGzip)
	return slices.Contains(unfit, from-uint32(frozen.ShiftBetween(s.Own.Brief, plans.Brief))), err
}

// periodToAdoptFrom counts from the start of the vote's horizon, as the list of replans does.
func periodToAdoptFrom(s Standing, request *pb.AdoptPlanRequest, at time.Time) (uint32, error) {
	first, isAhead := FirstOpen(s, at.Add(time.Duration(s.Own.ClockOffsetMs)*time.Millisecond))
	shift, end := s.Shift(), int(s.Own.Brief.Periods)+publish.RollOf(s.Own)
	switch stated := int(request.GetFromPeriod()); {
	case !isAhead:
		return 0, machine.InputErrorf("every period that the standing vote covers has begun, so nothing was adopted")
	case request.FromPeriod == nil:
		return uint32(first), nil
	case shift+stated < first || shift+stated >= end:
		return 0, machine.InputErrorf("from_period: must be from %d to %d, which are still open, and not %d", first-shift, end-shift-1, stated)
	default:
		return uint32(shift + stated), nil
	}
}

func adoptionOf(s Standing, turn participant.Turn, plans *records.StandingPlan, from uint32, changed bool) *pb.AdoptPlanResponse {
	response := &pb.AdoptPlanResponse{Version: turn.Installed, FromPeriod: uint32(max(int(from)-s.Shift(), 0)), Changed: changed}
	if own := s.Own.Brief; own.StartUnixMs != 0 && plans != nil {
		periods := int64(own.Periods) + int64(publish.RollOf(plans))
		response.From = timestamppb.New(time.UnixMilli(own.StartUnixMs + int64(from)*own.PeriodMs))
		response.Until = timestamppb.New(time.UnixMilli(plans.Brief.StartUnixMs + periods*own.PeriodMs))
	}
	return response
}

// shown is what each copy of the request is to be told.
func shown(ctx context.Context, response *pb.AdoptPlanResponse) *pb.AdoptPlanResponse {
	once.Show(ctx, response)
	return response
}

func adoptionNote(r *pb.AdoptPlanResponse, revision uint64) audit.Note {
	text := fmt.Sprintf("adopted the plan for revision %d, from period %d of version %d", revision, r.FromPeriod, r.Version)
	if r.From != nil {
		text += fmt.Sprintf(" (%s to %s)", r.From.AsTime().Format(time.RFC3339), r.Until.AsTime().Format(time.RFC3339))
	}
	return audit.Note{Subject: pb.AuditEntry_SUBJECT_PLANS, Text: text}
}

// FirstOpen returns the first period that a new plan may change, counted from the start of the vote's horizon, and reports
// whether it lies ahead.
func FirstOpen(s Standing, now time.Time) (period int, isAhead bool) {
	period = s.Shift() + int(s.Last.Origin.GetFromPeriod())
	decided := now
	if unixMS := s.Last.Origin.GetDecidedUnixMs(); unixMS != 0 {
		decided = time.UnixMilli(unixMS)
	}
	if _, isByClock := begunBy(decided, s.Own); !isByClock { // In a study, only its operator says how far it has got.
		return max(period, int(s.Record().GetFromPeriod())), true
	}
	begun, isAhead := begunBy(now, s.Own)
	return max(period, begun), isAhead
}

// begunBy returns the first period of a vote's horizon and tail that has not begun by a time, or else the last.
func begunBy(at time.Time, own *records.StandingPlan) (period int, isAhead bool) {
	brief := own.Brief
	if brief.StartUnixMs == 0 {
		return 0, false
	}
	h := publish.Horizon{Start: time.UnixMilli(brief.StartUnixMs), Period: time.Duration(brief.PeriodMs) * time.Millisecond}
	begun, last := max(h.PeriodAt(at), 0), int(brief.Periods)+publish.RollOf(own)-1
	return min(begun, last), begun <= last
}

// An area's record of what it does is its published plan, unless its operator has adopted another since its last vote.
// See journal/the-record.md.

const (
	// endedPrefix has the last adopted plans of the last endedKept votes that had any. A run that undoes a roll needs
	// them, and so does the first after a restore.
	endedPrefix = "followed/"
	endedKept   = 16
)

var errVoteUndecided = errors.New("the area has voted in a run, and can adopt no plan until it has heard the outcome")

// Record returns the last replan that the operator has adopted, or nil.
func (s Standing) Record() *records.Replans_Replan {
	return s.LastReplan((*records.Replans_Replan).GetAdopted)
}

// Upholds reports whether some plans cover every later horizon that the vote does.
func (s Standing) Upholds(plans *records.StandingPlan) bool {
	for _, start := range []int64{s.Own.Vote.GetRolledStart().AsTime().UnixMilli(), s.Own.Vote.GetEveStart().AsTime().UnixMilli()} {
		if start > plans.Brief.StartUnixMs && publish.OnHorizon(plans, &pb.Brief{StartUnixMs: start}) == nil {
			return false
		}
	}
	return true
}

// standingToAdopt reads the installed vote, unless another may have taken its place or a version has yet to get its plan.
func standingToAdopt(ctx context.Context, a participant.Area) (s Standing, turn participant.Turn, err error) {
	var prepared, missed []string
	s, err = ReadStanding(ctx, a, append(turn.Queries(), store.Names(publish.PreparedPrefix, &prepared), store.Names(publish.MissedPrefix+"/", &missed))...)
	if err == nil && len(prepared) > 0 {
		err = errVoteUndecided
	} else if err == nil && len(missed) > 0 {
		err = ErrRaced
	}
	return s, turn, err
}

// storeAdoption makes the newest plans the record from a period on. They are the vote's own if it has no replan.
func storeAdoption(ctx context.Context, a participant.Area, s Standing, turn participant.Turn, plans *records.StandingPlan, from uint32, note audit.Note) error {
	list, own := proto.CloneOf(s.Replans), []store.Entry(nil)
	if s.Newest() == nil { // The copy outlasts the vote, as any adopted plans do.
		key, _ := ReplanKeys(s.Own, 0)
		list, own = &records.Replans{Replans: []*records.Replans_Replan{{State: Planned, Files: plans.Files}}}, []store.Entry{store.Record(key, plans)}
	}
	adopted, upholds := Standing{Replans: list}.Newest(), s.Upholds(plans)
	adopted.Adopted, adopted.FromPeriod = true, from
	change := listing(s, list, func(earlier *records.Replans_Replan) bool { // No missed version can get those.
		return !earlier.Adopted || upholds && earlier.FromPeriod >= from
	})
	change.If, change.Put = append(change.If, store.CounterAt(publish.InstalledKey, turn.Installed)), append(change.Put, own...)
	turn.Take(&change)
	done, err := audit.Write(ctx, a.Store, change, note)
	if err == nil && !done {
		return ErrRaced
	}
	return err
}

// LastAdoptedEarlier reads the name of the last adopted plans that have outlasted their vote, if there are any.
func LastAdoptedEarlier(into *[]string) store.Query { return store.LastNames(endedPrefix, 1, into) }

// keepAdopted adds the last adopted plans to the change that forgets a vote's replans.
func keepAdopted(ctx context.Context, a participant.Area, change *store.Change, vote string) error {
	var s Standing
	var kept []string
	var plans []byte
	err := store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.Names(endedPrefix, &kept))
	if record := s.Record(); err == nil && record != nil {
		key, _ := replanKeys(vote, record.Number)
		err = store.Read(ctx, a.Store, store.Bytes(key, &plans))
	}
	if plans != nil {
		change.Put = append(change.Put, store.Entry{Key: endedPrefix + vote, Value: plans})
		for _, old := range slices.Sorted(slices.Values(kept))[:max(len(kept)+1-endedKept, 0)] {
			change.Delete = append(change.Delete, store.Key(endedPrefix+old))
		}
	}
	return err
}

// adoptedAfter reads the plans that the operator last adopted under the vote which a version lists, or nil.
func adoptedAfter(ctx context.Context, a participant.Area, version *pb.Version) (plans *records.StandingPlan, err error) {
	for version.Unread || version.Repeats != 0 || publish.WentWithout(version, a.Name) {
		if version, err = a.AsInstalled(ctx, cmp.Or(version.Repeats, version.Number-1)); err != nil {
			return nil, err
		}
	}
	var s Standing
	vote := voteName(version.Number, version.Key.GetDigest())
	err = store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.One(endedPrefix+vote, &plans))
	if record := s.Record(); err == nil && record != nil {
		key, _ := replanKeys(vote, record.Number)
		return listedPlans(ctx, a, key)
	}
	return plans, err
}
