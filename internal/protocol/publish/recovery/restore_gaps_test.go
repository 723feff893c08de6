package recovery

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

func TestARunThatWasOpenInTheBackupIsDescribedAsItCommitted(t *testing.T) {
	p, start := past{}.then(founding, two, two), time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	version := p.last()
	version.Key.StartUnixMs, version.Origin.FromPeriod = start.UnixMilli(), 1
	founding.Sign(version, version.Certificate)
	restored, earlier := p[:1].backup(t), timestamppb.New(start.AddDate(0, 0, -1))
	for _, entry := range ledger.Opening(&ledger.Work{Run: &pb.Run{Id: version.Key.Run, Start: earlier, Request: &pb.SubmitRunRequest{Key: "by hand"}}, Grid: two}) {
		restored.put(entry)
	}
	if _, err := restored.recover(t, p.memories("a", "b")); err != nil {
		t.Fatal(err)
	}
	run, err := ledger.Ledger{Store: restored}.Run(t.Context(), version.Key.Run)
	if err != nil || !run.Start.AsTime().Equal(start) || run.Request.FromPeriod != 1 || run.Request.Key != "by hand" {
		t.Errorf("got %v: %v", run, err)
	}
}

// gatewayOf has installed every version.
func (p past) gatewayOf(t *testing.T, name string) (participant.Area, storetest.Memory) {
	own := storetest.Memory{participant.MemberKey: {Key: participant.MemberKey}}
	area := participant.Area{Name: name, Store: own}
	for _, base := range p {
		if err := area.Install(t.Context(), base.PartFor(name), uint64(len(p))); err != nil {
			t.Fatal(err)
		}
	}
	return area, own
}

func TestAnAreaThatHasAgreedToLeaveStillKnowsItsVotes(t *testing.T) {
	p := past{}.then(founding, two)
	area, own := p.gatewayOf(t, "b")
	own[participant.LeavingKey] = store.Counter(participant.LeavingKey, 1)
	leaving, err := area.Recall(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	staying := p.memory("a")
	leaving.StandingThrough = 3
	p.backup(t).wantRecovered(t, Recollections{"a": staying, "b": leaving}, p)
	if got := p.backup(t).ordering(lastPublished(1)).wantRecovered(t, Recollections{"a": forgetful(), "b": leaving}, p, 2, 3); got.last().Number != 4 {
		t.Errorf("its vote may have let version 3 commit, and the latest is %v", got.last())
	}
}

type lostShelf struct{ archive.Shelf }

func (lostShelf) Get(string) (archive.File, error) { return archive.File{}, errors.New("not mounted") }

func TestARestoreNeedsOnlyOneEndsArchiveAndGivesUpNothingWithoutIt(t *testing.T) {
	p, areas := past{}.then(founding, two, two, two), Recollections{}
	for _, name := range []string{"a", "b"} {
		area, own := p.gatewayOf(t, name)
		own[archive.ArchivedKey], area.Store = store.Counter(archive.ArchivedKey, 1), archive.Archive{Store: own, Shelf: lostShelf{}, Area: name}
		delete(own, publish.VersionKey(1))
		var err error
		if areas[name], err = area.Recall(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
	}
	waiting := p[:0].backup(t)
	waiting.wantWait(t, areas, publish.ErrNeedsPerson, "the archive of a or b")
	waiting.wantRecovered(t, Recollections{"a": areas["a"], "b": p.memory("b")}, p)
}

// A lone coordinator was started on a disk from before identities, and so drew a second one.
func TestABackupThatHasSignedNothingUnderASecondIdentityIsStillTheServices(t *testing.T) {
	p, second := uncertified(two).then(founding, two), publish.Secret("drawn by mistake")
	restored := func(had past) backup {
		return had.backup(t).put(store.Entry{Key: store.IdentityKey, Value: second}).put(store.Entry{Key: store.ServiceKey, Value: []byte(second.Service())})
	}
	restored(p[:1]).wantWait(t, p.memories("a", "b"), publish.ErrOtherHistory, "--refounded")
	refounded := &records.RestoreOrders{Refounded: true}
	restored(p[:1]).ordering(refounded).wantRecovered(t, p.memories("a", "b"), p)
	trials := publish.Base{Version: proto.CloneOf(p[0].Version), Basis: p[0].Basis}
	trials.Version.Key.Run = "a trial's"
	restored(past{trials}).ordering(refounded).wantWait(t, p.memories("a", "b"), publish.ErrOtherHistory, "version 1")
}

func TestVoidNumbersDoNotEndTheListOfVersions(t *testing.T) {
	p := past{}.then(founding, two, two, two)
	restored := p.backup(t).ordering(lastPublished(8))
	restored.wantRecovered(t, p.memories("a", "b"), p, 4, 5, 6, 7, 8, 9)
	for before, want := range map[uint64][]uint64{0: {10, 3}, 10: {3, 2}, 5: {3, 2}, 2: {1}, 1: nil} {
		runs, err := ledger.Ledger{Store: restored}.Committed(t.Context(), before, 2)
		var got []uint64
		for _, run := range runs {
			got = append(got, run.Version)
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("before %d it lists %v, and not %v: %v", before, got, want, err)
		}
	}
}
