package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
)

// When the files behind a standing vote change, the area plans again at the same flows, first over its horizon and then
// over that of the next roll. That needs no coordinator. If it fails, the area revokes the vote.

const (
	// replanRun is the run that those jobs belong to, as far as workers know.
	replanRun = "standing"
	// The pauses between two looks at the vote and the files, with a vote and without.
	watchInterval, idleWatchInterval = 500 * time.Millisecond, 10 * time.Second
	// New files are usually followed by a run, which gives a new vote. So the area waits for so long, and a while longer
	// as long as a run is under way.
	replanAfter, replanAfterRun = 2 * time.Second, 30 * time.Second
	// How long after the change the vote may stand without a worker, and without a new plan.
	workerWithin, replanWithin = 10 * time.Second, 3 * time.Minute
)

// standing is what a leader does about the area's standing vote.
type standing struct {
	watching, writing machine.Periodic
	// seen has the revisions of the vote and the files, as they were last compared.
	seen    map[string]int64
	hasVote bool
	// revoked is for the receipts.
	revoked uint64
	replan  *replan
}

// replan is one attempt to bring the vote's plans up to date with some files.
type replan struct {
	vote  *pb.StandingVote
	plan  *records.StandingPlan
	files *records.Inputs
	// noticed is when the leader saw these files, and since when it saw the first that it has yet to plan for.
	noticed, since time.Time

	pooled *pool.Branch
	job    *frozenJob
	// unsaved is set while the plan has yet to be stored, and failure while the revocation has.
	unsaved, revoked bool
	failure          string
}

func (p *replan) fail(why string) {
	if !p.revoked {
		p.failure, p.revoked = why, true
	}
}

// watchVote reads the files and the plans only if they have been written since it last did.
func (l *Leader) watchVote() {
	s, interval := &l.standing, idleWatchInterval
	if s.hasVote {
		interval = watchInterval
	}
	seen := s.seen
	s.watching.Start(l.Host, interval, l.guarded(func(ctx context.Context) func() {
		p, revisions := &replan{files: &records.Inputs{}}, map[string]int64{}
		vote, revoked, err := l.Area.StandingVote(ctx,
			store.Revisions(areaKey, revisions), store.Revisions("patch", revisions), store.Revisions(publish.StandingPrefix, revisions))
		changed := !maps.Equal(revisions, seen)
		if err == nil && vote != nil && changed {
			if p.vote, _, err = l.Area.StandingVote(ctx, publish.StandingPlan(&p.plan)); err == nil {
				err = readFiles(ctx, l.Area.Store, p.plan.GetBrief().GetScenario(), p.files)
			}
		}
		if err != nil {
			return s.watching.Hasten
		}
		digest := filesDigest(p.files)
		switch {
		case p.vote == nil, p.vote.Revoked && p.plan == nil, bytes.Equal(p.plan.GetFiles(), digest):
			p = nil
		case p.plan == nil:
			p.fail("a restore has lost its plan")
		case !consentOf(p.files).standingVote:
			p.plan = nil
			p.fail("the area's file no longer sets standing_vote")
		}
		return func() {
			if vote != nil && !s.hasVote {
				s.watching.Hasten()
			}
			if s.seen, s.hasVote, s.revoked = revisions, vote != nil, revoked; changed {
				l.replaceReplan(p)
			}
		}
	}))
	l.advanceReplan()
}

func (l *Leader) replaceReplan(next *replan) {
	since := l.Host.Now()
	if old := l.standing.replan; old != nil {
		if old.pooled != nil {
			l.pool.Close(old.pooled)
		}
		if next != nil && old.vote.Version == next.vote.Version && (old.job == nil || old.job.isOpen()) {
			since = old.since // A stream of revisions must not put the revocation off.
		}
	}
	if l.standing.replan = next; next != nil {
		next.noticed, next.since = l.TimeOfDay(), since
	}
}

// advanceReplan does whatever the attempt calls for. Calling it again does no harm.
func (l *Leader) advanceReplan() {
	p := l.standing.replan
	if p == nil {
		return
	}
	now, wait := l.Host.Now(), replanAfter
	if now.Sub(l.agendaAt) < replanAfter && slices.ContainsFunc(l.runs, func(r *run) bool { return !r.beganAsWhatIf }) {
		wait = replanAfterRun
	}
	switch waited := now.Sub(p.since); {
	case p.plan != nil && p.job == nil && waited >= wait:
		p.pooled = l.pool.OpenOwn(replanRun, l.agenda.GetAgenda())
		l.planAgain(p, 0)
	case p.job.isOpen() && (l.lacksWorkers() && waited >= workerWithin || waited >= replanWithin):
		p.fail("the files have changed, and no worker has planned again")
	}
	if !p.unsaved && p.failure == "" {
		return
	}
	plan, unsaved, failure := p.plan, p.unsaved, p.failure
	l.standing.writing.Start(l.Host, 0, l.guarded(func(ctx context.Context) func() {
		var err error
		if failure != "" {
			err = l.Area.Revoke(ctx, p.vote, failure, func(copied *records.Inputs) bool { return !bytes.Equal(filesDigest(copied), filesDigest(p.files)) })
		}
		if err == nil && unsaved {
			err = l.Area.Replan(ctx, plan, p.files, p.noticed)
		}
		if err != nil {
			return func() { l.warn("cannot bring the standing vote up to date", err) }
		}
		return func() {
			if p.unsaved = p.unsaved && !unsaved; failure != "" {
				l.Log.Warn("revoked the standing vote", "version", p.vote.Version, "reason", failure)
				p.failure = ""
			}
			l.standing.watching.Hasten()
		}
	}))
}

