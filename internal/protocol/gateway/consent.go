package gateway

import (
	"context"
	"encoding/json"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// sharesMarketFlows reports whether the files that were copied for a brief have the area's consent to ties
// with a reactance. That is the one key of an area's file that a gateway reads, and only if a tie has one.
func sharesMarketFlows(ctx context.Context, s store.Store, brief *pb.Brief) (bool, error) {
	if !slices.ContainsFunc(brief.Ties, func(tie *pb.Tie) bool { return tie.Reactance != nil }) {
		return false, nil
	}
	var inputs *records.Inputs
	if err := store.Read(ctx, s, store.One(publish.InputsKey(brief), &inputs)); err != nil {
		return false, err
	}
	for _, compressed := range [][]byte{inputs.GetPatchGzip(), inputs.GetAreaGzip()} { // A patch overrides its file.
		var keys map[string]json.RawMessage
		if document, err := decompress(compressed); err == nil && json.Unmarshal(document, &keys) == nil {
			if value, stated := keys["share_market_flows"]; stated {
				return string(value) == "true", nil
			}
		}
	}
	return false, nil
}
