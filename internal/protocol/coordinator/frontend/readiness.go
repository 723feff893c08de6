package frontend

import (
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/timetable"
)

// Readiness is the one answer to "will the next runs work?", while it is being worked out.
type Readiness struct {
	*pb.GetReadinessResponse
	// Grid is the next run's. It is nil if no run could start.
	Grid *pb.Grid
}

// Readiness drafts a run now, the next slot's and the next day-ahead slot's, and stores none. AddVerdicts completes it.
func (d Frontend) Readiness(ctx context.Context) (r Readiness, err error) {
	r.GetReadinessResponse = &pb.GetReadinessResponse{}
	if r.Grid, err = d.NextGrid(ctx); err != nil {
		return r, err
	}
	r.KeptVersion = r.Grid.GetKeptVersion()
	read, err := d.Ledger.Timetable(ctx)
	if err != nil {
		return r, err
	}
	rules := read.GetTimetable()
	var run *pb.Run
	if run, r.UnfitVotes, err = d.tryNextRun(ctx, r.Grid); errors.Is(err, errEnded) {
		if rules == nil {
			r.add(pb.Obstacle_CAUSE_ENDED, nil, "", err.Error())
		}
	} else if err := r.addDraft(&pb.UpcomingRun{}, run, err); err != nil {
		return r, err
	}
	if rules == nil {
		return r, nil
	}
	latest, err := d.Ledger.LatestBase(ctx)
	if err != nil {
		return r, err
	}
	for _, slot := range timetable.From(rules).Upcoming(read.Followed.AsTime()) {
		upcoming := &pb.UpcomingRun{Kind: pb.UpcomingRun_Kind(slot.Kind), OpensUnixMs: slot.Opens.AsTime().UnixMilli()}
		work, err := d.pretending().draftSlot(ctx, rules, slot, slot.Opens.AsTime())
		if run = nil; err == nil {
			run = work.Run
			// Whatever else the leader checks depends on the versions that will come before the slot.
			if _, refusal := gridOfDraft(work, latest); errors.Is(refusal, gridrules.ErrBeyondRamp) {
				err = machine.InputErrorf("%w", refusal)
			}
		}
		if err := r.addDraft(upcoming, run, err); err != nil {
			return r, err
		}
	}
	return r, nil
}

// addDraft notes a run, or why it was rejected. It returns any other error.
func (r Readiness) addDraft(upcoming *pb.UpcomingRun, run *pb.Run, err error) error {
	if errors.As(err, &machine.InputError{}) {
		r.add(pb.Obstacle_CAUSE_REJECTED, upcoming, "", err.Error())
		return nil
	}
	if run != nil {
		upcoming.StartUnixMs, upcoming.FromPeriod = run.Start.AsTime().UnixMilli(), run.Request.FromPeriod
		r.Runs = append(r.Runs, upcoming)
	}
	return err
}

// add leaves out a slot's obstacle if an earlier run has the same.
func (r Readiness) add(cause pb.Obstacle_Cause, run *pb.UpcomingRun, area, reason string) {
	if !slices.ContainsFunc(r.Findings, func(f *pb.Finding) bool { return f.Reason == reason }) {
		r.Findings = append(r.Findings, &pb.Finding{Obstacle: &pb.Obstacle{Cause: cause, Run: run, Area: area}, Reason: reason})
	}
}

// Question returns what an area is asked.
func (r Readiness) Question(area string) *pb.GridQuestion {
	question := QuestionOn(r.Grid, area)
	question.Runs = r.Runs
	return question
}

// AddVerdicts takes what the areas have said, and which of them could not be asked.
func (r Readiness) AddVerdicts(verdicts map[string]*pb.GridVerdict, away []string) {
	for _, area := range r.Grid.GetAreas() {
		add := func(cause pb.Obstacle_Cause, run *pb.UpcomingRun) {
			r.add(cause, run, area, Reason(&pb.Obstacle{Cause: cause, Area: area}))
		}
		switch verdict := verdicts[area]; {
		case verdict.GetDecline() != nil:
			r.add(pb.Obstacle_CAUSE_DECLINED, nil, area, DeclineReason(area, &pb.Brief{Ties: publish.TiesOf(area, r.Grid)}, verdict.Decline))
		case slices.Contains(away, area):
			add(pb.Obstacle_CAUSE_AWAY, nil)
		case verdict == nil:
			add(pb.Obstacle_CAUSE_SILENT, nil)
		case verdict.Unchecked:
			add(pb.Obstacle_CAUSE_UNCHECKED, nil)
		default:
			for _, run := range r.Runs {
				if slices.Contains(verdict.UnfitFor, run.Kind) {
					add(pb.Obstacle_CAUSE_UNFIT_FILE, run)
				}
			}
			needsOutside := func(other string) bool { return verdicts[other].GetNeedsOutside() }
			if len(verdict.UnfitFor) < len(r.Runs) && !verdict.SharesEquivalent && slices.ContainsFunc(joinedTo(area, r.Grid), needsOutside) {
				add(pb.Obstacle_CAUSE_NO_EQUIVALENT, nil)
			}
		}
	}
}

