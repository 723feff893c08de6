package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// The loss of one archived file must cost no other version, whichever groups are then restored.

// schedulesOf reads versions 1 to 40. One that cannot be read is nil.
func (s *story) schedulesOf(g *group) map[uint64]*pb.Schedule {
	schedules := map[uint64]*pb.Schedule{}
	for number := uint64(1); number <= 40; number++ {
		s.do(func() { schedules[number], _ = s.schedule(g, number) })
	}
	return schedules
}

func (s *story) wantSchedules(g *group, want map[uint64]*pb.Schedule, lost ...uint64) {
	s.t.Helper()
	got := s.schedulesOf(g)
	for _, number := range lost {
		delete(got, number)
	}
	for number, schedule := range got {
		if schedule == nil || !proto.Equal(schedule, want[number]) {
			s.t.Errorf("version %d of %q was %v, and is now %v", number, g.area, want[number], schedule)
		}
	}
}

func TestAFileThatAnAreaHasLostCostsARestoredCoordinatorOnlyThatVersion(t *testing.T) {
	for _, restored := range []bool{false, true} {
		for _, lost := range []uint64{3, 7, 34, 35} { // A step of the recovery ends at 34.
			t.Run(fmt.Sprint(restored, lost), func(t *testing.T) {
				s, far, _ := withAFarTie(t)
				restores := []func(){s.backUp(s.coordinator), s.backUp(far[0])}
				far[1].shelf = shelf{}
				if s.elect(far[1], 0); restored {
					restores = append(restores, s.backUp(far[1]))
				}
				s.commit(3, 40)
				s.wantLatest(40, s.groups()...)
				want := s.schedulesOf(s.coordinator)
				s.archiveAllButOne(far[1])
				delete(far[1].shelf, publish.VersionKey(lost))
				for _, restore := range restores {
					restore()
				}
				s.runFor(restoreTakes + time.Second)
				s.coordinator.order(&records.RestoreOrders{GiveUpThrough: new(uint64(40))})
				s.runFor(time.Minute)
				s.wantSchedules(s.coordinator, want, lost, 40) // The last had not been archived.
			})
		}
	}
}

func TestARestoredCoordinatorTakesTheVersionAfterALostFileWhole(t *testing.T) {
	s := newStory(t, 1)
	restore := archivedSinceBackup(s, s.coordinator)
	detail := func() (detail *pb.GetDetailResponse) {
		s.must(func() (err error) { detail, err = s.ledger().VersionDetail(ctx, 8); return err })
		return detail
	}
	want := detail()
	delete(s.coordinator.shelf, publish.VersionKey(7))
	if restore(); !proto.Equal(detail(), want) {
		t.Errorf("version 8 was %v, and is now %v", want, detail())
	}
}

// completeUnread does what a gateway's leader does every few seconds.
func (s *story) completeUnread(g *group) {
	var stuck uint64
	for range 2 {
		s.do(func() { stuck, _ = s.gateway(g).CompleteUnread(ctx, stuck) })
	}
}

func TestARestoredGatewayComesToHaveEveryVersionThatTheCoordinatorCanRead(t *testing.T) {
	for _, archived := range []string{"not", "on the shelf", "wholly"} {
		t.Run(archived, func(t *testing.T) {
			s := newStory(t, 1)
			restore := s.backUp(s.south)
			archivedSinceBackup(s, s.coordinator)
			want := s.schedulesOf(s.south)
			const lost = "version/000000000006"
			file := s.coordinator.shelf[lost]
			delete(s.coordinator.shelf, lost)
			restore()
			s.runFor(restoreTakes + 10*time.Second)
			s.south.shelf = shelf{}
			s.elect(s.south, 0)
			switch archived {
			case "on the shelf": // Version 1 is completed while it is being moved.
				meanwhile := func(context.Context, []string, string) error {
					_, _ = s.gateway(s.south).CompleteUnread(ctx, 0)
					return nil
				}
				s.do(func() { _, _ = s.anyReplica(s.south).(archive.Archive).MoveOne(ctx, 1, meanwhile, ledger.KeptCarried) })
			case "wholly":
				s.archiveAllButOne(s.south)
			}
			wantAlone := func(lost ...uint64) {
				s.completeUnread(s.south)
				s.archiveAllButOne(s.south)
				s.lose(s.south)
				s.wantSchedules(s.south, want, lost...)
				s.bringBack(s.south)
			}
			wantAlone(6)
			s.coordinator.shelf[lost] = file
			wantAlone()
		})
	}
}
