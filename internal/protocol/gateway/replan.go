package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// When the files behind a standing vote change, the area plans again at the same flows, first over its horizon and then
// over that of the next roll. That needs no coordinator. If it fails, the area revokes the vote.

const (
	// replanRun is the run that those jobs belong to, as far as workers know.
	replanRun = "standing"
	// New files are usually followed by a run, which gives a new vote. So the area waits for so long, and a while longer
	// as long as a run is under way.
	replanAfter, replanAfterRun = 2 * time.Second, 30 * time.Second
	// How long after the change the vote may stand without a worker, and without a new plan.
	workerWithin, replanWithin = 10 * time.Second, 3 * time.Minute

	noWorkerHasPlanned = "the files have changed, and no worker has planned again"
	clocksDisagree     = "the files have changed, and the gateway's clocks disagree about which periods have begun"
	endsBeforeRoll     = "the adopted plan has no tail, so only a run can plan the periods after it"
)

// replan is one attempt to confirm a vote's flows on the files of its newest replan.
type replan struct {
	standing absence.Standing
	files    *records.Inputs
	// given has the vote's own plans, and followed those of the record, on the horizon in force.
	given, followed *records.StandingPlan
	// from is the first period that it plans, counted from the start of the vote's horizon.
	from int

	// since is when the leader saw the first files that it has yet to plan for, and servedSince when the job last lacked a worker.
	since, servedSince time.Time
	pooled             *pool.Branch
	job                *frozenJob
	// confirmed has what the validator has accepted in this attempt, and nothing else. It is nil until there is something.
	confirmed *records.StandingPlan
	// ended is set once that is all, and why is the last thing that went wrong. failure has that while the revocation has yet
	// to be stored.
	ended, revoked bool
	why, failure   string
}

func (p *replan) listed() *records.Replans_Replan { return p.standing.Newest() }

// fail revokes the vote, unless all that has failed is to find a plan from a later period that the operator has stated.
func (p *replan) fail(why string) {
	if p.why = why; !p.revoked && (!p.listed().Stated || p.confirmed != nil) {
		p.failure, p.revoked = why, true
	}
}

func (p *replan) revoke(ctx context.Context, area participant.Area, why string) error {
	files := areafiles.FilesDigest(p.files)
	return absence.Revoke(ctx, area, p.standing, why, func(copied *records.Inputs) bool { return !bytes.Equal(areafiles.FilesDigest(copied), files) })
}

// finish stores what the attempt has confirmed, which may be nothing, and reports whether that has departed already.
func (p *replan) finish(ctx context.Context, area participant.Area, m moment) (late bool, err error) {
	ended := proto.CloneOf(p.listed())
	ended.FromPeriod = max(uint32(p.from), ended.AskedFromPeriod)
	if ended.State, ended.DepartsPeriod = absence.Planned, ended.FromPeriod; p.confirmed == nil {
		ended.State, ended.Failure = absence.Failed, p.why
		return false, absence.FinishReplan(ctx, area, p.standing, ended, nil)
	}
	if publish.RollOf(p.confirmed) > 0 && p.confirmed.EvePlanGzip == nil && p.given.EvePlanGzip != nil {
		if err := absence.RevokeEve(ctx, area, p.standing.Vote); err != nil {
			return false, err
		}
	}
	ended.DepartsPeriod = max(ended.DepartsPeriod, uint32(p.standing.Shift()+firstDeparture(p.confirmed, p.followed)))
	first, _ := absence.FirstOpen(p.standing, m.now(p.standing.Own))
	return first > int(ended.DepartsPeriod), absence.FinishReplan(ctx, area, p.standing, ended, p.confirmed)
}

// readPlans completes an attempt that a worker is to be given.
func (p *replan) readPlans(ctx context.Context, area participant.Area) error {
	s := p.standing
	followed, err := absence.PlansOf(ctx, area, s, s.Record())
	p.given, p.followed = publish.OnHorizon(s.Own, s.Last.Key), publish.OnHorizon(followed, s.Last.Key)
	return err
}

