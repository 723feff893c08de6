package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
)

// Query is a span to read, and a place to put what is found.
type Query struct {
	span Span
	take func(Entry) error
}

// Read answers the queries from one snapshot. One that finds nothing leaves its place alone.
func Read(ctx context.Context, s Store, queries ...Query) error {
	if len(queries) == 0 {
		return nil
	}
	found, err := s.Read(ctx, spansOf(queries))
	if err != nil {
		return err
	}
	meter(ctx, found)
	for i, entries := range found {
		slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Revision, b.Revision) })
		for _, entry := range entries {
			if err := queries[i].take(entry); err != nil {
				return fmt.Errorf("decoding %s: %w", entry.Key, err)
			}
		}
	}
	return nil
}

func spansOf(queries []Query) []Span {
	spans := make([]Span, len(queries))
	for i, query := range queries {
		spans[i] = query.span
	}
	return spans
}

// message is a pointer to the generated type T.
type message[T any] interface {
	*T
	proto.Message
}

// One reads a record.
func One[T any, M message[T]](key string, into *M) Query {
	return Query{Key(key), func(entry Entry) error {
		*into = new(T)
		return proto.Unmarshal(entry.Value, *into)
	}}
}

// All reads the records in a span, in the order in which they were written.
func All[T any, M message[T]](span Span, into *[]M) Query {
	return Query{span, func(entry Entry) error {
		record := M(new(T))
		*into = append(*into, record)
		return proto.Unmarshal(entry.Value, record)
	}}
}

// Names reads the rest of each key under a prefix, in the order in which they were written.
func Names(prefix string, into *[]string) Query { return LastNames(prefix, 0, into) }

// LastNames is Names for only so many of the highest keys.
func LastNames(prefix string, last int, into *[]string) Query {
	return Query{Span{Key: prefix, Prefix: true, KeysOnly: true, Last: last}, func(entry Entry) error {
		*into = append(*into, strings.TrimPrefix(entry.Key, prefix))
		return nil
	}}
}

// Revisions reads when each key under a prefix was last written, by the rest of the key.
func Revisions(prefix string, into map[string]int64) Query {
	return Query{Span{Key: prefix, Prefix: true, KeysOnly: true}, func(entry Entry) error {
		into[strings.TrimPrefix(entry.Key, prefix)] = entry.Revision
		return nil
	}}
}

// Bytes reads a value as it is.
func Bytes(key string, into *[]byte) Query {
	return Query{Key(key), func(entry Entry) error {
		*into = entry.Value
		return nil
	}}
}

// Has reads whether a key exists.
func Has(key string, into *bool) Query {
	return Query{Span{Key: key, KeysOnly: true}, func(Entry) error {
		*into = true
		return nil
	}}
}

// Count reads a Counter.
func Count(key string, into *uint64) Query {
	return Query{Key(key), func(entry Entry) error {
		var counter records.Counter
		err := proto.Unmarshal(entry.Value, &counter)
		*into = counter.Value
		return err
	}}
}
