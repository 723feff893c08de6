package presence

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/placement"
	"tieline/internal/serve/monitor"
)

// Links describes a replica's own links: to each of its peers and, at a gateway, to the coordinator
// and the workers.
func Links(r *replica.Replica) (links []*pb.GetStatusResponse_Link) {
	add := func(to string, d placement.Distance) {
		links = append(links, &pb.GetStatusResponse_Link{To: to, Cut: d.IsCut(), RoundTripMs: 1000 * d.Usual.Seconds()})
	}
	for _, name := range r.Others() {
		add(name, r.Peer(name).Distance)
	}
	if own := r.Position(); own.Coordinator != (placement.Distance{}) {
		add("coordinator", own.Coordinator)
		add("workers", own.Workers)
	}
	return links
}

// Gauges reports how a replica is placed, whether or not it leads.
func Gauges(r *replica.Replica, gauge monitor.Gauge) {
	gauge("fit_to_lead", "Whether this replica may lead its group.", monitor.Flag(r.Unfit() == nil))
	for _, link := range Links(r) {
		gauge("link_up", "Whether this replica's probes of a peer, the coordinator or the workers are answered.", monitor.Flag(!link.Cut), "to", link.To)
		gauge("link_round_trip_seconds", "The usual round trip of a link's probes.", link.RoundTripMs/1000, "to", link.To)
	}
}
