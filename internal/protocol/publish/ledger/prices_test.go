package ledger

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func pricedLink() []*pb.Flow {
	unknown := math.Float64frombits(0xFFF8000000000000) // as NumPy may send it
	price := &pb.Price{Tie: "link", FromPerMwh: []float64{10, unknown}, ToPerMwh: []float64{30, 50}, Agreed: []bool{false, false}}
	return publish.PricedFlows([]*pb.Flow{{Tie: "link", Mw: []float64{1, 2}}}, []*pb.Price{price})
}

func TestARebuiltVersionHasThePricesOfItsFlows(t *testing.T) {
	price := detail(&pb.Run{}, pricedLink(), &records.Basis{}).Prices[0]
	if got, want := fmt.Sprint(price.FromPerMwh, price.ToPerMwh, price.PerMwh, price.SpreadPerMwh), "[10 NaN] [30 50] [20 NaN] [20 NaN]"; got != want {
		t.Errorf("it has %s, want %s", got, want)
	}
}

func TestAnUnknownPriceKeepsItsHashThroughJSON(t *testing.T) {
	flow, read := pricedLink()[0], &pb.Flow{}
	text, err := protojson.Marshal(flow)
	if err != nil || protojson.Unmarshal(text, read) != nil || !bytes.Equal(publish.Encode(flow), publish.Encode(read)) {
		t.Errorf("%v became %v (%v)", flow, read, err)
	}
}
