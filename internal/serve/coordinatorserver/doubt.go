package coordinatorserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/recovery"
	"tieline/internal/serve/rpc"
)

// longestDoubt is how long a read waits for the areas. It leaves time to say why the replica is unavailable.
const longestDoubt = 2500 * time.Millisecond

// objectionTime lets each area that is up attend and reply, before a ledger counts as unopposed.
const objectionTime = time.Second

// confirmedQuestion asks another replica whether its doubt is settled.
const confirmedQuestion = "confirmed"

// peerPatience keeps a paused replica from holding up an area's inquiry.
const peerPatience = 250 * time.Millisecond

var errInDoubt = fmt.Errorf("%w: since the coordinator started, no area has confirmed that it has the latest version. "+
	"Before the first run that can take every admitted area. If its store is an older copy, restore that as a backup", store.ErrUnavailable)

// doubt keeps a replica from naming the latest version until the areas have confirmed it: see publish.Doubt. It lasts from
// the start of the process. A replica that has run since they did so has lost nothing, so its word does as well.
type doubt struct {
	settled context.Context
	settle  context.CancelFunc
	// unopposed is set while the ledger has no version, and nor have the areas that are up, of which there is at least one.
	unopposed *atomic.Bool
	// alone is set in a group of one. There a single old disk is enough, so only proof settles the doubt.
	alone bool
}

func newDoubt(replicas int) doubt {
	settled, settle := context.WithCancel(context.Background())
	return doubt{settled, settle, new(atomic.Bool), replicas == 1}
}

func (d doubt) stands() bool { return d.settled.Err() == nil }

// needsEveryArea is false in a larger group, whose runs go on without an absent area even after a power cut.
func (d doubt) needsEveryArea() bool { return d.alone && d.stands() }

// askPeers must follow a read through the group. Before that, this replica might yet join others that are on old disks.
func (b *border) askPeers(ctx context.Context, patience time.Duration) {
	if !b.doubt.stands() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if b.replica.AnySaysYes(ctx, confirmedQuestion) {
		b.doubt.settle()
	}
}

// shareDoubt answers the other replicas, and asks them until the doubt is settled.
func (b *border) shareDoubt(ctx context.Context) {
	b.replica.Answer(confirmedQuestion, func(url.Values) error {
		if b.doubt.stands() {
			return errInDoubt
		}
		return nil
	})
	for !b.doubt.alone && b.doubt.stands() && machine.AwaitBeat(ctx, machine.TickInterval) {
		reading, cancel := context.WithTimeout(ctx, time.Second)
		if _, err := b.ledger.Unheard(reading); err == nil {
			b.askPeers(ctx, time.Second)
		}
		cancel()
	}
}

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
func (d doubt) needsLatestDisk(names rpc.Versions, request any, err error) bool {
	if err != nil {
		return errors.Is(err, publish.ErrNotFound)
	}
	switch names {
	case rpc.AskedVersion:
		return false
	case rpc.AskedOrLatest:
		byNumber, _ := request.(interface{ GetVersion() uint64 })
		byRun, _ := request.(interface{ GetRun() string })
		return (byNumber == nil || byNumber.GetVersion() == 0) && (byRun == nil || byRun.GetRun() == "")
	case rpc.LatestRuns: // An area may stay away for long, and these runs name no version: see qualify.
		return !d.unopposed.Load()
	}
	return true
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

// admitted leaves out the areas that can no longer reply.
func (b *border) admitted(areas []string) []string {
	return slices.DeleteFunc(slices.Clone(areas), func(area string) bool { return !slices.Contains(b.node.Credentials.Areas(), area) })
}

// settleDoubt asks the areas what they hold, until that confirms the ledger or the term ends.
func (b *border) settleDoubt(s *session, ledger ledger.Ledger) {
	leader, reconciled := s.machine.(*coordinator.Leader)
	if !reconciled {
		return
	}
	if !b.doubt.alone && s.epoch == 1 { // The group has only just drawn its identity, so it has no past.
		b.doubt.settle()
	}
	type state struct {
		attending, replies int
		heardOut           bool
	}
	var asked time.Time
	began := time.Now()
	for last := (state{}); b.doubt.stands() && machine.AwaitBeat(s.ctx, machine.TickInterval); {
		var replies recovery.Recollections
		var attending int
		s.loop.Do(func() { replies, attending = maps.Clone(s.recollections), len(s.streams) }) // first, or they could know of a version since the read
		if len(replies) == 0 {                                                                 // The areas may all come back at once, and the first need not know the most.
			began = time.Now()
		}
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
		witnesses := b.admitted(members)
		uncontested := len(witnesses) == 0 || now.heardOut && replies.KnowNoLater(latest, witnesses) && recovery.KnowsVotesOf(s.ctx, ledger, replies, latest, witnesses)
		allHeard := now.heardOut || !slices.ContainsFunc(witnesses, func(area string) bool { return replies[area] == nil })
		confirmed := allHeard && replies.Confirm(latest, members) && !recovery.SignedLater(leader.Ledger.Secret, latest, replies)
		if confirmed || uncontested && !b.doubt.alone {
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
