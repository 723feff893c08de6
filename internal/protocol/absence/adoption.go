package absence

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
		return nil, cmp.Or(once.MayChange(ctx), ErrNotPlanned)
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
		if err := once.MayChange(ctx); err != nil { // A late copy must not replace a later plan.
			return nil, err
		}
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
	// endedPrefix has the last endedKept plans that were the last to be adopted on their horizon under a vote that has ended.
	// A run that undoes a roll needs them, and so does the first after a restore.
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
	change := listing(s, list, func(earlier *records.Replans_Replan) bool { // No missed version can get those, nor a run that undoes a roll.
		return !earlier.Adopted || upholds && s.Shift() == 0 && earlier.FromPeriod >= from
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

// lastAdopted reads the last adopted plans of a vote for each horizon, newest first. A mistaken roll may come between two.
func lastAdopted(ctx context.Context, a participant.Area, vote string) (all []*records.StandingPlan, err error) {
	var list *records.Replans
	if err := store.Read(ctx, a.Store, store.One(replansPrefix+vote, &list)); err != nil {
		return nil, err
	}
	for _, replan := range slices.Backward(list.GetReplans()) {
		if !replan.Adopted {
			continue
		}
		key, _ := replanKeys(vote, replan.Number)
		plans, err := listedPlans(ctx, a, key)
		if err != nil {
			return nil, err
		}
		if len(all) == 0 || plans.Brief.StartUnixMs < all[len(all)-1].Brief.StartUnixMs {
			all = append(all, plans)
		}
	}
	return all, nil
}

// keepAdopted stores those before a vote's replans are forgotten. Each may need a write of its own.
func keepAdopted(ctx context.Context, a participant.Area, vote string) error {
	var kept []string
	all, err := lastAdopted(ctx, a, vote)
	if err == nil && len(all) > 0 {
		err = store.Read(ctx, a.Store, store.Names(endedPrefix, &kept))
	}
	for k := 0; k < len(all) && err == nil; k++ {
		name := vote + strings.Repeat("+", k) // They are read in this order.
		change := store.Change{If: []store.Condition{store.Exists(replansPrefix + vote)}, Put: []store.Entry{store.Record(endedPrefix+name, all[k])}}
		for kept = slices.Compact(slices.Sorted(slices.Values(append(kept, name)))); len(kept) > endedKept; kept = kept[1:] {
			if kept[0] != name {
				change.Delete = append(change.Delete, store.Key(endedPrefix+kept[0]))
			}
		}
		err = write(ctx, a, change)
	}
	return err
}

// adoptedFor reads the plans that the operator last adopted on a version's horizon, under the vote that it lists, or nil.
func adoptedFor(ctx context.Context, a participant.Area, version *pb.Version) (_ *records.StandingPlan, err error) {
	voted := version
	for voted.Unread || voted.Repeats != 0 || publish.WentWithout(voted, a.Name) {
		if voted, err = a.AsInstalled(ctx, cmp.Or(voted.Repeats, voted.Number-1)); err != nil {
			return nil, err
		}
	}
	vote := voteName(voted.Number, voted.Key.GetDigest())
	all, err := lastAdopted(ctx, a, vote)
	if err == nil && len(all) == 0 {
		err = store.Read(ctx, a.Store, store.All(store.Under(endedPrefix+vote), &all))
	}
	for _, plans := range all {
		if onHorizon := publish.PlansFor(plans, version); onHorizon != nil {
			return onHorizon, err
		}
	}
	return nil, err
}
