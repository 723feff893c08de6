package replica

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"time"

	"tieline/internal/host/clock"
	"tieline/internal/platform/config"
)

// clockConnections bounds the calls that pile up at a member that is paused.
const clockConnections = 4

// newClockPeers keeps its connections open, since the time is asked for several times a second.
func newClockPeers(node *config.Node) peers {
	p := peers{group: groupOf(node), route: newRoute(node, 0)}
	p.route.transport.MaxConnsPerHost = clockConnections
	return p
}

// WithClock has the replica read the time of day from a function instead of the machine's clock.
func WithClock(now func() time.Time) Option { return func(s *settings) { s.wallClock = now } }

// Clocks returns the clocks of the group. They answer before their replicas have joined it.
func (r *Replica) Clocks() clock.Group {
	return clock.Group{Own: r.settings.wallClock, Ask: r.clockPeers.askTime, Size: len(r.group.PeerURLs)}
}

func (r *Replica) serveClock(w http.ResponseWriter, _ *http.Request) error {
	return json.NewEncoder(w).Encode(r.settings.wallClock().UnixNano())
}

func (p peers) askTime(ctx context.Context) iter.Seq[clock.Reply] {
	return func(yield func(clock.Reply) bool) {
		others, asked := p.others(), time.Now()
		replies := make(chan clock.Reply, len(others))
		for _, member := range others {
			go func() {
				read := p.timeAt(ctx, member)
				replies <- clock.Reply{Replica: member, Time: read, Took: time.Since(asked)}
			}()
		}
		for range others {
			if !yield(<-replies) {
				return
			}
		}
	}
}

// timeAt returns zero if the member does not answer in time.
func (p peers) timeAt(ctx context.Context, member string) time.Time {
	// The slower member's answer is seldom needed, but cancelling the call would close its connection.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clock.Patience)
	defer cancel()
	body, err := p.post(ctx, member, clockPath)
	if err != nil {
		return time.Time{}
	}
	defer body.Close()
	var unixNS int64
	if text, err := io.ReadAll(body); err != nil || json.Unmarshal(text, &unixNS) != nil {
		return time.Time{}
	}
	return time.Unix(0, unixNS)
}
