package coordinatorserver

import (
	"net/http"
	"strconv"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/release"
)

func TestOnlyAGatewayThatAsksForConsentIsHeardToOffer(t *testing.T) {
	for protocol, heard := range map[int]bool{3: false, release.Protocol(): true} {
		report, _ := consentedReports(http.Header{release.Header: {strconv.Itoa(protocol)}}, func() (*pb.Report, error) {
			return &pb.Report{Body: &pb.Report_Answer{Answer: &pb.Answer{OfferedMw: []float64{1}}}}, nil
		})()
		if (report.GetAnswer().OfferedMw != nil) != heard {
			t.Errorf("protocol %d: got %v", protocol, report)
		}
	}
}
