package replica

import (
	"context"
	"encoding/json"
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

// askTime gives a zero time for a member that does not answer.
func (p peers) askTime(ctx context.Context) iter.Seq[clock.Reply] {
	return func(yield func(clock.Reply) bool) {
		others, asked := p.others(), time.Now()
		replies := make(chan clock.Reply, len(others))
		for _, member := range others {
			// The slower member's answer is seldom needed, but cancelling the call would close its connection.
			go func() { replies <- p.timeAt(context.WithoutCancel(ctx), member, asked) }()
		}
		for range others {
			select {
			case reply := <-replies:
				if !yield(reply) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

func (p peers) timeAt(ctx context.Context, member string, asked time.Time) clock.Reply {
	ctx, cancel := context.WithTimeout(ctx, clock.Patience)
	defer cancel()
	var unixNS int64
	if err := p.ask(ctx, member, clockPath, &unixNS); err != nil {
		return clock.Reply{Replica: member, Took: time.Since(asked)}
	}
	return clock.Reply{Replica: member, Time: time.Unix(0, unixNS), Took: time.Since(asked)}
}
