// Package toy has a negotiation and a worker with no mathematics in them, for testing all the rest.
package toy

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
)

// Method negotiates for a number of rounds and then has the areas confirm. The flows depend on
// every answer, so they differ from run to run.
func Method(rounds int) coordinator.Method {
	return coordinator.Method{
		New: func(problem method.Problem) coordinator.Negotiation { return newNegotiation(problem, rounds) },
		Restore: func(checkpoint []byte) (coordinator.Negotiation, error) {
			n := &negotiation{}
			return n, json.Unmarshal(checkpoint, n)
		},
	}
}

func newNegotiation(problem method.Problem, rounds int) *negotiation {
	n := &negotiation{Grid: problem.Grid, From: problem.FromPeriod, Past: problem.Base, RoundsLeft: rounds}
	for _, name := range problem.Grid.Areas {
		if !slices.Contains(problem.Held, name) {
			n.Areas = append(n.Areas, &area{Name: name})
		}
	}
	n.askAll()
	return n
}

type negotiation struct {
	Grid  *pb.Grid
	From  int
	Past  []*pb.Flow
	Areas []*area

	Round      uint32
	RoundsLeft int
	LevelMW    float64
	Failure    *method.Failure

	trace []*pb.Progress_Sample
}

type area struct {
	Name string
	// Asked is the round of the open request, or 0.
	Asked    uint32
	State    uint64
	Solves   uint32
	ExcessMW float64
}

func (n *negotiation) askAll() {
	n.Round++
	for _, a := range n.Areas {
		a.Asked = n.Round
	}
}

func (n *negotiation) flows(ties []*pb.Tie) (flows []*pb.Flow) {
	for _, tie := range ties {
		flow := &pb.Flow{Tie: tie.Name, Mw: make([]float64, n.Grid.Periods)}
		for _, past := range publish.FlowsOn([]*pb.Tie{tie}, n.Past) {
			copy(flow.Mw, past.Mw[:n.From])
		}
		for period := n.From; period < len(flow.Mw); period++ {
			flow.Mw[period] = min(max(n.LevelMW+float64(period), -tie.ReverseLimitMw[period]), tie.LimitMw[period])
		}
		flows = append(flows, flow)
	}
	return flows
}

func (n *negotiation) Calls() (calls []method.Call) {
	for _, a := range n.Areas {
		if a.Asked == 0 {
			continue
		}
		var targetsMW []float64
		ties := publish.TiesOf(a.Name, n.Grid)
		for i, flow := range n.flows(ties) {
			for _, mw := range flow.Mw[n.From:] {
				targetsMW = append(targetsMW, sign(a.Name, ties[i])*mw)
			}
		}
		task := &pb.Task{FromState: a.State, Kind: &pb.Task_Price{Price: &pb.PriceTask{Terms: &pb.Terms{TargetsMw: targetsMW}}}}
		if n.RoundsLeft == 0 {
			task.Kind = &pb.Task_Confirm{Confirm: &pb.ConfirmTask{TargetsMw: targetsMW}}
		}
		calls = append(calls, method.Call{CallName: method.CallName{Area: a.Name, Round: a.Asked}, Task: task})
	}
	return calls
}

func sign(area string, tie *pb.Tie) float64 {
	if tie.ToArea == area {
		return -1
	}
	return 1
}

func (n *negotiation) Receive(call method.CallName, answer *pb.Answer, _ time.Duration) error {
	i := slices.IndexFunc(n.Areas, func(a *area) bool { return a.Name == call.Area && a.Asked == call.Round })
	if i < 0 || math.IsNaN(answer.ExcessMw) || math.IsInf(answer.ExcessMw, 0) {
		return errors.New("out of turn, or not finite")
	}
	a := n.Areas[i]
	a.Solves++
	switch answer.Status {
	case pb.Answer_STATUS_SOLVED:
		a.Asked, a.State, a.ExcessMW = 0, answer.State, answer.ExcessMw
	case pb.Answer_STATUS_BAD_INPUT:
		n.Failure = &method.Failure{Refusal: pb.Run_REFUSAL_BAD_INPUT, Reason: "bad input", Areas: []string{a.Name}}
	default:
		n.Round++
		a.Asked, a.State = n.Round, 0
	}
	if len(n.waiting()) == 0 {
		n.trace = append(n.trace, &pb.Progress_Sample{Round: n.Round, Stage: pb.Progress_STAGE_PRICE, WaitedFor: a.Name})
	}
	if len(n.waiting()) == 0 && n.RoundsLeft > 0 {
		for _, a := range n.Areas {
			n.LevelMW = math.Mod(n.LevelMW+a.ExcessMW, 1000)
		}
		n.RoundsLeft--
		n.askAll()
	}
	return nil
}

func (n *negotiation) waiting() (names []string) {
	for _, a := range n.Areas {
		if a.Asked != 0 {
			names = append(names, a.Name)
		}
	}
	return names
}

func (n *negotiation) Outcome() (*method.Agreement, *method.Failure) {
	if n.Failure != nil || len(n.waiting()) > 0 {
		return nil, n.Failure
	}
	agreement := &method.Agreement{Flows: n.flows(n.Grid.Ties), States: map[string]uint64{}}
	for _, a := range n.Areas {
		agreement.States[a.Name] = a.State
	}
	return agreement, nil
}

func (n *negotiation) Progress() *pb.Progress {
	progress := &pb.Progress{Stage: pb.Progress_STAGE_PRICE, Round: n.Round, WaitingFor: n.waiting(), Solves: map[string]uint32{}}
	for _, a := range n.Areas {
		progress.Solves[a.Name] = a.Solves
	}
	return progress
}

func (n *negotiation) TakeTrace() (trace []*pb.Progress_Sample) {
	trace, n.trace = n.trace, nil
	return trace
}

func (n *negotiation) Tick(time.Duration) {}

func (n *negotiation) Reopen() { n.askAll() }

func (n *negotiation) Checkpoint() []byte { return encode(n) }

func encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}
