package hostile

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// mostRounds lets a lie that is told in every round compound.
const mostRounds = 300

var extremes = []float64{0, 1, -1, 2000, -2000, 9e17, -9e17, 1e-300, 5e-324, math.MaxFloat64, math.Inf(-1), math.NaN()}

// The tricks. Each higher one overwrites a field of the answer, so a new field is fuzzed too.
const (
	beHonest = iota
	dawdle
	replay
	overwrite
)

// FuzzAnswers has the first area play tricks on package method while the others are honest. A script
// has three bytes for each round, and is repeated: a trick, a number, and a shape for lists.
func FuzzAnswers(f *testing.F) {
	for trick := range overwrite + answerFields().Len() {
		for number := range extremes {
			f.Add([]byte{byte(trick), byte(number), 0}, 0.0, uint8(0))
			f.Add([]byte{beHonest, 0, 0, byte(trick), byte(number), byte(number)}, 0.0, uint8(1))
		}
	}
	f.Fuzz(func(t *testing.T, script []byte, number float64, areas uint8) {
		if len(script) < 3 {
			t.Skip()
		}
		playScript(t, script, number, areas)
	})
}

func playScript(t *testing.T, script []byte, number float64, areas uint8) {
	n := newNegotiation(t, toy.Grid([]string{"rogue", "a", "b", "c"}[:2+areas%3]...))
	numbers, moves := append(slices.Clone(extremes), number), 0
	n.play(func(request method.Call) {
		move := script[3*(moves%(len(script)/3)):]
		moves++
		n.trick(request, int(move[0]), numbers[int(move[1])%len(numbers)], int(move[2]))
	})
}

func TestTamperedAnswersDoNotMakeFixingPanic(t *testing.T) {
	playScript(t, []byte("\x0e\x0e\x0e\x0e;\xa9P\xbfm-\x1a\xe9\xb4\xe6C\x17(\n\xe2\xbb\xe7\x8d\r-\xd3{Iބ1\x1f\x84\xe1\xf4<iۂ\xa2\xa8\xec\x9c;\xb81\x1d\x11B\x8d\x1eKfIQ>\xb0\xc3\\R$\x81\xb1\xed.Oj5\xb8\xac\x138I\fv\xaf"), 0, 0)
}

// Without this, the fuzzer might never see the later stages.
func TestObligingAreasReachAgreement(t *testing.T) {
	n := newNegotiation(t, toy.Grid("a", "b", "c"))
	if n.play(n.answerHonestly) == nil {
		t.Fatalf("no agreement: %v", n.run.Progress())
	}
}

// negotiation checks all that an method.Run gives out.
type negotiation struct {
	t    *testing.T
	grid *pb.Grid
	run  *method.Run
	left time.Duration
}

func newNegotiation(t *testing.T, grid *pb.Grid) *negotiation {
	return &negotiation{t: t, grid: grid, run: method.New(method.Problem{Grid: grid}), left: time.Hour}
}

// play leaves the first area's requests to a function, and returns the agreement if there is one.
func (n *negotiation) play(first func(method.Call)) *method.Agreement {
	for range mostRounds {
		if agreement, failure := n.run.Outcome(); agreement != nil || failure != nil {
			break
		}
		for _, request := range n.run.Calls() {
			if wantFinite(n.t, request.Task); request.Area == n.grid.Areas[0] {
				first(request)
			} else {
				n.answerHonestly(request)
			}
		}
		n.left -= 10 * time.Millisecond
		n.run.Tick(n.left)
		wantFinite(n.t, n.run.Progress())
		wantFinite(n.t, &pb.Progress{History: n.run.TakeTrace()})
	}
	_, err := method.Restore(n.run.Checkpoint())
	must(n.t, err)
	agreement, _ := n.run.Outcome()
	if agreement != nil {
		n.wantPublishable(agreement)
	}
	return agreement
}

