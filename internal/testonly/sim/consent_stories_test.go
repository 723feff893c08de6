package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gateway/areafiles"
)

func TestAGatewayLetsOutOnlyWhatItsFilesConsentTo(t *testing.T) {
	for _, c := range []struct {
		file, patch      string
		offers, thevenin bool
	}{
		{file: `{}`},
		{file: `{"share_offers": "true", "x-note": {"share_offers": true}, "Share_Offers": true}`},
		{file: `{"share_market_flows": true}`, thevenin: true},
		{file: `{"share_offers": true}`, offers: true},
		{file: `{"share_offers": true}`, patch: `{"demand": 1}`, offers: true},
		{file: `{"share_offers": true}`, patch: `{"share_offers": false}`},
		{file: `{"share_offers": true}`, patch: `{"\u0073hare\u005foffers": null}`},
		{file: `{}`, patch: `{"share_offers": true}`, offers: true},
	} {
		t.Run(fmt.Sprint(c.file, c.patch), func(t *testing.T) {
			s := newStory(t, 3)
			for _, k := range s.workers {
				k.tamper = func(result *pb.FinishJobRequest) {
					result.Answer.OfferedMw, result.Answer.ResidualChange, result.Answer.Thevenin = []float64{1}, proto.Float64(1), []float64{1}
					result.Answer.NeedsOutside, result.Answer.SharesEquivalent = true, true
				}
			}
			s.do(func() {
				if err := s.frontend(&process{}).LoadScenario(ctx, "s", &pb.GridPatch{}); err != nil {
					t.Error(err)
				}
				for _, request := range []*pb.LoadAreaRequest{{Json: []byte(c.file)}, {Scenario: "s", Json: []byte(c.patch)}} {
					if _, err := areafiles.LoadArea(ctx, s.anyReplica(s.north), "north", request); err != nil {
						t.Error(err)
					}
				}
			})
			request := dayAhead(time.Minute)
			request.Scenario = "s"
			s.submit(request)
			var answer *pb.Answer
			s.until(func(at step) bool {
				if at.area == "north" && answer == nil {
					answer = at.report.GetAnswer()
				}
				return answer != nil
			}, carryOn)
			if (answer.OfferedMw != nil) != c.offers || (answer.ResidualChange != nil) != c.offers || (answer.Thevenin != nil) != c.thevenin ||
				answer.NeedsOutside != c.thevenin || answer.SharesEquivalent {
				t.Errorf("the north sent %v", answer)
			}
		})
	}
}
