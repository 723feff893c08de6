package gatewayserver

import (
	"errors"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
)

// noteMismatch takes the outcome of a call to a replica of the coordinator, and logs a new mismatch.
// Only a call that succeeds clears one.
func (g *coordinatorGroup) noteMismatch(replica int, err error) {
	if err == nil {
		g.mismatches.Delete(replica)
	} else if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Code() == connect.CodeFailedPrecondition {
		mismatch := release.Recognise(refusal.Message())
		if mismatch == nil {
			return
		}
		if _, known := g.mismatches.Swap(replica, mismatch); !known {
			g.log.Error("a replica of the coordinator turns this gateway away", "replica", replica, "error", mismatch)
		}
	}
}

// mismatchTexts says who must upgrade, if this replica cannot work with the coordinator or with a worker.
func (ls *leadership) mismatchTexts() (texts []string) {
	for _, err := range ls.coordinator.mismatches.Range {
		texts = append(texts, err.(error).Error())
		break // Its replicas say the same.
	}
	if err := ls.mismatches.Latest(ls.node.Area, identity.Worker); err != nil {
		texts = append(texts, err.Error())
	}
	return texts
}

// explained adds who must upgrade to a receipt that reports no worker, if workers are being turned away.
func (ls *leadership) explained(report *pb.Report) *pb.Report {
	if receipt := report.GetReceipt(); receipt.GetNoWorker() {
		switch mismatch, found := errors.AsType[release.Mismatch](ls.mismatches.Latest(ls.node.Area, identity.Worker)); {
		case !found:
		case mismatch.Caller.Protocol < mismatch.Called.Protocol:
			receipt.Upgrade = pb.Receipt_UPGRADE_WORKERS
		default:
			receipt.Upgrade = pb.Receipt_UPGRADE_GATEWAY
		}
	}
	return report
}
