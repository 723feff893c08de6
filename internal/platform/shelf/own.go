package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish/archive"
)

// ownFolders is the folder in data_dir that has one for each lineage. A replica never touches another lineage's.
const ownFolders = "archive"

// asideSuffix is added to the name of a damaged file.
const asideSuffix = ".damaged"

func ownFolder(node *config.Node, lineage string) Folder {
	return Folder(filepath.Join(node.DataDir, ownFolders, filepath.Base(lineage)))
}

// ownDisk is the archive.Disk in a replica's data_dir.
type ownDisk struct {
	node    *config.Node
	lineage func() string

	mu sync.Mutex
	// made is set once this process has seen to it that the folder's name is durable.
	made bool
}

var errNoLineage = errors.New("this replica has yet to join its group")

func (d *ownDisk) folder() (Folder, error) {
	if lineage := d.lineage(); lineage != "" {
		return ownFolder(d.node, lineage), nil
	}
	return "", errNoLineage
}

// Get sets a damaged file aside, so that it is fetched again. It is put back if it can be read after all.
func (d *ownDisk) Get(key string) (archive.File, error) {
	folder, err := d.folder()
	if err != nil {
		return archive.File{}, err
	}
	path := folder.path(key)
	return patiently(path, func(readFile fetch) (archive.File, error) {
		file, err := folder.read(key, readFile)
		if errors.Is(err, errDamaged) {
			_ = os.Rename(path, path+asideSuffix) // Otherwise Put says so.
		} else if errors.Is(err, fs.ErrNotExist) {
			if aside, again := folder.read(key, func(string) ([]byte, error) { return readFile(path + asideSuffix) }); again == nil {
				_ = os.Rename(path+asideSuffix, path)
				return aside, nil
			}
		}
		return file, err
	})
}

func (d *ownDisk) Put(key, owner string, value []byte, with ...string) error {
	folder, err := d.writable()
	if err != nil {
		return err
	}
	if d.room(folder) < int64(len(value)) {
		return fmt.Errorf("%w in %s", errNoRoom, folder)
	}
	err = folder.create(key, owner, value, with)
	if errors.Is(err, fs.ErrExist) {
		_, unsound := folder.Get(key)
		return cmp.Or(unsound, err)
	}
	return err
}

// room leaves the store its reserve, but no more than a small one needs. A large one shrinks only if its versions can leave.
func (d *ownDisk) room(folder Folder) int64 {
	const mostReserved = 1 << 30
	free := room(string(folder), d.node.DataDir, 0)
	if free > 2*mostReserved { // The store's size hardly matters then, and takes a while to find.
		return free - mostReserved
	}
	return max(room(string(folder), d.node.DataDir, reserve), free-mostReserved)
}

// writable returns the folder once it exists.
func (d *ownDisk) writable() (Folder, error) {
	folder, err := d.folder()
	if err != nil {
		return "", err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, err := os.Stat(string(folder)); err == nil && d.made {
		return folder, nil
	}
	err = cmp.Or(durable.MakeFolder(string(folder)), durable.SyncFolder(filepath.Dir(string(folder))), durable.SyncFolder(d.node.DataDir))
	d.made = err == nil
	return folder, err
}

func (d *ownDisk) Has(number uint64) bool {
	folder, err := d.folder()
	if err == nil {
		_, err = patiently(string(folder), func(fetch) ([]string, error) {
			keys, _, err := folder.filesOfVersion(number)
			return keys, err
		})
	}
	return err == nil
}

func (d *ownDisk) LostThrough() uint64 {
	if folder, err := d.folder(); err == nil {
		return folder.ownMark()
	}
	return 0
}

func (d *ownDisk) MarkLost(through uint64) error {
	folder, err := d.writable()
	if err != nil {
		return err
	}
	return folder.markLost(through)
}

func (d *ownDisk) AskedThrough() uint64 {
	if folder, err := d.folder(); err == nil {
		return folder.AskedThrough()
	}
	return 0
}

func (d *ownDisk) MarkAsked(through uint64) error {
	folder, err := d.writable()
	if err != nil {
		return err
	}
	return folder.MarkAsked(through)
}
