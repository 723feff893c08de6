package disk

import (
	"cmp"
	"errors"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// No check can be trusted to see all damage to the structure of a database, and a copy of its pages would take
// that damage to every member. So etcd only ever opens a database that has just been written anew, record by
// record. Records are covered by checksums and by the manifest, and nothing else is carried over.

// rebuild writes a database that has passed inspection to a new file, which has yet to pass it. That has a
// manifest of all its records.
func rebuild(source, target string) error {
	_, err := runChecker(source, rebuildVariable+"="+target)
	return err
}

// cannotWrite is a failure of the new file, such as a full disk.
type cannotWrite struct{ error }

// copyRecords runs in a checker.
func copyRecords(source, target string) error {
	const bytesPerCommit = 16 << 20
	old, err := bolt.Open(source, 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	fresh, err := bolt.Open(target, 0o600, &bolt.Options{NoFreelistSync: true, NoSync: true, NoGrowSync: true})
	if err == nil {
		err = bolt.Compact(fresh, old, bytesPerCommit) // which panics at a page that it cannot read
	}
	if err != nil {
		return cannotWrite{err}
	}
	var damage error
	err = fresh.Update(func(tx *bolt.Tx) error {
		whole, err := extendManifest(tx, appliedIn(tx).Index)
		if damage = cmp.Or(checkBookkeeping(tx), err); damage != nil {
			return damage
		}
		return tx.Bucket(schema.Meta.Name()).Put(manifestKey, whole.encode())
	})
	if damage != nil {
		return damage
	}
	// bbolt falls back on its last commit but one if the last is damaged. That must not lack records.
	if err = cmp.Or(err, fresh.Update(func(*bolt.Tx) error { return nil })); err == nil {
		err = errors.Join(fresh.Sync(), fresh.Close())
	}
	if err != nil {
		return cannotWrite{err}
	}
	return nil
}
