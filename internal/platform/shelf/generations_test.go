package shelf

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func add(g Generations, dataDir, text string, failure error) error {
	_, err := g.Add(dataDir, func(file *os.File) error {
		_, err := file.WriteString(text)
		return errors.Join(err, failure)
	})
	return err
}

func anyFile(string) bool { return true }

// contents returns those of every file in the backups' folder, by name.
func contents(g Generations) (texts []string) {
	files, _ := os.ReadDir(filepath.Dir(string(g)))
	for _, file := range files {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(string(g)), file.Name()))
		texts = append(texts, string(text))
	}
	return texts
}

func expectContents(t *testing.T, g Generations, err error, want ...string) {
	t.Helper()
	if got := contents(g); err != nil || !slices.Equal(got, want) {
		t.Fatalf("the folder has %q, want %q: %v", got, want, err)
	}
}

func TestBackupsOfOneMomentAreAllKept(t *testing.T) {
	g, moment := Generations(filepath.Join(t.TempDir(), "backup")), time.Now()
	err := os.WriteFile(string(g), nil, 0o600) // as mktemp leaves it
	for _, text := range []string{"first", "second", "third"} {
		err = errors.Join(err, add(g, "", text, nil), os.Chtimes(string(g), moment, moment))
	}
	expectContents(t, g, err, "third", "first", "second")
}

func TestBackupsThatOverlapAreAllKept(t *testing.T) {
	g, want := Generations(filepath.Join(t.TempDir(), "backup")), []string{}
	var writers sync.WaitGroup
	for i := range 8 {
		want = append(want, fmt.Sprint(i))
		writers.Go(func() {
			if err := add(g, "", fmt.Sprint(i), nil); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if got := slices.Sorted(slices.Values(contents(g))); !slices.Equal(got, want) {
		t.Errorf("the folder has %q", got)
	}
}

func TestABackupThatFailsOrIsInterruptedLeavesNothingBehind(t *testing.T) {
	folder, broken := t.TempDir(), errors.New("broken off")
	g := Generations(filepath.Join(folder, "backup"))
	err := add(g, "", "first", nil)
	if failed := add(g, "", "half", broken); !errors.Is(failed, broken) {
		t.Fatal(failed)
	}
	expectContents(t, g, err, "first")

	// This is all that a backup leaves if it is killed just before its last step.
	_, err = g.setAside()
	err = errors.Join(err, os.WriteFile(filepath.Join(folder, ".backup.partial"), []byte("killed"), 0o600))
	expectContents(t, g, errors.Join(err, add(g, "", "second", nil)), "second", "first")
}

func TestPruningTakesOnlyTheOldestOfItsOwnGenerations(t *testing.T) {
	g := Generations(filepath.Join(t.TempDir(), "b[a]ckup"))
	err := errors.Join(os.WriteFile(string(g)+".sha256", []byte("sum"), 0o600), os.WriteFile(string(g)+"2"+generationSuffix, []byte("another"), 0o600))
	for _, text := range []string{"first", "second", "third"} {
		err = errors.Join(err, add(g, "", text, nil))
	}
	expectContents(t, g, errors.Join(err, g.Prune(5, anyFile), g.Prune(1, anyFile)), "third", "second", "sum", "another")
}

func TestABackupFromAFastClockDoesNotOutliveLaterOnes(t *testing.T) {
	g, nextMonth := Generations(filepath.Join(t.TempDir(), "backup")), time.Now().AddDate(0, 1, 0)
	err := errors.Join(add(g, "", "first", nil), os.Chtimes(string(g), nextMonth, nextMonth))
	for _, text := range []string{"second", "third"} {
		err = errors.Join(err, add(g, "", text, nil), g.Prune(1, anyFile))
	}
	expectContents(t, g, err, "third", "second")
}

// grow makes the store so large that the disk's free space holds so many more copies of it.
func grow(dataDir string, copies float64) error {
	database := filepath.Join(dataDir, "db") // It is sparse.
	return errors.Join(os.WriteFile(database, nil, 0o600), os.Truncate(database, int64(float64(room(dataDir, "", 0))/copies)))
}

// The manual asks for a disk of three times the database, which leaves room for two more copies.
func TestADiskOfTheDocumentedSizeTakesABackupAndItsCheck(t *testing.T) {
	g, dataDir := Generations(filepath.Join(t.TempDir(), "backup")), t.TempDir()
	expectContents(t, g, errors.Join(grow(dataDir, 2.5), add(g, dataDir, "first", nil)), "first")
	if scratch := g.Scratch(dataDir); scratch != filepath.Dir(dataDir) {
		t.Errorf("it is checked in %s", scratch)
	}
}

func TestABackupUnderANewNameDoesNotFillTheStoresDisk(t *testing.T) {
	g, dataDir := Generations(filepath.Join(t.TempDir(), "backup-2027-01-09")), t.TempDir()
	err := grow(dataDir, 1.5)
	if refused := add(g, dataDir, "first", nil); !errors.Is(refused, errNoRoom) {
		t.Error(refused)
	}
	expectContents(t, g, err)
}

func TestABackupIsCheckedBesideItsFileIfTheStoresDiskIsFull(t *testing.T) {
	folder, dataDir := t.TempDir(), t.TempDir()
	g := Generations(filepath.Join(folder, "backup"))
	if scratch := g.Scratch(dataDir); scratch != filepath.Dir(dataDir) {
		t.Errorf("with room, it is checked in %s", scratch)
	}
	if err := grow(dataDir, 0.5); err != nil || g.Scratch(dataDir) != folder {
		t.Errorf("without room, it is checked in %s: %v", g.Scratch(dataDir), err)
	}
}

func TestEarlierBackupsDoNotFillTheStoresDisk(t *testing.T) {
	g, dataDir := Generations(filepath.Join(t.TempDir(), "backup")), t.TempDir()
	err := errors.Join(add(g, dataDir, "first", nil), add(g, dataDir, "second", nil), grow(dataDir, 1))
	if refused := add(g, dataDir, "third", nil); !errors.Is(refused, errNoRoom) || !strings.Contains(refused.Error(), "earlier backups") {
		t.Error(refused)
	}
	expectContents(t, g, err, "second", "first")
}

func TestABackupIsNotCheckedInASmallFolderAboveTheStoresOwnVolume(t *testing.T) {
	above, err := os.MkdirTemp("/dev/shm", "")
	volume, folder := t.TempDir(), t.TempDir()
	if err != nil || sameDevice(above, volume) {
		t.Skip("there is no second file system", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(above) })
	dataDir, database := filepath.Join(above, "data"), filepath.Join(volume, "db")
	err = errors.Join(os.Symlink(volume, dataDir), os.WriteFile(database, nil, 0o600), os.Truncate(database, 2*room(above, "", 0)))
	if scratch := Generations(filepath.Join(folder, "backup")).Scratch(dataDir); err != nil || scratch != folder {
		t.Errorf("it is checked in %s: %v", scratch, err)
	}
}
