// Package questions passes an operator's questions about a plan to the area's workers, and their answers back.
//
// It writes nothing to the store and never involves the leader, so it cannot hold up a run.
package questions

import (
	"context"
	"errors"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/publish"
)

// Versions is the part of a gateway's API that reads versions.
type Versions interface {
	GetSchedule(context.Context, *pb.GetScheduleRequest) (*pb.GetScheduleResponse, error)
	GetArea(context.Context, *pb.GetAreaRequest) (*pb.GetAreaResponse, error)
	GetPlan(context.Context, *pb.GetPlanRequest) (*pb.GetPlanResponse, error)
	// UseFilesInForce replaces the files in a plan's inputs, unless those in force have another name by now.
	UseFilesInForce(ctx context.Context, inputs *pb.GetInputsResponse, name string) error
}

// Service implements ExplanationService at one replica of a gateway.
type Service struct {
	Area     string
	Versions Versions
	desk     desk
	fitness  lastFitness
}

// NeedsWorker reports whether TakeQuestion has anything to give.
func (s *Service) NeedsWorker() bool { return s.desk.needsWorker(time.Now()) }

// UntilAsked returns a context that ends when a new question comes.
func (s *Service) UntilAsked(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.desk.untilNext(), cancel)
	return ctx, func() { stop(); cancel() }
}

func (s *Service) GetExplanation(ctx context.Context, request *pb.GetExplanationRequest) (*pb.GetExplanationResponse, error) {
	if request.Topic < pb.Topic_TOPIC_DISPATCH || request.Topic > pb.Topic_TOPIC_LIMITS {
		return nil, machine.InputErrorf("topic: must be TOPIC_DISPATCH, TOPIC_GAIN or TOPIC_LIMITS")
	}
	if request.Version == 0 {
		return nil, machine.InputErrorf("version: is required")
	}
	// The desk answers from memory, so these reads are also what shows that the replica has a majority.
	q := questionOf(request)
	_, err := s.Versions.GetSchedule(ctx, &pb.GetScheduleRequest{Version: q.version})
	if errors.Is(err, publish.ErrNotFound) {
		return &pb.GetExplanationResponse{Failure: err.Error()}, nil
	}
	if err == nil && q.since > q.version {
		if _, err = s.Versions.GetSchedule(ctx, &pb.GetScheduleRequest{Version: q.since}); errors.Is(err, publish.ErrNotFound) {
			q.since, err = 0, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return s.desk.ask(q, time.Now())
}

func (s *Service) TakeQuestion(ctx context.Context, request *pb.TakeQuestionRequest) (*pb.TakeQuestionResponse, error) {
	worker := identity.FromContext(ctx).Name
	q, found := s.desk.take(request.Topic, worker, time.Now())
	if !found {
		return &pb.TakeQuestionResponse{}, nil
	}
	if q.topic == pb.Topic_TOPIC_FITNESS {
		return s.takeFitness(ctx, q)
	}
	version, err := s.read(ctx, q.version)
	if inputs := version.GetPlan().GetInputs(); err == nil && q.topic == pb.Topic_TOPIC_LIMITS && inputs != nil {
		err = s.Versions.UseFilesInForce(ctx, inputs, q.files)
	}
	if errors.Is(err, publish.ErrNotFound) {
		s.desk.answer(q, worker, "", err.Error(), time.Now())
		return &pb.TakeQuestionResponse{}, nil
	}
	taken := &pb.TakeQuestionResponse{
		Question: &pb.GetExplanationRequest{Topic: q.topic, Version: q.version, SinceVersion: q.since, Files: q.files}, Version: version,
	}
	if err == nil && q.since > 0 {
		if taken.Since, err = s.read(ctx, q.since); errors.Is(err, publish.ErrNotFound) {
			err = nil
		}
	}
	return taken, err
}

func (s *Service) AnswerQuestion(ctx context.Context, request *pb.AnswerQuestionRequest) (*pb.AnswerQuestionResponse, error) {
	wanted := s.desk.answer(questionOf(request.Question), identity.FromContext(ctx).Name, request.Json, request.Failure, time.Now())
	return &pb.AnswerQuestionResponse{Wanted: wanted}, nil
}

func (s *Service) read(ctx context.Context, version uint64) (*pb.OwnVersion, error) {
	of := &pb.GetPlanRequest_Version{Version: version}
	plan, err := s.Versions.GetPlan(ctx, &pb.GetPlanRequest{Of: of, WithInputs: true})
	if errors.Is(err, publish.ErrNotFound) {
		plan, err = s.Versions.GetPlan(ctx, &pb.GetPlanRequest{Of: of})
	}
	if err != nil {
		return nil, err
	}
	schedule, err := s.Versions.GetSchedule(ctx, &pb.GetScheduleRequest{Version: version})
	return &pb.OwnVersion{Schedule: schedule.GetSchedule(), Plan: plan}, err
}

func questionOf(request *pb.GetExplanationRequest) question {
	return question{request.GetTopic(), request.GetVersion(), request.GetSinceVersion(), request.GetFiles()}
}
