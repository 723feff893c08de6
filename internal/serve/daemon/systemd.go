package daemon

import (
	"context"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
)

// notify tells systemd, if that started us, what the replica is waiting for and when it has caught up.
func notify(ctx context.Context, ready func() error) {
	for {
		state, waiting := systemd.SdNotifyReady+"\nSTATUS=caught up with the group", ready()
		if waiting != nil {
			state = "STATUS=" + waiting.Error()
		}
		if told, _ := systemd.SdNotify(false, state); !told || waiting == nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}
