package shelf

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish/archive"
)

// A group of one has no other replica to tell it that its folder is a mere mount point. Whatever it writes there
// is hidden once the share is mounted. So it gives each such file a second name beside its data_dir, a spare.

// spares has them, in the layout of the archive.
type spares struct {
	archive, folder Folder
	dataDir         string
}

// reserve is how many times the size of data_dir stays free: for a restart, a backup, and the store's growth.
const reserve = 3

var errNoRoom = errors.New("the store needs the rest of the disk, so there is no room")

func sparesOf(node *config.Node) spares {
	return spares{sharedFolder(node), Folder(filepath.Clean(node.DataDir) + ".archive"), node.DataDir}
}

// Get stands in for a file that a mount hides. No mount makes the folder itself go away.
func (s spares) Get(key string) (archive.File, error) {
	return patiently(s.folder.path(key), func(readFile fetch) (archive.File, error) {
		if _, err := os.Stat(string(s.archive)); err != nil {
			return archive.File{}, err
		}
		return s.folder.read(key, readFile)
	})
}

// sharedTypes are those of NFS, SMB (three), Ceph, Lustre, GPFS, GFS2, OCFS2, 9P and FUSE, as statfs(2) gives them.
var sharedTypes = []uint32{0x6969, 0x517b, 0xff534d42, 0xfe534d42, 0xc36400, 0xbd00bd0, 0x47504653, 0x1161970, 0x7461636f, 0x1021997, 0x65735546}

// needed reports whether the archive is a plain folder on a disk of this machine. In a container even that is a
// mount, but then mostly of the disk that has data_dir.
func (s spares) needed() bool {
	f := s.archive
	var system syscall.Statfs_t
	if syscall.Statfs(string(f), &system) == nil && slices.Contains(sharedTypes, uint32(system.Type)) {
		return false
	}
	return sameDevice(string(f), string(f)+"/..") || sameDevice(string(f), filepath.Dir(string(s.folder)))
}

// keepAll is keep for every file, since a restore may have written some.
func (s spares) keepAll() error {
	keys, err := s.archive.keys()
	if err != nil {
		return err
	}
	return s.keep(keys)
}

// keep returns once these files' spares are on disk. It makes no copy unless all of them fit.
func (s spares) keep(keys []string) error {
	folders := map[string]bool{filepath.Dir(string(s.folder)): true, string(s.folder): true}
	if err := os.MkdirAll(string(s.folder), 0o700); err != nil {
		return err
	}
	var toCopy []string
	var size int64
	for _, key := range keys {
		folder := filepath.Dir(s.folder.path(key))
		folders[folder] = true
		source, err := os.Stat(s.archive.path(key))
		if err = errors.Join(err, os.MkdirAll(folder, 0o700)); err != nil {
			return err
		}
		if !s.stands(key, source) && s.link(key) != nil {
			toCopy, size = append(toCopy, key), size+source.Size()
		}
	}
	if len(toCopy) > 0 && size > room(string(s.folder), s.dataDir, reserve)/2 { // Years of earlier files must leave some for the next.
		return fmt.Errorf("%w for %d KiB of copies", errNoRoom, size>>10+1)
	}
	for _, key := range toCopy {
		if err := s.copy(key); err != nil {
			return err
		}
	}
	return syncFolders(folders)
}

// stands reports whether a file has a spare that should stay.
func (s spares) stands(key string, source fs.FileInfo) bool {
	spare, err := os.Stat(s.folder.path(key))
	if err != nil {
		return false
	}
	// A spare that is older than its file was made of another, in an earlier founding say.
	if spare.Size() == source.Size() && !spare.ModTime().Before(source.ModTime()) {
		return true
	}
	_, err = s.archive.read(key, readHere)
	return errors.Is(err, errDamaged) // The spare may be the last good copy.
}

// link takes no space, but cannot cross from one mount to another.
func (s spares) link(key string) error {
	partial := filepath.Join(string(s.folder), ".partial-link")
	_ = os.Remove(partial) // If it stays, the link fails.
	if err := os.Link(s.archive.path(key), partial); err != nil {
		return err
	}
	return os.Rename(partial, s.folder.path(key))
}

func (s spares) copy(key string) error {
	content, err := os.ReadFile(s.archive.path(key))
	if err != nil {
		return err
	}
	return durable.WriteFile(s.folder.path(key), content)
}

// room is how many bytes copies may take in a folder, and leave so many times the size of data_dir if that is on the same disk.
func room(folder, dataDir string, times int64) int64 {
	var system syscall.Statfs_t
	if syscall.Statfs(folder, &system) != nil {
		return 0
	}
	room := int64(system.Bavail) * int64(system.Bsize)
	if times > 0 && sameDevice(folder, dataDir) {
		room -= times * sizeOf(dataDir)
	}
	return room
}

// sizeOf is that of the store.
func sizeOf(dataDir string) (size int64) {
	_ = fs.WalkDir(os.DirFS(dataDir), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == ownFolders {
			return fs.SkipDir // No restart or backup copies those here.
		} else if err == nil {
			if file, err := entry.Info(); err == nil {
				size += file.Size()
			}
		}
		return nil // The store's files come and go.
	})
	return size
}

func syncFolders(folders map[string]bool) (err error) {
	for folder := range folders {
		err = errors.Join(err, durable.SyncFolder(folder))
	}
	return err
}
