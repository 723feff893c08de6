package areafiles

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// A new file's initial conditions may be the plant's real state, or a template's leftovers. Only its operator knows which,
// so a file that contradicts the plan in force has to say.
const initialStateField = "initial_state"

// unitState is how a unit stands as a period begins.
type unitState struct {
	On      bool
	Periods int      // for how long it has been on, or off. A plan may not know, and then has -1.
	MW      *float64 // A PyPSA network need not say.
}

// initialState is a unit's in a file, with the limits that decide which differences matter.
type initialState struct {
	unitState
	maximumMW    float64
	leastPeriods int
}

// flag reads 0, 1, false or true.
type flag bool

func (f *flag) UnmarshalJSON(text []byte) error {
	*f = string(text) == "true" || text[0] == '1'
	return nil
}

// initialStates returns those of a file's thermal units, or of a PyPSA network's generators that have any.
func initialStates(file document) map[string]initialState {
	var thermal map[string]struct {
		On        flag    `json:"unit_on_t0"`
		MW        float64 `json:"power_output_t0"`
		Up        float64 `json:"time_up_t0"`
		Down      float64 `json:"time_down_t0"`
		MaximumMW float64 `json:"power_output_maximum"`
		LeastUp   float64 `json:"time_up_minimum"`
		LeastDown float64 `json:"time_down_minimum"`
	}
	var generators map[string]struct {
		Committable flag
		MW          *float64 `json:"p_init"`
		Up          *float64 `json:"up_time_before"`
		Down        float64  `json:"down_time_before"`
		MaximumMW   float64  `json:"p_nom"`
		LeastUp     float64  `json:"min_up_time"`
		LeastDown   float64  `json:"min_down_time"`
	}
	_, _ = json.Unmarshal(file["thermal_generators"], &thermal), json.Unmarshal(file["generators"], &generators)
	on := func(mw *float64, periods, least, maximumMW float64) initialState {
		return initialState{unitState{true, int(periods), mw}, maximumMW, int(least)}
	}
	off := func(periods, least, maximumMW float64) initialState {
		return initialState{unitState{false, int(periods), new(float64)}, maximumMW, int(least)}
	}
	const forEver = 1_000_000
	all := map[string]initialState{}
	for name, u := range thermal {
		if all[name] = off(u.Down, u.LeastDown, u.MaximumMW); u.On {
			all[name] = on(&u.MW, u.Up, u.LeastUp, u.MaximumMW)
		}
	}
	for name, g := range generators {
		switch {
		case !bool(g.Committable) && g.MW == nil:
		case !bool(g.Committable):
			all[name] = on(g.MW, forEver, 0, g.MaximumMW)
		case g.Down > 0:
			all[name] = off(g.Down, g.LeastDown, g.MaximumMW)
		case g.Up == nil:
			all[name] = on(g.MW, 1, g.LeastUp, g.MaximumMW)
		case *g.Up > 0:
			all[name] = on(g.MW, *g.Up, g.LeastUp, g.MaximumMW)
		default:
			all[name] = off(forEver, g.LeastDown, g.MaximumMW)
		}
	}
	return all
}

// measuredAt writes it as a measurement. The gateway does not know a period's length, so it counts periods in place of `since`.
func (u unitState) measuredAt(at any) map[string]any {
	measured := map[string]any{"at": at, "on": u.On, "periods": float64(u.Periods), "mw": nil}
	if u.MW != nil {
		measured["mw"] = *u.MW
	}
	return measured
}

func (u unitState) String() string {
	text := "off"
	if u.On {
		text = "on"
	}
	if u.On && u.MW != nil {
		text += fmt.Sprintf(" at %.6g MW", *u.MW)
	}
	if u.Periods >= 0 {
		text += fmt.Sprintf(" for %d periods", u.Periods)
	}
	return text
}

func (u initialState) contradicts(planned unitState) bool {
	return u.On != planned.On ||
		u.MW != nil && math.Abs(*u.MW-*planned.MW) > meterError*u.maximumMW ||
		planned.Periods >= 0 && min(u.Periods, u.leastPeriods) != min(planned.Periods, u.leastPeriods)
}

// checkInitialState is for a file that changes some units' initial conditions. It is rejected if they contradict the plan in
// force, and it does not say what they are. Without times each run from period 0 takes them as they stand, and so does a run
// whose file begins after that plan.
func checkInitialState(ctx context.Context, s store.Store, now present, path string, old, next document) error {
	if !now.Timed() || !next.takesOutages() {
		return nil
	}
	start, meaning := timeOf(next.text("start")), next.text(initialStateField)
	before, after := initialStates(old), initialStates(next)
	// Without that word, a run from the first horizon's beginning takes the conditions that it had been told to pass over.
	wasPassedOver := old.text(initialStateField) == "planned" && meaning == ""
	isUnchanged := func(name string, state initialState) bool {
		return reflect.DeepEqual(before[name].unitState, state.unitState)
	}
	maps.DeleteFunc(after, func(name string, state initialState) bool {
		_, existed := before[name]
		return !existed || isUnchanged(name, state) && !wasPassedOver
	})
	if meaning == "measured" && start.IsZero() && (len(after) > 0 || old.text(initialStateField) != meaning) {
		return machine.InputErrorf(`%s: initial_state: "measured" needs the file's "start", which says when that was`, path)
	} else if meaning == "measured" || meaning == "planned" || len(after) == 0 {
		return nil
	}
	plans, err := plansInForce(ctx, s, now)
	if err != nil || len(plans) == 0 {
		return err
	}
	plan := plans[0]
	if plan.Initial.Carried {
		maps.DeleteFunc(after, isUnchanged)
	}
	if len(plan.periodsAt(start)) == 0 {
		plan = plans[len(plans)-1]
	}
	periods := plan.periodsAt(start)
	for _, name := range slices.Sorted(maps.Keys(after)) {
		var conflicts []string
		for _, period := range periods {
			planned, known := plan.before(name, period)
			if !known && period == 0 { // The plan began as the file before had it.
				planned, known = before[name].unitState, before[name].MW != nil
			}
			if known && after[name].contradicts(planned) {
				conflicts = append(conflicts, fmt.Sprintf("%s at %s", planned, timeText(plan.startOf(period))))
			}
		}
		if len(conflicts) > 0 && len(conflicts) == len(periods) {
			return machine.InputErrorf(`%s: initial_state: is missing. The file now begins with %s %s, but the plan in force has it %s. `+
				`Add "initial_state": "measured" if the file has the real state, or "initial_state": "planned" to continue the plan`,
				path, name, after[name].unitState, conflicts[len(conflicts)-1])
		}
	}
	return nil
}
