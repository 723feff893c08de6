package method

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// A held area that loops pass through keeps its market flows as well as its exports, and the loop law binds the others to
// both. Nobody can ask it for them, so each agreement records all that the law and the area's own checks have rested on.
// See journal/frozen-loops.md.

// loopsFormat begins those records. Change it when a field changes its meaning.
const loopsFormat = "tieline loops 1\n"

// A loopRecord is what a meshed area has confirmed, from a period on.
type loopRecord struct {
	FromPeriod int
	// Ties names those that have market flows.
	Ties          []string
	Survey        survey
	Mesh          coupling.Mesh
	MarketFlowsMW table.Table
	// ApartMW is, by period, how far its plan is from the agreed flows and from these market flows, in all.
	ApartMW []float64
	// CheckedMW are the physical exports at which it has checked its lines, and MarginsMW what it then had to spare.
	CheckedMW table.Table
	MarginsMW []float64
	// AngleGaps are what its schedule has left of the loop law's tolerance. Round frozen ties nothing may be able to close them, so a run
	// negotiates as if the market flows were higher by EveningMW. Only the checks of physical flows know better.
	AngleGaps, EveningMW table.Table
}

func (r *Run) meshedTies(area int) []string {
	c := r.Coupling
	return table.Each(c.Meshes[area].Ends, func(i int) string { return c.Ties[c.Ends[area][i].Tie].Name })
}

// loopRecords returns the best agreement's, or nil if no area is meshed.
func (r *Run) loopRecords() []byte {
	c := r.Coupling
	if r.Best.ApartMW == nil {
		return nil
	}
	var records []namedLoopRecord
	flowsMW := r.withTrueMarketFlows(r.Best.FlowsMW)
	physicalMW := c.Physical(flowsMW)
	marginsMW := table.Row(c.Periods, func(t int) float64 { return 2*r.Best.ApartMW.Net(t) + validatorsMW })
	for area, name := range r.Names {
		record, isHeld := r.HeldLoops[area]
		if ties := r.meshedTies(area); len(ties) == 0 {
			continue
		} else if rows := c.Exports(area, physicalMW); !isHeld {
			record = loopRecord{
				Ties: ties, Survey: r.Surveys[area], ApartMW: r.Best.ApartMW[area], MarginsMW: marginsMW,
				CheckedMW: rows[:len(rows)-len(ties)], MarketFlowsMW: rows[len(rows)-len(ties):],
			}
		}
		record.FromPeriod, record.Mesh, record.AngleGaps, record.EveningMW = r.FromPeriod, c.Meshes[area], c.AngleGaps(area, flowsMW), nil
		records = append(records, namedLoopRecord{name, record})
	}
	return append([]byte(loopsFormat), encode(records)...)
}

// A namedLoopRecord takes the place of a map's entry, which gob would encode in a random order.
type namedLoopRecord struct {
	Area   string
	Record loopRecord
}

// apartMW has that field of the records for a market's plans, by area. It is nil in a grid without loops.
func (r *Run) apartMW(m *market, scheduleMW table.Table) table.Table {
	if !m.coupling.Meshed() {
		return nil
	}
	return table.Each(m.Areas, func(a *area) []float64 {
		if held, isHeld := r.HeldLoops[a.Index]; isHeld {
			return held.ApartMW
		}
		offMW := a.Latest.ExportsMW.Minus(m.coupling.Exports(a.Index, scheduleMW))
		return table.Row(m.coupling.Periods, func(t int) float64 { return floats.Norm(offMW.Column(t), 1) })
	})
}

// holdLoops describes the held areas by their records, or says why it cannot.
func (r *Run) holdLoops(problem Problem) *Failure {
	var records []namedLoopRecord
	if rest, known := bytes.CutPrefix(problem.Loops, []byte(loopsFormat)); known && len(problem.Held) > 0 && gob.NewDecoder(bytes.NewReader(rest)).Decode(&records) != nil {
		records = nil
	}
	r.HeldLoops = map[int]loopRecord{}
	for area, name := range r.Names {
		ties := r.meshedTies(area)
		if len(ties) == 0 || !slices.Contains(problem.Held, name) {
			continue
		}
		i := slices.IndexFunc(records, func(each namedLoopRecord) bool { return each.Area == name })
		if i < 0 {
			return r.cannotHold(area, "the market flows of %s are not on record, as after a restore or an upgrade")
		}
		was := records[i].Record
		later := r.FromPeriod - was.FromPeriod
		switch {
		case later < 0:
			return r.cannotHold(area, "the market flows of %s are on record only from period %d", was.FromPeriod)
		case !slices.Equal(ties, was.Ties) || len(was.CheckedMW) != len(r.Coupling.Ends[area])-len(ties) || len(was.ApartMW) != later+r.Coupling.Periods:
			return r.cannotHold(area, "the market flows of %s are on record for other ties or periods")
		}
		open := func(row []float64) []float64 { return row[later:] }
		was.Mesh, was.ApartMW, was.MarginsMW = was.Mesh.From(later), open(was.ApartMW), open(was.MarginsMW)
		was.MarketFlowsMW, was.CheckedMW, was.AngleGaps = table.Each(was.MarketFlowsMW, open), table.Each(was.CheckedMW, open), table.Each(was.AngleGaps, open)
		r.Coupling.Freeze(area, was.Mesh)
		was.Mesh.Equivalents = nil // The coupling has them.
		r.HeldLoops[area] = was
	}
	return nil
}

