package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"tieline/internal/host/store"
	"tieline/internal/platform/release"
)

func TestAStoreOrABackupOfAnotherReleaseIsKeptAndSaysWhoMustUpgrade(t *testing.T) {
	for written, want := range map[int]string{
		unnamedFormat: "", 4: "", release.Format: "", release.Format + 1: "this replica must be upgraded",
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
		for _, err := range []error{inspected, empty.Restore(&backup, time.Now(), func(Image, uint64) ([]store.Entry, error) { return nil, nil })} {
			if (err == nil) != (want == "") || errors.Is(err, ErrUnusable) || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("protocol %d: want %q, got %v", written, want, err)
			}
		}
	}
}

func TestAnOldStoreIsKeptAsItWasAndItsReplacementHasTodaysFormat(t *testing.T) {
	d, image := founded(t)
	must(t, updateDatabase(image.Database, func(tx *bolt.Tx) error { return putProtocol(tx, 4) }))
	before, err := os.ReadFile(image.Database)
	must(t, err)
	if old, err := image.IsOld(); err != nil || !old {
		t.Fatalf("it is not taken for old: %v", err)
	}
	must(t, os.MkdirAll(d.path(BeforeUpgrade, "left-by-a-crash"), 0o700))

	must(t, d.Keep(BeforeUpgrade))
	must(t, d.Install(image))

	if old, err := image.IsOld(); err != nil || old {
		t.Errorf("its replacement is taken for old: %v", err)
	}
	kept, err := os.ReadFile(d.path(BeforeUpgrade, databaseFile))
	must(t, err)
	log, err := readLog(d.path(BeforeUpgrade, logDir))
	if err != nil || log.Last() != image.Log.Last() || !bytes.Equal(kept, before) || exists(d.path(BeforeUpgrade, "left-by-a-crash")) {
		t.Errorf("the copy differs: %v", err)
	}
}

func TestACopyThatIsCutShortDoesNotPassForTheStore(t *testing.T) {
	d, _ := founded(t)
	must(t, d.Keep(BeforeUpgrade))
	// The copy's name is longer, so its path alone passes the system's limit.
	deep := d.path(live)
	for len(deep) < unix.PathMax-2 {
		deep = filepath.Join(deep, strings.Repeat("d", min(200, unix.PathMax-2-len(deep))))
	}
	must(t, os.MkdirAll(deep, 0o700))

	if err := d.Keep(BeforeUpgrade); err == nil || exists(d.path(BeforeUpgrade)) {
		t.Errorf("a partial copy has the name of a whole one: %v", err)
	}
}
