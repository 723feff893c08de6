// Package store is what the coordinator and the gateways ask of replicated
// storage. It is small so that a simulator can stand in for it.
package store

import (
	"context"
	"errors"
)

// MaxTxnBytes bounds the keys and values of one transaction.
const MaxTxnBytes = 16 << 20

// RestoredKey is present once a group has been restored from a backup, and may
// so have forgotten what it acknowledged. The group's leader deletes it when
// it has reconciled the group with the others.
const RestoredKey = "replica/restored"

// The errors after which nothing has been written. After any other, a
// transaction may have been applied, or may yet be.
var (
	ErrConflict = errors.New("a key has changed since it was read")
	ErrDeposed  = errors.New("this replica no longer leads its group")
	ErrTooLarge = errors.New("the transaction is too large")
)

// ErrFull means that the store is at its quota. Writes resume once enough has
// been deleted. The write that reached the quota may have been applied.
var ErrFull = errors.New("the store is full")

// ErrUnavailable is wrapped, with the reason, by the errors of a replica that
// has not caught up or cannot reach a majority.
var ErrUnavailable = errors.New("replica unavailable")

// Entry is a key with its value.
type Entry struct {
	Key      string
	Value    []byte
	Revision int64 // of the transaction that last wrote the key; 0 if it is absent
}

// Exists reports whether the key is present.
func (e Entry) Exists() bool { return e.Revision != 0 }

// Txn is a set of writes that happen together or not at all. It may not both
// put and delete one key.
type Txn struct {
	If           map[string]int64 // the Revision that each of these keys must have
	Put          map[string][]byte
	Delete       []string
	DeletePrefix []string
}

// Reader reads linearizably: it sees every write acknowledged before the call.
type Reader interface {
	// Get returns an Entry with Revision 0 for an absent key.
	Get(ctx context.Context, key string) (Entry, error)
	// List returns the entries under a prefix at one instant, in key order.
	List(ctx context.Context, prefix string) ([]Entry, error)
	// Watch signals after writes under a prefix, until ctx ends. Signals merge
	// and can be spurious, so watch first, then read, and read again on each.
	Watch(ctx context.Context, prefix string) <-chan struct{}
}

// Store is a Reader that can also write.
type Store interface {
	Reader
	// Commit returns the transaction's revision once a majority has it on disk.
	Commit(ctx context.Context, txn Txn) (revision int64, err error)
}
