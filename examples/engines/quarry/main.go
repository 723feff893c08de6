// Quarry is an engine in Go, for an area with one diesel plant. Tieline runs it as
//
//	quarry plan|check REQUEST ANSWER
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
)

type table = map[string][]float64

type step struct {
	MW, Price float64
	tie       string
}

type request struct {
	File struct {
		DemandMW []float64 `json:"demand_mw"`
		Diesel   struct {
			MinMW   float64 `json:"min_mw"`
			MaxMW   float64 `json:"max_mw"`
			PerMWh  float64 `json:"per_mwh"`
			PerHour float64 `json:"per_hour"`
		}
	}
	Periods    int
	FromPeriod int     `json:"from_period"`
	Hours      float64 `json:"period_hours"`
	Bids       map[string][]struct {
		MinMW        float64 `json:"min_mw"`
		Above, Below []step
	}
	ExportsMW table `json:"exports_mw"`
	Plan      table
}

// dispatch sells to the highest bids of one period, with the plant on (1) or off (0). Its profit is
// minus infinity if that cannot be done within the bids' limits.
func (r request) dispatch(t int, on float64) (exportsMW map[string]float64, mw, profit float64) {
	plant, steps := r.File.Diesel, []step{}
	exportsMW, mw = map[string]float64{}, r.File.DemandMW[r.FromPeriod+t]
	for tie, bids := range r.Bids { // From min_mw upward, every step is a sale.
		exportsMW[tie], mw = bids[t].MinMW, mw+bids[t].MinMW
		for _, s := range slices.Concat(bids[t].Below, bids[t].Above) {
			steps = append(steps, step{s.MW, s.Price, tie})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(b.Price, a.Price) })
	for _, s := range steps {
		wantedMW := on * plant.MinMW
		if s.Price > plant.PerMWh*r.Hours {
			wantedMW = on * plant.MaxMW
		}
		soldMW := min(max(wantedMW-mw, 0), s.MW)
		exportsMW[s.tie], mw, profit = exportsMW[s.tie]+soldMW, mw+soldMW, profit+soldMW*s.Price
	}
	if mw < on*plant.MinMW-1e-6 || mw > on*plant.MaxMW+1e-6 {
		return nil, 0, math.Inf(-1)
	}
	return exportsMW, mw, profit - r.Hours*(plant.PerMWh*mw+plant.PerHour*on)
}

func (r request) plan() any {
	exportsMW, plan := table{}, table{}
	for t := range r.Periods {
		on := 1.0
		chosenMW, mw, profit := r.dispatch(t, on)
		if offMW, _, offProfit := r.dispatch(t, 0); offProfit > profit {
			chosenMW, mw, on = offMW, 0, 0
		}
		if chosenMW == nil {
			return map[string]bool{"infeasible": true}
		}
		plan["on"], plan["mw"] = append(plan["on"], on), append(plan["mw"], mw)
		for tie, exportMW := range chosenMW {
			exportsMW[tie] = append(exportsMW[tie], exportMW)
		}
	}
	return map[string]any{"exports_mw": exportsMW, "plan": plan, "timed_out": false}
}

// check shares no code with plan, so that a mistake there cannot hide here.
func (r request) check() any {
	plant, violations, cost := r.File.Diesel, []string{}, 0.0
	for t := range r.Periods {
		on, mw, neededMW := r.Plan["on"][t], r.Plan["mw"][t], r.File.DemandMW[r.FromPeriod+t]
		for _, exportMW := range r.ExportsMW {
			neededMW += exportMW[t]
		}
		if offMW := max(math.Abs(mw-neededMW), on*plant.MinMW-mw, mw-on*plant.MaxMW); offMW > 0.005 {
			violations = append(violations, fmt.Sprintf("the plant is %.3f MW off in open period %d", offMW, t))
		}
		cost += r.Hours * (plant.PerMWh*mw + plant.PerHour*on)
	}
	return map[string]any{"violations": violations, "cost": cost}
}

func main() {
	var r request
	text, err := os.ReadFile(os.Args[2])
	if err = cmp.Or(err, json.Unmarshal(text, &r)); err != nil {
		log.Fatal(err)
	}
	verbs := map[string]func() any{"plan": r.plan, "check": r.check}
	text, err = json.Marshal(verbs[os.Args[1]]())
	if err = cmp.Or(err, os.WriteFile(os.Args[3], text, 0o600)); err != nil {
		log.Fatal(err)
	}
}
