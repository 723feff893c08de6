package placement

import (
	"time"
)

const (
	// routePatience outlasts the moment after an election when only a follower knows the new leader.
	routePatience = 500 * time.Millisecond
	// relayKept is how long a relay stays in use after the direct route has recovered. Both carry
	// every message meanwhile, so that keeping it costs only traffic.
	relayKept = 3 * time.Second
)

// Route is a gateway's way to the coordinator's leader through one replica of the coordinator.
type Route struct {
	// Direct says that this replica is the leader. Any other would relay.
	Direct   bool
	Distance Distance
}

// shortest returns the index and distance of the shortest route that passes a test, or -1 and Cut.
func shortest(routes []Route, passes func(Route) bool) (int, Distance) {
	index, least := -1, Cut
	for i, route := range routes {
		if passes(route) && !route.Distance.IsCut() && byWorst(route.Distance, least) < 0 {
			index, least = i, route.Distance
		}
	}
	return index, least
}

// ToCoordinator is a gateway's distance from the coordinator's leader, by the shortest route.
func ToCoordinator(routes []Route) Distance {
	_, distance := shortest(routes, func(Route) bool { return true })
	return distance
}

// Routing is a gateway leader's choice of whether to use a relay, besides the direct route.
type Routing struct {
	// relay is an index of the routes, while inUse. It was last needed at `needed`.
	relay  int
	inUse  bool
	needed time.Time
	// worseSince is when what is in use became clearly worse than the best relay, if it still is.
	worseSince time.Time
}

// Relay returns the index of the replica that should relay, if any. Call it several times a second.
func (r *Routing) Relay(now time.Time, routes []Route) (index int, wanted bool) {
	_, direct := shortest(routes, func(route Route) bool { return route.Direct })
	best, relayed := shortest(routes, func(route Route) bool { return !route.Direct })
	if best >= 0 && clearlyWorse(direct.Usual, relayed.Worst) {
		r.needed = now
	}
	r.inUse = r.inUse && r.relay < len(routes) && !routes[r.relay].Direct && now.Sub(r.needed) < relayKept
	current := direct.Usual
	if r.inUse {
		current = min(current, routes[r.relay].Distance.Usual)
	}
	switch {
	case best < 0 || !clearlyWorse(current, relayed.Worst):
		r.worseSince = time.Time{}
	case r.worseSince.IsZero():
		r.worseSince = now
	case now.Sub(r.worseSince) >= routePatience:
		r.relay, r.inUse, r.worseSince = best, true, time.Time{}
	}
	return r.relay, r.inUse
}
