package replica_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

func TestAFullStoreRefusesWritesAndRecoversWhenEmptied(t *testing.T) {
	const quota = 8 << 20
	g := startGroup(t, 3, replica.Cramped(quota))
	leader, _, _ := g.roles()
	plan := strings.Repeat("x", 256<<10)
	var err error
	for i := 0; !errors.Is(err, store.ErrFull); i++ {
		if i > 4*quota/len(plan) {
			t.Fatalf("still not full: %v", err)
		}
		_, err = leader.Write(t.Context(), put(fmt.Sprint("plan/", i), plan))
	}
	g.expect("plan/0", plan, g.members...)

	_, err = leader.Write(t.Context(), store.Change{Delete: []store.Span{store.Under("plan/")}})
	must(t, err)
	g.put("after", plan)
}

// fillWithVersions writes what committed runs would, until the store refuses one. Pages that a burst of
// writes has not yet freed can bring that about early, and a restart would then find room. So it first
// writes plans that alone fill the quota.
func fillWithVersions(t *testing.T, s store.Store, quotaBytes uint64, newWork bool) {
	const planBytes = 128 << 10
	write := func(number uint64, newWork bool) error {
		_, err := s.Write(t.Context(), store.Change{NewWork: newWork, Put: []store.Entry{
			store.Record(fmt.Sprintf("version/%012d", number), &pb.Version{Number: number, Key: &pb.PlanKey{}}),
			{Key: fmt.Sprintf("plan/%012d", number), Value: make([]byte, planBytes)},
			store.Counter("latest", number),
		}})
		return err
	}
	number := uint64(1)
	for ; number <= quotaBytes/planBytes; number++ {
		eventually(t, func() error { return write(number, false) })
	}
	for err := error(nil); !errors.Is(err, store.ErrFull); {
		if err = write(number, newWork); err == nil {
			number++
		}
	}
}

// The second case is that of a store which has also used its reserve, or was filled by an earlier release.
func TestArchivingIsAWayOutOfAFullStore(t *testing.T) {
	for name, atQuota := range map[string]bool{"at its quota": true, "refusing every write": false} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3, replica.Cramped(4<<20))
			fillWithVersions(t, g.members[0], 4<<20, atQuota)
			g.stop(g.members...) // as to add an archive to their files
			g.start(g.members...)
			_, term, _ := g.roles()
			run := store.Change{NewWork: true, Put: []store.Entry{{Key: "run"}}}
			if _, err := term.Write(t.Context(), run); !errors.Is(err, store.ErrFull) {
				t.Fatalf("a new run in a full store gave %v", err)
			}

			shelved := archive.Archive{Store: g.members[0], Shelf: shelf.Folder(t.TempDir())}
			eventually(t, func() error {
				_, moving := shelved.MoveOne(t.Context(), 2, archive.Alone, ledger.KeptCarried)
				_, err := shelved.Write(t.Context(), run)
				return errors.Join(moving, err)
			})
			if plan, err := get(t, shelved, "plan/000000000001"); len(plan) != 128<<10 {
				t.Errorf("the first plan has %d bytes: %v", len(plan), err)
			}
		})
	}
}

func TestHistoryIsDroppedAndFollowersShrinkWithinOneTerm(t *testing.T) {
	g := startGroup(t, 3, replica.Cramped(1<<30))
	_, term, followers := g.roles()
	iterate := strings.Repeat("x", 4<<20)
	for range 3 {
		g.put("iterate", iterate)
	}
	g.put("iterate", "small")
	g.expect("iterate", "small", followers...)
	for _, follower := range followers {
		eventually(t, func() error {
			if size := follower.DatabaseBytes(); size > 2<<20 {
				return fmt.Errorf("%s still has %d bytes", follower.Name, size)
			}
			return nil
		})
	}
	g.expect("iterate", "small", g.members...)
	if _, err := get(t, term, "iterate"); err != nil {
		t.Fatalf("upkeep disturbed the term: %v", err)
	}
}

// The manual allows 100 MB beside the database, and a replica that starts writes a second copy of its log.
func TestLargeEntriesKeepTheLogWithinItsAllowance(t *testing.T) {
	g := startGroup(t, 1)
	m, value := g.members[0], ""
	for range 4 { // A replica starts children to check its database, and each shares the log's locks for a moment.
		go func() {
			for t.Context().Err() == nil && exec.Command("true").Run() == nil {
			}
		}()
	}
	for i := range 40 {
		value = fmt.Sprint(i, strings.Repeat("x", 3<<20))
		g.put("iterate", value)
		files, err := os.ReadDir(filepath.Join(m.DataDir, "member/wal"))
		must(t, err)
		var size int64
		for _, file := range files {
			if info, err := file.Info(); err == nil { // It may just have been freed.
				size += info.Size()
			}
		}
		if size > 60e6 {
			t.Fatalf("after %d entries the log has %d bytes", i+1, size)
		}
	}
	g.crash(m)
	g.start(m)
	g.expect("iterate", value, m)
}
