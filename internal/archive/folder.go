// Package archive keeps records that never change, and are seldom read, outside a group's store.
package archive

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// Folder has a file for each key, such as version/000000000007.gz. All of a group's replicas share
// it. Gzip's checksum shows damage, and its header a file under the wrong name.
type Folder string

func (f Folder) path(key string) string {
	kind, name, _ := strings.Cut(key, "/")
	return filepath.Join(string(f), kind, url.PathEscape(name)+".gz")
}

// Get reads a value. The error is fs.ErrNotExist if there is no such file.
func (f Folder) Get(key string) ([]byte, error) {
	file, err := os.Open(f.path(key))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	var value []byte
	if err == nil {
		value, err = io.ReadAll(reader)
	}
	if err == nil && reader.Name != key {
		err = fmt.Errorf("it holds %q", reader.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", file.Name(), err)
	}
	return value, nil
}

// Put returns once a value is on disk and has been read back. The folder itself must exist.
func (f Folder) Put(key string, value []byte) error {
	path := f.path(key)
	parent := filepath.Dir(path)
	if err := os.Mkdir(parent, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	file, err := os.CreateTemp(parent, ".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	writer := gzip.NewWriter(file)
	writer.Name = key
	_, err = writer.Write(value)
	if err := errors.Join(err, writer.Close(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(file.Name(), path), syncFolder(parent), syncFolder(string(f))); err != nil {
		return err
	}
	stored, err := f.Get(key)
	if err == nil && !bytes.Equal(stored, value) {
		return fmt.Errorf("%s does not hold what was written", path)
	}
	return err
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
