package coordinatorserver

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
)

// longestSilence is eight unanswered agendas.
const longestSilence = 2 * time.Second

// contact is the last that a leader heard from an area.
type contact struct {
	replica string
	at      time.Time
	// ahead is what its last report said. An area that is ahead sends little but receipts.
	ahead bool
	// receipt is the last that it sent.
	receipt *pb.Receipt
}

func (s *session) hear(gateway identity.Identity, report *pb.Report) {
	receipt := report.GetReceipt()
	s.contacts[gateway.Area] = contact{gateway.Name, time.Now(), receipt.GetAhead(), cmp.Or(receipt, s.contacts[gateway.Area].receipt)}
}

// attendance returns this replica's epoch if it leads, and what it can see of each area.
func (b *border) attendance() (epoch uint64, areas []*pb.GetHealthResponse_Area) {
	names := b.node.Credentials.Areas()
	b.ifLeading(func(s *session) { names = s.areas(names) })
	for _, name := range names {
		areas = append(areas, b.gatewayReplicas.addWarnings(&pb.GetHealthResponse_Area{Name: name, Gateways: b.gatewayReplicas.describe(name)}))
	}
	b.ifLeading(func(s *session) {
		epoch = s.epoch
		for _, area := range areas {
			s.describe(area)
		}
	})
	return epoch, areas
}

// areas adds to those that are admitted the ones that runs need all the same, such as one that was expelled.
func (s *session) areas(admitted []string) []string {
	if leader, reconciled := s.machine.(*coordinator.Leader); reconciled {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(admitted, leader.Needed(s.grid)))))
	}
	return admitted
}

// followGrid keeps the session's grid current.
func (s *session) followGrid(changed <-chan struct{}, frontend frontend.Frontend) {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
		if grid, err := frontend.Grid(s.ctx); err != nil {
			retry = time.After(time.Second)
		} else {
			s.loop.Do(func() { s.grid = grid })
		}
	}
}

func (s *session) describe(area *pb.GetHealthResponse_Area) {
	last, heard := s.contacts[area.Name]
	if heard {
		area.Replica, area.LastHeard = last.replica, timestamppb.New(last.at)
	}
	area.State, area.RelayedBy = s.state(area.Name), s.relayOf(area.Name)
	if leader, reconciled := s.machine.(*coordinator.Leader); reconciled {
		stats := leader.Stats()
		area.Held, area.Absent, area.StandingVote = slices.Contains(stats.Held, area.Name), slices.Contains(stats.Absent, area.Name), leader.StandingVote(area.Name)
	}
	if err := s.mismatch(area.Name); err != nil {
		area.Mismatch = err.Error()
	}
}

func (s *session) state(area string) pb.GetHealthResponse_Area_State {
	switch last := s.contacts[area]; {
	case len(s.streams[area]) == 0:
		return pb.GetHealthResponse_Area_STATE_ABSENT
	case !s.hears(area):
		return pb.GetHealthResponse_Area_STATE_SILENT
	case last.ahead:
		return pb.GetHealthResponse_Area_STATE_AHEAD
	case last.receipt.GetNoWorker():
		return pb.GetHealthResponse_Area_STATE_NO_WORKER
	case last.receipt.GetFilesUnconfirmed():
		return pb.GetHealthResponse_Area_STATE_FILES_UNCONFIRMED
	}
	return pb.GetHealthResponse_Area_STATE_ATTENDING
}

// hears reports whether an area has replied lately. An open stream is no evidence, because it stays open for
// many seconds after its link has been cut.
func (s *session) hears(area string) bool {
	return len(s.streams[area]) > 0 && time.Since(s.contacts[area].at) <= longestSilence
}

func (s *session) attendingAreas() (areas []string) {
	for area := range s.streams {
		switch s.state(area) {
		case pb.GetHealthResponse_Area_STATE_ATTENDING, pb.GetHealthResponse_Area_STATE_FILES_UNCONFIRMED:
			areas = append(areas, area)
		}
	}
	return areas
}

// relayOf returns the follower that relays for an area, if any does.
func (s *session) relayOf(area string) (relay string) {
	for _, stream := range s.streams[area] {
		relay = cmp.Or(stream.relay, relay)
	}
	return relay
}
