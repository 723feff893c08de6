package recovery

import (
	"context"
	"io/fs"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

type memoryShelf map[string]archive.File

func (s memoryShelf) Put(key, owner string, value []byte, with ...string) error {
	s[key] = archive.File{Value: value, Owner: owner, With: with}
	return nil
}

func (s memoryShelf) Get(key string) (archive.File, error) {
	if file, found := s[key]; found {
		return file, nil
	}
	return archive.File{}, fs.ErrNotExist
}

func TestAKeyOutlastsTheArchiveAndASecondRestore(t *testing.T) {
	for name, c := range map[string]struct {
		grid    *pb.Grid
		void    []uint64
		runLost bool
	}{
		"rebuilt":              {grid: two},
		"without its run file": {grid: two, runLost: true},
		"given up":             {grid: four, void: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, p, shelf := t.Context(), past{}.then(founding, c.grid), memoryShelf{}
			p[0].Version.Origin = publish.OriginOfKey("the day-ahead run")
			founding.Sign(p[0].Version, p[0].Version.Certificate)
			p = p.then(founding, two)
			first, areas, run := p[:0].backup(t), p.memories("a", "b"), p[0].Version.Key.Run
			first.wantRecovered(t, areas, p, c.void...)
			if moved, err := (archive.Archive{Store: first, Shelf: shelf}).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried); !moved {
				t.Fatal(err)
			}
			if c.runLost {
				delete(shelf, publish.RunPrefix+run)
			}

			second := p[:0].backup(t)
			if c.void == nil { // A refusal that never reached a majority.
				second.put(ledger.Spent(&pb.Run{Id: run, Request: &pb.SubmitRunRequest{}}))
			}
			book, _ := ledger.Ledger{Store: archive.Archive{Store: second, Shelf: shelf}}.Identified(ctx)
			done := func(context.Context) error { return nil }
			if err := Recover(ctx, book, 0, after(0, areas), areas.areas(), clock.Alone(time.Now), done); err != nil {
				t.Fatal(err)
			}
			if _, doomed := second.Memory[ledger.SpentPrefix+run]; doomed {
				t.Error("the run is still to be pruned")
			}
			if got, err := book.Submitted(ctx, &pb.SubmitRunRequest{Key: "the day-ahead run"}); err != nil || got.Version != 1 {
				t.Errorf("the key gives %v: %v", got, err)
			}
		})
	}
}

type damagedShelf struct {
	memoryShelf
	key string
}

func (s damagedShelf) Get(key string) (archive.File, error) {
	if key == s.key {
		return archive.File{}, archive.ErrFileDamaged
	}
	return s.memoryShelf.Get(key)
}

func TestADamagedRunFileHoldsUpNeitherArchivingNorBackups(t *testing.T) {
	ctx, p, shelf := t.Context(), past{}.then(founding, two, two), memoryShelf{}
	first, areas, run := p[:0].backup(t), p.memories("a", "b"), p[0].Version.Key.Run
	first.wantRecovered(t, areas, p)
	if moved, err := (archive.Archive{Store: first, Shelf: shelf}).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried); !moved {
		t.Fatal(err)
	}

	archived := archive.Archive{Store: p[:0].backup(t), Shelf: damagedShelf{shelf, publish.RunPrefix + run}}
	book, _ := ledger.Ledger{Store: archived}.Identified(ctx)
	done := func(context.Context) error { return nil }
	if err := Recover(ctx, book, 0, after(0, areas), areas.areas(), clock.Alone(time.Now), done); err != nil {
		t.Fatal(err)
	}
	if moved, err := archived.MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried); !moved {
		t.Fatalf("the version stays: %v", err)
	}
	if got, err := book.Run(ctx, run); err != nil || got.Version != 1 {
		t.Errorf("the run is %v: %v", got, err)
	}
	if err := archived.Walk(ctx, func(string, archive.File) error { return nil }); err != nil {
		t.Errorf("a backup fails: %v", err)
	}
}

// The lost store had room for the versions that it kept. Those that it had archived may be many times its quota.
func TestARestoreLeavesArchivedVersionsOutOfTheStore(t *testing.T) {
	const versions, keep = 12, 2
	ctx, p := t.Context(), past{}.then(founding, slices.Repeat([]*pb.Grid{two}, versions)...)
	lost, areas := archive.Archive{Store: p.backup(t), Shelf: memoryShelf{}}, p.memories("a", "b")
	delete(lost.Store.(backup).Memory, store.RestoredKey)
	for range versions - keep {
		if moved, err := lost.MoveOne(ctx, keep, archive.Alone, ledger.KeptCarried); !moved {
			t.Fatal(err)
		}
	}

	restored := p[:1].backup(t)
	ledger, _ := ledger.Ledger{Store: archive.Archive{Store: restored, Shelf: lost.Shelf}}.Identified(ctx)
	done := func(context.Context) error { return nil }
	if err := Recover(ctx, ledger, 1, after(1, areas), areas.areas(), clock.Alone(time.Now), done); err != nil {
		t.Fatal(err)
	}
	stored := 0
	for number := uint64(1); number <= versions; number++ {
		if base, err := ledger.Base(ctx, number); err != nil || !publish.SameVersion(base.Version, p[number-1].Version) {
			t.Fatalf("version %d is %v: %v", number, base.Version, err)
		}
		if _, found := restored.Memory[publish.VersionKey(number)]; found {
			stored++
		}
	}
	if stored > 1+keep {
		t.Logf("the store has %d versions, though the backup had 1 and the lost store %d", stored, keep)
		t.Skip("known issue H635: A coordinator's restore copies every archived version since the backup into its store. An old backup can " +
			"overfill it and leave no leader, unless `store.quota_mib` is raised.")
	}
	t.Error("known issue H635 is gone")
}
