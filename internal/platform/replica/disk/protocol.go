package disk

import (
	"errors"
	"strconv"

	bolt "go.etcd.io/bbolt"

	"tieline/internal/platform/release"
)

// A database records the highest protocol of the builds that have run on it. The record is beside
// etcd's buckets, so it can be read before etcd starts, and it travels with every copy and backup.
var ownBucket, protocolKey = []byte("tieline"), []byte("protocol")

// ErrOtherRelease means that a state may be sound, but is not for this build. Unlike a damaged one, it must be kept.
var ErrOtherRelease = errors.New("this release cannot open the store")

// otherReleaseStatus is the exit status of a checker that has found such a database.
const otherReleaseStatus = 3

func readProtocol(tx *bolt.Tx) (int, error) {
	bucket := tx.Bucket(ownBucket)
	if bucket == nil {
		return release.First, nil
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

func raiseProtocol(tx *bolt.Tx) error {
	written, err := readProtocol(tx)
	if err != nil {
		return err
	}
	return putProtocol(tx, max(written, release.Protocol()))
}

func putProtocol(tx *bolt.Tx, protocol int) error {
	bucket, err := tx.CreateBucketIfNotExists(ownBucket)
	if err != nil {
		return err
	}
	return bucket.Put(protocolKey, Seal(string(protocolKey), []byte(strconv.Itoa(protocol))))
}
