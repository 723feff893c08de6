package coordinatorserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
)

// longestDoubt is how long a read waits for the areas. It leaves time to say why the replica is unavailable.
const longestDoubt = 2500 * time.Millisecond

// objectionTime lets each area that is up attend and reply, before a ledger without a version counts as unopposed.
const objectionTime = time.Second

var errInDoubt = fmt.Errorf("%w: this coordinator has one replica, and since it started no area has confirmed that its disk "+
	"has the latest version. Before the first run that can take every admitted area. If the disk is an older copy, restore it as a backup", store.ErrUnavailable)

// doubt keeps a coordinator of one replica from naming the latest version until the areas have confirmed it: see
// publish.Doubt. It lasts from the start of the process.
type doubt struct {
	settled context.Context
	settle  context.CancelFunc
	// unopposed is set while the ledger has no version, and nor have the areas that are up, of which there is at least one.
	unopposed *atomic.Bool
}

func newDoubt(replicas int) doubt {
	settled, settle := context.WithCancel(context.Background())
	if replicas > 1 {
		settle()
	}
	return doubt{settled, settle, new(atomic.Bool)}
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
func (d doubt) needsLatestDisk(request any, err error) bool {
	absent := errors.Is(err, publish.ErrNotFound)
	switch r := request.(type) {
	case *pb.GetScheduleRequest:
		return absent || err == nil && r.Version == 0
	case *pb.GetDetailRequest:
		return absent || err == nil && r.GetVersion() == 0 && r.GetRun() == ""
	case *pb.GetRunRequest, *pb.GetTraceRequest, *pb.CancelRunRequest:
		return absent
	case *pb.GetOverviewRequest, *pb.GetChangesRequest, *pb.ListVersionsRequest:
		return err == nil
	case *pb.ListRunsRequest: // An area may stay away for long, and these runs name no version: see qualify.
		return err == nil && !d.unopposed.Load()
	}
	return false
}

// qualify marks the version that a run without one of its own has kept, unless the disk is confirmed in time. To withhold
// the run would not do, since a refusal must be readable while every area is away.
func (d doubt) qualify(ctx context.Context, response any) {
	kept := func(run *pb.Run) bool { return run.GetOutcome() != pb.Run_OUTCOME_UNSPECIFIED && run.Version == 0 }
	switch r := response.(type) {
	case interface{ GetRun() *pb.Run }:
		if kept(r.GetRun()) {
			r.GetRun().LatestVersionUnconfirmed = d.await(ctx) != nil
		}
	case *pb.ListRunsResponse:
		for _, run := range r.Runs {
			run.LatestVersionUnconfirmed = kept(run) && d.stands()
		}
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
	type state struct {
		attending, replies int
		heardOut           bool
	}
	var asked time.Time
	began := time.Now()
	for last := (state{}); b.doubt.stands() && machine.AwaitBeat(s.ctx, machine.TickInterval); {
		var replies publish.Recollections
		var attending int
		s.loop.Do(func() { replies, attending = maps.Clone(s.recollections), len(s.streams) }) // first, or they could know of a version since the read
		// A disagreement or an absence can last. But an area that has just come is asked at once, since it may soon be cut off.
		now := state{attending, len(replies), time.Since(began) > objectionTime}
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
		b.doubt.unopposed.Store(now.heardOut && latest == 0 && len(replies) > 0 && replies.Blank())
		s.loop.Do(func() {
			for _, area := range members {
				s.send(area, &pb.Instruction{Epoch: s.epoch, Body: &pb.Instruction_Recall{Recall: &pb.Recall{AfterVersion: latest}}})
			}
		})
	}
}