func (l *Leader) replaceReplan(next *replan) {
	old, since := l.standing.replan, l.Host.Now()
	if old != nil && next != nil && absence.ReplansKey(old.standing.Own) == absence.ReplansKey(next.standing.Own) {
		if old.listed().Number == next.listed().Number {
			old.standing.Replans = next.standing.Replans // The attempt keeps its horizon.
			return
		} else if !old.ended {
			since = old.since // A stream of revisions must not put the revocation off.
		}
	}
	if old != nil && old.pooled != nil && !old.ended {
		l.pool.Close(old.pooled)
	}
	if l.standing.replan = next; next != nil {
		next.since = since
	}
}

// advanceReplan does whatever the attempt calls for. Calling it again does no harm.
func (l *Leader) advanceReplan() {
	p := l.standing.replan
	if p == nil || p.ended {
		return
	}
	now, wait := l.Host.Now(), replanAfter
	if p.listed().AskedFromPeriod > 0 {
		wait = 0
	} else if now.Sub(l.agendaAt) < replanAfter && slices.ContainsFunc(l.runs, func(r *run) bool { return !r.beganAsWhatIf }) {
		wait = replanAfterRun
	}
	if p.job == nil || l.lacksWorkers() {
		p.servedSince = now
	}
	switch waited := now.Sub(p.since); {
	case p.job == nil && waited >= wait && l.doubtsWhatHasBegun(p):
		if waited >= workerWithin {
			p.fail(clocksDisagree)
		}
	case p.job == nil && waited >= wait:
		p.pooled = l.pool.OpenOwn(replanRun, l.agenda.GetAgenda())
		l.beginReplan(p)
	case p.job.isOpen() && (l.lacksWorkers() && waited >= workerWithin || waited >= replanWithin):
		p.fail(noWorkerHasPlanned)
	}
}

// opens is the first period that the attempt may change at some time.
func (p *replan) opens(at time.Time) int {
	first, _ := absence.FirstOpen(p.standing, at)
	return max(first, int(p.listed().AskedFromPeriod))
}

// doubtsWhatHasBegun reports whether no plan is safe. One clock would have it change the past, and the other miss a change
// to the periods between them.
func (l *Leader) doubtsWhatHasBegun(p *replan) bool {
	m := l.moment()
	latest := m.now(p.standing.Own).Add(l.standing.lead)
	return p.opens(latest.Add(-m.doubt())) != p.opens(latest)
}

func (l *Leader) beginReplan(p *replan) {
	p.from = p.opens(l.moment().now(p.standing.Own).Add(l.standing.lead))
	switch from, periods := p.from-p.standing.Shift(), int(p.given.Brief.Periods); {
	case p.followed != nil && from < periods:
		l.offerReplan(p, 0, from, p.followed.PlanGzip, p.followed.PlanGzip)
	case p.followed.GetRolledPlanGzip() != nil: // Only the tail is still ahead.
		l.offerTail(p, from, p.followed.RolledPlanGzip)
	default:
		p.fail(endsBeforeRoll)
		l.endReplan(p)
	}
}

func (l *Leader) offerTail(p *replan, from int, base []byte) {
	roll := publish.RollOf(p.given)
	l.offerReplan(p, roll, from-roll, base, p.followed.RolledPlanGzip)
}

// offerReplan offers the job for the vote's horizon, or for the one that begins `shift` periods later.
func (l *Leader) offerReplan(p *replan, shift, from int, base, hint []byte) {
	task, err := frozenTask(p.given, shift, from, base, hint)
	task.Brief.Run = replanRun
	if before := cmp.Or(p.confirmed, p.followed); shift > 0 && err == nil {
		if p.confirmed != nil {
			task.PeriodsToPrepare = before.Brief.Periods - before.Vote.FromPeriod
		}
		if p.given.EvePlanGzip != nil {
			task.EveOfPlanJson, err = gzipped.Decompress(before.PlanGzip)
		}
	}
	id := fmt.Sprintf("%s-%016x-%d/0", InputsName(task.Brief, p.listed().Files), p.standing.Own.Proposal, p.listed().Number)
	p.job = &frozenJob{Job: &pb.Job{Id: id, Run: replanRun, Inputs: id, Frozen: task}}
	if l.pool.Offer(p.pooled, p.job.Job); err != nil {
		l.finishReplan(&pb.FinishJobRequest{Failure: err.Error()})
	}
}

