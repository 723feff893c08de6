package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// CheckSnapshot checks the database that a leader sends to a running member which has fallen too far
// behind for its log, since etcd would take it on trust. If it is sound, use gets it rebuilt.
func (d *Dir) CheckSnapshot(body io.Reader, use func(body io.Reader)) error {
	// The database follows a raft message, which follows its own length.
	var message bytes.Buffer
	var length int64
	body, rest := io.TeeReader(body, &message), body
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, body, length); err != nil {
		return err
	}
	return d.withRebuilt(func(file io.Writer) error {
		_, err := io.Copy(file, rest)
		return err
	}, func(database io.Reader) { use(io.MultiReader(&message, database)) })
}

// CheckOwn checks a running member's own database, as one that had been sent it would. Only ErrUnusable means damage.
func (d *Dir) CheckOwn(database io.WriterTo) error {
	return d.withRebuilt(func(file io.Writer) error {
		_, err := database.WriteTo(file)
		if failed, ok := errors.AsType[*fs.PathError](err); errors.Is(err, io.EOF) || ok && failed.Op == "read" {
			return fmt.Errorf("%w: its database cannot be read: %w", ErrUnusable, err)
		}
		return err
	}, func(io.Reader) {})
}

// withRebuilt takes a database from write, and if that is sound gives it to use, rebuilt and checked again.
func (d *Dir) withRebuilt(write func(io.Writer) error, use func(io.Reader)) error {
	folder, err := os.MkdirTemp(d.path(live, snapshotDir), unchecked) // which the next Open drops at the latest
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	received, err := os.Create(filepath.Join(folder, "received"))
	if err != nil {
		return err
	}
	if err := errors.Join(write(received), received.Close()); err != nil {
		return err
	}
	if _, err := checkDatabase(received.Name()); err != nil {
		return err
	}
	path := filepath.Join(folder, "rebuilt")
	if err := cmp.Or(rebuild(received.Name(), path), os.Remove(received.Name())); err != nil {
		return err
	}
	if _, err := checkDatabase(path); err != nil {
		return err
	}
	rebuilt, err := os.Open(path)
	if err != nil {
		return err
	}
	use(rebuilt)
	return rebuilt.Close()
}
