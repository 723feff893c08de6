package ledger

import (
	"context"
	"fmt"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

const runIDTime = "20060102-150405.000"

// NewestRunID reads one id, or none.
func NewestRunID(into *[]string) store.Query { return store.LastNames(publish.RunPrefix, 1, into) }

// NewRunID names a run. Ids sort in the order of submission, even after the clocks have been set back. The random part
// keeps a restored coordinator from repeating one.
func (l Ledger) NewRunID(ctx context.Context, now time.Time, random uint32) (string, error) {
	var newest []string
	err := store.Read(ctx, l.Store, NewestRunID(&newest))
	for _, id := range newest {
		if then, err := time.Parse(runIDTime, id[:min(len(id), len(runIDTime))]); err == nil && then.After(now) {
			now = then.Add(time.Millisecond)
		}
	}
	return fmt.Sprintf("%s-%08x", now.UTC().Format(runIDTime), random), err
}
