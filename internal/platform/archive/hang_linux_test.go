package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
