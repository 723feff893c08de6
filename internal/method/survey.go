package method

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// surveying comes first in a run whose ties have reactances. Each area that a loop may pass through tells
// the reactances between its own ties. That takes no solver, so even a slow area is waited for.
type surveying struct{}

func needsSurvey(b *branch) bool { return b.run.Coupling.Meshed() && !b.run.Surveyed }

func startSurveying(*branch) stage { return &surveying{} }

func (*surveying) name() stageName { return surveyStage }

func (*surveying) step(b *branch) event {
	r, m := b.run, b.Market
	if b.StageRounds == 0 {
		b.ask(func(a *area) *pb.Task {
			if !a.meshed() {
				return nil
			}
			return &pb.Task{Kind: &pb.Task_Survey{Survey: &pb.SurveyTask{}}}
		})
		return pending
	}
	if r.Surveyed = true; r.Base.Warm {
		m.clear()
	}
	if r.Base.FlowsMW != nil { // A version has no market flows, so today's stand in until the areas have answered.
		r.Base.FlowsMW = slices.Concat(r.Base.FlowsMW, m.FlowsMW[len(r.Base.FlowsMW):])
	}
	return started
}

func (*surveying) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	a.State = 0
	if name := b.run.Names[a.Index]; b.run.Coupling.Describe(a.Index, answer.GetThevenin()) != nil {
		b.run.Failure = &Failure{pb.Run_REFUSAL_BAD_INPUT, "the reactances of " + name + " cancel, so no power flow exists", []string{name}}
	}
}

// meshed reports whether the area has rows of market flows, after those of its ties.
func (a *area) meshed() bool { return a.Ties < len(a.Ends) }
