// Package audit keeps a group's log of who changed its files, outages, timetable and trust.
//
// An entry is written in the same transaction as its change, so neither can exist without the other.
package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
)

const (
	// EntriesKept bounds the log. It is almost three years of a change every quarter of an hour.
	EntriesKept = 100_000
	// MostListed bounds one read of it.
	MostListed = 1000

	usuallyListed = 100

	countKey = "audit-count"
)

func entryKey(number uint64) string { return fmt.Sprintf("audit/%012d", number) }

// Caller is who has made a call, and when it arrived.
type Caller struct {
	Name string
	At   time.Time
}

type callerKey struct{}

// WithCaller returns a context whose changes and runs are recorded as the caller's.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// CallerOf returns the zero Caller if the context has none.
func CallerOf(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// Note says what a change is, for a person.
type Note struct {
	Subject pb.AuditEntry_Subject
	Text    string
}

// Files returns a note of a change to files.
func Files(format string, args ...any) Note {
	return Note{pb.AuditEntry_SUBJECT_FILES, fmt.Sprintf(format, args...)}
}

// Write makes a change together with its entry, and reports whether the change's conditions held.
// Those must include one that the change makes false, or else a repeated call is logged twice.
func Write(ctx context.Context, s store.Store, change store.Change, note Note) (bool, error) {
	caller := CallerOf(ctx)
	entry := &pb.AuditEntry{At: timestamppb.New(caller.At), By: caller.Name, Subject: note.Subject, Text: note.Text}
	for {
		var count uint64
		// If no other entry has taken the number that was tried, one of the change's own conditions failed.
		if err := store.Read(ctx, s, store.Count(countKey, &count)); err != nil || count+1 == entry.Number {
			return false, err
		}
		entry.Number = count + 1
		logged := change
		logged.If = append(slices.Clone(change.If), store.CounterAt(countKey, count))
		logged.Put = append(slices.Clone(change.Put), store.Counter(countKey, entry.Number), store.Record(entryKey(entry.Number), entry))
		if entry.Number > EntriesKept {
			logged.Delete = append(slices.Clone(change.Delete), store.Key(entryKey(entry.Number-EntriesKept)))
		}
		if done, err := once.Write(ctx, s, logged); err != nil || done {
			return done, err
		}
	}
}

// Put gives a key a value and logs that, unless the key has that value already.
func Put(ctx context.Context, s store.Store, entry store.Entry, note Note) error {
	for {
		found, err := s.Read(ctx, []store.Span{store.Key(entry.Key)})
		if err != nil {
			return err
		}
		unchanged := store.Absent(entry.Key)
		for _, current := range found[0] {
			if bytes.Equal(current.Value, entry.Value) {
				return nil
			}
			unchanged = store.Condition{Key: entry.Key, Exists: true, Value: current.Value}
		}
		if done, err := Write(ctx, s, store.Change{If: []store.Condition{unchanged}, Put: []store.Entry{entry}}, note); err != nil || done {
			return err
		}
	}
}

// Delete deletes a key and logs that, if the key exists.
func Delete(ctx context.Context, s store.Store, key string, note Note) error {
	var exists bool
	err := store.Read(ctx, s, store.Has(key, &exists))
	if err == nil && exists {
		_, err = Write(ctx, s, store.Change{If: []store.Condition{store.Exists(key)}, Delete: []store.Span{store.Key(key)}}, note)
	}
	return err
}

// List reads entries, newest first.
func List(ctx context.Context, s store.Store, request *pb.ListAuditRequest) (*pb.ListAuditResponse, error) {
	var newest uint64
	if err := store.Read(ctx, s, store.Count(countKey, &newest)); err != nil {
		return nil, err
	}
	if request.Before != 0 {
		newest = min(newest, request.Before-1)
	}
	entries := make([]*pb.AuditEntry, min(newest, uint64(cmp.Or(request.Limit, usuallyListed)), MostListed))
	queries := make([]store.Query, len(entries))
	for i := range entries {
		queries[i] = store.One(entryKey(newest-uint64(i)), &entries[i])
	}
	err := store.Read(ctx, s, queries...)
	return &pb.ListAuditResponse{Entries: slices.DeleteFunc(entries, func(e *pb.AuditEntry) bool { return e == nil })}, err
}
