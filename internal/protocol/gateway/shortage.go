package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// negligibleShortageMW is the tolerance of the area's validator.
const negligibleShortageMW = 0.005

// Shortages are the load shedding, the reserve shortfall and the overloads of one plan. Each is nil if there is none.
// They are for the area's own operator: nothing here may reach a Report.
type Shortages struct{ Shed, ReserveShort, Overload *pb.Shortage }

func (s Shortages) equal(other Shortages) bool {
	return proto.Equal(s.Shed, other.Shed) && proto.Equal(s.ReserveShort, other.ReserveShort) && proto.Equal(s.Overload, other.Overload)
}

// shortagesOf reads them from a plan, leaving out the periods before fromPeriod.
func shortagesOf(planJSON []byte, fromPeriod uint32) Shortages {
	var plan struct {
		ShedMW         []float64 `json:"shed_mw"`
		OwnShedMW      []float64 `json:"x-shed_mw"` // in its place, in an own solver's plan
		ReserveShortMW []float64 `json:"reserve_short_mw"`
		OverloadMW     []float64 `json:"overload_mw"`
	}
	// Most plans have none of the series, and searching takes far less time than parsing.
	listed := bytes.Contains(planJSON, []byte(`shed_mw"`)) || bytes.Contains(planJSON, []byte(`"reserve_short_mw"`)) ||
		bytes.Contains(planJSON, []byte(`"overload_mw"`))
	if !listed || json.Unmarshal(planJSON, &plan) != nil {
		return Shortages{}
	}
	if plan.ShedMW == nil {
		plan.ShedMW = plan.OwnShedMW
	}
	return Shortages{summarise(plan.ShedMW, fromPeriod), summarise(plan.ReserveShortMW, fromPeriod), summarise(plan.OverloadMW, fromPeriod)}
}

func summarise(seriesMW []float64, fromPeriod uint32) *pb.Shortage {
	shortage := &pb.Shortage{}
	for period, mw := range seriesMW {
		if uint32(period) >= fromPeriod && mw > negligibleShortageMW {
			shortage.Periods, shortage.PeakMw = append(shortage.Periods, uint32(period)), max(shortage.PeakMw, mw)
		}
	}
	if shortage.Periods == nil {
		return nil
	}
	return shortage
}

// VersionShortages reads the shortages of the area's plan for a version, from its run's first open period on.
func VersionShortages(ctx context.Context, area participant.Area, version uint64) (Shortages, error) {
	plan, err := ReadPlan(ctx, area, "", &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}})
	if errors.Is(err, publish.ErrNotFound) {
		return Shortages{}, nil // The area had no part in that version.
	} else if err != nil {
		return Shortages{}, err
	}
	sources, err := area.Sources(ctx, version, "")
	if err != nil && !errors.Is(err, publish.ErrNotFound) {
		return Shortages{}, err
	}
	return shortagesOf(plan.Json, sources.GetBrief().GetFromPeriod()), nil
}

// unrecordedError says that a plan's shortages must be recorded before the area promises to follow it.
type unrecordedError struct{ Shortages }

func (unrecordedError) Error() string { return "the plan's shortages have yet to be recorded" }

// recordShortages puts them into the run's entry in the list of answered runs, and into the log.
func (l *Leader) recordShortages(r *run, b *branch) {
	entry := proto.CloneOf(r.answered)
	entry.Shed, entry.ReserveShort, entry.Overload = b.unrecorded.Shed, b.unrecorded.ReserveShort, b.unrecorded.Overload
	warn := func(message string, shortage *pb.Shortage) {
		if shortage != nil {
			l.Log.Warn(message, "run", entry.Run, "what_if", entry.WhatIf, "periods", shortage.Periods, "peak_mw", shortage.PeakMw)
		}
	}
	l.effect(r, &r.writing, func(ctx context.Context) (func(), error) {
		saved, err := l.Area.Store.Write(ctx, store.Change{
			If: []store.Condition{participant.Joined(r.id)}, Put: []store.Entry{acceptance.Entry(entry)},
		})
		if err == nil && !saved {
			err = publish.ErrRunOver
		}
		return func() {
			r.answered, b.unrecorded = entry, nil
			warn("the area's plan sheds load", entry.Shed)
			warn("the area's plan is short of reserve", entry.ReserveShort)
			warn("the area's plan overloads lines", entry.Overload)
		}, err
	})
}
