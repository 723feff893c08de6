package disk

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
)

// A transfer, between members or to a backup file, is one gzip stream: a Log,
// and then the database unless the receiver's own will do. gzip is there for its
// length and checksum; the large values are compressed already.

// Send writes a transfer. The database may be nil.
func Send(w io.Writer, log Log, database io.WriterTo) error {
	stream, err := gzip.NewWriterLevel(w, gzip.NoCompression)
	if err != nil {
		return err
	}
	if err := gob.NewEncoder(stream).Encode(log); err != nil {
		return err
	}
	if database != nil {
		if _, err := database.WriteTo(stream); err != nil {
			return err
		}
	}
	return stream.Close()
}

// ReadTransfer returns a transfer's log, and copies its database, if any.
func ReadTransfer(r io.Reader, database io.Writer) (log Log, databaseBytes int64, err error) {
	stream, err := gzip.NewReader(r)
	if err != nil {
		return Log{}, 0, err
	}
	buffered := bufio.NewReader(stream) // shared, or the decoder would buffer some of the database
	if err := gob.NewDecoder(buffered).Decode(&log); err != nil {
		return Log{}, 0, err
	}
	databaseBytes, err = io.Copy(database, buffered)
	return log, databaseBytes, err
}

// Receive reads and checks a transfer, for Install. One that brings no database
// must continue own.
func (d *Dir) Receive(r io.Reader, own Image) (image Image, err error) {
	file, err := os.OpenFile(d.path(incoming), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return Image{}, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.Remove(file.Name()))
		}
	}()
	log, databaseBytes, err := ReadTransfer(r, file)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return Image{}, err
	}
	if databaseBytes > 0 {
		return assemble(file.Name(), log)
	}
	if own.Database == "" || log.Generation != own.Log.Generation || log.Base != own.Log.Base {
		return Image{}, fmt.Errorf("no database came with the log from entry %d", log.Base.Index)
	}
	return Image{Database: own.Database, Log: log}, nil
}
