// Package shelf keeps records that never change, and are seldom read, outside a group's store.
//
// A version leaves the store only once a majority of the group has read its files back. No file is ever overwritten: if
// one is damaged or holds something else, the version stays in the store until a person moves that file away. A restore
// puts back the files that the folder lacks, and renames a damaged one to *.damaged. If only a run's file is damaged, only
// that run stays.
package shelf

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish/archive"
)

// Folder has a file for each key, such as version/000000000007.gz. All of a group's replicas share
// it. Gzip's checksum shows damage, and its header a file under the wrong name. The header's comment
// has the file's serial and owner.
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
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	var found archive.File
	if err == nil {
		found.Value, err = io.ReadAll(reader)
	}
	if err == nil && reader.Name != key {
		err = fmt.Errorf("it holds %q", reader.Name)
	}
	if err == nil && reader.Comment != "" {
		_, err = fmt.Sscanf(reader.Comment, "%s %q", &found.Serial, &found.Owner)
	}
	if err != nil {
		return archive.File{}, damaged(f.path(key), err)
	}
	return found, nil
}

// Put returns once a value is on disk and has been read back. The folder itself must exist.
// A file that is there already stays as it is, and the error is then fs.ErrExist.
func (f Folder) Put(key, owner string, value []byte) error {
	if err := f.checkMounted(mountTable); err != nil {
		return err
	}
	path := f.path(key)
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	err := durable.Create(path, func(file *os.File) error {
		writer := gzip.NewWriter(file)
		writer.Name, writer.Comment = key, rand.Text()+" "+strconv.QuoteToASCII(owner)
		_, err := writer.Write(value)
		return errors.Join(err, writer.Close())
	})
	// Whoever wrote an existing file may have stopped before its name was on disk.
	if err := errors.Join(durable.SyncFolder(filepath.Dir(path)), durable.SyncFolder(string(f))); err != nil {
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
