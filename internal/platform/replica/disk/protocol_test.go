package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"tieline/internal/platform/release"
)

func TestAStoreOrABackupOfAnotherReleaseIsKeptAndSaysWhoMustUpgrade(t *testing.T) {
	for written, want := range map[int]string{
		0: "the store must be upgraded", release.First: "", release.Protocol() + 1: "", release.Protocol() + 2: "this replica must be upgraded",
	} {
		d, image := founded(t)
		must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error { return putProtocol(tx, written) }))
		database, err := os.ReadFile(image.Database)
		must(t, err)
		var backup bytes.Buffer
		must(t, Send(&backup, image.Log, bytes.NewReader(database)))
		empty, err := Open(t.TempDir(), group)
		must(t, err)
		defer empty.Close()

		_, inspected := d.Inspect()
		for _, err := range []error{inspected, empty.Restore(&backup, time.Now(), nil, func(Image) error { return nil })} {
			if (err == nil) != (want == "") || errors.Is(err, ErrUnusable) || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("protocol %d: want %q, got %v", written, want, err)
			}
		}
	}
}

func TestAStoreRemembersTheHighestProtocolThatHasRunOnIt(t *testing.T) {
	for _, written := range []int{release.First, release.Protocol() + 1} {
		d, image := founded(t)
		must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error { return putProtocol(tx, written) }))
		must(t, d.Install(image))
		must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error {
			got, err := readProtocol(tx)
			if got != max(written, release.Protocol()) {
				t.Errorf("a store of protocol %d now has %d", written, got)
			}
			return err
		}))
	}
}
