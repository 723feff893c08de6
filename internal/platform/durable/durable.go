// Package durable writes files that survive a power cut.
package durable

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Replace gives a file the content that `write` makes. Whenever the power fails, and whatever error
// is returned, the file has all of the old content or all of the new.
func Replace(path string, write func(*os.File) error) error { return put(path, write, os.Rename) }

// WriteFile is Replace for content that is at hand.
func WriteFile(path string, content []byte) error {
	return Replace(path, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// Create is Replace for a file that must never be overwritten. If it exists it stays as it is, and the
// error is fs.ErrExist. Unlike a rename, a hard link says so atomically, on network storage too.
func Create(path string, write func(*os.File) error) error { return put(path, write, os.Link) }

func put(path string, write func(*os.File) error, name func(partial, path string) error) error {
	folder := filepath.Dir(path)
	partial, err := os.CreateTemp(folder, ".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if err := errors.Join(write(partial), partial.Sync(), partial.Close()); err != nil {
		return err
	}
	if err := name(partial.Name(), path); err != nil {
		return err
	}
	return SyncFolder(folder)
}

// MakeFolder creates a folder and those above it, if they are missing, and returns once the new names are on disk.
func MakeFolder(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o700) // which fails unless it is a folder
	}
	return cmp.Or(MakeFolder(parent), os.MkdirAll(path, 0o700), SyncFolder(parent))
}

// SyncFolder returns once the names in a folder are on disk.
func SyncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
