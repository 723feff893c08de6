package coordinatorserver

import (
	"net/http"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/serve/controlroom"
)

// Page serves the control room to browsers.
func (s *Service) Page() http.Handler {
	calls := http.NewServeMux()
	calls.Handle(api.NewControlRoomServiceHandler(s.room, controlroom.PageOptions(s.gate)))
	calls.Handle(api.NewCoordinatorServiceHandler(s, controlroom.PageOptions(s.gate)))
	return s.room.Page(controlroom.Site{
		Front: "room.html", Gate: s.gate, Calls: calls,
		Reads: []string{
			api.ControlRoomServiceGetOverviewProcedure,
			api.ControlRoomServiceListVersionsProcedure,
			api.ControlRoomServiceGetDetailProcedure,
			api.ControlRoomServiceGetChangesProcedure,
			api.ControlRoomServiceGetHealthProcedure,
			api.ControlRoomServiceGetReadinessProcedure,
			api.CoordinatorServiceGetTraceProcedure,
			api.CoordinatorServiceListScenariosProcedure,
			api.CoordinatorServiceListTieOutagesProcedure,
		},
		Actions: []string{
			api.CoordinatorServiceSubmitRunProcedure,
			api.CoordinatorServiceCancelRunProcedure,
			api.CoordinatorServiceChangeTieOutagesProcedure,
		},
	})
}
