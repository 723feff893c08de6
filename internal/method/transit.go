package method

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// A slow area's plan settles its net export. But unless its network is congested, it does not care how that is
// divided among its ties, and its plan may divide it in a way that its neighbours' networks cannot take. So between
// its calls the others may pass power through it: in on one tie, and out on another. That is called a transit. It
// leaves the area's dispatch as it is, so the area needs no solver to validate it, and can do so in every round.

// passesTransit reports whether a slow area has a valid plan, and has so far been indifferent between all its ties in a period.
func (m *market) passesTransit(a *area, t int) bool {
	if !a.StandIn || a.Plan == nil || a.IntegerOnly || a.meshed() || a.Ties < 2 {
		return false
	}
	return (a.Confirmed || !a.Pinned && a.Plan.Confirmed) && a.hasOnePrice(t) &&
		!slices.ContainsFunc(a.Ends, func(end coupling.End) bool { return m.coupling.Ties[end.Tie].LossFactor > 0 })
}

func (a *area) plannedMW() table.Table {
	if a.Pinned {
		return a.Latest.ExportsMW
	}
	return a.Plan.ExportsMW
}

// transitTask returns nil unless the targets ask the area for a new transit.
func (m *market) transitTask(a *area) *pb.Task {
	for t := range m.coupling.Periods {
		if m.passesTransit(a, t) && splitDiffers(a.plannedMW(), a.Terms.ExportsMW, t) {
			targetsMW := splice(func(t int) bool { return m.passesTransit(a, t) }, a.Terms.ExportsMW, a.plannedMW())
			return &pb.Task{Kind: &pb.Task_Transit{Transit: &pb.TransitTask{TargetsMw: targetsMW.Flatten()}}}
		}
	}
	return nil
}

// dividedLikeTargets keeps the net of some exports. Where the area passes transits, all its ties are equally far off target.
func (m *market) dividedLikeTargets(a *area, exportsMW table.Table) table.Table {
	return splice(func(t int) bool { return m.passesTransit(a, t) }, a.withNetOf(a.Terms.ExportsMW, exportsMW.Net), exportsMW)
}

// nearlyVertical is a slope that holds a pinned area's net export, since all the others give way more readily.
// The clearing over ramps converges badly with any steeper one.
func (m *market) nearlyVertical(t int) (slope float64) {
	const factor = 30
	for _, a := range m.Areas {
		slope = max(slope, factor*(a.Penalty.Net[t]+a.Penalty.Split[t]))
	}
	return slope
}

// learnTransit takes in the area's new plan. Its supply curve moves along with that, as a quick area's would.
func (m *market) learnTransit(a *area, task *pb.TransitTask, answer *pb.Answer) {
	if answer.GetStatus() != pb.Answer_STATUS_SOLVED {
		a.stopTransits(func(int) bool { return true })
		return
	}
	askedMW, wasMW := table.Unflatten(task.GetTargetsMw(), a.Ties, m.coupling.Periods), a.plannedMW()
	exportsMW := table.Unflatten(answer.GetExportsMw(), a.Ties, m.coupling.Periods)
	a.stopTransits(func(t int) bool { return splitDiffers(exportsMW, askedMW, t) })
	if a.State, a.Residual = answer.GetState(), answer.GetResidual(); a.Pinned {
		a.Latest.ExportsMW = exportsMW
		return
	}
	moved := *a.Plan
	moved.ExportsMW, moved.Residual, moved.State, moved.BoundState, a.Plan = exportsMW, a.Residual, a.State, a.State, &moved
	for _, p := range []*point{&a.Curve, &a.Latest} {
		p.ExportsMW = m.dividedLikeTargets(a, p.ExportsMW.Map(func(i, t int) float64 { return p.ExportsMW[i][t] + exportsMW[i][t] - wasMW[i][t] }))
	}
}

// stopTransits takes the area to be congested in some periods.
func (a *area) stopTransits(in func(t int) bool) {
	a.Congested = slices.Clone(a.Congested)
	for t, was := range a.Congested {
		a.Congested[t] = was || in(t)
	}
}

// splitDiffers reports whether it takes a transit to get from some exports to others in a period.
func splitDiffers(fromMW, toMW table.Table, t int) bool {
	risesMW, fallsMW := 0.0, 0.0
	for i := range fromMW {
		risesMW, fallsMW = risesMW+max(toMW[i][t]-fromMW[i][t], 0), fallsMW+max(fromMW[i][t]-toMW[i][t], 0)
	}
	return min(risesMW, fallsMW) > toleratedMW
}
