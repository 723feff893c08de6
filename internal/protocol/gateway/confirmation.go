package gateway

import (
	"context"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish"
)

const confirmationInterval = 200 * time.Millisecond

// confirmation is what a leader knows of whether the area's files await confirmation after a restore.
// It may lag, and so serves only to tell the coordinator. A run goes by cannotPublish.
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

// cannotPublish reports whether a run would publish on files that await confirmation. It reads the store.
func (l *Leader) cannotPublish(ctx context.Context, brief *pb.Brief) (bool, error) {
	if brief.GetWhatIf() {
		return false, nil
	}
	return publish.FilesUnconfirmed(ctx, l.Area.Store)
}
