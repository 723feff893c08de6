package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish"
)

// A group of one has no other replica to tell it that its folder is a mere mount point. Whatever it writes there
// is hidden once the share is mounted. So it gives each such file a second name beside its data_dir, a spare.

// spares has them, in the layout of the archive.
type spares struct{ archive, folder Folder }

func sparesOf(node *config.Node) spares {
	return spares{Folder(node.Archive.Dir), Folder(filepath.Clean(node.DataDir) + ".archive")}
}

// Get stands in for a file that a mount hides. No mount makes the folder itself go away.
func (s spares) Get(key string) (publish.File, error) {
	return patiently(s.folder.path(key), func() (publish.File, error) {
		if _, err := os.Stat(string(s.archive)); err != nil {
			return publish.File{}, err
		}
		return s.folder.read(key)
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

// keepAll is keep for every file, since a restore or an earlier release may have written some.
func (s spares) keepAll() error {
	keys, err := s.archive.keys()
	if err != nil {
		return err
	}
	return s.keep(keys)
}

// keep returns once these files' spares are on disk.
func (s spares) keep(keys []string) error {
	folders := map[string]bool{filepath.Dir(string(s.folder)): true, string(s.folder): true}
	if err := os.MkdirAll(string(s.folder), 0o700); err != nil {
		return err
	}
	for _, key := range keys {
		folders[filepath.Dir(s.folder.path(key))] = true
		if err := linkOrCopy(s.archive.path(key), s.folder.path(key)); err != nil {
			return err
		}
	}
	return syncFolders(folders)
}

func linkOrCopy(from, to string) error {
	source, err := os.Stat(from)
	if err != nil {
		return err
	}
	// A spare that is older than its file was made of another, in an earlier founding say.
	if spare, err := os.Stat(to); err == nil && spare.Size() == source.Size() && !spare.ModTime().Before(source.ModTime()) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	if err := os.Remove(to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if os.Link(from, to) == nil { // It takes no space, but cannot cross from one mount to another.
		return nil
	}
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return durable.Replace(to, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

func syncFolders(folders map[string]bool) (err error) {
	for folder := range folders {
		err = errors.Join(err, durable.SyncFolder(folder))
	}
	return err
}