// joinedTo returns the other areas of the network that ties with a reactance make.
func joinedTo(area string, grid *pb.Grid) []string {
	joined := []string{area}
	for i := 0; i < len(joined); i++ {
		for _, tie := range grid.Ties {
			if tie.Reactance != nil && (tie.FromArea == joined[i] || tie.ToArea == joined[i]) {
				for _, end := range []string{tie.FromArea, tie.ToArea} {
					if !slices.Contains(joined, end) {
						joined = append(joined, end)
					}
				}
			}
		}
	}
	return joined[1:]
}

// Reason puts an obstacle in words, for whoever knows no more than it says.
func Reason(obstacle *pb.Obstacle) string {
	switch area := obstacle.Area; obstacle.Cause {
	case pb.Obstacle_CAUSE_ENDED:
		return errEnded.Error()
	case pb.Obstacle_CAUSE_AWAY:
		return area + " cannot answer a run"
	case pb.Obstacle_CAUSE_DECLINED:
		return area + " would decline a run"
	case pb.Obstacle_CAUSE_UNFIT_FILE:
		return "the file of " + area + " does not cover the run, or cannot be planned: its operator's `tieline status` says why"
	case pb.Obstacle_CAUSE_NO_EQUIVALENT:
		return "areas/" + area + ".json: share_equivalent: must be true, because another area's contingencies are judged on the network that ties with a reactance join"
	case pb.Obstacle_CAUSE_UNCHECKED:
		return area + " has yet to check its file against the next runs"
	case pb.Obstacle_CAUSE_SILENT:
		return area + " did not say whether it accepts the grid"
	}
	return "the control-room page says why"
}

// FindingsFor returns what an area may know. It learns which others stand in a run's way, but not why. So each
// of those has one finding, with no run if it stops a run now, and otherwise with the first that it stops.
func FindingsFor(area string, findings []*pb.Finding) (told []*pb.Finding) {
	declining := map[string]*pb.Obstacle{}
	for _, finding := range findings {
		finding = proto.CloneOf(finding)
		switch obstacle := finding.Obstacle; {
		case strings.HasPrefix(finding.Reason, gridrules.BeyondRamp):
			finding.Reason = gridrules.BeyondRamp
		case obstacle.Area == "" || obstacle.Area == area:
		case obstacle.Cause == pb.Obstacle_CAUSE_UNFIT_FILE || obstacle.Cause == pb.Obstacle_CAUSE_NO_EQUIVALENT || obstacle.Cause == pb.Obstacle_CAUSE_DECLINED:
			first, known := declining[obstacle.Area]
			if !known {
				first, declining[obstacle.Area] = obstacle, obstacle
			}
			if obstacle.Run.GetKind() == pb.UpcomingRun_KIND_UNSPECIFIED {
				first.Run = nil
			}
			if known {
				continue
			}
			obstacle.Cause = pb.Obstacle_CAUSE_DECLINED
			fallthrough
		default:
			finding.Reason = Reason(obstacle)
		}
		told = append(told, finding)
	}
	return told
}

// AddReadiness puts an area's part of the answer in its bulletin, where no text may go.
func AddReadiness(bulletin *pb.Bulletin, area string, readiness *pb.GetReadinessResponse) {
	if bulletin.NextGrid != nil {
		bulletin.NextGrid.Runs = readiness.GetRuns()
	}
	for _, finding := range FindingsFor(area, readiness.GetFindings()) {
		obstacle := finding.Obstacle
		bulletin.Obstacles = append(bulletin.Obstacles, obstacle)
		if obstacle.Cause == pb.Obstacle_CAUSE_REJECTED && obstacle.Run.GetKind() == pb.UpcomingRun_KIND_UNSPECIFIED {
			bulletin.NextRunRejected = true
		}
	}
}
