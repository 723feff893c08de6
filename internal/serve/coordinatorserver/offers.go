package coordinatorserver

import (
	"net/http"
	"strconv"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/release"
)

// consentingProtocol is the first whose gateways let an offer leave only with their operator's consent.
const consentingProtocol = 4

// consentedReports drops the offers of an older gateway, which must not become other areas' bids.
func consentedReports(header http.Header, receive func() (*pb.Report, error)) func() (*pb.Report, error) {
	if protocol, _ := strconv.Atoi(header.Get(release.Header)); protocol >= consentingProtocol {
		return receive
	}
	return func() (*pb.Report, error) {
		report, err := receive()
		if answer := report.GetAnswer(); answer != nil {
			answer.OfferedMw, answer.ResidualChange = nil, nil
		}
		return report, err
	}
}
