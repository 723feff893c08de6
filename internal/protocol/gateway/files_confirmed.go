package gateway

import (
	"context"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish"
)

const confirmationInterval = 200 * time.Millisecond

// confirmation is what a leader knows of whether the area's files await confirmation after a restore.
// It may lag, and so serves only to tell the coordinator. A run reads the store.
type confirmation struct {
	awaited, given bool
	reading        machine.Periodic
}

// watchConfirmation reads until it finds none awaited. That is final, since a restore ends the term.
func (l *Leader) watchConfirmation() {
	c := &l.confirmation
	if c.given {
		return
	}
	c.reading.Start(l.Host, confirmationInterval, func(ctx context.Context) func() {
		unconfirmed, err := publish.FilesUnconfirmed(ctx, l.Area.Store)
		return func() {
			if err == nil {
				c.awaited, c.given = unconfirmed, !unconfirmed
			}
		}
	})
}
