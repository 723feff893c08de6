package gateway

import (
	"context"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// probeKey is written only to see whether that works.
const probeKey = "probe"

// storageWatch finds out whether a leader can store anything. An order may fail for other reasons, and none is retried once
// the area is absent, so each failure only raises a doubt. A write of its own settles that.
type storageWatch struct {
	// doubtedSince is zero while the store is believed to work.
	doubtedSince time.Time
	probing      machine.Periodic
}

func (l *Leader) doubtStorage() {
	if l.storage.doubtedSince.IsZero() {
		l.storage.doubtedSince = l.Host.Now()
	}
}

func (l *Leader) watchStorage() {
	if l.storage.doubtedSince.IsZero() {
		return
	}
	l.storage.probing.Start(l.Host, time.Second, func(ctx context.Context) func() {
		_, err := l.Area.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: probeKey}}})
		return func() {
			if err == nil {
				l.storage.doubtedSince = time.Time{}
			}
		}
	})
}

// cannotStore reports whether the disk hangs, or no write has worked for as long as an effect waits.
func (l *Leader) cannotStore() bool {
	since := l.storage.doubtedSince
	return l.Hung != nil && l.Hung() != nil || !since.IsZero() && l.Host.Now().Sub(since) >= machine.EffectTimeout
}
