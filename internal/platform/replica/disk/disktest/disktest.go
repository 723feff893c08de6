// Package disktest flips single bits in a member's files, which may be in use.
package disktest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Part is a part of a stored record.
type Part string

// The parts of a record. It is filed under its revision, and repeats that inside.
const (
	Filing   Part = "filing"
	Key      Part = "key"
	Revision Part = "revision"
	Version  Part = "version"
	Value    Part = "value"
	Framing  Part = "framing"
)

// Parts lists them all.
var Parts = []Part{Filing, Key, Revision, Version, Value, Framing}

// Record is one revision of a key, as it lies in the file.
type Record struct {
	Key             string
	filing, encoded []byte
}

func database(dataDir string) string { return filepath.Join(dataDir, "member/snap/db") }

// Records returns the latest record of each key that has reached a member's database file.
func Records(dataDir string) (map[string]Record, error) {
	latest := map[string]Record{}
	return latest, viewCopy(dataDir, func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Key.Name()).ForEach(func(filing, encoded []byte) error {
			var record mvccpb.KeyValue
			err := proto.Unmarshal(encoded, &record)
			if key := string(record.Key); mvcc.IsTombstone(filing) {
				delete(latest, key)
			} else {
				latest[key] = Record{key, bytes.Clone(filing), bytes.Clone(encoded)}
			}
			return err
		})
	})
}

// viewCopy reads a copy of the database, since a running member has the file locked.
func viewCopy(dataDir string, view func(*bolt.Tx) error) (err error) {
	content, err := os.ReadFile(database(dataDir))
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "disktest")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file changed as it was copied: %v", cause)
		}
	}()
	path := filepath.Join(folder, "db")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(view)
}

// Flip changes one bit of a key's latest record.
func Flip(dataDir, key string, part Part) error {
	records, err := Records(dataDir)
	if record, ok := records[key]; ok && err == nil {
		return record.Flip(dataDir, part)
	}
	return errors.Join(fmt.Errorf("the file has no record of %q", key), err)
}

// Flip changes one bit of the record, in every page that has a copy of it.
func (r Record) Flip(dataDir string, part Part) error {
	return flipEach(database(dataDir), append(bytes.Clone(r.filing), r.encoded...), r.offset(part))
}

// offset is that of a byte of the part, counted from the start of the filing.
func (r Record) offset(part Part) int {
	switch part {
	case Filing:
		return len(r.filing) - 1
	case Framing:
		return len(r.filing)
	}
	field := map[Part]protowire.Number{Key: 1, Revision: 3, Version: 4, Value: 5}[part]
	for end := 0; ; {
		number, _, length := protowire.ConsumeField(r.encoded[end:])
		if end += length; number == field {
			return len(r.filing) + end - 1
		}
	}
}

// FlipBookkeeping raises one of the numbers that etcd keeps about its database, by 256.
func FlipBookkeeping(dataDir, key string) error {
	return viewCopy(dataDir, func(tx *bolt.Tx) error {
		entry := append([]byte(key), tx.Bucket(schema.Meta.Name()).Get([]byte(key))...)
		return flipEach(database(dataDir), entry, len(entry)-2)
	})
}

// FlipText changes one bit wherever a file has the text.
func FlipText(path, text string) error { return flipEach(path, []byte(text), 0) }

// flipEach changes the lowest bit of one byte of each occurrence, in place.
func flipEach(path string, pattern []byte, offset int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !bytes.Contains(content, pattern) {
		return fmt.Errorf("%s does not have %.40q", path, pattern)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for end := len(content); err == nil; {
		if end = bytes.LastIndex(content[:end], pattern); end < 0 {
			break
		}
		_, err = file.WriteAt([]byte{pattern[offset] ^ 1}, int64(end+offset))
	}
	return errors.Join(err, file.Close())
}

// Drop removes every record of a key from a database that is not in use, as damage to a page's count of entries can.
func Drop(dataDir, key string) error {
	db, err := bolt.Open(database(dataDir), 0o600, &bolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.Update(func(tx *bolt.Tx) error {
		bucket := tx.Bucket(schema.Key.Name())
		var filings [][]byte
		err := bucket.ForEach(func(filing, encoded []byte) error {
			var record mvccpb.KeyValue
			err := proto.Unmarshal(encoded, &record)
			if string(record.Key) == key {
				filings = append(filings, bytes.Clone(filing))
			}
			return err
		})
		for _, filing := range filings {
			err = errors.Join(err, bucket.Delete(filing))
		}
		return err
	})
}
