package gateway

import (
	"bytes"
	"context"
	"encoding/json"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// consent is what an area's files allow to leave besides tie values, multipliers and residuals.
type consent struct{ marketFlows, offers bool }

// readConsent reads it from the files that were copied for a brief.
func readConsent(ctx context.Context, s store.Store, brief *pb.Brief) (given consent, err error) {
	var inputs *records.Inputs
	if err := store.Read(ctx, s, store.One(publish.InputsKey(brief), &inputs)); err != nil {
		return given, err
	}
	for _, compressed := range [][]byte{inputs.GetAreaGzip(), inputs.GetPatchGzip()} { // A patch overrides its file.
		document, err := decompress(compressed)
		if err != nil {
			return consent{}, nil // The worker reports the damage.
		}
		// Most files have no such key, and are too large to parse for nothing. A key could be spelt with escapes.
		var keys map[string]json.RawMessage
		if !bytes.Contains(document, []byte("share_")) && !bytes.Contains(document, []byte(`\u`)) || json.Unmarshal(document, &keys) != nil {
			continue
		}
		if value, stated := keys["share_market_flows"]; stated {
			given.marketFlows = string(value) == "true"
		}
		if value, stated := keys["share_offers"]; stated {
			given.offers = string(value) == "true"
		}
	}
	return given, nil
}

// allowed returns as much of an answer as may leave the area, whatever build or solver its worker has.
func (c consent) allowed(answer *pb.Answer) *pb.Answer {
	answer = proto.CloneOf(answer)
	if !c.offers {
		answer.OfferedMw, answer.ResidualChange = nil, nil
	}
	if !c.marketFlows {
		answer.Thevenin = nil
	}
	return answer
}
