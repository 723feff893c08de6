package shelf

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tieline/internal/platform/durable"
)

// Generations is the path of the newest backup. The earlier ones lie beside it, named by the times at which they were
// written. They are kept because nothing shows that a later backup has all that they have.
type Generations string

const generationSuffix = ".20060102T150405.000Z"

// copiesToRejoin is how many more copies of its store a replica needs room for.
const copiesToRejoin = 2

// Add makes what `write` writes the newest backup, and returns the new name of the one before, if there was one.
// An error or a power cut loses none. No backup may take the space that the store in dataDir needs.
func (g Generations) Add(dataDir string, write func(*os.File) error) (previous string, err error) {
	partial, err := g.lockPartial()
	if err != nil {
		return "", err
	}
	defer partial.Close()
	folder := filepath.Dir(string(g))
	err = errors.Join(write(partial), partial.Sync())
	earlier, _ := g.Earlier()
	if err == nil && room(folder, dataDir, copiesToRejoin) < 0 {
		err = fmt.Errorf("%w for a backup in %s. Write it to another disk, or free some of this one", errNoRoom, folder)
	}
	if len(earlier) > 0 && (errors.Is(err, errNoRoom) || errors.Is(err, syscall.ENOSPC)) {
		err = fmt.Errorf("%w. Move or delete some of the %d earlier backups %s.*", err, len(earlier), g)
	}
	if err == nil {
		previous, err = g.setAside()
	}
	if err == nil {
		err = os.Rename(partial.Name(), string(g))
	}
	if err != nil {
		return "", errors.Join(err, os.Remove(partial.Name()))
	}
	return previous, durable.SyncFolder(folder)
}

// Scratch is the folder in which a backup is checked. The store's disk is local and keeps room for that, but the one
// that is being rescued may be full or read-only.
func (g Generations) Scratch(dataDir string) string {
	if beside := filepath.Dir(dataDir); unix.Access(beside, unix.W_OK) == nil && room(beside, dataDir, 0) > sizeOf(dataDir) {
		return beside
	}
	return filepath.Dir(string(g))
}

// lockPartial creates the file for the next backup. It waits for one that is being written to the same path,
// and removes what an interrupted one has left.
func (g Generations) lockPartial() (*os.File, error) {
	path := filepath.Join(filepath.Dir(string(g)), "."+filepath.Base(string(g))+".partial")
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		created := err == nil
		if errors.Is(err, fs.ErrExist) {
			if file, err = os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0); errors.Is(err, fs.ErrNotExist) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // Some network storage has no locks.
		if locked, _ := file.Stat(); isAt(locked, path) {
			if created {
				return file, nil
			}
			err = os.Remove(path)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

func isAt(file fs.FileInfo, path string) bool {
	there, err := os.Lstat(path)
	return err == nil && os.SameFile(file, there)
}

// setAside gives the newest backup its dated name, and leaves it its own where the file system has hard links.
func (g Generations) setAside() (string, error) {
	newest, err := os.Stat(string(g))
	if errors.Is(err, fs.ErrNotExist) || err == nil && newest.Size() == 0 {
		return "", nil
	} else if err != nil {
		return "", err
	}
	for written := newest.ModTime().UTC(); ; written = written.Add(time.Millisecond) {
		name := string(g) + written.Format(generationSuffix)
		if _, err = os.Lstat(name); err == nil && !isAt(newest, name) {
			continue
		}
		if errors.Is(err, fs.ErrNotExist) {
			if err = os.Link(string(g), name); err != nil {
				err = os.Rename(string(g), name)
			}
		}
		return name, errors.Join(err, durable.SyncFolder(filepath.Dir(name)))
	}
}

// Earlier lists the earlier backups, oldest first.
func (g Generations) Earlier() (paths []string, err error) {
	files, err := os.ReadDir(filepath.Dir(string(g)))
	for _, file := range files {
		suffix, named := strings.CutPrefix(file.Name(), filepath.Base(string(g)))
		if _, undated := time.Parse(generationSuffix, suffix); named && undated == nil && file.Type().IsRegular() {
			paths = append(paths, string(g)+suffix)
		}
	}
	return paths, err
}

// Prune deletes the earlier backups but for the newest `keep`. A file that is not `ours` neither counts nor goes, whatever its name.
func (g Generations) Prune(keep int, ours func(path string) bool) error {
	earlier, err := g.Earlier()
	earlier = slices.DeleteFunc(earlier, func(path string) bool { return !ours(path) })
	// Those that are dated in the future were written by a fast clock, before it was set right.
	future, _ := slices.BinarySearch(earlier, string(g)+g.now().Add(time.Minute).UTC().Format(generationSuffix))
	earlier = slices.Concat(earlier[future:], earlier[:future])
	for _, path := range earlier[:max(0, len(earlier)-keep)] {
		if failed := os.Remove(path); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// now allows for a file server whose clock is ahead of ours.
func (g Generations) now() time.Time {
	if newest, err := os.Stat(string(g)); err == nil && time.Until(newest.ModTime()) > 0 {
		return newest.ModTime()
	}
	return time.Now()
}
