package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// ErrNotPlanned means that an adoption must be tried again, once a worker has made the plan.
var ErrNotPlanned = errors.New("the area has yet to plan for its newest files at the flows of its standing vote, which takes a worker")

// Adopt makes the plan for the area's newest files its record. Any replica may call it, with a dated context.
func Adopt(ctx context.Context, area publish.Area, request *pb.AdoptPlanRequest) (*pb.AdoptPlanResponse, error) {
	for {
		response, err := tryToAdopt(ctx, area, request)
		if !errors.Is(err, publish.ErrRaced) {
			return response, err
		}
	}
}

func tryToAdopt(ctx context.Context, area publish.Area, request *pb.AdoptPlanRequest) (*pb.AdoptPlanResponse, error) {
	if _, _, err := area.InForce(ctx); err != nil {
		return nil, err
	}
	if err := settleMissed(ctx, area); err != nil {
		return nil, err
	}
	s, turn, err := area.StandingToAdopt(ctx)
	if err != nil {
		return nil, err
	} else if s.Vote == nil || s.Own == nil {
		return nil, machine.InputErrorf("%s has no standing vote, and so no plan to adopt: the next run will plan for its newest files", area.Name)
	}
	var files records.Inputs
	var revision uint64
	var measured []byte
	if err := readFiles(ctx, area.Store, s.Own.Brief.GetScenario(), &files, store.Count(revisionKey, &revision), store.Bytes(eventsKey, &measured)); err != nil {
		return nil, err
	}
	newest := s.Newest()
	if !bytes.Equal(s.Files(), filesDigest(&files)) || s.AwaitsPlan() {
		return nil, ErrNotPlanned
	}
	known, err := readEvents(measured)
	if err != nil {
		return nil, err
	}
	from, err := periodToAdoptFrom(s, request, audit.CallerOf(ctx).At)
	planned := s.Own.Vote.GetFromPeriod()
	if newest != nil {
		planned = newest.FromPeriod
	}
	isOutdated := err == nil && known.measuredBetween(s.Own.Brief, int(planned), int(from))
	if newest.GetAdopted() && !(isOutdated && request.FromPeriod != nil) {
		plans, err := area.PlansOf(ctx, s, newest)
		return shown(ctx, adoptionOf(s, turn, plans, newest.FromPeriod, false)), err
	}
	if err != nil {
		return nil, err
	}
	if isOutdated || newest != nil && (from < newest.AskedFromPeriod || from > newest.DepartsPeriod) {
		asked := &records.Replans_Replan{Files: s.Files(), AskedFromPeriod: from, Stated: request.FromPeriod != nil}
		if _, err := area.ListReplan(ctx, s, asked, &files); err != nil {
			return nil, err
		}
		return nil, ErrNotPlanned
	}
	if newest.GetState() == publish.Failed {
		return nil, machine.InputErrorf("%s has no plan for its newest files, so nothing was adopted: %s", area.Name, newest.Failure)
	}
	plans, err := area.PlansOf(ctx, s, newest)
	if err != nil {
		return nil, err
	}
	from = max(from, newest.GetFromPeriod())
	response := shown(ctx, adoptionOf(s, turn, plans, from, true))
	return response, area.Adopt(ctx, s, turn, plans, from, adoptionNote(response, revision))
}

// periodToAdoptFrom counts from the start of the vote's horizon, as the list of replans does.
func periodToAdoptFrom(s publish.Standing, request *pb.AdoptPlanRequest, at time.Time) (uint32, error) {
	first, isAhead := firstOpen(s, at.Add(time.Duration(s.Own.ClockOffsetMs)*time.Millisecond))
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

func adoptionOf(s publish.Standing, turn publish.Turn, plans *records.StandingPlan, from uint32, changed bool) *pb.AdoptPlanResponse {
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

// firstOpen returns the first period that a new plan may change, counted from the start of the vote's horizon, and reports
// whether it lies ahead.
func firstOpen(s publish.Standing, now time.Time) (period int, isAhead bool) {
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
