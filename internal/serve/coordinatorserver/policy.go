package coordinatorserver

import (
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/serve/rpc"
)

var (
	dispatchers = []identity.Role{identity.Dispatcher}
	submitters  = []identity.Role{identity.Dispatcher, identity.Operator}
	readers     = []identity.Role{identity.Dispatcher, identity.Reader}
	viewers     = []identity.Role{identity.Dispatcher, identity.Reader, identity.Operator}
	gateways    = []identity.Role{identity.Gateway}
)

// Policy is that of the coordinator's API and page.
var Policy = rpc.Policy{
	api.CoordinatorServiceLoadGridProcedure:           rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceCheckInputProcedure:         rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceLoadScenarioProcedure:       rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceDeleteScenarioProcedure:     rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceChangeTieOutagesProcedure:   rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceConfirmFilesProcedure:       rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceSetQuotaProcedure:           rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceSetTimetableProcedure:       rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceRevokeStandingVoteProcedure: rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.FolderServiceLoadFolderProcedure:              rpc.Allow(dispatchers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceSubmitRunProcedure:          rpc.Allow(submitters, rpc.WithMajority, rpc.AskedVersion, rpc.Redacted),
	api.CoordinatorServiceCancelRunProcedure:          rpc.Allow(submitters, rpc.WithMajority, rpc.AskedVersion, rpc.Redacted),

	api.CoordinatorServiceGetScheduleProcedure:    rpc.Allow(readers, rpc.WithMajority, rpc.AskedOrLatest, rpc.OwnParty),
	api.CoordinatorServiceListAuditProcedure:      rpc.Allow(readers, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.CoordinatorServiceGetStatusProcedure:      rpc.Allow(readers, rpc.WithMajority, rpc.LatestIfSure, rpc.OwnParty),
	api.CoordinatorServiceGetGridProcedure:        rpc.Allow(viewers, rpc.WithMajority, rpc.AskedVersion, rpc.Redacted),
	api.CoordinatorServiceListScenariosProcedure:  rpc.Allow(viewers, rpc.WithMajority, rpc.NoVersion, rpc.Redacted),
	api.CoordinatorServiceListTieOutagesProcedure: rpc.Allow(viewers, rpc.WithMajority, rpc.LatestIfSure, rpc.Redacted),
	api.CoordinatorServiceListQuotasProcedure:     rpc.Allow(viewers, rpc.WithMajority, rpc.NoVersion, rpc.Redacted),
	api.CoordinatorServiceGetTimetableProcedure:   rpc.Allow(viewers, rpc.WithMajority, rpc.AskedVersion, rpc.Redacted),
	api.CoordinatorServiceGetRunProcedure:         rpc.Allow(viewers, rpc.WithMajority, rpc.AskedVersion, rpc.Redacted),
	api.CoordinatorServiceGetTraceProcedure:       rpc.Allow(viewers, rpc.WithMajority, rpc.AskedVersion, rpc.Redacted),
	api.CoordinatorServiceListRunsProcedure:       rpc.Allow(viewers, rpc.WithMajority, rpc.LatestRuns, rpc.Redacted),
	api.ControlRoomServiceGetOverviewProcedure:    rpc.Allow(viewers, rpc.WithMajority, rpc.LatestVersion, rpc.Redacted),
	api.ControlRoomServiceListVersionsProcedure:   rpc.Allow(viewers, rpc.WithMajority, rpc.LatestVersion, rpc.Redacted),
	api.ControlRoomServiceGetDetailProcedure:      rpc.Allow(viewers, rpc.WithMajority, rpc.AskedOrLatest, rpc.Redacted),
	api.ControlRoomServiceGetChangesProcedure:     rpc.Allow(viewers, rpc.WithMajority, rpc.LatestVersion, rpc.Redacted),
	api.ControlRoomServiceCreateLoginProcedure:    rpc.Allow(viewers, rpc.WithMajority, rpc.NoVersion, rpc.Redacted),
	api.ControlRoomServiceGetHealthProcedure:      rpc.Allow(append(viewers, identity.Coordinator), rpc.EvenAlone, rpc.LatestIfSure, rpc.Redacted),
	api.ControlRoomServiceGetReadinessProcedure:   rpc.Allow(append(viewers, identity.Coordinator), rpc.WithMajority, rpc.LatestIfSure, rpc.Redacted),
	api.TrustServiceExchangeTrustProcedure:        rpc.Allow(readers, rpc.EvenAlone, rpc.NoVersion, rpc.OwnParty),

	api.BorderServiceInquireProcedure:      rpc.Allow(gateways, rpc.WithMajority, rpc.AreasVersions, rpc.AcrossBorder),
	api.BorderServiceReviewProcedure:       rpc.Allow(gateways, rpc.WithMajority, rpc.AreasVersions, rpc.AcrossBorder),
	api.BorderServiceListReachedProcedure:  rpc.Allow(gateways, rpc.WithMajority, rpc.AskedVersion, rpc.AcrossBorder),
	api.BorderServiceAttendProcedure:       rpc.Allow(gateways, rpc.EvenAlone, rpc.AreasVersions, rpc.AcrossBorder),
	api.BorderServiceRelayProcedure:        rpc.Allow(append(gateways, identity.Coordinator), rpc.EvenAlone, rpc.AreasVersions, rpc.AcrossBorder),
	api.BorderServiceLocateProcedure:       rpc.Allow(gateways, rpc.EvenAlone, rpc.NoVersion, rpc.AcrossBorder),
	api.TrustServiceExchangeCardsProcedure: rpc.Allow(gateways, rpc.EvenAlone, rpc.NoVersion, rpc.AcrossBorder),
}
