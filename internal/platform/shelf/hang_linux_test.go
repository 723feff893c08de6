package shelf

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"tieline/internal/protocol/publish/archive"
)

// Opening a pipe that nobody writes to blocks, as opening any file does on a network mount that is gone.
func TestAFolderThatHangsGivesAnError(t *testing.T) {
	folder := Folder(t.TempDir())
	path := folder.path("version/1")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), syscall.Mkfifo(path, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Get("version/1"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}

// readBesideHangs tries each of so many files that hang, and returns what a read of a sound file then gives.
func readBesideHangs(t *testing.T, files, triesEach int) error {
	folder := Folder(t.TempDir())
	if err := folder.Put("plan/sound", "", []byte("a plan")); err != nil {
		t.Fatal(err)
	}
	var paths []string
	var tries sync.WaitGroup
	for i := range files {
		key := fmt.Sprint("plan/", i)
		if paths = append(paths, folder.path(key)); syscall.Mkfifo(paths[i], 0o600) != nil {
			t.Fatal("cannot make a pipe at ", paths[i])
		}
		for range triesEach {
			tries.Go(func() {
				if _, err := folder.Get(key); !errors.Is(err, archive.ErrShelfHangs) {
					t.Errorf("a file that hangs gives %v", err)
				}
			})
		}
	}
	tries.Wait()
	sound, meanwhile := folder.Get("plan/sound")
	if _, err := folder.Get("plan/missing"); meanwhile == nil && (!errors.Is(err, fs.ErrNotExist) || string(sound.Value) != "a plan") {
		t.Errorf("the sound file has %q, and a missing one gives %v", sound.Value, err)
	}

	for _, path := range paths {
		pipe, err := os.OpenFile(path, os.O_RDWR, 0)
		if err := errors.Join(err, os.Remove(path), pipe.Close()); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := folder.Get("plan/sound"); err != nil {
		t.Fatal("the sound file cannot be read even when nothing hangs: ", err)
	}
	return meanwhile
}

func TestManyTriesOfOneFileThatHangsLeaveTheOthersReadable(t *testing.T) {
	if err := readBesideHangs(t, 1, 2*cap(reading)); err != nil {
		t.Error("the tries used up the turns to read the archive: ", err)
	}
}

func TestAFewFilesThatHangLeaveTheOthersReadable(t *testing.T) {
	if err := readBesideHangs(t, 8, turnsOfAPath); err != nil {
		t.Error("the tries used up the turns to read the archive: ", err)
	}
}

func TestAnyNumberOfFilesThatHangLeaveTheOthersReadable(t *testing.T) {
	if err := readBesideHangs(t, 256, 1); err != nil {
		t.Error("the files that hang hold every turn to read: ", err)
	}
}
