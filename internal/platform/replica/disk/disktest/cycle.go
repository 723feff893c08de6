package disktest

import (
	"encoding/binary"
	"errors"
	"os"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// MakeCycle has the root page of the records name itself as the child with an index, which is -1 for the last.
// One flipped bit does that wherever two pages' numbers differ in no other.
func MakeCycle(dataDir string, child int) error {
	const flagsAt, countAt, headerBytes, elementBytes, childAt, branch = 8, 10, 16, 16, 8, 1
	file, err := os.OpenFile(database(dataDir), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return viewCopy(dataDir, func(tx *bolt.Tx) error {
		root, header := uint64(tx.Bucket(schema.Key.Name()).RootPage()), make([]byte, headerBytes)
		at := int64(root) * int64(os.Getpagesize())
		if _, err := file.ReadAt(header, at); err != nil || header[flagsAt] != branch {
			return errors.Join(errors.New("the records have no branch page"), err)
		}
		count := int(binary.NativeEndian.Uint16(header[countAt:]))
		at += int64((child+count)%count) * elementBytes
		_, err := file.WriteAt(binary.NativeEndian.AppendUint64(nil, root), at+headerBytes+childAt)
		return err
	})
}
