// Package store is what the protocols know of a replica group's storage: snapshots and
// conditional writes, both linearizable. etcd provides it in production, and a map in simulation.
package store

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
)

// Store is one group's replicated keys.
type Store interface {
	// Read returns the entries of each span, in key order, all as of one instant.
	Read(ctx context.Context, spans []Span) ([][]Entry, error)
	// Write reports whether the conditions held, in which case a majority has the change on disk.
	// After an error the change may have been made, or may yet be.
	Write(ctx context.Context, change Change) (bool, error)
}

// Entry is a key with its value.
type Entry struct {
	Key   string
	Value []byte
	// Revision orders the entries of a store by when they were last written.
	Revision int64
}

// Span is one key, or all the keys that start with it.
type Span struct {
	Key      string
	Prefix   bool
	KeysOnly bool
	// Last, unless 0, keeps only that many of the highest keys.
	Last int
}

// Key spans one key.
func Key(key string) Span { return Span{Key: key} }

// Under spans the keys that start with a prefix.
func Under(prefix string) Span { return Span{Key: prefix, Prefix: true} }

// Change is an atomic write. It must not both put and delete a key.
type Change struct {
	If     []Condition
	Put    []Entry
	Delete []Span
	// NewWork marks a change that starts a run. A store at its quota refuses it with ErrFull.
	NewWork bool
}

// Condition is a test of one key.
type Condition struct {
	Key    string
	Exists bool
	// Value, unless nil, is what an existing key must hold.
	Value []byte
}

// Exists holds if the key has a value.
func Exists(key string) Condition { return Condition{Key: key, Exists: true} }

// Absent holds if the key has no value.
func Absent(key string) Condition { return Condition{Key: key} }

// Record encodes a message as an entry.
func Record(key string, message proto.Message) Entry {
	encoding := proto.MarshalOptions{Deterministic: true}
	value, err := encoding.Marshal(message)
	if err != nil {
		value, err = encoding.Marshal(withValidText(message))
	}
	if err != nil {
		panic(fmt.Sprintf("cannot encode %s: %v", key, err))
	}
	return Entry{Key: key, Value: value}
}

// Counter encodes a positive number as an entry. An absent counter stands at 0.
func Counter(key string, value uint64) Entry {
	return Record(key, &records.Counter{Value: value})
}

// CounterAt holds if a counter has the given value.
func CounterAt(key string, value uint64) Condition {
	if value == 0 {
		return Absent(key)
	}
	return Condition{Key: key, Exists: true, Value: Counter(key, value).Value}
}

// Raise makes a counter at least the given value. A write that lands late cannot lower it.
func Raise(ctx context.Context, s Store, key string, value uint64) error {
	for {
		var current uint64
		if err := Read(ctx, s, Count(key, &current)); err != nil || current >= value {
			return err
		}
		change := Change{If: []Condition{CounterAt(key, current)}, Put: []Entry{Counter(key, value)}}
		if done, err := s.Write(ctx, change); err != nil || done {
			return err
		}
	}
}

// PutRecent puts a value under a prefix that keeps only its last `keep` names, and deletes the
// oldest of `names`, which are those that it has now.
func (c *Change) PutRecent(prefix string, names []string, keep int, name string, value []byte) {
	c.Put = append(c.Put, Entry{Key: prefix + name, Value: value})
	for _, old := range names[:max(0, len(names)+1-keep)] {
		if old != name {
			c.Delete = append(c.Delete, Key(prefix+old))
		}
	}
}
