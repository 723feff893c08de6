package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

// CheckSnapshot checks the database that a leader sends to a running member which has fallen too far
// behind for its log, since etcd would take it on trust. If it is sound, use gets the same bytes again.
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
	file, err := os.CreateTemp(d.path(live, snapshotDir), "unchecked") // which the next Install drops at the latest
	if err != nil {
		return err
	}
	size, err := io.Copy(file, rest)
	if err == nil {
		_, err = checkDatabase(file.Name())
	}
	if err == nil {
		use(io.MultiReader(&message, io.NewSectionReader(file, 0, size)))
	}
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}
