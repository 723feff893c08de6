package method

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"
	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A held area keeps its plan of the base version, because its solver is down. The limits of its ties
// allow one flow each, so its answer to any task is known and it is never called. To the stages it is
// an area like any other. The gap then compares only the schedules that have those flows.

func (r *Run) isHeld(area int) bool { return slices.Contains(r.HeldAreas, r.Names[area]) }

// setHeldPaces counts a held area as quick as the quickest. It is then not taken for a slow one, as it may
// have been before, and the others stay as slow or as quick as they were beside it.
func (r *Run) setHeldPaces() {
	quickest := slices.MinFunc(r.Budget.Paces, func(p, q pace) int { return cmp.Compare(p.Last, q.Last) })
	for _, name := range r.HeldAreas {
		p := &r.Budget.Paces[slices.Index(r.Names, name)]
		*p = pace{Last: quickest.Last, Counted: quickest.Counted, Held: p.usual()}
	}
}

// answerForHeldAreas closes their calls in a round that has just been opened.
func (b *branch) answerForHeldAreas() {
	for _, a := range b.Market.Areas {
		if open := b.Calls[a.Index]; open != nil && b.run.isHeld(a.Index) {
			delete(b.Calls, a.Index)
			// Any multipliers fit exports that cannot change, so they stay as they are.
			exportsMW := b.run.withHeldFlows(a, make([]float64, len(a.Ends)*b.run.Coupling.Periods))
			multipliers := make([]float64, len(exportsMW))
			copy(multipliers, a.Curve.Multipliers.Flatten())
			copy(exportsMW[a.Ties*b.run.Coupling.Periods:], b.run.HeldLoops[a.Index].negotiatedMW())
			switch task := open.Task.task; {
			case task.GetCheck() != nil:
				a.Lines.Overloaded = b.run.mayOverload(a, task.GetCheck(), table.Unflatten(exportsMW, len(a.Ends), b.run.Coupling.Periods))
			case task.GetCertify() != nil:
				b.Certificate.ExcessMW += floats.Dot(task.GetCertify().Direction, floats.SubTo(exportsMW, exportsMW, task.GetCertify().TargetsMw))
			default:
				a.Residual = 0
				b.learn(a, task, &pb.Answer{
					Status: pb.Answer_STATUS_SOLVED, ExportsMw: exportsMW, RelaxedExportsMw: exportsMW, Multipliers: multipliers, Bounded: true,
				})
			}
		}
	}
}

// atHeldFlows takes a neighbour's answer to have the published flows on its ties to held areas. It has
// in fact those of its own last plan, which may differ within the tolerance. Its gateway checks that.
func (r *Run) atHeldFlows(a *area, answer *pb.Answer) *pb.Answer {
	if len(r.HeldAreas) == 0 || answer == nil {
		return answer
	}
	answer = proto.CloneOf(answer)
	answer.ExportsMw, answer.RelaxedExportsMw = r.withHeldFlows(a, answer.ExportsMw), r.withHeldFlows(a, answer.RelaxedExportsMw)
	return answer
}

// withHeldFlows overwrites the held ties' rows in a table of an area's exports, if it has the right size.
func (r *Run) withHeldFlows(a *area, exportsMW []float64) []float64 {
	periods := r.Coupling.Periods
	for i, end := range a.Ends[:a.Ties] {
		tie := r.Coupling.Ties[end.Tie]
		if len(exportsMW) == len(a.Ends)*periods && (r.isHeld(tie.Sides[0].Area) || r.isHeld(tie.Sides[1].Area)) {
			for t, mw := range tie.HighMW {
				exportsMW[i*periods+t] = end.Sign * mw
			}
		}
	}
	return exportsMW
}

// SettleForBest ends the run on the best agreement that it has, and reports whether it had one. An area
// whose solver goes down after that need not be held, since its gateway has the plan that it confirmed.
func (r *Run) SettleForBest() bool {
	if r.OwesSteps() || !r.hasAgreed() {
		return false
	}
	stopAll(r.Branches)
	r.Branches, r.Failure = nil, nil
	return true
}
