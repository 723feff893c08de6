// Package shelf keeps an archive's files on disk. By default each replica has them all in its data_dir, and fetches
// from the others what it lacks: see archive.Copies. A group may instead share one folder.
//
// A version then leaves the store only once a majority of the group has read its files back. No shared file is ever
// overwritten: if one is damaged or holds something else, the version stays in the store until a person moves that file
// away. If only a run's file is damaged, only that run stays. A restore, or a replica that has a copy, puts back the files
// that the folder lacks, and renames a damaged one to *.damaged.
package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// Folder has a file for each key, such as version/000000000007.gz.
type Folder string

func (f Folder) path(key string) string {
	kind, name, _ := strings.Cut(key, "/")
	return filepath.Join(string(f), kind, url.PathEscape(name)+".gz")
}

// readPatience leaves a replica time to say that it is unavailable, within the 4 s that a call has.
const readPatience = 3 * time.Second

var errDamaged = archive.ErrFileDamaged

// writable is W_OK of access(2).
const writable = 2

// Get reads a file. The error is fs.ErrNotExist if there is none.
func (f Folder) Get(key string) (archive.File, error) {
	return patiently(f.path(key), func(readFile fetch) (archive.File, error) {
		file, err := f.read(key, readFile)
		if !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
		if file, err := f.restoring().read(key, readFile); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
		return f.read(key, readFile) // It may have moved between the two.
	})
}

// keys lists the files.
func (f Folder) keys() (keys []string, err error) {
	kinds, err := os.ReadDir(string(f))
	for _, kind := range kinds {
		if !archive.Archivable(kind.Name() + "/any") {
			continue
		}
		files, err := os.ReadDir(filepath.Join(string(f), kind.Name()))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			escaped, whole := strings.CutSuffix(file.Name(), ".gz")
			if name, err := url.PathUnescape(escaped); whole && err == nil {
				keys = append(keys, kind.Name()+"/"+name)
			}
		}
	}
	return keys, err
}

// filesOfVersion reads only a header. It fails if one of the version's files is missing.
func (f Folder) filesOfVersion(number uint64) (keys []string, size int64, err error) {
	key := publish.VersionKey(number)
	packed, err := os.Open(f.path(key))
	if err != nil {
		return nil, 0, err
	}
	defer packed.Close()
	header, err := decode(packed, key, false)
	if err != nil {
		return nil, 0, err
	}
	keys = append(header.With, key)
	for _, key := range keys {
		file, err := os.Stat(f.path(key))
		if err != nil {
			return nil, 0, err
		}
		size += file.Size()
	}
	return keys, size, nil
}

// check says why the folder itself cannot be written to.
func (f Folder) check() error {
	_, err := patiently(string(f), func(fetch) (struct{}, error) {
		if err := syscall.Access(string(f)+"/.", writable); err != nil {
			return struct{}{}, fmt.Errorf("%s: %w", f, err)
		}
		return struct{}{}, f.checkMounted(mountTable)
	})
	return err
}

func (f Folder) read(key string, readFile fetch) (archive.File, error) {
	packed, err := readFile(f.path(key))
	if err != nil {
		return archive.File{}, err
	}
	found, err := decode(bytes.NewReader(packed), key, true)
	if err != nil {
		return archive.File{}, damaged(f.path(key), err)
	}
	return found, nil
}

// Put returns once a value is on disk and has been read back. The folder itself must exist.
// A file that is there already stays as it is, and the error is then fs.ErrExist.
func (f Folder) Put(key, owner string, value []byte, with ...string) error {
	if err := f.checkMounted(mountTable); err != nil {
		return err
	}
	return f.create(key, owner, value, with)
}

func (f Folder) create(key, owner string, value []byte, with []string) error {
	path := f.path(key)
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	err := durable.Create(path, func(file *os.File) error { return encode(file, key, owner, value, with) })
	folders := map[string]bool{string(f): true}
	if err != nil { // Whoever wrote an existing file may have stopped before its name was on disk.
		folders[filepath.Dir(path)] = true
	}
	if err := syncFolders(folders); err != nil {
		return err
	}
	if err != nil {
		return err
	}
	stored, err := f.Get(key)
	if err == nil && !bytes.Equal(stored.Value, value) {
		return fmt.Errorf("%s does not hold what was written", path)
	}
	return err
}
