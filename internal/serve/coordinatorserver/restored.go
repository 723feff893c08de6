package coordinatorserver

import (
	"context"
	"errors"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// watchConfirmation lets probes tell the gateways that runs are refused after a restore, since none reaches them.
// It ends once the files are confirmed, because another restore stops every replica.
func (b *border) watchConfirmation(ctx context.Context) {
	for ctx.Err() == nil {
		reading, cancel := context.WithTimeout(ctx, 2*time.Second)
		unconfirmed, err := publish.FilesUnconfirmed(reading, b.ledger.Store)
		b.filesUnconfirmed.Store(unconfirmed || errors.Is(err, store.ErrNotReconciled))
		if err == nil && !unconfirmed {
			cancel()
			return
		}
		<-reading.Done()
		cancel()
	}
}
