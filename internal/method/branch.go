package method

import (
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
	// Calls has the open calls, by the index of their area. They all belong to the present stage.
	Calls map[int]*call
	// Round counts the times that calls were opened, and StageRounds those in the present stage.
	Round       uint32
	StageRounds int
	// Tracing describes the latest round until it ends.
	Tracing *pb.Progress_Sample

	Attempt attempt
}

// A call is a task that an area has yet to answer.
type call struct {
	Round uint32
	Task  storedTask
	// Left is the time that was left when it was opened, or zero until the run is next told the time.
	Left time.Duration
	// Failures counts the times in a row that the area's solver has failed at this task.
	Failures int
}

// advance steps through the stages until one of them has to wait.
func (b *branch) advance() {
	for b.Stage != nil && !b.mustWait() {
		e := b.Stage.step(b)
		if e == pending {
			return
		}
		b.follow(e)
	}
}

// follow takes the transition for an event. Calls that are still open are withdrawn.
func (b *branch) follow(e event) {
	b.endRound()
	clear(b.Calls)
	b.Stage, b.StageRounds = next(b, e), 0
}

func (b *branch) stop() {
	b.endRound()
	b.Stage = nil
}

// mustWait reports whether an answer is still worth waiting for. A slow area's is not, until the
// others have played so many rounds against its last curve.
func (b *branch) mustWait() bool {
	budget := b.run.Budget
	for i, open := range b.Calls {
		overdue := open.Left != 0 && budget.holdsOthersUp(open.Left-budget.Left)
		if !overdue && !budget.slow(i) || b.Round >= open.Round+b.run.Settings.SlowAreas.MostStaleness {
			return true
		}
	}
	return false
}

func (b *branch) idle() bool { return len(b.Calls) == 0 }

func (b *branch) busy(a *area) bool { return b.Calls[a.Index] != nil }

// ask opens a round. Each area without an open call gets the task made for it, unless that is nil.
func (b *branch) ask(taskFor func(*area) *pb.Task) {
	var last *pb.Task
	for _, a := range b.Market.Areas {
		if b.busy(a) {
			continue
		}
		if task := taskFor(a); task != nil {
			task.FromState, task.TypicalPrice = a.State, b.Market.TypicalPrice
			if searches(task) {
				task.SearchSeconds = b.run.Budget.searchSeconds(a.Index)
			}
			b.Calls[a.Index], last = &call{Round: b.Round + 1, Task: storedTask{task}, Left: b.run.Budget.Left}, task
		}
	}
	if last != nil {
		b.StageRounds++
		b.beginRound(last)
	}
}

// searches reports whether a task may have the area search among unit commitments.
func searches(task *pb.Task) bool { return task.GetFix() != nil || task.GetConfirm() != nil }
