package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/recovery"
	"tieline/internal/testonly/toy"
)

// auditCertificates ends every schedule: from a backup that has no version, the areas must give back each one as it was.
func (p *promises) auditCertificates() {
	w, backup := p.world, storetest.Memory{store.RestoredKey: {Key: store.RestoredKey}}
	for _, key := range []string{store.IdentityKey, store.ServiceKey} {
		backup[key] = w.coordinator.read(store.Key(key))[0]
	}
	restored, err := ledger.Ledger{Store: backup}.Identified(ctx)
	for steps := 0; err == nil && backup[store.RestoredKey].Key != "" && steps < 100; steps++ {
		latest, _ := restored.Latest(ctx)
		replies := recovery.Recollections{}
		for _, g := range w.areas {
			if replies[g.area], err = w.gateway(g).Recall(ctx, latest); err != nil {
				p.broken(allOrNone, "%s cannot recall its versions: %v", g.area, err)
				return
			}
		}
		err = recovery.Recover(ctx, restored, latest, replies, nil, clock.Alone(func() time.Time { return dawn }), func(context.Context) error { return nil })
	}
	for number := uint64(1); number <= p.newestSeen; number++ {
		got, _ := restored.Base(ctx, number)
		want, unread := w.ledger().Base(ctx, number)
		gotGrid, wantGrid := got.Basis.GetGrid(), want.Basis.GetGrid()
		sameTies := slices.EqualFunc(gotGrid.GetTies(), wantGrid.GetTies(), func(a, b *pb.Tie) bool { return proto.Equal(a, b) })
		if err != nil || unread != nil || !proto.Equal(got.Version, want.Version) || !sameTies || !slices.Equal(got.Areas(), want.Areas()) {
			p.broken(allOrNone, "a restore would give %v instead of %v: %v", got, want, errors.Join(err, unread))
			return
		}
	}
}

// Each area loses its plans in turn. The coordinator follows, from a backup as old as theirs, and perhaps with an area.
func TestSchedulesWithEveryGroupRestoredInTurn(t *testing.T) {
	simulateAll(t, *schedules/40, simulate, func(s *schedule) {
		s.after(s.upTo(storm/4), nil, func() {
			turn, coordinator := storm/2, s.backUp(s.coordinator)
			var areas []func()
			for _, g := range s.areas {
				areas = append(areas, s.backUp(g))
				s.after(turn, nil, areas[len(areas)-1])
				turn += restoreTakes + storm
			}
			s.after(turn, nil, coordinator)
			s.after(turn, nil, pick(&s.scheduler, append(areas, func() {})...))
			s.aftermath = s.now + turn
		})
	})
}

// A reader sees a version of which some areas, or none, will have heard when the coordinator is lost.
func TestSchedulesWithARestoreJustAfterADecision(t *testing.T) {
	simulateAll(t, *schedules/40, simulate, func(s *schedule) {
		restore := sync.OnceFunc(s.backUp(s.coordinator))
		s.alsoOnStep = func(at step) {
			if at.leader.group != s.coordinator || !afterDecision(at) || amnesia(s.coordinator) || s.aftermath != 0 {
				return
			}
			for _, g := range s.areas {
				if s.chance(0.7) {
					s.cutOff(g, time.Second, time.Second)
				}
			}
			s.sometime(0, func() { _, _ = s.read(s.coordinator) })
			s.after(200*ms, nil, restore)
			s.aftermath = s.now + 200*ms
		}
	})
}

func (s *story) wantWait(words string) {
	s.t.Helper()
	if _, err := s.latest(s.coordinator); !strings.Contains(fmt.Sprint(err), words) {
		s.t.Errorf("callers are told: %v", err)
	}
}

func TestAVersionIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	restores := []func(){s.backUp(s.south), s.backUp(s.west), s.backUp(s.coordinator)}
	s.must(s.reviseGrid)
	s.commit(2, 2)
	for _, restore := range restores {
		restore()
		s.runFor(restoreTakes + 5*time.Second)
		s.wantLatest(2, s.groups()...)
	}
}

