package ledger

import (
	"context"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// UnheardKey has the number of a version that has committed, and that no area is known to have installed.
// Only the coordinator's disks then know the decision, and a restore would have to give the number up. So
// no client is told of such a version, nor of the one before as the latest.
const UnheardKey = "unheard"

// Unheard returns the number of such a version, or 0. Only the latest can be one, since the next needs its plans.
func (l Ledger) Unheard(ctx context.Context) (number uint64, err error) {
	var latest uint64
	if err = store.Read(ctx, l.Store, store.Count(UnheardKey, &number), store.Count(publish.LatestKey, &latest)); number != latest {
		number = 0
	}
	return number, err
}

// Heard records that an area has installed a version.
func (l Ledger) Heard(ctx context.Context, number uint64) error {
	_, err := l.Store.Write(ctx, store.Change{
		If:     []store.Condition{store.CounterAt(UnheardKey, number)},
		Delete: []store.Span{store.Key(UnheardKey)},
	})
	return err
}
