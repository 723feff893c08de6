package disk

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// A transfer, between members or to a backup file, is one gzip stream: a Log,
// and then a database. gzip is there for its length and checksum; the large
// values are compressed already.

// Send writes a transfer.
func Send(w io.Writer, log Log, database io.WriterTo) error {
	stream, err := gzip.NewWriterLevel(w, gzip.NoCompression)
	if err != nil {
		return err
	}
	if err := gob.NewEncoder(stream).Encode(log); err != nil {
		return err
	}
	if _, err := database.WriteTo(stream); err != nil {
		return err
	}
	return stream.Close()
}

// openTransfer returns a transfer's log, and a reader of its database.
func openTransfer(r io.Reader) (log Log, database *bufio.Reader, err error) {
	stream, err := gzip.NewReader(r)
	if err != nil {
		return Log{}, nil, err
	}
	database = bufio.NewReader(stream) // shared, or the decoder would buffer some of the database
	err = gob.NewDecoder(database).Decode(&log)
	return log, database, err
}

// readTransfer returns a transfer's log, and copies its database.
func readTransfer(r io.Reader, database io.Writer) (Log, error) {
	log, rest, err := openTransfer(r)
	if err != nil {
		return Log{}, err
	}
	_, err = io.Copy(database, rest)
	return log, err
}

// scratchCopy begins the name of a transfer that is being checked. It may lie among a user's files.
const scratchCopy = ".tieline-unchecked-"

// CheckTransfer reads a transfer, and checks it as Receive would, in a temporary file in a folder.
// If it is sound, each of `then` may look at it.
func CheckTransfer(r io.Reader, folder string, then ...func(Image) error) error {
	RemoveAbandoned(folder)
	file, err := os.CreateTemp(folder, scratchCopy)
	if err != nil {
		return err
	}
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_SH) // Where there are no locks, nothing counts as abandoned.
	log, err := readTransfer(r, file)
	var image Image
	if err == nil {
		image, err = assemble(file.Name(), log)
	}
	for _, look := range then {
		if err == nil {
			err = look(image)
		}
	}
	return errors.Join(err, os.Remove(file.Name()), file.Close())
}

// RemoveAbandoned deletes the copies that killed checks have left, each of which can be as large as the store.
// One that is in use is locked before anything is written to it.
func RemoveAbandoned(folder string) {
	files, _ := os.ReadDir(folder) // The check itself says what is wrong with the folder.
	for _, entry := range files {
		number, named := strings.CutPrefix(entry.Name(), scratchCopy)
		if _, err := strconv.ParseUint(number, 10, 32); !named || err != nil {
			continue
		}
		if info, err := entry.Info(); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
			continue
		}
		if file, err := os.OpenFile(filepath.Join(folder, entry.Name()), os.O_RDWR, 0); err == nil {
			if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
				_ = os.Remove(file.Name())
			}
			_ = file.Close()
		}
	}
}

// Receive reads and checks a transfer, for Install.
func (d *Dir) Receive(r io.Reader) (Image, error) {
	file, err := os.OpenFile(d.path(incoming), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return Image{}, err
	}
	log, err := readTransfer(r, file)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return Image{}, errors.Join(err, os.Remove(file.Name())) // which may be what filled the disk
	}
	return assemble(file.Name(), log)
}
