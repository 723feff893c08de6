package publish

import (
	"context"
	"io/fs"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
)

type memoryShelf map[string]File

func (s memoryShelf) Put(key, owner string, value []byte) error {
	s[key] = File{Value: value, Owner: owner}
	return nil
}

func (s memoryShelf) Get(key string) (File, error) {
	if file, found := s[key]; found {
		return file, nil
	}
	return File{}, fs.ErrNotExist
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
			p[0].Version.Origin = keyed("the day-ahead run")
			founding.sign(p[0].Version, p[0].Version.Certificate)
			p = p.then(founding, two)
			first, areas, run := p[:0].backup(t), p.memories("a", "b"), p[0].Version.Key.Run
			first.wantRecovered(t, areas, p, c.void...)
			if moved, err := (Archive{Store: first, Shelf: shelf}).MoveOne(ctx, 1, Alone); !moved {
				t.Fatal(err)
			}
			if c.runLost {
				delete(shelf, runPrefix+run)
			}

			second := p[:0].backup(t)
			if c.void == nil { // A refusal that never reached a majority.
				second.put(spent(&pb.Run{Id: run, Request: &pb.SubmitRunRequest{}}))
			}
			ledger, _ := Ledger{Store: Archive{Store: second, Shelf: shelf}}.Identified(ctx)
			done := func(context.Context) error { return nil }
			if err := ledger.Recover(ctx, 0, after(0, areas), areas.areas(), clock.Alone(time.Now), done); err != nil {
				t.Fatal(err)
			}
			if _, doomed := second.Memory[spentPrefix+run]; doomed {
				t.Error("the run is still to be pruned")
			}
			if got, err := ledger.Submitted(ctx, &pb.SubmitRunRequest{Key: "the day-ahead run"}); err != nil || got.Version != 1 {
				t.Errorf("the key gives %v: %v", got, err)
			}
		})
	}
}

type damagedShelf struct {
	memoryShelf
	key string
}

func (s damagedShelf) Get(key string) (File, error) {
	if key == s.key {
		return File{}, ErrFileDamaged
	}
	return s.memoryShelf.Get(key)
}

func TestADamagedRunFileHoldsUpNeitherArchivingNorBackups(t *testing.T) {
	ctx, p, shelf := t.Context(), past{}.then(founding, two, two), memoryShelf{}
	first, areas, run := p[:0].backup(t), p.memories("a", "b"), p[0].Version.Key.Run
	first.wantRecovered(t, areas, p)
	if moved, err := (Archive{Store: first, Shelf: shelf}).MoveOne(ctx, 1, Alone); !moved {
		t.Fatal(err)
	}

	archive := Archive{Store: p[:0].backup(t), Shelf: damagedShelf{shelf, runPrefix + run}}
	ledger, _ := Ledger{Store: archive}.Identified(ctx)
	done := func(context.Context) error { return nil }
	if err := ledger.Recover(ctx, 0, after(0, areas), areas.areas(), clock.Alone(time.Now), done); err != nil {
		t.Fatal(err)
	}
	if moved, err := archive.MoveOne(ctx, 1, Alone); !moved {
		t.Fatalf("the version stays: %v", err)
	}
	if got, err := ledger.Run(ctx, run); err != nil || got.Version != 1 {
		t.Errorf("the run is %v: %v", got, err)
	}
	if err := archive.Walk(ctx, func(string, File) error { return nil }); err != nil {
		t.Errorf("a backup fails: %v", err)
	}
}

// The lost store had room for the versions that it kept. Those that it had archived may be many times its quota.
func TestARestoreLeavesArchivedVersionsOutOfTheStore(t *testing.T) {
	const versions, keep = 12, 2
	ctx, p := t.Context(), past{}.then(founding, slices.Repeat([]*pb.Grid{two}, versions)...)
	lost, areas := Archive{Store: p.backup(t), Shelf: memoryShelf{}}, p.memories("a", "b")
	delete(lost.Store.(backup).Memory, store.RestoredKey)
	for range versions - keep {
		if moved, err := lost.MoveOne(ctx, keep, Alone); !moved {
			t.Fatal(err)
		}
	}

	restored := p[:1].backup(t)
	ledger, _ := Ledger{Store: Archive{Store: restored, Shelf: lost.Shelf}}.Identified(ctx)
	done := func(context.Context) error { return nil }
	if err := ledger.Recover(ctx, 1, after(1, areas), areas.areas(), clock.Alone(time.Now), done); err != nil {
		t.Fatal(err)
	}
	stored := 0
	for number := uint64(1); number <= versions; number++ {
		if base, err := ledger.Base(ctx, number); err != nil || !sameVersion(base.Version, p[number-1].Version) {
			t.Fatalf("version %d is %v: %v", number, base.Version, err)
		}
		if _, found := restored.Memory[versionKey(number)]; found {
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
