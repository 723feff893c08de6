package gatewayserver

import (
	"context"
	"strings"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish/participant"
)

// refusalInterval bounds how often a replica that keeps refusing makes the gateway ask the others.
const refusalInterval = 500 * time.Millisecond

// isRefusal reports whether the other end did not accept our certificate. Package tls has no type for an alert that
// it has received.
func isRefusal(err error) bool {
	_, alert, _ := strings.Cut(err.Error(), "remote error: tls: ")
	return strings.Contains(alert, "certificate")
}

// noteRefusal takes the error with which a stream has ended.
func (u *uplink) noteRefusal(stream int, err error) {
	if isRefusal(err) {
		select {
		case u.refused <- stream:
		default:
		}
	}
}

// heedRefusals keeps an area that may have been expelled from showing its last version as the latest. One replica's
// refusal may come from its own clock or trust file, so it counts only if no majority answers for the ledger.
func (u *uplink) heedRefusals(ctx context.Context, area participant.Area) {
	for heeded := map[int]time.Time{}; ; {
		select {
		case <-ctx.Done():
			return
		case stream := <-u.refused:
			if time.Since(heeded[stream]) < refusalInterval {
				continue
			}
			if confirmMembership(ctx, area) != nil {
				_ = area.TurnedAway(ctx) // The next refusal tries again.
			}
			heeded[stream] = time.Now()
		}
	}
}

// reconcileIfFormer first gives the coordinator time to answer, with which any other restore ends.
func reconcileIfFormer(ctx context.Context, area participant.Area) {
	const patience = 10 * time.Second
	for machine.Sleep(ctx, patience) {
		if area.ReconcileAsFormer(ctx) == nil {
			return
		}
	}
}

func confirmMembership(ctx context.Context, area participant.Area) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerWait)
	defer cancel()
	return area.ConfirmMembership(ctx)
}
