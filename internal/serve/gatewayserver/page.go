package gatewayserver

import (
	"context"
	"log/slog"
	"net/http"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/clock"
	"tieline/internal/protocol/gateway"
	"tieline/internal/serve/controlroom"
	"tieline/internal/serve/presence"
)

func (s *Service) newRoom(log *slog.Logger) *controlroom.Group {
	return controlroom.NewGroup(controlroom.Replica{
		Node: s.node, Store: s.area.Store, Ready: s.replica.Ready, Hung: s.replica.Hung, Clock: clock.NewWatch(s.replica.Clocks(), log),
		StoreHealth: func() *pb.StoreHealth { return presence.StoreHealth(s.replica, s.leadership.keeper) },
		Changes: func(ctx context.Context) (*pb.GetChangesResponse, error) {
			changes, err := gateway.Changes(ctx, s.area)
			if err == nil {
				changes.CoordinatorUnconfirmed = s.leadership.coordinator.awaitsConfirmation()
			}
			return changes, err
		},
		Attendance: func() (uint64, []*pb.GetHealthResponse_Area) {
			current := s.leadership.current.Load()
			if current.do(func(*gateway.Leader) error { return nil }) != nil {
				return 0, nil
			}
			return current.epoch, nil
		},
	})
}

// Page shows the area's operator its own plan and replicas. Nothing of the area's passes through the coordinator.
func (s *Service) Page() http.Handler {
	calls := http.NewServeMux()
	calls.Handle(api.NewControlRoomServiceHandler(s.room, controlroom.PageOptions(s.gate)))
	calls.Handle(api.NewGatewayServiceHandler(s, controlroom.PageOptions(s.gate)))
	calls.Handle(api.NewExplanationServiceHandler(&s.leadership.questions, controlroom.PageOptions(s.gate)))
	return s.room.Page(controlroom.Site{
		Front: "area.html", Gate: s.gate, Calls: calls,
		Reads: []string{
			api.ControlRoomServiceGetChangesProcedure,
			api.ControlRoomServiceGetHealthProcedure,
			api.GatewayServiceGetStatusProcedure,
			api.GatewayServiceGetScheduleProcedure,
			api.GatewayServiceGetPlanProcedure,
			api.GatewayServiceGetFailureProcedure,
			api.GatewayServiceGetBulletinProcedure,
			api.GatewayServiceGetReachedLimitsProcedure,
			api.ExplanationServiceGetExplanationProcedure,
		},
	})
}
