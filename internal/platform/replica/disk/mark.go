package disk

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tieline/internal/platform/replica/rejoin"
)

// A member's mark is a file in the machine's memory: see rejoin.Mark. To lose one is always safe.

const (
	// lifeFile names the life that last ran on a disk. It lies among etcd's files, so the next Install drops it.
	lifeFile = "life"
	// markKept is how long a mark outlasts its process, at least.
	markKept = 24 * time.Hour
)

func markFolder() string { return fmt.Sprint("/dev/shm/tieline-", os.Geteuid()) }

// markPath fails unless the folder is in memory, and no other user can write to it.
func (d *Dir) markPath() (string, error) {
	var folder unix.Stat_t
	var system unix.Statfs_t
	if err := os.Mkdir(markFolder(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	dataDir, err := filepath.Abs(d.path())
	if err := errors.Join(err, unix.Lstat(markFolder(), &folder), unix.Statfs(markFolder(), &system)); err != nil {
		return "", err
	}
	if system.Type != unix.TMPFS_MAGIC || int(folder.Uid) != os.Geteuid() || folder.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return "", fmt.Errorf("%s is not a private folder in memory", markFolder())
	}
	return fmt.Sprintf("%s/%x", markFolder(), sha256.Sum256([]byte(d.group.Self+" "+dataDir))), nil
}

// TakeMark returns the mark that an earlier life has left on this machine, if any, and never returns it again.
func (d *Dir) TakeMark() (mark *rejoin.Mark) {
	path, err := d.markPath()
	if err != nil {
		return nil
	}
	sealed, _ := os.ReadFile(path)
	if encoded, err := Unseal(lifeFile, sealed); os.Remove(path) != nil || err != nil || json.Unmarshal(encoded, &mark) != nil {
		return nil
	}
	return mark
}

// RecordedLife returns the life that last ran on this disk, or on the one that it is a copy of.
func (d *Dir) RecordedLife() string {
	life, _ := os.ReadFile(d.path(live, lifeFile))
	return string(life)
}

// MarkFile holds the mark of a running member.
type MarkFile struct {
	file    *os.File
	written []byte
}

// NewMark ties the disk to a life, and creates that life's mark, which is empty. Nothing needs a sync: if the
// machine crashes, the mark is lost.
func (d *Dir) NewMark(life string) (*MarkFile, error) {
	path, err := d.markPath()
	if err == nil {
		err = os.WriteFile(d.path(live, lifeFile), []byte(life), 0o600)
	}
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &MarkFile{file: file}, nil
}

// Write replaces the mark in one system call. After an error the file must be discarded.
func (f *MarkFile) Write(mark rejoin.Mark) error {
	encoded, err := json.Marshal(mark)
	if err != nil {
		return err
	}
	if encoded = fmt.Appendf(encoded, "%*s", max(0, len(f.written)-len(encoded)), ""); !bytes.Equal(encoded, f.written) {
		_, err = f.file.WriteAt(Seal(lifeFile, encoded), 0)
		f.written = encoded
	}
	return err
}

// Discard returns nil once no later life can find the mark.
func (f *MarkFile) Discard() error {
	defer f.file.Close()
	if err := syscall.Unlink(f.file.Name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SweepMarks frees the memory of the marks of members that have crashed, and not come back.
func SweepMarks() {
	folder, err := os.OpenFile(markFolder(), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	defer folder.Close()
	marks, _ := folder.ReadDir(0)
	for _, mark := range marks {
		if info, err := mark.Info(); err == nil && time.Since(info.ModTime()) > markKept {
			_ = unix.Unlinkat(int(folder.Fd()), mark.Name(), 0)
		}
	}
}
