package gatewayserver

import (
	"context"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish/participant"
)

func (s *Service) GetAcceptance(ctx context.Context, request *pb.GetAcceptanceRequest) (*pb.GetAcceptanceResponse, error) {
	accepted, err := acceptance.Read(ctx, s.area.Store)
	response := &pb.GetAcceptanceResponse{Acceptance: accepted}
	if err == nil && slices.Contains(request.Grid.GetAreas(), s.node.Area) {
		var objection *acceptance.Objection
		if objection, err = gateway.ObjectionTo(ctx, s.area, request.Grid, time.Now()); objection != nil {
			response.Objection = objection.Text
		}
	}
	return response, err
}

func (s *Service) ListAnswered(ctx context.Context, request *pb.ListAnsweredRequest) (*pb.ListAnsweredResponse, error) {
	runs, err := acceptance.List(ctx, s.area.Store, request.Limit)
	return &pb.ListAnsweredResponse{Runs: runs}, err
}

// mostQuestions bounds those that are being answered. The coordinator reports an area that drops one as silent.
const mostQuestions = 8

// questioned returns a receiver that answers the questions about the grid, and passes on every other instruction.
func (ls *leadership) questioned(ctx context.Context, area participant.Area, send func(*pb.Report), receive func(*pb.Instruction)) func(*pb.Instruction) {
	answering := make(chan struct{}, mostQuestions)
	return func(instruction *pb.Instruction) {
		if instruction.GetGridQuestion() == nil {
			receive(instruction)
			return
		}
		select {
		case answering <- struct{}{}:
		default:
			return
		}
		go func() {
			defer func() { <-answering }()
			ctx, cancel := context.WithTimeout(ctx, machine.EffectTimeout)
			defer cancel()
			if verdict, _, err := ls.verdictOn(ctx, area, instruction.GetGridQuestion()); err == nil {
				send(&pb.Report{Epoch: instruction.Epoch, Sequence: instruction.Sequence, Body: &pb.Report_GridVerdict{GridVerdict: verdict}})
			}
		}()
	}
}
