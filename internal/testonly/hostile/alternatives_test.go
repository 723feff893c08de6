package hostile

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

func TestAGatewayGivesOnlySoManyAlternativesInARun(t *testing.T) {
	k := &keptOpen{border: newBorder(t)}
	answerTo := func(expected *float64) *pb.Answer {
		k.isAnswered(&pb.Task{ExpectedResidual: expected, Kind: &pb.Task_Confirm{Confirm: &pb.ConfirmTask{TargetsMw: make([]float64, 3)}}})
		return k.reports[0].GetAnswer()
	}
	for given := range acceptance.MostAlternatives {
		if answer := answerTo(proto.Float64(float64(given))); answer.GetStatus() != pb.Answer_STATUS_SOLVED || !answer.PricesKeptBack {
			t.Fatalf("after %d alternatives the north sent %v", given, answer)
		}
	}
	jobs := len(k.inputsNames)
	if answer := answerTo(proto.Float64(-1)); !proto.Equal(answer, &pb.Answer{Status: pb.Answer_STATUS_NO_ALTERNATIVE}) || len(k.inputsNames) > jobs {
		t.Errorf("one too many gave %v, and took %d jobs", answer, len(k.inputsNames)-jobs)
	}
	if answer := answerTo(nil); answer.GetStatus() != pb.Answer_STATUS_SOLVED {
		t.Errorf("an ordinary task then gave %v", answer)
	}
}
