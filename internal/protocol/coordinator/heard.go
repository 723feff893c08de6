package coordinator

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
)

// noteInstalled lets clients be told of the latest version once an area has it: see
// publish.UnheardKey. Receipts keep coming, so a write that fails is tried again.
func (l *Leader) noteInstalled(receipt *pb.Receipt) {
	number := l.latest.Version.GetNumber()
	if l.heard >= number || receipt.GetInstalledVersion() < number || receipt.Ahead {
		return
	}
	before := l.heard
	l.heard = number
	l.Host.Go(func(ctx context.Context) func() {
		err := l.Ledger.Heard(ctx, number)
		return func() {
			if err != nil && l.heard == number {
				l.heard = before
			}
		}
	})
}
