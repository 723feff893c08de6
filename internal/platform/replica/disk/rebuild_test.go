package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// These are places in bbolt's file. A page has a header and then its elements, each of the same length.
const (
	headerBytes, elementBytes                             = 16, 16
	metaRootAt, metaPagesAt, metaCommitAt, metaChecksumAt = 32, 56, 64, 72
)

var order = binary.LittleEndian

func edit(t *testing.T, path string, change func(file []byte)) {
	file, err := os.ReadFile(path)
	must(t, err)
	change(file)
	must(t, os.WriteFile(path, file, 0o600))
}

func latestMeta(file []byte) []byte {
	if order.Uint64(file[page+metaCommitAt:]) > order.Uint64(file[metaCommitAt:]) {
		return file[page:]
	}
	return file
}

// secondBranchKey returns a key of the branch above the records, and the key that begins the page which it leads to.
func secondBranchKey(t *testing.T, path string, file []byte) (inBranch, inLeaf []byte) {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	must(t, err)
	defer db.Close()
	var branch int
	must(t, db.View(func(tx *bolt.Tx) error { branch = int(tx.Bucket(schema.Key.Name()).Root()); return nil }))
	element := file[branch*page+headerBytes+elementBytes:]
	first := file[int(order.Uint64(element[8:]))*page+headerBytes:]
	return element[order.Uint32(element):][:order.Uint32(element[4:])], first[order.Uint32(first[4:]):][:order.Uint32(first[8:])]
}

// The key still sorts between its neighbours, so every look-up works. bbolt frees a page twice when it next changes that branch.
func TestDamageToABranchIsNotPassedOn(t *testing.T) {
	d, image := founded(t)
	fill(t, image.Database)
	want := records(t, image.Database)
	edit(t, image.Database, func(file []byte) {
		key, _ := secondBranchKey(t, image.Database, file)
		key[8] ^= 1
	})
	expectSound := func(path string) {
		file, err := os.ReadFile(path)
		must(t, err)
		if inBranch, inLeaf := secondBranchKey(t, path, file); !bytes.Equal(inBranch, inLeaf) || !slices.Equal(records(t, path), want) {
			t.Errorf("the branch has %q for the page that begins with %q, or the records differ", inBranch, inLeaf)
		}
	}

	damaged, err := os.ReadFile(image.Database)
	must(t, err)
	noMessage := make([]byte, 8)
	must(t, d.CheckSnapshot(bytes.NewReader(append(noMessage, damaged...)), func(body io.Reader) {
		passed, err := io.ReadAll(body)
		must(t, err)
		path := filepath.Join(t.TempDir(), "db")
		must(t, os.WriteFile(path, passed[len(noMessage):], 0o600))
		expectSound(path)
	}))
	must(t, d.Install(image))
	expectSound(image.Database)
}

func TestAnEntryThatIsMarkedAsABucketFailsInspection(t *testing.T) {
	d, image := founded(t)
	must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Meta.Name()).Put(manifestKey, manifest{Revision: 1}.encode())
	}))
	edit(t, image.Database, func(file []byte) {
		root := file[order.Uint64(latestMeta(file)[metaRootAt:])*page:][:page]
		key := bytes.Index(root, manifestKey)
		for at := range key {
			if order.Uint32(root[at:]) == 0 && int(order.Uint32(root[at+4:])) == key-at && int(order.Uint32(root[at+8:])) == len(manifestKey) {
				root[at] ^= 1
			}
		}
	})
	if _, err := d.Inspect(); !errors.Is(err, ErrUnusable) {
		t.Errorf("inspection says: %v", err)
	}
}

func TestAStateIsKeptIfItsReplacementIsDamagedAfterItArrived(t *testing.T) {
	_, theirs := founded(t)
	fill(t, theirs.Database)
	database, err := os.ReadFile(theirs.Database)
	must(t, err)
	var transfer bytes.Buffer
	must(t, Send(&transfer, theirs.Log, bytes.NewReader(database)))
	d, _ := founded(t)
	image, err := d.Receive(&transfer)
	must(t, err)
	edit(t, image.Database, func(file []byte) { copy(file, bytes.ReplaceAll(file, []byte("run/100"), []byte("run/10 "))) })
	if err := d.Install(image); !errors.Is(err, ErrUnusable) {
		t.Errorf("installing says: %v", err)
	}
	if _, err := d.Inspect(); err != nil {
		t.Errorf("its own state is gone: %v", err)
	}
}

func TestADatabaseThatIsCompactedPastItsManifestIsNotTakenOnTrust(t *testing.T) {
	d, image := founded(t)
	fill(t, image.Database)
	must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error {
		revision := func(main int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: main}, mvcc.NewRevBytes()) }
		return errors.Join(
			tx.Bucket(schema.Meta.Name()).Put(schema.ScheduledCompactKeyName, revision(200)),
			tx.Bucket(schema.Key.Name()).Delete(revision(7)))
	}))
	if _, err := d.Inspect(); !errors.Is(err, ErrUnusable) {
		t.Errorf("a record is lost, but inspection says: %v", err)
	}
}

// The check remembers each page, whether or not it is in use. These are free, so the file can be sparse.
func TestALargeSoundStorePassesInspection(t *testing.T) {
	const size = 32 << 30
	d, image := founded(t)
	edit(t, image.Database, func(file []byte) {
		meta, sum := latestMeta(file), fnv.New64a()
		order.PutUint64(meta[metaPagesAt:], size/page)
		sum.Write(meta[headerBytes:metaChecksumAt])
		order.PutUint64(meta[metaChecksumAt:], sum.Sum64())
	})
	must(t, os.Truncate(image.Database, size))
	_, err := d.Inspect()
	must(t, err)
}

func TestTheCopiesThatAKilledMemberWasMakingAreDropped(t *testing.T) {
	d, _ := founded(t)
	for _, name := range []string{"unchecked123", "tmp456", "db.tmp.789", "0000000000000400.snap.db"} {
		must(t, os.WriteFile(d.path(live, snapshotDir, name), nil, 0o600))
	}
	must(t, d.Close())
	d, err := Open(d.path(), group)
	must(t, err)
	defer d.Close()
	if left, _ := os.ReadDir(d.path(live, snapshotDir)); len(left) != 1 {
		t.Errorf("beside the database, it keeps: %v", left)
	}
	_, err = d.Inspect()
	must(t, err)
}
