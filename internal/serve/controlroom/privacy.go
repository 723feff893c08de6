package controlroom

import (
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// Redact takes out of a response what an area may not know. The coordinator holds nothing private to an area, but it has been
// told more than the area's neighbours have. Each type of message has one rule, which holds wherever in a response the message is.
func Redact(area string, response proto.Message) {
	isOther := func(name string) bool { return name != area }
	walk(response.ProtoReflect(), func(message proto.Message) {
		defer keepReviewed(message.ProtoReflect())
		switch m := message.(type) {
		case *pb.Progress:
			// The area that answers first and least, or last, is the one with no schedule or a hard one.
			m.WaitingFor = slices.DeleteFunc(m.WaitingFor, isOther)
			maps.DeleteFunc(m.Solves, func(name string, _ uint32) bool { return isOther(name) })
			m.Stuck = ledger.TextFor(area, m.StuckTold)
		case *pb.Progress_Sample:
			if isOther(m.WaitedFor) {
				m.WaitedFor = ""
			}
		case *pb.GetTraceResponse:
			m.Redacted = true
		case *pb.Run:
			seen := ledger.RefusalFor(area, m)
			m.Refusal, m.Reason, m.AreasAtFault = seen.Kind, seen.Reason, seen.Areas
			for i, warning := range m.Warnings {
				if strings.HasPrefix(warning, gridrules.TakenForTripped) {
					m.Warnings[i] = gridrules.TakenForTripped
				}
			}
			if m.OperatorOf != "" && isOther(m.OperatorOf) { // Names can say what that operator fears or plans.
				m.Request.Scenario, m.Request.Key, m.SubmittedBy, m.CancelledBy = "", "", "", ""
				m.PrivateScenario, m.Warnings = false, nil
			}
			switch r := response.(type) { // A run does not say whose its ties are.
			case *pb.GetRunResponse: // See KeepOwnFlows.
			case *pb.GetDetailResponse:
				m.Flows, m.ShadowPrices = nil, ownShadowPrices(area, r.Grid, m.ShadowPrices)
			default:
				m.Flows, m.ShadowPrices = nil, nil
			}
		case *pb.ListTieOutagesResponse:
			if strings.HasPrefix(m.Uncovered, gridrules.BeyondRamp) {
				m.Uncovered = gridrules.BeyondRamp
			}
			maps.DeleteFunc(m.UnfitVotes, func(name, _ string) bool { return isOther(name) })
		case *pb.GetReadinessResponse:
			m.Findings = frontend.FindingsFor(area, m.Findings)
			maps.DeleteFunc(m.UnfitVotes, func(name, _ string) bool { return isOther(name) })
		case *pb.ListQuotasResponse:
			m.Quotas = slices.DeleteFunc(m.Quotas, func(quota *pb.Quota) bool { return isOther(quota.Area) })
		case *pb.Slot:
			if m.State == pb.Slot_STATE_REFUSED {
				m.Reason = "" // Its run has what the area may know.
			} else if strings.HasPrefix(m.Reason, gridrules.BeyondRamp) {
				m.Reason = gridrules.BeyondRamp
			}
		case *pb.GetDetailResponse:
			own := publish.TiesOf(area, m.Grid)
			isForeign := func(name string) bool {
				return !slices.ContainsFunc(own, func(tie *pb.Tie) bool { return tie.Name == name })
			}
			m.Prices = slices.DeleteFunc(m.Prices, func(price *pb.Price) bool { return isForeign(price.Tie) })
			m.Flows = publish.FlowsOn(own, m.Flows)
			m.PhysicalFlows = slices.DeleteFunc(m.PhysicalFlows, func(flow *pb.Flow) bool { return isForeign(flow.Tie) })
		case *pb.Tie:
			// grid.json is public, but a run sets these from the tie's earlier flows.
			if isOther(m.FromArea) && isOther(m.ToArea) {
				m.FlowT0Mw, m.RampMw = nil, nil
			}
		case *pb.GetHealthResponse_Area:
			m.CertificateExpiring = m.CertificateExpiring && !isOther(m.Name)
			m.StoreFilling, m.StoreFull = m.StoreFilling && !isOther(m.Name), m.StoreFull && !isOther(m.Name)
			if isOther(m.Name) {
				m.StandingVote = nil // A revocation betrays a trip.
				m.Gateways, m.Replica = nil, ""
				if m.State == pb.GetHealthResponse_Area_STATE_FILES_UNCONFIRMED { // Readiness says that it would decline.
					m.State = pb.GetHealthResponse_Area_STATE_ATTENDING
				}
			}
			// That an area is down is public. While it is up, this would show when it answers.
			if isOther(m.Name) && m.State == pb.GetHealthResponse_Area_STATE_ATTENDING {
				m.LastHeard = nil
			}
		}
	})
}

// KeepOwnFlows takes the flows on others' ties out of a run that an area has asked for. The area gets none for an old
// what-if whose grid is no longer kept.
func KeepOwnFlows(ctx context.Context, ledger ledger.Ledger, run *pb.Run) error {
	area := identity.FromContext(ctx).Area
	if area == "" || len(run.GetFlows())+len(run.GetShadowPrices()) == 0 {
		return nil
	}
	detail, err := ledger.RunDetail(ctx, run.Id)
	run.Flows = publish.FlowsOn(publish.TiesOf(area, detail.GetGrid()), run.Flows)
	run.ShadowPrices = ownShadowPrices(area, detail.GetGrid(), run.ShadowPrices)
	return err
}

// ownShadowPrices keeps those that an area could work out from its own ties' flows and end prices. The prices of limits that
// share a tie are found together, as are those on ties with a reactance. So it gets none if that joins its ties to others'.
func ownShadowPrices(area string, grid *pb.Grid, prices []*pb.ShadowPrice) []*pb.ShadowPrice {
	isOwn := func(tie *pb.Tie) bool { return tie.FromArea == area || tie.ToArea == area }
	foreignLoops := slices.ContainsFunc(grid.GetTies(), func(tie *pb.Tie) bool { return tie.Reactance != nil && !isOwn(tie) })
	own := map[string]bool{}
	isForeign := func(tie *pb.Tie) bool { return !isOwn(tie) || tie.Reactance != nil && foreignLoops }
	for limit, ties := range publish.LimitedTies(grid) {
		if own[limit] = slices.ContainsFunc(ties, isOwn); own[limit] && slices.ContainsFunc(ties, isForeign) {
			return nil
		}
	}
	return slices.DeleteFunc(slices.Clone(prices), func(price *pb.ShadowPrice) bool { return !own[price.Limit] })
}

// walk visits a message, and then every message within it.
func walk(message protoreflect.Message, visit func(proto.Message)) {
	visit(message.Interface())
	for field, value := range message.Range {
		switch {
		case field.IsMap() && field.MapValue().Message() != nil:
			for _, element := range value.Map().Range {
				walk(element.Message(), visit)
			}
		case field.IsMap() || field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				walk(value.List().Get(i).Message(), visit)
			}
		default:
			walk(value.Message(), visit)
		}
	}
}