func (n *negotiation) wantPublishable(agreement *method.Agreement) {
	const slackMW = 0.005
	wantFinite(n.t, &pb.Run{Flows: agreement.Flows, GapBound: agreement.GapBound})
	for _, tie := range n.grid.Ties {
		for period, mw := range publish.FlowsOn([]*pb.Tie{tie}, agreement.Flows)[0].Mw {
			if mw > tie.LimitMw[period]+slackMW || mw < -tie.ReverseLimitMw[period]-slackMW {
				n.t.Fatalf("%s carries %v MW in period %d", tie.Name, mw, period)
			}
		}
	}
}

// obliging is the answer of an area that meets any target, at the price that it is offered.
func obliging(task *pb.Task) *pb.Answer {
	answer := &pb.Answer{Status: pb.Answer_STATUS_SOLVED, State: 1}
	if task.GetBound() != nil || task.GetCertify() != nil {
		return answer
	}
	targetsMW, multipliers := toy.Terms(task)
	answer.EndPrices = task.ProposedPrices
	answer.ExportsMw = targetsMW
	answer.Multipliers = slices.Repeat([]float64{-30}, len(targetsMW))
	copy(answer.Multipliers, multipliers)
	if task.GetPlan() != nil {
		answer.RelaxedExportsMw, answer.Bounded = targetsMW, true
	}
	return answer
}

// answerHonestly may be too late: a trick can have withdrawn the request.
func (n *negotiation) answerHonestly(request method.Call) {
	_ = n.run.Receive(request.CallName, obliging(request.Task), n.left)
}

func (n *negotiation) trick(request method.Call, trick int, number float64, shape int) {
	answer := proto.CloneOf(obliging(request.Task)) // As over the wire, it must share no list with the task.
	switch trick %= overwrite + answerFields().Len(); trick {
	case beHonest:
		n.answerHonestly(request)
	case dawdle:
		n.left -= 2 * time.Second
	case replay:
		n.answerHonestly(request)
		earlier, stranger := request.CallName, request.CallName
		earlier.Round, stranger.Area = request.Round-uint32(shape), "nobody"
		if n.send(earlier, answer) == nil || n.send(stranger, answer) == nil {
			n.t.Fatal("an answer was taken out of turn")
		}
	default:
		set(answer.ProtoReflect(), answerFields().Get(trick-overwrite), number, shape, int(n.grid.Periods))
		if n.send(request.CallName, answer) == nil && answer.Status == pb.Answer_STATUS_SOLVED {
			answer.EndPrices = slices.DeleteFunc(slices.Clone(answer.EndPrices), math.IsNaN) // It may not know one.
			wantFinite(n.t, answer)
		}
	}
}

// send checks that a rejected answer changes nothing.
func (n *negotiation) send(name method.CallName, answer *pb.Answer) error {
	requests, progress := n.run.Calls(), n.run.Progress()
	err := n.run.Receive(name, answer, n.left)
	if err != nil && !(slices.Equal(requests, n.run.Calls()) && proto.Equal(progress, n.run.Progress())) {
		n.t.Fatalf("an answer was rejected (%v), and yet changed the run", err)
	}
	return err
}

func answerFields() protoreflect.FieldDescriptors {
	return (&pb.Answer{}).ProtoReflect().Descriptor().Fields()
}

// set puts a number in a field. In a list it fills every entry, or one, or gives the wrong length.
func set(message protoreflect.Message, field protoreflect.FieldDescriptor, number float64, shape, periods int) {
	value := protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.DoubleKind:  number,
		protoreflect.BoolKind:    number > 0,
		protoreflect.EnumKind:    protoreflect.EnumNumber(shape % 10),
		protoreflect.Uint32Kind:  uint32(math.Float64bits(number) >> 32),
		protoreflect.Uint64Kind:  math.Float64bits(number),
		protoreflect.Fixed64Kind: math.Float64bits(number),
	}[field.Kind()])
	if !field.IsList() {
		message.Set(field, value)
		return
	}
	list := message.Mutable(field).List()
	for list.Len() < periods {
		list.Append(list.NewElement())
	}
	switch place := shape / 4 % list.Len(); shape % 4 {
	case 0:
		for i := range list.Len() {
			list.Set(i, value)
		}
	case 1:
		list.Set(place, value)
	case 2:
		list.Truncate(place)
	default:
		list.Append(value)
	}
}
