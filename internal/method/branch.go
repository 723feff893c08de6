package method

import (
	"cmp"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// A branch goes through the stages with a market of its own, one round after another.
type branch struct {
	run *Run

	Number uint32
	// Stage is nil once the branch is over.
	Stage  stage
	Market *market
	// Calls has the open calls, by the index of their area. A stage steps only when none is waited for.
	Calls map[int]*call
	// Round counts the times that calls were opened, and StageRounds those in the present stage.
	Round       uint32
	StageRounds int
	// Tracing describes the latest round until it ends.
	Tracing *pb.Progress_Sample

	Attempt attempt
	// Certificate is set while the areas are answering for one.
	Certificate *certificate
}

// A call is a task that an area has yet to answer.
type call struct {
	Round uint32
	Task  storedTask
	// Left is the time that was left when it was opened, or zero until the run is next told the time.
	Left time.Duration
	// Failures counts the times in a row that the area's solver has failed at this task.
	Failures int
	// Late says that the others go on without it, and Awaited that they have come to rest.
	Late, Awaited bool
}

func (b *branch) isMain() bool { return b.Number == 0 }

// fork starts a side branch from this one's market. Its rounds are above all that the run has had, so
// that no call's name comes twice although the branch's number may.
func (b *branch) fork() *branch {
	r := b.run
	side := &branch{Number: uint32(len(r.Branches)), Market: b.Market.copy(), Round: r.Round}
	r.Branches = append(r.Branches, side)
	r.link()
	return side
}

// advance steps through the stages until one of them has opened a round.
func (b *branch) advance() {
	b.withdrawOverdueCalls()
	for steps := 0; b.Stage != nil && !b.waiting(); steps++ {
		if steps == mostIdleSteps {
			b.endStandstill()
			return
		}
		if b.Certificate != nil {
			b.concludeProof()
		} else if e := b.Stage.step(b); e == idle {
			return
		} else if e != pending {
			b.follow(e)
		}
		b.answerForHeldAreas()
	}
	b.Attempt.Called = true
}

// mostIdleSteps bounds the steps between two calls. The clock stands still meanwhile, so no deadline would end them.
// The longest sound series is that of pricing in which every area has a stand-in, which is a few dozen.
const mostIdleSteps = 1000

// endStandstill gives up a branch whose stages have stopped calling the areas. An agreement that the run has is still good.
func (b *branch) endStandstill() {
	if b.isMain() && !b.run.hasAgreement() {
		b.run.Failure = &Failure{Refusal: pb.Run_REFUSAL_COORDINATOR_FAILED, Reason: "the coordinator met an internal error: it went on calculating without calling any area"}
	}
	b.stop()
	endBranch(b)
}

// follow takes the transition for an event.
func (b *branch) follow(e event) {
	if b.endRound(); holding(b) {
		clear(b.Calls) // A slow area's plan for the old flows is no longer wanted.
	}
	b.run.noteEnd(b, e)
	b.Stage, b.StageRounds = next(b, e), 0
}

// stop withdraws the open calls. A side branch's may never have had a worker, so that round is no news, unless it is
// the run's highest: the report counts that one, and the trace must account for it.
func (b *branch) stop() {
	if !b.isMain() && len(b.Calls) > 0 && b.Round < b.run.Round {
		b.Tracing = nil
	}
	b.endRound()
	clear(b.Calls)
	b.Stage = nil
}

func stopAll(branches []*branch) {
	for _, b := range branches {
		b.stop()
	}
}

// withdrawOverdueCalls stops waiting for an area that is plainly slow, wherever the run can go on without its answer.
func (b *branch) withdrawOverdueCalls() {
	r := b.run
	for i, open := range b.Calls {
		task, taken := open.Task.task, open.Left-r.Budget.Left
		switch {
		case (task.GetQuote() != nil || task.GetPrice() != nil) && r.Budget.overdue(i, taken): // It will be asked for a plan instead.
			r.Budget.record(i, task, 2*taken) // It would have taken longer still.
		case tightens(task) && taken > r.Settings.SlowAreas.OverdueCall:
		case b.outbidding() && r.Budget.spare() < 0: // A solver may hang at such a price.
			b.Certificate.Failed = true
		case appraises(task) && !task.GetAppraise().GetRecall() && open.Left != 0 && r.Budget.appraisalIsOverdue(i, taken, r.Best.hasPrices(i)):
			b.Stage.(*appraising).giveUp(r, i, task)
		default: // It may be too soon to call the area slow, but not for the others to begin pricing.
			open.Late = open.Late || task.GetQuote() != nil && r.Budget.lagging(i, taken)
			continue
		}
		delete(b.Calls, i)
	}
}

func (b *branch) waiting() bool {
	for _, open := range b.Calls {
		if !open.Late || open.Awaited {
			return true
		}
	}
	return false
}

// awaitLateCalls has the branch wait until they are answered or overdue. It reports whether there are any.
func (b *branch) awaitLateCalls() bool {
	for _, open := range b.Calls {
		open.Awaited = true
	}
	return len(b.Calls) > 0
}

// ask opens a round. Each area gets the task made for it, unless that is nil.
func (b *branch) ask(taskFor func(*area) *pb.Task) {
	var last *pb.Task
	for _, a := range b.Market.Areas {
		if task := taskFor(a); task != nil {
			b.open(a, task, b.Round+1)
			last = task
		}
	}
	if last != nil {
		b.StageRounds++
		b.beginRound(last)
	}
}

func (b *branch) open(a *area, task *pb.Task, round uint32) {
	task.FromState, task.TypicalPrice = cmp.Or(task.FromState, a.State), cmp.Or(task.TypicalPrice, b.Market.TypicalPrice)
	if searches(task) || a.IntegerOnly {
		task.SearchSeconds = b.run.Budget.searchSeconds(a.Index)
	}
	b.run.addressTwin(a, task)
	b.run.addressBand(a, task)
	b.run.Steps.address(a.Index, task)
	b.proposeInCall(a, task)
	b.Calls[a.Index] = &call{Round: round, Task: storedTask{task}, Left: b.run.Budget.Left}
}

func (b *branch) askOnly(chosen func(*area) bool, taskFor func(*area) *pb.Task) {
	b.ask(func(a *area) *pb.Task {
		if !chosen(a) {
			return nil
		}
		return taskFor(a)
	})
}

// askMeanwhile adds the slow areas to the open round, which does not wait for them.
func (b *branch) askMeanwhile(taskFor func(*area) *pb.Task) {
	for _, a := range b.Market.chosen(standIn) {
		if task := taskFor(a); task != nil {
			b.open(a, task, b.Round)
			b.Calls[a.Index].Late = true
		}
	}
}

// askAside opens a round that the stage does not count, since no plan changes.
func (b *branch) askAside(taskFor func(*area) *pb.Task) {
	rounds := b.StageRounds
	b.ask(taskFor)
	b.StageRounds = rounds
}

// searches reports whether a task may have the area search among unit commitments.
func searches(task *pb.Task) bool {
	return task.GetFix() != nil || task.GetConfirm() != nil || task.GetPlan() != nil
}
