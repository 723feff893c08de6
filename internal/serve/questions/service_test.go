package questions

import (
	"context"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// installed is a gateway with the versions up to a number.
type installed uint64

func (latest installed) GetSchedule(_ context.Context, request *pb.GetScheduleRequest) (*pb.GetScheduleResponse, error) {
	if request.Version > uint64(latest) {
		return nil, publish.ErrNotFound
	}
	return &pb.GetScheduleResponse{Schedule: &pb.Schedule{Version: request.Version}}, nil
}

func (installed) GetPlan(context.Context, *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	return &pb.GetPlanResponse{}, nil
}

func (installed) GetArea(context.Context, *pb.GetAreaRequest) (*pb.GetAreaResponse, error) {
	return &pb.GetAreaResponse{}, nil
}

func (installed) UseFilesInForce(context.Context, *pb.GetInputsResponse, string) error { return nil }

func TestAVersionThatWasAskedForTooEarlyIsExplainedOnceItExists(t *testing.T) {
	s, question := &Service{}, &pb.GetExplanationRequest{Topic: pb.Topic_TOPIC_DISPATCH, Version: 2}
	for _, latest := range []installed{1, 2} {
		s.Versions = latest
		_, _ = s.GetExplanation(t.Context(), question)
		taken, _ := s.TakeQuestion(t.Context(), &pb.TakeQuestionRequest{Topic: question.Topic})
		reply, err := s.GetExplanation(t.Context(), question)
		if exists := latest == 2; err != nil || (reply.Failure == "") != exists || (taken.Question != nil) != exists {
			t.Errorf("with version %d, a worker took %v, and the reply was %v, %v", latest, taken, reply, err)
		}
	}
}