func (r *Run) cannotHold(area int, format string, args ...any) *Failure {
	reason := fmt.Sprintf(format, append([]any{r.Names[area]}, args...)...)
	return &Failure{pb.Run_REFUSAL_NO_AGREEMENT, reason, []string{r.Names[area]}}
}

// heldSurveys has what the held areas said when they last could.
func (r *Run) heldSurveys() map[int]survey {
	heard := map[int]survey{}
	for area, held := range r.HeldLoops {
		heard[area] = held.Survey
	}
	return heard
}

// fitHeldLoops is for when all meshes are known. It fails a run in which a held area's losses would have other effects than those that it has checked.
func (r *Run) fitHeldLoops() *Failure {
	for _, area := range slices.Sorted(maps.Keys(r.HeldLoops)) {
		held := r.HeldLoops[area]
		held.EveningMW = r.Coupling.Evening(area, held.AngleGaps)
		r.HeldLoops[area] = held
		if was := held.Mesh.Outside; was != nil {
			if t := was.FirstDifference(r.Coupling.Meshes[area].Outside); t >= 0 {
				return r.cannotHold(area, "the outside equivalent of %s has changed in period %d since it checked its contingencies", r.FromPeriod+t)
			}
		}
	}
	return nil
}

// negotiatedMW has the market flows with which the area answers, flattened.
func (held loopRecord) negotiatedMW() []float64 {
	mw := held.MarketFlowsMW.Flatten()
	for i, evening := range held.EveningMW.Flatten() {
		mw[i] += evening
	}
	return mw
}

// withTrueMarketFlows returns a schedule with those that the held areas have confirmed.
func (r *Run) withTrueMarketFlows(scheduleMW table.Table) table.Table {
	scheduleMW = slices.Clone(scheduleMW)
	for area, held := range r.HeldLoops {
		ends := r.Coupling.Ends[area]
		for i, end := range ends[len(ends)-len(held.Ties):] {
			scheduleMW[end.Tie] = held.MarketFlowsMW[i]
		}
	}
	return scheduleMW
}

// heldApartMW is the part of a period's distance between plans and schedule that the held areas' answers do not show.
func (r *Run) heldApartMW(t int) (mw float64) {
	for area := range r.Names {
		if held, isHeld := r.HeldLoops[area]; isHeld {
			mw += held.ApartMW[t]
		}
	}
	return mw
}

// mayOverload answers a CheckTask for a held area, and for its ties' limits too. Its branches have the least tolerance to spare at the
// scheduled flows, the margins of its last check at the flows of that, and so a mean of the two at any flows between. A circulation
// adds to a branch at most what it brings into the area, and after a loss as much again.
func (r *Run) mayOverload(a *area, task *pb.CheckTask, scheduledMW table.Table) []bool {
	const steps, roundingMW = 10, 0.005
	was, share := r.HeldLoops[a.Index], 0.5
	if was.Mesh.Outside != nil {
		share = 1
	}
	physicalMW, overloaded := table.Unflatten(task.ExportsMw, a.Ties, r.Coupling.Periods), make([]bool, len(task.MarginsMw))
	for t, marginMW := range task.MarginsMw {
		overloaded[t] = true
		for step := range steps + 1 {
			between := func(from, to float64) float64 { return from + (to-from)*float64(step)/steps }
			offMW := table.Row(a.Ties, func(i int) float64 { return physicalMW[i][t] - between(scheduledMW[i][t], was.CheckedMW[i][t]) })
			if share*floats.Norm(offMW, 1)+marginMW <= between(overloadMW, was.MarginsMW[t]+roundingMW) {
				overloaded[t] = false
			}
		}
	}
	return overloaded
}

// isOfHeldLoop reports whether that check takes the place of a tie's own, whose limits in this run are only its frozen flows.
func (m *market) isOfHeldLoop(tie coupling.Tie) bool {
	return m.coupling.Meshes[tie.Sides[0].Area].Frozen || m.coupling.Meshes[tie.Sides[1].Area].Frozen
}
