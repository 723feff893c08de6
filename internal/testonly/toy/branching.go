package toy

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
)

// Branching describes a negotiation that tries several things side by side. Whenever its main branch
// begins a round, it starts a side branch from the same states, if a number is free.
type Branching struct {
	// Rounds and SideRounds come before the confirmation, in the main branch and in each side branch.
	Rounds, SideRounds, Sides int
	// Unless it is 0, every so many answers the lowest side branch is withdrawn.
	WithdrawEvery int
	// Unless it is 0, a run that has heard nothing for so long gives each area that it waits for another task.
	Patience time.Duration
	// WaitsForSides keeps the run going after its main branch has ended.
	WaitsForSides bool
}

// Method publishes the agreement of whichever branch confirms first.
func (b Branching) Method() coordinator.Method {
	return coordinator.Method{
		New: func(problem method.Problem) coordinator.Negotiation {
			n := &branching{Branching: b, Branches: make([]*negotiation, 1+b.Sides), Solves: map[string]uint32{}}
			n.Branches[0] = newNegotiation(problem, b.Rounds)
			n.fork()
			return n
		},
		Restore: func(checkpoint []byte) (coordinator.Negotiation, error) {
			n := &branching{}
			return n, json.Unmarshal(checkpoint, n)
		},
	}
}

type branching struct {
	Branching
	// Branches has nil for a number that is free.
	Branches []*negotiation
	Agreed   *negotiation
	Failure  *method.Failure
	// Round is the highest of any branch that has ended, so that the next with its number begins above it.
	Round   uint32
	Solves  map[string]uint32
	Answers int
	// HeardAt is the time that was left at the last answer.
	HeardAt time.Duration
}

// fork starts a side branch. That in branch 1 opens with the very same tasks as the main branch's.
func (n *branching) fork() {
	number := slices.Index(n.Branches, nil)
	if number < 0 {
		return
	}
	side := &negotiation{}
	if err := json.Unmarshal(n.Branches[0].Checkpoint(), side); err != nil {
		panic(err)
	}
	side.Round, side.RoundsLeft, side.LevelMW = max(side.Round, n.Round), n.SideRounds, side.LevelMW+float64(number-1)
	side.askAll()
	n.Branches[number] = side
}

func (n *branching) end(number int) {
	if b := n.Branches[number]; b != nil {
		n.Round, n.Branches[number] = max(n.Round, b.Round), nil
	}
}

func (n *branching) Calls() (calls []method.Call) {
	for number, b := range n.Branches {
		if b == nil {
			continue
		}
		for _, call := range b.Calls() {
			call.Branch = uint32(number)
			calls = append(calls, call)
		}
	}
	return calls
}

func (n *branching) Receive(call method.CallName, answer *pb.Answer, left time.Duration) error {
	b := n.Branches[call.Branch]
	if b == nil {
		return errors.New("withdrawn")
	}
	roundsLeft := b.RoundsLeft
	if err := b.Receive(call, answer, left); err != nil {
		return err
	}
	n.Solves[call.Area]++
	n.Answers, n.HeardAt = n.Answers+1, left
	switch {
	case b.Failure != nil:
		n.Failure = b.Failure
	case len(b.waiting()) == 0:
		n.agree(int(call.Branch))
	case call.Branch == 0 && b.RoundsLeft < roundsLeft:
		n.fork()
	}
	if lowest := slices.IndexFunc(n.Branches[1:], underWay); lowest >= 0 && n.WithdrawEvery > 0 && n.Answers%n.WithdrawEvery == 0 {
		n.end(1 + lowest)
	}
	return nil
}

func underWay(b *negotiation) bool { return b != nil }

func (n *branching) agree(number int) {
	if n.Agreed == nil {
		n.Agreed = n.Branches[number]
	}
	n.end(number)
	for side := range n.Branches {
		if number == 0 && !n.WaitsForSides {
			n.end(side)
		}
	}
}

// Tick doubles the patience whenever it has run out, so that every area can answer in the end.
func (n *branching) Tick(left time.Duration) {
	if n.HeardAt == 0 {
		n.HeardAt = left
	}
	if n.Patience == 0 || n.HeardAt-left < n.Patience {
		return
	}
	n.HeardAt, n.Patience = left, 2*n.Patience
	for _, b := range n.Branches {
		if b == nil || b.RoundsLeft == 0 { // All must confirm the same flows.
			continue
		}
		b.Round, b.LevelMW = b.Round+1, b.LevelMW+1
		for _, a := range b.Areas {
			if a.Asked != 0 {
				a.Asked = b.Round
			}
		}
	}
}

func (n *branching) Outcome() (*method.Agreement, *method.Failure) {
	if n.Failure != nil || slices.ContainsFunc(n.Branches, underWay) {
		return nil, n.Failure
	}
	return n.Agreed.Outcome()
}

func (n *branching) StatesInUse(name string) (states []uint64) {
	if n.Agreed != nil {
		agreement, _ := n.Agreed.Outcome()
		states = append(states, agreement.States[name])
	}
	return states
}

func (n *branching) Reopen() {
	main := n.Agreed
	main.Round = n.Round
	main.askAll()
	n.Branches[0], n.Agreed = main, nil
}

func (n *branching) Progress() *pb.Progress {
	progress := &pb.Progress{Stage: pb.Progress_STAGE_PRICE, Round: n.Round, Solves: n.Solves}
	for _, call := range n.Calls() {
		if progress.Round = max(progress.Round, call.Round); !slices.Contains(progress.WaitingFor, call.Area) {
			progress.WaitingFor = append(progress.WaitingFor, call.Area)
		}
	}
	return progress
}

func (n *branching) TakeTrace() []*pb.Progress_Sample { return nil }

func (n *branching) Checkpoint() []byte { return encode(n) }