func TestACoordinatorThatIsFoundedAnewIsAnotherServiceThoughItHasAsManyVersions(t *testing.T) {
	other, s := newStory(t, 2), newStory(t, 1)
	other.runFor(time.Second)
	other.commit(1, 1)
	s.commit(1, 1)
	restore := s.backUp(s.coordinator)
	s.operatorsTake = 1000 * time.Hour
	s.coordinator.entries = slices.Clone(other.coordinator.entries)
	s.kill(s.coordinator.leader())
	s.runFor(5 * time.Second)
	if err := s.north.leader().gateway.Ahead(); !errors.Is(err, publish.ErrAhead) || !strings.Contains(err.Error(), "of service") {
		t.Errorf("north says %v", err)
	}
	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.wantLatest(1, s.groups()...)
}

// A backup from before protocol 5 has no name for its service, and the oldest have no secret.
func TestABackupWithoutTheSecretRecoversTheVersionsAndTheServiceGoesOn(t *testing.T) {
	s := newStory(t, 1)
	service := func(g *group) string { return string(g.read(store.Key(store.ServiceKey))[0].Value) }
	restore := s.backUp(s.coordinator)
	s.commit(1, 2)
	founded := service(s.coordinator)
	for latest := uint64(2); latest <= 3; latest++ {
		restore()
		s.coordinator.found(fmt.Sprint("drawn at restore ", latest))
		s.coordinator.order(refounded) // Without a version either, nothing tells it from a trial's.
		s.runFor(restoreTakes + 5*time.Second)
		s.wantLatest(latest, s.groups()...)
		s.commit(latest+1, latest+1)
	}
	for _, g := range s.groups() {
		if service(g) != founded {
			t.Errorf("%q is of service %s, and was of %s", g.area, service(g), founded)
		}
	}
}

// withAFarTie has a version 2 since the coordinator's backup, with a tie between west and yonder that no other area knows.
// This is no newStory, whose audit knows no version that is void in some groups only.
func withAFarTie(t *testing.T) (s *story, far []*group, restore func()) {
	s = &story{world: newWorld(1, toy.Method(1), "north", "south", "west", "yonder"), t: t}
	t.Cleanup(s.close)
	for _, g := range s.areas {
		s.hire(g, 10*ms)
	}
	s.load()
	s.commit(1, 1)
	restore = s.backUp(s.coordinator)
	s.commit(2, 2)
	return s, s.areas[2:], restore
}

func (s *story) wantVoid(number uint64) {
	s.t.Helper()
	var err error
	if s.do(func() { _, err = s.schedule(s.coordinator, number) }); !errors.Is(err, publish.ErrNotFound) {
		s.t.Errorf("version %d gives %v", number, err)
	}
}

func TestARestoreGoesOnWithoutTwoNeighboursThatHaveLeft(t *testing.T) {
	s, far, restore := withAFarTie(t)
	for _, g := range far {
		s.must(func() error { return s.gateway(g).Leave(ctx) })
	}
	if err := s.loadGrid("north", "south"); err != nil {
		t.Fatal(err)
	}
	s.commit(3, 3)
	s.expelled = []string{"west", "yonder"}
	s.operatorsTake = 1000 * time.Hour
	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.wantLatest(3, s.groups()...)
	s.wantVoid(2)
}

func TestATieWhoseEndsHaveNewStoresWaitsForADiskOrAPerson(t *testing.T) {
	for _, diskIsBack := range []bool{true, false} {
		s, far, restore := withAFarTie(t)
		disk := far[0].entries
		restore()
		far[0].entries, far[1].entries = nil, nil
		s.runFor(restoreTakes + 5*time.Second)
		s.wantWait("an earlier store of west or yonder may have them")
		if diskIsBack {
			far[0].entries = disk
			s.runFor(5 * time.Second)
			s.wantLatest(2, s.groups()...)
		} else {
			s.coordinator.order(&records.RestoreOrders{GiveUpThrough: new(uint64(2))})
			s.runFor(5 * time.Second)
			s.wantLatest(4, s.groups()...)
			s.wantVoid(2)
		}
	}
}
