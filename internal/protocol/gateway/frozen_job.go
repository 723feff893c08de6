package gateway

import (
	"cmp"
	"fmt"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
)

// A frozenJob asks for a plan at flows that cannot change.
type frozenJob struct {
	*pb.Job
	frozenOutcome
}

// A frozenOutcome has either a plan or a failure. The plans are gzipped, and FinishJobRequest says what they are.
type frozenOutcome struct {
	plan, prepared, eve []byte
	failure             string
}

func (j *frozenJob) isOpen() bool { return j != nil && j.plan == nil && j.failure == "" }

// finish takes a plan only if the validator has accepted it, and it has the flows that were asked for.
func (j *frozenJob) finish(result *pb.FinishJobRequest) {
	switch {
	case result.GetAnswer().GetStatus() != pb.Answer_STATUS_SOLVED:
		j.failure = fmt.Sprintf("%.2000s", cmp.Or(strings.ToValidUTF8(result.Failure, ""), "no plan was found"))
		if result.Answer.GetStatus() == pb.Answer_STATUS_NOT_CONFIRMED {
			j.failure = unmet + j.failure
		}
	case !publish.Carries(j.Frozen.Brief, result.PlanJson, j.Frozen.Flows):
		j.failure = "the plan that was found has other flows"
	default:
		j.take(result)
	}
}

func (o *frozenOutcome) take(result *pb.FinishJobRequest) {
	room := mostOfferBytes / 2
	if len(result.PreparedPlanJson) > 0 {
		o.prepared = gzipped.CompressPlan(result.PreparedPlanJson)
	}
	if o.plan = gzipped.CompressPlan(result.PlanJson); max(len(o.plan), len(o.prepared)) > room {
		*o = frozenOutcome{failure: "the plan is too large to store"}
	} else if eve := gzipped.CompressPlan(result.EvePlanJson); len(result.EvePlanJson) > 0 && len(o.plan)+len(eve) <= room {
		o.eve = eve
	}
}

// addTo gives a tail to the plans that it continues, whose vote already names the roll.
func (o frozenOutcome) addTo(plans *records.StandingPlan) {
	if plans.RolledPlanGzip, plans.EvePlanGzip = o.plan, o.eve; o.eve != nil {
		frozen.CoverEve(plans.Vote, plans.Brief)
	}
}

func frozenTask(standing *records.StandingPlan, shift, from int, basePlan, hint []byte) (task *pb.FrozenTask, err error) {
	task = publish.FrozenTask(standing, shift, from)
	if task.BasePlanJson, err = gzipped.Decompress(basePlan); err == nil {
		task.HintPlanJson, err = gzipped.Decompress(hint)
	}
	return task, err
}

// firstDeparture is the first period of a horizon and its tail in which some plans differ from others, or else their end.
func firstDeparture(plans, from *records.StandingPlan) int {
	periods := int(plans.Brief.Periods)
	first, err := absence.FirstDifference(plans.PlanGzip, from.PlanGzip, plans.Brief)
	if err == nil && first == periods && plans.RolledPlanGzip != nil && from.RolledPlanGzip != nil {
		first, err = absence.FirstDifference(plans.RolledPlanGzip, from.RolledPlanGzip, plans.Brief)
		first = max(first+publish.RollOf(plans), periods)
	}
	if err != nil {
		return 0
	}
	return first
}
