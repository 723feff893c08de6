package absence

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// ConfirmedEarlier is what a run can take over from the area's standing vote without a worker. It is the only way to
// those plans, for a hold as for a new vote.
type ConfirmedEarlier struct {
	Standing Standing
	// Files are the run's own, and departed is its record under AdoptedKey.
	Files    *records.Inputs
	departed *records.StandingPlan
	// Plans were confirmed on those files and these ties, continue the run's past, and are on its horizon. Otherwise they are
	// nil. isNew says that the area has made them since its last version.
	Plans *records.StandingPlan
	isNew bool
	// gap is why they cannot be published as they are.
	gap *frozen.Gap
	// hasOtherFiles says that the vote's own plans were confirmed on other files.
	hasOtherFiles bool
}

func ReadConfirmed(ctx context.Context, area participant.Area, brief *pb.Brief) (c *ConfirmedEarlier, err error) {
	c = &ConfirmedEarlier{}
	c.Standing, err = ReadStanding(ctx, area, store.One(participant.InputsKey(brief), &c.Files), store.One(AdoptedKey(brief), &c.departed))
	s, files := c.Standing, areafiles.FilesDigest(c.Files)
	if err != nil || s.Vote == nil || s.Own == nil || brief.BackToVersion != 0 || s.Vote.Version > brief.BaseVersion {
		return c, err
	}
	c.hasOtherFiles = !bytes.Equal(s.Own.Files, files)
	replan, plans, err := plansForFiles(ctx, area, s, files)
	onHorizon := publish.OnHorizon(plans, brief)
	if err != nil || onHorizon == nil || !bytes.Equal(plans.Files, files) || !onSameHours(c.Files, onHorizon.Brief, brief) {
		return c, err
	}
	vote, run := proto.CloneOf(plans.Vote), runOf(brief)
	vote.Revoked = s.Vote.Revoked
	confirmed := frozen.Confirmed{Version: brief.BaseVersion, Horizon: plans.Brief, Ties: plans.Brief.Ties, Flows: plans.Flows, Vote: vote}
	if !frozen.SameTies(confirmed.WithoutRemovedTies(run).Ties, brief.Ties) {
		return c, nil
	}
	if c.isNew = replan.GetNumber() != s.Replans.GetPublished(); c.isNew || c.departed != nil {
		if continues, err := c.continuesThePast(ctx, area, plans, brief); err != nil || !continues {
			return c, err
		}
	}
	c.Plans, c.gap = onHorizon, frozen.Covers(confirmed, run)
	return c, nil
}

// LeadsInto reports whether the periods that a run keeps were confirmed on its files, and its plan continues them without a step.
func (c *ConfirmedEarlier) LeadsInto(plan []byte) (bool, error) {
	if c.Plans == nil {
		return false, nil
	}
	measured, err := frozen.MeasuredAfter(plan, c.Plans.Vote.FromPeriod)
	return !measured, err
}

// plansForFiles returns the last plans that were made for some files, or else the vote's own, on the horizon in force.
func plansForFiles(ctx context.Context, area participant.Area, s Standing, files []byte) (*records.Replans_Replan, *records.StandingPlan, error) {
	replan := s.LastReplan(func(replan *records.Replans_Replan) bool {
		return replan.State == Planned && bytes.Equal(replan.Files, files)
	})
	plans, err := PlansOf(ctx, area, s, replan)
	return replan, publish.OnHorizon(plans, s.Last.Key), err
}

// continuesThePast reports whether some plans agree with the record, in all that a run keeps or drops.
func (c *ConfirmedEarlier) continuesThePast(ctx context.Context, area participant.Area, plans *records.StandingPlan, brief *pb.Brief) (bool, error) {
	followed, err := ContinuedPlan(ctx, area, brief, c.departed)
	if err != nil || followed == nil || c.departed != nil && c.departed.Brief.StartUnixMs != plans.Brief.StartUnixMs {
		return false, err
	}
	first, err := FirstDifference(plans.PlanGzip, followed, brief)
	return first >= min(frozen.ShiftBetween(plans.Brief, brief)+int(brief.FromPeriod), int(brief.Periods)), err
}

func runOf(brief *pb.Brief) frozen.Run {
	return frozen.Run{Horizon: brief, FromPeriod: int(brief.FromPeriod), Ties: brief.Ties, GoesBack: brief.BackToVersion != 0}
}