// planAgain offers the job for the vote's horizon, or for the one that begins `shift` periods later.
func (l *Leader) planAgain(p *replan, shift int) {
	brief, roll := p.plan.Brief, publish.RollOf(p.plan)
	periods, from := int(brief.Periods), int(brief.FromPeriod)
	if brief.StartUnixMs != 0 {
		h := publish.Horizon{Start: time.UnixMilli(brief.StartUnixMs), Period: time.Duration(brief.PeriodMs) * time.Millisecond}
		if begun := h.PeriodAt(l.Host.Now()); begun < periods+roll { // Otherwise the study is not run by the clock.
			from = max(from, begun)
		}
	}
	base, hint := p.plan.PlanGzip, p.plan.PlanGzip
	if from >= periods { // Only the tail is still ahead.
		shift, base = roll, p.plan.RolledPlanGzip
	}
	if shift > 0 {
		from, hint = max(from, periods)-shift, p.plan.RolledPlanGzip
	}
	task, err := frozenTask(p.plan, shift, from, base, hint)
	task.Brief.Run = replanRun
	inputs := fmt.Sprintf("%s-%.12x", InputsName(task.Brief), filesDigest(p.files))
	p.job = &frozenJob{Job: &pb.Job{Id: inputs + "/0", Run: replanRun, Inputs: inputs, Frozen: task}}
	if l.pool.Offer(p.pooled, p.job.Job); err != nil {
		l.finishReplan(&pb.FinishJobRequest{Failure: err.Error()})
	}
}

// finishReplan keeps a new plan for the horizon even if there is none for the tail, since the operator has to follow something.
func (l *Leader) finishReplan(result *pb.FinishJobRequest) {
	p := l.standing.replan
	brief := p.job.Frozen.Brief
	switch p.job.finish(result); {
	case p.job.plan == nil:
		p.fail("the files have changed, and there is no new plan: " + p.job.failure)
	case brief.StartUnixMs != p.plan.Brief.StartUnixMs:
		p.plan.RolledPlanGzip, p.plan.Files = p.job.plan, filesDigest(p.files)
	default:
		p.plan.PlanGzip, p.plan.Files, p.plan.Brief = p.job.plan, filesDigest(p.files), proto.CloneOf(brief)
		if roll := publish.RollOf(p.plan); roll > 0 {
			l.planAgain(p, roll)
			return
		}
	}
	p.unsaved = bytes.Equal(p.plan.Files, filesDigest(p.files))
	l.pool.Close(p.pooled)
	l.advanceReplan()
}

// replanJob returns the job that is on offer, or nil.
func (l *Leader) replanJob() *pb.Job {
	if p := l.standing.replan; p != nil && p.job.isOpen() {
		return p.job.Job
	}
	return nil
}

// replanInputs is Inputs for that job.
func (l *Leader) replanInputs() func(context.Context) (*pb.GetInputsResponse, error) {
	files, brief := l.standing.replan.files, proto.CloneOf(l.standing.replan.plan.Brief)
	brief.Run = replanRun
	return func(context.Context) (*pb.GetInputsResponse, error) {
		area, areaErr := decompress(files.AreaGzip)
		patch, patchErr := decompress(files.PatchGzip)
		return &pb.GetInputsResponse{Area: l.Name, Brief: brief, AreaJson: area, PatchJson: patch}, errors.Join(areaErr, patchErr)
	}
}

// StandingVotes returns the area's own, if its last version lists one, for its status.
func StandingVotes(ctx context.Context, area publish.Area) ([]*pb.StandingVote, error) {
	var plan *records.StandingPlan
	vote, _, err := area.StandingVote(ctx, publish.StandingPlan(&plan))
	if err != nil || vote == nil {
		return nil, err
	}
	var files records.Inputs
	err = readFiles(ctx, area.Store, plan.GetBrief().GetScenario(), &files)
	vote.Area, vote.Replanning = area.Name, !vote.Revoked && !bytes.Equal(plan.GetFiles(), filesDigest(&files))
	return []*pb.StandingVote{vote}, err
}
