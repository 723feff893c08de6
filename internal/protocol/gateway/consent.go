package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/gzipped"
)

// consent is what an area's files allow to leave besides tie values, multipliers and residuals.
type consent struct {
	marketFlows, equivalent, offers, standingVote bool
	// withdrewEquivalent says that the files in force no longer give that consent, on which the coordinator may be relying.
	withdrewEquivalent bool
	// confirmedBy is the edition of the files in force that last gave as much.
	confirmedBy areafiles.Edition
}

// stillGiven returns as much of a run's consent as the files in force give too. A standing vote is revoked instead.
func (c consent) stillGiven(ctx context.Context, s store.Store, scenario string) (consent, error) {
	if !c.marketFlows && !c.equivalent && !c.offers {
		return c, nil
	}
	edition, err := areafiles.ReadEdition(ctx, s, scenario)
	if err != nil || edition == c.confirmedBy {
		return c, err
	}
	var inForce records.Inputs
	err = areafiles.ReadFiles(ctx, s, scenario, &inForce)
	today := consentOf(&inForce)
	c.withdrewEquivalent = c.withdrewEquivalent || c.equivalent && !today.equivalent
	c.marketFlows, c.equivalent, c.offers = c.marketFlows && today.marketFlows, c.equivalent && today.equivalent, c.offers && today.offers
	c.confirmedBy = edition
	return c, err
}

func consentOf(inputs *records.Inputs) consent {
	own, readable := consent{}.changedBy(inputs.GetAreaGzip())
	patched, patchReadable := own.changedBy(inputs.GetPatchGzip())
	if !readable || !patchReadable {
		return consent{} // The worker reports the damage.
	}
	// A standing vote serves runs of any scenario, and the coordinator would take this run's consent for theirs.
	patched.standingVote = patched.standingVote && (own.equivalent || !patched.equivalent)
	return patched
}

func (c consent) changedBy(compressed []byte) (_ consent, readable bool) {
	document, err := gzipped.Decompress(compressed)
	// Most files have no such key, and are too large to parse for nothing. A key could be spelt with escapes.
	var keys map[string]json.RawMessage
	has := func(part string) bool { return bytes.Contains(document, []byte(part)) }
	if !has("share_") && !has("standing_vote") && !has(`\u`) || json.Unmarshal(document, &keys) != nil {
		return c, err == nil
	}
	for key, given := range map[string]*bool{
		"share_market_flows": &c.marketFlows, "share_equivalent": &c.equivalent, "share_offers": &c.offers, "standing_vote": &c.standingVote,
	} {
		if value, stated := keys[key]; stated {
			*given = string(value) == "true"
		}
	}
	return c, err == nil
}

// sendAnswer is the only way in which an answer leaves. One that rests on a consent needs that of the files in force.
func (l *Leader) sendAnswer(r *run, b *branch, answer *pb.Answer) {
	instruction, order, given := b.order, b.order.GetOrder(), r.consent
	task := order.GetTask()
	answer = acceptance.Blurred(task, answer)
	isMarketFlow := slices.ContainsFunc(order.Brief.Ties, hasReactance)
	send := func(c consent) {
		c.withdrewEquivalent = c.withdrewEquivalent && isMarketFlow // Otherwise nothing rests on it.
		l.respond(b, instruction, &pb.Report{Body: &pb.Report_Answer{Answer: c.allowed(task, answer)}})
	}
	if !isMarketFlow && proto.Equal(given.allowed(task, answer), consent{}.allowed(task, answer)) {
		send(consent{})
		return
	}
	l.effect(r, &b.busy, func(ctx context.Context) (func(), error) {
		today, err := given.stillGiven(ctx, l.Area.Store, order.Brief.Scenario)
		return func() {
			if r.consent == given {
				r.consent = today
			}
			if isMarketFlow && !today.marketFlows {
				r.admitted = nil // Its next admission declines it.
			} else {
				send(today)
			}
		}, err
	})
}

func hasReactance(tie *pb.Tie) bool { return tie.Reactance != nil }

// allowed returns as much of an answer as may leave the area, whatever build or solver its worker has.
func (c consent) allowed(task *pb.Task, answer *pb.Answer) *pb.Answer {
	answer = proto.CloneOf(answer)
	if !c.offers {
		answer.OfferedMw = nil
	}
	if !c.offers && !acceptance.IsAlternative(task) {
		answer.ResidualChange, answer.LeastChange = nil, nil
	}
	if !c.marketFlows {
		answer.Thevenin, answer.NeedsOutside, answer.BaseMva = nil, false, nil
	}
	answer.SharesEquivalent, answer.WithdrawsEquivalent = c.equivalent && task.GetSurvey() != nil, c.withdrewEquivalent
	return answer
}
