package disk

import (
	"errors"
	"strconv"

	bolt "go.etcd.io/bbolt"

	"tieline/internal/platform/release"
)

// A database records its release.Format. The record is beside etcd's buckets, so it can be read before etcd
// starts, and it travels with every copy and backup. Every build looks for it under this name.
var ownBucket, protocolKey = []byte("tieline"), []byte("protocol")

// unnamedFormat is that of a database without the record.
const unnamedFormat = 1

// ErrOtherRelease means that a state may be sound, but is not for this build. Unlike a damaged one, it must be kept.
var ErrOtherRelease = errors.New("this release cannot open the store")

// otherReleaseStatus is the exit status of a checker that has found such a database.
const otherReleaseStatus = 3

func readProtocol(tx *bolt.Tx) (int, error) {
	bucket := tx.Bucket(ownBucket)
	if bucket == nil {
		return unnamedFormat, nil
	}
	text, err := Unseal(string(protocolKey), bucket.Get(protocolKey))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(text))
}

// checkProtocol comes before the other checks, to which a later format could look like damage.
func checkProtocol(tx *bolt.Tx) error {
	written, err := readProtocol(tx)
	if err != nil {
		return err
	}
	if err := release.CheckStore(written); err != nil {
		return otherRelease{err}
	}
	return nil
}

type otherRelease struct{ error }

// raiseProtocol closes a database to earlier builds.
func raiseProtocol(tx *bolt.Tx) error { return putProtocol(tx, release.Format) }

func putProtocol(tx *bolt.Tx, protocol int) error {
	bucket, err := tx.CreateBucketIfNotExists(ownBucket)
	if err != nil {
		return err
	}
	return bucket.Put(protocolKey, Seal(string(protocolKey), []byte(strconv.Itoa(protocol))))
}

// IsOld reports whether an image that has passed inspection has an earlier format.
func (i Image) IsOld() (old bool, err error) {
	err = i.read(func(tx *bolt.Tx) error {
		format, err := readProtocol(tx)
		old = format < release.Format
		return err
	})
	return old, err
}
