package gatewayserver

import (
	"context"
	"strings"
	"time"

	"tieline/internal/protocol/publish"
)

// refusalInterval bounds how often a coordinator that keeps refusing makes the gateway read its store.
const refusalInterval = 500 * time.Millisecond

// isRefusal reports whether the other end did not accept our certificate. Package tls has no type for an alert that
// it has received.
func isRefusal(err error) bool {
	_, alert, _ := strings.Cut(err.Error(), "remote error: tls: ")
	return strings.Contains(alert, "certificate")
}

// noteRefusal takes the error with which a stream has ended.
func (u *uplink) noteRefusal(err error) {
	if isRefusal(err) {
		select {
		case u.refused <- struct{}{}:
		default:
		}
	}
}

// heedRefusals keeps an area that may have been expelled from showing its last version as the latest.
func (u *uplink) heedRefusals(ctx context.Context, area publish.Area) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-u.refused:
			_ = area.TurnedAway(ctx) // The next refusal tries again.
			time.Sleep(refusalInterval)
		}
	}
}
