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
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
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
)

// replan is one attempt to confirm a vote's flows on some files.
type replan struct {
	standing publish.Standing
	listed   *records.Replans_Replan
	files    *records.Inputs
	// given has the vote's own plans, and followed those that the area follows, on the horizon in force.
	given, followed *records.StandingPlan
	// continues is the number of the replan that has the latter.
	continues uint64
	// urgent says that a missed version awaits its plan, and so does the next run.
	urgent bool
	// reopens is that version, if the plan that the area has made for the same files does not fit its first open period.
	// The new plan is then for that version alone.
	reopens *pb.Version

	// since is when the leader saw the first files that it has yet to plan for, and servedSince when the job last lacked a worker.
	since, servedSince time.Time
	pooled             *pool.Branch
	job                *frozenJob
	// confirmed has what the validator has accepted in this attempt, and nothing else. It is nil until there is something.
	confirmed *records.StandingPlan
	// ended is set once that is all, and failure while the revocation has yet to be stored.
	ended, revoked bool
	failure        string
}

func (p *replan) isNewest() bool { return p.listed.GetNumber() == p.standing.Newest().GetNumber() }

// decidesVote reports whether the attempt is for the plan in force, on which alone the vote depends.
func (p *replan) decidesVote() bool { return p.isNewest() && p.reopens == nil }

func (p *replan) fail(why string) {
	if !p.revoked && p.decidesVote() {
		p.failure, p.revoked = why, true
	}
}

func (p *replan) revoke(ctx context.Context, area publish.Area, why string) error {
	if p.standing.Vote == nil || !p.decidesVote() {
		return nil
	}
	files := filesDigest(p.files)
	return area.Revoke(ctx, p.standing, why, func(copied *records.Inputs) bool { return !bytes.Equal(filesDigest(copied), files) })
}

// serve makes this the attempt that a missed version awaits, if it awaits any.
func (p *replan) serve(ctx context.Context, area publish.Area, number uint64) error {
	version, err := area.AsInstalled(ctx, number)
	if err != nil || version.Unread || version.Repeats != 0 || publish.OnHorizon(p.standing.Own, version.Key) == nil {
		return err
	}
	awaited, err := choosePlans(ctx, area, p.standing, version)
	if !errors.Is(err, publish.ErrPlanAwaited) {
		return err
	}
	if awaited.plans != nil {
		p.reopens = version
	}
	if p.listed, p.urgent, p.standing.Last = awaited.replan, true, version; p.isNewest() {
		return nil
	}
	p.files, err = area.FilesOf(ctx, p.standing, p.listed)
	return err
}

// finish stores what the attempt has confirmed, which may be nothing, and reports whether that has departed already.
func (p *replan) finish(ctx context.Context, area publish.Area, m moment) (late bool, err error) {
	if p.reopens != nil {
		return false, area.FinishReopening(ctx, p.standing, p.listed.Number, p.reopens, p.confirmed)
	}
	if p.standing.Vote != nil && p.decidesVote() && publish.RollOf(p.confirmed) > 0 && p.confirmed.EvePlanGzip == nil && p.given.EvePlanGzip != nil {
		if err := area.RevokeEve(ctx, p.standing.Vote); err != nil {
			return false, err
		}
	}
	departs := p.departsUnixMS()
	late = departs != 0 && departs < m.now(p.standing.Own).UnixMilli()
	return late, area.FinishReplan(ctx, p.standing, p.listed.Number, p.confirmed, departs, late)
}

// readPlans completes an attempt that a worker is to be given.
func (p *replan) readPlans(ctx context.Context, area publish.Area) error {
	s := p.standing
	p.given = publish.OnHorizon(s.Own, s.Last.Key)
	continued, followed, err := newestPlans(ctx, area, s, s.Last.Key, func(replan *records.Replans_Replan) bool {
		return replan.Followed && replan.Number < p.listed.Number || replan.Number == p.listed.Number && isUsable(replan)
	})
	p.followed, p.continues = followed, continued.GetNumber()
	return err
}

