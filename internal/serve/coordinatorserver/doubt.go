package coordinatorserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
)

// longestDoubt is how long a read waits for the areas. It leaves time to say why the replica is unavailable.
const longestDoubt = 2500 * time.Millisecond

var errInDoubt = fmt.Errorf("%w: this coordinator has one replica, and since it started no area has confirmed that its disk "+
	"has the latest version. Before the first run that takes every admitted area. If the disk is an older copy, restore it as a backup", store.ErrUnavailable)

// doubt keeps a coordinator of one replica from naming the latest version until the areas have confirmed it: see
// publish.Doubt. It lasts from the start of the process.
type doubt struct {
	settled context.Context
	settle  context.CancelFunc
}

func newDoubt(replicas int) doubt {
	settled, settle := context.WithCancel(context.Background())
	if replicas > 1 {
		settle()
	}
	return doubt{settled, settle}
}

func (d doubt) stands() bool { return d.settled.Err() == nil }

func (d doubt) await(ctx context.Context) error {
	if !d.stands() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestDoubt)
	defer cancel()
	select {
	case <-d.settled.Done():
		return nil
	case <-ctx.Done():
		return errInDoubt
	}
}

// needsLatestDisk reports whether an answer says what the newest version or run is, or that one does not exist.
// What is found by its number or name is true on any disk.
func needsLatestDisk(request any, err error) bool {
	absent := errors.Is(err, publish.ErrNotFound)
	switch r := request.(type) {
	case *pb.GetScheduleRequest:
		return absent || err == nil && r.Version == 0
	case *pb.GetDetailRequest:
		return absent || err == nil && r.GetVersion() == 0 && r.GetRun() == ""
	case *pb.GetRunRequest, *pb.GetTraceRequest, *pb.CancelRunRequest:
		return absent
	case *pb.GetOverviewRequest, *pb.ListVersionsRequest, *pb.ListRunsRequest:
		return err == nil
	}
	return false
}

// qualify marks the version that a run without one of its own has kept, unless the disk is confirmed in time. To withhold
// the run would not do, since a refusal must be readable while every area is away.
func (d doubt) qualify(ctx context.Context, response any) {
	if r, ok := response.(interface{ GetRun() *pb.Run }); ok && r.GetRun().GetOutcome() != pb.Run_OUTCOME_UNSPECIFIED && r.GetRun().Version == 0 {
		r.GetRun().LatestVersionUnconfirmed = d.await(ctx) != nil
	}
}

// recollect takes a report if it replies to settleDoubt. A Recovery's questions are not for this, and no order has their sequence.
func (s *session) recollect(area string, report *pb.Report) bool {
	_, reconciled := s.machine.(*coordinator.Leader)
	taken := reconciled && report.GetRecollection() != nil && report.Sequence == 0 && report.Epoch == s.epoch
	if taken {
		s.recollections[area] = report.GetRecollection()
	}
	return taken
}

// settleDoubt asks the areas what they hold, until that confirms the ledger or the term ends.
func (b *border) settleDoubt(s *session, ledger publish.Ledger) {
	if _, reconciled := s.machine.(*coordinator.Leader); !reconciled {
		return
	}
	var asked time.Time
	for last := [2]int{}; b.doubt.stands() && machine.AwaitBeat(s.ctx, machine.TickInterval); {
		var replies publish.Recollections
		var attending int
		s.loop.Do(func() { replies, attending = maps.Clone(s.recollections), len(s.streams) }) // first, or they could know of a version since the read
		// A disagreement or an absence can last. But an area that has just come is asked at once, since it may soon be cut off.
		now := [2]int{attending, len(replies)}
		if now == last && len(replies) > 0 && time.Since(asked) < time.Second {
			continue
		}
		last, asked = now, time.Now()
		base, err := ledger.LatestBase(s.ctx)
		if err != nil {
			continue
		}
		latest, members := base.Version.GetNumber(), base.Areas()
		if len(members) == 0 {
			members = b.node.Credentials.Areas()
		}
		if replies.Confirm(latest, members) {
			b.doubt.settle()
			return
		}
		s.loop.Do(func() {
			for _, area := range members {
				s.send(area, &pb.Instruction{Epoch: s.epoch, Body: &pb.Instruction_Recall{Recall: &pb.Recall{AfterVersion: latest}}})
			}
		})
	}
}
