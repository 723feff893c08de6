package areafiles

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// Adopted reads the plans that the operator has put in the place of the area's last version's, or nil.
type Adopted func(ctx context.Context, version uint64) (*records.StandingPlan, error)

type adoptedKey struct{}

// WithAdopted tells a load how to read them. Package absence has them, and is built on this one.
func WithAdopted(ctx context.Context, read Adopted) context.Context {
	return context.WithValue(ctx, adoptedKey{}, read)
}

// plansInForce returns the plan over the horizon in force, and then that over the next one if a tail has been adopted.
// It leaves out one that no run could continue either.
func plansInForce(ctx context.Context, s store.Store, now present) (plans []plannedUnits, err error) {
	var inForce *records.StandingPlan
	if read, ok := ctx.Value(adoptedKey{}).(Adopted); ok {
		inForce, err = read(ctx, now.version)
	}
	if err == nil && inForce.GetBrief().GetStartUnixMs() != now.StartUnixMS() {
		inForce = &records.StandingPlan{}
		_, inForce.PlanGzip, err = participant.Area{Store: s}.Plan(ctx, now.version)
	}
	if err != nil && !errors.Is(err, publish.ErrNotFound) {
		return nil, err
	}
	for i, planGzip := range [][]byte{inForce.GetPlanGzip(), inForce.GetRolledPlanGzip()} {
		plan := plannedUnits{horizon: now.Horizon}
		plan.horizon.Start = now.startOf(i * publish.RollOf(inForce))
		if text, _, err := frozen.AsFollowed(planGzip); err == nil && json.Unmarshal(text, &plan) == nil {
			plans = append(plans, plan)
		}
	}
	return plans, nil
}

// plannedUnits is what a plan says of the units, in either format.
type plannedUnits struct {
	horizon publish.Horizon
	Thermal map[string]struct{ On, MW []float64 }
	Series  map[string][]float64
	Initial struct {
		Carried bool
		Thermal map[string]unitState
		Series  map[string][]float64
		// Units has the states from which runs began, where those were not as planned.
		Units map[string]struct{ Openings map[int]unitState } `json:"x-units"`
	}
}

// before reports false if the plan does not have the unit's state as that period begins.
func (p plannedUnits) before(name string, period int) (state unitState, known bool) {
	state, known = p.Initial.Thermal[name]
	on, mw := p.Thermal[name].On, p.Thermal[name].MW
	earlier := 0
	if output := "generators/" + name + "/p"; p.Series[output] != nil {
		status := "generators/" + name + "/status"
		on, mw = slices.Concat(p.Initial.Series[status], p.Series[status]), slices.Concat(p.Initial.Series[output], p.Series[output])
		earlier = len(p.Initial.Series[output])
	}
	openings := p.Initial.Units[name].Openings
	if opening, corrected := openings[period]; corrected {
		return opening, opening.MW != nil
	}
	for t := range min(earlier+period, len(mw)) {
		if opening, corrected := openings[t-earlier]; corrected {
			state, known = opening, true
		}
		isOn := len(on) != len(mw) || on[t] > 0.5
		switch {
		case known && isOn != state.On:
			state.Periods = 1
		case known && state.Periods >= 0:
			state.Periods++
		default:
			state.Periods = -1
		}
		state.On, state.MW, known = isOn, &mw[t], true
	}
	return state, known && state.MW != nil
}

// periodsAt lists the boundaries of its horizon at which a file begins: at its start, or without one at any midnight.
func (p plannedUnits) periodsAt(start time.Time) (periods []int) {
	for period := range p.horizon.Periods + 1 {
		if at := p.startOf(period); at.Equal(start) || start.IsZero() && timeText(at) == midnight(at) {
			periods = append(periods, period)
		}
	}
	return periods
}

func (p plannedUnits) startOf(period int) time.Time {
	return p.horizon.Start.Add(time.Duration(period) * p.horizon.Period)
}