func (l *Leader) replaceReplan(next *replan) {
	old, since := l.standing.replan, l.Host.Now()
	if old != nil && next != nil && publish.ReplansKey(old.standing.Own) == publish.ReplansKey(next.standing.Own) {
		if old.listed.Number == next.listed.Number && old.reopens.GetNumber() == next.reopens.GetNumber() && old.continues == next.continues {
			next.standing.Last = old.standing.Last // The attempt keeps its horizon.
			if next.urgent != old.urgent && !old.ended && old.job.isOpen() {
				l.pool.Close(old.pooled)
				old.pooled = l.pool.OpenOwn(replanRun, l.agenda.GetAgenda(), next.urgent)
				l.pool.Offer(old.pooled, old.job.Job)
			}
			old.standing, old.listed, old.urgent = next.standing, next.listed, next.urgent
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
	if p.urgent {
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
		p.pooled = l.pool.OpenOwn(replanRun, l.agenda.GetAgenda(), p.urgent)
		l.beginReplan(p)
	case p.job.isOpen() && (l.lacksWorkers() && waited >= workerWithin || waited >= replanWithin):
		if p.fail(noWorkerHasPlanned); p.urgent && now.Sub(p.servedSince) >= replanWithin { // The runs must not wait for ever.
			l.endReplan(p)
		}
	}
}

// isByClock reports whether the vote's periods were still ahead when its last version was decided.
func (p *replan) isByClock() bool {
	_, hasFuture := begunBy(cmp.Or(p.standing.Last.Origin.GetDecidedUnixMs(), p.listed.SinceUnixMs), p.given.Brief, publish.RollOf(p.given))
	return hasFuture
}

// firstOpen is the first period that has not begun by a time.
func (p *replan) firstOpen(unixMS int64) int {
	period := int(p.standing.Last.Origin.GetFromPeriod())
	if p.reopens != nil {
		return period
	}
	// A plan that was confirmed only from a later trip on has not made the periods before that the past.
	period = max(period, int(min(p.followed.Vote.FromPeriod, p.followed.Brief.FromPeriod)))
	if begun, _ := begunBy(unixMS, p.given.Brief, publish.RollOf(p.given)); p.isByClock() {
		return max(period, begun)
	}
	return period
}

// doubtsWhatHasBegun reports whether no plan is safe. One clock would have it change the past, and the other miss a change
// to the periods between them.
func (l *Leader) doubtsWhatHasBegun(p *replan) bool {
	m := l.moment()
	latest := m.now(p.standing.Own).Add(l.standing.lead)
	return !p.urgent && p.firstOpen(latest.Add(-m.doubt()).UnixMilli()) != p.firstOpen(latest.UnixMilli())
}

func (l *Leader) beginReplan(p *replan) {
	periods, opensUnixMS := int(p.given.Brief.Periods), p.listed.SinceUnixMs
	if !p.urgent { // A plan that is to be followed can change only what is still ahead.
		opensUnixMS = l.moment().now(p.standing.Own).Add(l.standing.lead).UnixMilli()
		if !isGuessed(p.listed) { // A guess may be by a clock that has been outvoted since.
			opensUnixMS = max(opensUnixMS, p.listed.SinceUnixMs)
		}
	}
	switch from := p.firstOpen(opensUnixMS); {
	case from < periods:
		l.offerReplan(p, 0, from, p.followed.PlanGzip, p.followed.PlanGzip)
	case p.followed.RolledPlanGzip == nil: // Only the tail is still ahead.
		l.offerTail(p, periods, p.followed.PlanGzip)
	default:
		l.offerTail(p, from, p.followed.RolledPlanGzip)
	}
}

func (l *Leader) offerTail(p *replan, from int, base []byte) {
	roll := publish.RollOf(p.given)
	l.offerReplan(p, roll, from-roll, base, p.followed.RolledPlanGzip)
}

// offerReplan offers the job for the vote's horizon, or for the one that begins `shift` periods later.
func (l *Leader) offerReplan(p *replan, shift, from int, base, hint []byte) {
	task, err := frozenTask(p.given, shift, from, base, hint)
	task.Brief.Run, task.OpensExactly = replanRun, p.reopens != nil
	if before := cmp.Or(p.confirmed, p.followed); shift > 0 && err == nil {
		if p.confirmed != nil {
			task.PeriodsToPrepare = before.Brief.Periods - before.Vote.FromPeriod
		}
		if p.given.EvePlanGzip != nil {
			task.EveOfPlanJson, err = decompress(before.PlanGzip)
		}
	}
	id := fmt.Sprintf("%s-%016x-%d-%d/0", InputsName(task.Brief, p.listed.Files), p.standing.Own.Proposal, p.listed.Number, p.reopens.GetNumber())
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
		if p.confirmed = p.withoutTail(brief, from, p.job.plan); publish.RollOf(p.given) > 0 && p.reopens == nil {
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
	return &records.StandingPlan{Vote: vote, Brief: brief, Flows: p.given.Flows, Files: p.listed.Files, PlanGzip: plan}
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
			} else if !errors.Is(err, publish.ErrRaced) {
				l.warn("cannot bring the standing vote up to date", err)
			}
		}
	}
}

// departsUnixMS is when the new plan first differs from the one that the area follows, or 0 if the clock never gets there.
func (p *replan) departsUnixMS() int64 {
	if p.confirmed == nil || !p.isByClock() {
		return 0
	}
	return firstDeparture(p.confirmed, p.followed)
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
		area, areaErr := decompress(files.AreaGzip)
		patch, patchErr := decompress(files.PatchGzip)
		return &pb.GetInputsResponse{Area: l.Name, Brief: brief, AreaJson: area, PatchJson: patch}, errors.Join(areaErr, patchErr)
	}
}