// finishReplan keeps a new plan for the horizon even if there is none for the tail, since the operator has to follow something.
func (l *Leader) finishReplan(result *pb.FinishJobRequest) {
	p := l.standing.replan
	brief := p.job.Frozen.Brief
	shift, from := frozen.ShiftBetween(p.given.Brief, brief), max(brief.FromPeriod, min(result.ConfirmedFromPeriod, brief.Periods))
	switch p.job.finish(result); {
	case p.job.plan == nil:
		p.fail("the files have changed, and there is no new plan: " + p.job.failure)
	case shift == 0:
		if p.confirmed = p.withoutTail(brief, from, p.job.plan); publish.RollOf(p.given) > 0 {
			l.offerTail(p, int(brief.Periods), p.job.plan)
			return
		}
	default:
		if p.confirmed == nil { // All of the vote's horizon is the past.
			p.confirmed = p.withoutTail(p.followed.Brief, uint32(shift)+from, p.followed.PlanGzip)
		}
		if p.confirmed.Vote.RolledStart = p.given.Vote.RolledStart; p.job.prepared != nil {
			p.confirmed.PlanGzip = p.job.prepared
		}
		p.job.addTo(p.confirmed)
	}
	l.endReplan(p)
}

func (p *replan) withoutTail(brief *pb.Brief, from uint32, plan []byte) *records.StandingPlan {
	vote := proto.CloneOf(p.given.Vote)
	vote.FromPeriod, vote.RolledStart, vote.Trouble = from, nil, ""
	return &records.StandingPlan{Vote: vote, Brief: brief, Flows: p.given.Flows, Files: p.listed().Files, PlanGzip: plan}
}

func (l *Leader) endReplan(p *replan) {
	p.ended = true
	l.pool.Close(p.pooled)
	l.standing.watching.Hasten()
}

// replanToSave returns the effect that stores what the attempt has come to, or nil if there is nothing to store.
func (l *Leader) replanToSave() machine.Effect {
	s := &l.standing
	p := s.replan
	if p == nil || s.seen == nil || !p.ended && p.failure == "" {
		return nil
	}
	now, m := *p, l.moment()
	return func(ctx context.Context) func() {
		var err error
		var late bool
		if now.failure != "" {
			err = now.revoke(ctx, l.Area, now.failure)
		}
		if err == nil && now.ended {
			late, err = now.finish(ctx, l.Area, m)
		}
		return func() {
			s.watching.Hasten()
			if s.seen, s.lead = nil, 0; late { // The next look reads the records again, whether or not they have changed.
				s.lead = 2 * l.Host.Now().Sub(now.servedSince)
			}
			if err == nil && now.failure != "" {
				l.Log.Warn("revoked the standing vote", "version", now.given.Vote.Version, "reason", now.failure)
				p.failure = ""
			} else if !errors.Is(err, absence.ErrRaced) {
				l.warn("cannot bring the standing vote up to date", err)
			}
		}
	}
}

// replanJob returns the job that is on offer, or nil.
func (l *Leader) replanJob() *pb.Job {
	if p := l.standing.replan; p != nil && !p.ended && p.job.isOpen() {
		return p.job.Job
	}
	return nil
}

// replanInputs is Inputs for that job. Its brief is that of the plan which the job continues.
func (l *Leader) replanInputs() func(context.Context) (*pb.GetInputsResponse, error) {
	p := l.standing.replan
	files, brief := p.files, proto.CloneOf(p.followed.Brief)
	if p.confirmed != nil {
		brief = proto.CloneOf(p.confirmed.Brief)
	}
	brief.Run = replanRun
	return func(context.Context) (*pb.GetInputsResponse, error) {
		area, areaErr := gzipped.Decompress(files.AreaGzip)
		patch, patchErr := gzipped.Decompress(files.PatchGzip)
		return &pb.GetInputsResponse{Area: l.Name, Brief: brief, AreaJson: area, PatchJson: patch}, errors.Join(areaErr, patchErr)
	}
}
