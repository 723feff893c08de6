package disk

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/rejoin"
)

var group = Group{Self: "a", PeerURLs: map[string]string{"a": "https://a:1"}}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func founded(t *testing.T) (*Dir, Image) {
	d, err := Open(t.TempDir(), group)
	must(t, err)
	t.Cleanup(func() { _ = d.Close() })
	must(t, d.Found())
	image, err := d.Inspect()
	must(t, err)
	return d, image
}

func TestADirectoryHasOneUser(t *testing.T) {
	d, _ := founded(t)
	if _, err := Open(d.path(), group); err == nil {
		t.Fatal("opened twice")
	}
}

func TestACrashDuringInstallLeavesTheOldStateOrTheNew(t *testing.T) {
	steps := []func(*Dir, Image) error{
		func(d *Dir, image Image) error { return d.writeDraft(image) },
		func(d *Dir, _ Image) error { return d.rename(draft, next) },
		func(d *Dir, _ Image) error { return os.RemoveAll(d.path(live, logDir)) },
		func(d *Dir, _ Image) error { return os.RemoveAll(d.path(live)) },
		func(d *Dir, _ Image) error { return d.rename(next, live) },
	}
	for done := 1; done <= len(steps); done++ {
		d, image := founded(t)
		want := image.Log
		image.Log.Term, image.Log.Entries = 7, []Entry{{Term: 2, Data: []byte("x")}}
		for _, step := range steps[:done] {
			must(t, step(d, image))
		}
		if done >= 2 {
			want = image.Log
		}
		must(t, d.Close())

		d, err := Open(d.path(), group)
		must(t, err)
		found, err := d.Inspect()
		if err != nil || !reflect.DeepEqual(found.Log, want) {
			t.Errorf("after %d steps: %+v (%v), want %+v", done, found.Log, err, want)
		}
		must(t, d.Close())
	}
}

func TestTheLogContinuesTheDatabase(t *testing.T) {
	log := Log{Term: 3, Base: rejoin.Position{Term: 1, Index: 10}, Entries: []Entry{{Term: 2}, {Term: 3}}}
	for applied, want := range map[rejoin.Position]string{
		{Term: 1, Index: 9}:  "an error",
		{Term: 1, Index: 10}: "{1 10} to {3 12} in term 3",
		{Term: 2, Index: 11}: "{2 11} to {3 12} in term 3",
		{Term: 4, Index: 11}: "{4 11} to {4 11} in term 4",
		{Term: 3, Index: 13}: "{3 13} to {3 13} in term 3",
	} {
		got := "an error"
		if rest, err := log.continuing(applied); err == nil {
			got = fmt.Sprintf("%v to %v in term %d", rest.Base, rest.Last(), rest.Term)
		}
		if got != want {
			t.Errorf("after %v: %s, want %s", applied, got, want)
		}
	}
}

var damages = flag.Int("damages", 100, "how many damaged databases to inspect")

// Damage that passes inspection has neither changed a record nor lost one.
func TestInspectionSurvivesAnyDamage(t *testing.T) {
	_, image := founded(t)
	fill(t, image.Database)
	sound, err := os.ReadFile(image.Database)
	must(t, err)
	sound = sound[:(len(bytes.TrimRight(sound, "\x00"))/page+1)*page]
	want := records(t, image.Database)

	path, outcomes := filepath.Join(t.TempDir(), "db"), map[string]int{}
	for seed := range *damages {
		must(t, os.WriteFile(path, damage(sound, rand.New(rand.NewPCG(uint64(seed), 0))), 0o600))
		_, err := checkDatabase(path)
		if errors.Is(err, ErrUnusable) {
			outcomes["refused"]++
			continue
		}
		must(t, err)
		if got := records(t, path); !slices.Equal(got, want) {
			t.Errorf("seed %d: %d records passed, which are not the %d written", seed, len(got), len(want))
		}
	}
	t.Logf("of %d: %v", *damages, outcomes)
}

func TestRevisionsAfterTheManifestMustFollowOnFromIt(t *testing.T) {
	for _, c := range []struct {
		revisions []int64
		applied   uint64
		sound     bool
	}{
		{[]int64{200, 201}, 2, true},
		{[]int64{201}, 2, false},
		{[]int64{200, 201}, 1, false},
	} {
		_, image := founded(t)
		fill(t, image.Database)
		must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error {
			for _, revision := range c.revisions {
				putRecord(t, tx.Bucket(schema.Key.Name()), revision)
			}
			if err := checkManifest(tx, c.applied); (err == nil) != c.sound {
				t.Errorf("revisions %v from %d entries: %v", c.revisions, c.applied, err)
			}
			return nil
		}))
	}
}

const page = 4096

func damage(sound []byte, random *rand.Rand) []byte {
	b := bytes.Clone(sound)
	anyPage := func() []byte { return b[random.IntN(len(b)/page)*page:][:page] }
	switch random.IntN(5) {
	case 0:
		return b[:random.IntN(len(b))]
	case 1:
		clear(anyPage())
	case 2:
		copy(anyPage(), anyPage())
	case 3:
		anyPage()[random.IntN(page)] ^= 1 << random.IntN(8)
	case 4:
		anyPage()[random.IntN(64)] ^= 1 << random.IntN(8) // where a page has its counts and pointers
	}
	return b
}

func fill(t *testing.T, path string) {
	must(t, updateDatabase(path, func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucket(schema.Key.Name())
		must(t, err)
		taken := manifest{Revision: 199}
		for i := range taken.Revision + 1 {
			taken.Digest += fingerprint(putRecord(t, bucket, i))
		}
		return tx.Bucket(schema.Meta.Name()).Put(manifestKey, taken.encode())
	}))
	// Both of bbolt's meta pages now lead to these records.
	must(t, updateDatabase(path, func(*bolt.Tx) error { return nil }))
}

func putRecord(t *testing.T, bucket *bolt.Bucket, revision int64) *mvccpb.KeyValue {
	key := fmt.Sprint("run/", revision)
	record := &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision, Value: Seal(key, bytes.Repeat([]byte{1}, 100))}
	encoded, err := proto.Marshal(record)
	must(t, err)
	must(t, bucket.Put(mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), encoded))
	return record
}

func records(t *testing.T, path string) (all []string) {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	must(t, err)
	defer db.Close()
	must(t, db.View(func(tx *bolt.Tx) error {
		if bucket := tx.Bucket(schema.Key.Name()); bucket != nil {
			return bucket.ForEach(func(_, record []byte) error {
				all = append(all, string(record))
				return nil
			})
		}
		return nil
	}))
	return all
}

// etcd locks its log as it starts, and ends the process if it cannot.
func TestALogIsUnlockedOnceWrittenThoughChildrenAreBeingStarted(t *testing.T) {
	var children sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer children.Wait()
	defer stop()
	for range 8 {
		children.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	_, image := founded(t)
	for range 100 {
		dir := filepath.Join(t.TempDir(), logDir)
		must(t, writeLog(dir, image.Log, group))
		files, err := filepath.Glob(filepath.Join(dir, "*.wal"))
		must(t, err)
		file, err := fileutil.TryLockFile(files[0], os.O_RDWR, fileutil.PrivateFileMode)
		must(t, err)
		must(t, errors.Join(file.Close(), os.RemoveAll(dir)))
	}
}
