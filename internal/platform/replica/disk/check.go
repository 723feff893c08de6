package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/rejoin"
)

// bbolt trusts its file. On a damaged one it faults, panics in goroutines of its
// own, or follows a cycle of pages until memory runs out, and no process survives
// those. So a database is first read by a child: this same program, which the
// variable below diverts before main.
const (
	checkVariable     = "TIELINED_CHECK_DATABASE"
	checkerHeapBytes  = 512 << 20
	checkerStackBytes = 16 << 20
)

func init() {
	path := os.Getenv(checkVariable)
	if path == "" {
		return
	}
	debug.SetMaxStack(checkerStackBytes)
	go panicOverHeap(checkerHeapBytes)
	applied, err := readDatabase(path)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(applied)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		if errors.As(err, &otherRelease{}) {
			os.Exit(otherReleaseStatus)
		}
		os.Exit(1)
	}
	os.Exit(0)
}

func panicOverHeap(limitBytes uint64) {
	var memory runtime.MemStats
	for range time.Tick(10 * time.Millisecond) {
		if runtime.ReadMemStats(&memory); memory.HeapAlloc > limitBytes {
			panic("the pages never end")
		}
	}
}

// checkDatabase reads the whole of a database that is not in use, and returns
// the last entry applied to it.
func checkDatabase(path string) (applied rejoin.Position, err error) {
	program, err := os.Executable()
	if err != nil {
		return applied, err
	}
	checker := exec.Command(program)
	checker.Env = append(os.Environ(), checkVariable+"="+path)
	output, err := checker.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		cause, _, _ := bytes.Cut(exit.Stderr, []byte("\n"))
		if exit.ExitCode() == otherReleaseStatus {
			return applied, fmt.Errorf("%w: %s", ErrOtherRelease, cause)
		}
		return applied, fmt.Errorf("%w: its database is damaged: %s", ErrUnusable, cause)
	}
	if err != nil { // it was killed, or never started, which says nothing of the disk
		return applied, fmt.Errorf("checking the database: %w", err)
	}
	err = json.Unmarshal(output, &applied)
	return applied, err
}

func readDatabase(path string) (applied rejoin.Position, err error) {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		return applied, err
	}
	err = db.View(func(tx *bolt.Tx) error {
		if err := checkProtocol(tx); err != nil {
			return err
		}
		if err := tx.ForEach(checkBucket); err != nil {
			return err
		}
		meta := tx.Bucket(schema.Meta.Name())
		applied.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		applied.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		return cmp.Or(<-tx.Check(), checkBookkeeping(tx), checkManifest(tx, applied.Index))
	})
	return applied, err
}

func checkBucket(name []byte, bucket *bolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("the keys of bucket %q are out of order", name)
		}
		previous = key
		switch string(name) {
		case schema.Key.String():
			return checkRecord(key, value)
		case schema.Members.String():
			return checkMember(key, value)
		}
		return nil
	})
}

func checkMember(key, encoded []byte) error {
	var member membership.Member
	err := json.Unmarshal(encoded, &member)
	if err == nil && (!bytes.Equal(key, schema.BackendMemberKey(member.ID)) || uint64(member.ID) != memberID(member.Name)) {
		return fmt.Errorf("member %q is filed under the wrong ID", member.Name)
	}
	return err
}

func checkRecord(revision, encoded []byte) error {
	var record mvccpb.KeyValue
	if err := proto.Unmarshal(encoded, &record); err != nil || mvcc.IsTombstone(revision) {
		return err
	}
	if mvcc.BytesToRev(revision).Main != record.ModRevision {
		return fmt.Errorf("%q is filed under the wrong revision", record.Key)
	}
	_, err := Unseal(string(record.Key), record.Value)
	return err
}
