package gatewayserver

import (
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/serve/rpc"
)

var (
	operators = []identity.Role{identity.Operator}
	workers   = []identity.Role{identity.Worker}
)

// Policy is that of the gateway's API and page.
var Policy = rpc.Policy{
	api.GatewayServiceLoadAreaProcedure:         rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceGetAreaProcedure:          rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceConfirmFilesProcedure:     rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceListScenariosProcedure:    rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceGetFailureProcedure:       rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceGetReachedLimitsProcedure: rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceAcceptTiesProcedure:       rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceCapWhatIfsProcedure:       rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceGetAcceptanceProcedure:    rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceListAnsweredProcedure:     rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceLeaveProcedure:            rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceForgetEpochProcedure:      rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.GatewayServiceListAuditProcedure:        rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.FolderServiceLoadFolderProcedure:        rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),
	api.ControlRoomServiceCreateLoginProcedure:  rpc.Allow(operators, rpc.WithMajority, rpc.NoVersion, rpc.OwnParty),

	api.GatewayServiceGetScheduleProcedure:        rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.GatewayServiceGetPlanProcedure:            rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.GatewayServiceAdoptPlanProcedure:          rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.GatewayServiceGetBulletinProcedure:        rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.GatewayServiceGetStatusProcedure:          rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.ControlRoomServiceGetDetailProcedure:      rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.ControlRoomServiceListVersionsProcedure:   rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.ControlRoomServiceGetChangesProcedure:     rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.ExplanationServiceGetExplanationProcedure: rpc.Allow(operators, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.ControlRoomServiceGetHealthProcedure:      rpc.Allow(append(operators, identity.Gateway), rpc.EvenAlone, rpc.AreasVersions, rpc.OwnParty),
	api.TrustServiceExchangeTrustProcedure:        rpc.Allow(append(operators, identity.Worker), rpc.EvenAlone, rpc.NoVersion, rpc.OwnParty),

	// Only a leader gives out jobs, and it stores each result under its epoch before anything comes of it.
	api.WorkerServiceTakeJobProcedure:   rpc.Allow(workers, rpc.EvenAlone, rpc.AreasVersions, rpc.OwnParty),
	api.WorkerServiceGetInputsProcedure: rpc.Allow(workers, rpc.EvenAlone, rpc.AreasVersions, rpc.OwnParty),
	api.WorkerServiceKeepJobProcedure:   rpc.Allow(workers, rpc.EvenAlone, rpc.AreasVersions, rpc.OwnParty),
	api.WorkerServiceFinishJobProcedure: rpc.Allow(workers, rpc.EvenAlone, rpc.AreasVersions, rpc.OwnParty),
	api.WorkerServiceProbeProcedure:     rpc.Allow(workers, rpc.EvenAlone, rpc.AreasVersions, rpc.OwnParty),

	api.ExplanationServiceTakeQuestionProcedure:   rpc.Allow(workers, rpc.WithMajority, rpc.AreasVersions, rpc.OwnParty),
	api.ExplanationServiceAnswerQuestionProcedure: rpc.Allow(workers, rpc.EvenAlone, rpc.NoVersion, rpc.OwnParty),
}
