// Package storetest has a store for tests that need no replicas.
package storetest

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"tieline/internal/host/store"
)

// Memory is a store that never fails, for one goroutine. Package sim has one that does fail.
type Memory map[string]store.Entry

func (m Memory) keys(span store.Span) []string {
	if _, found := m[span.Key]; !span.Prefix && found {
		return []string{span.Key}
	} else if !span.Prefix {
		return nil
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool { return !strings.HasPrefix(key, span.Key) })
	if span.Last > 0 {
		return keys[max(0, len(keys)-span.Last):]
	}
	return keys
}

func (m Memory) Read(_ context.Context, spans []store.Span) ([][]store.Entry, error) {
	found := make([][]store.Entry, len(spans))
	for i, span := range spans {
		for _, key := range m.keys(span) {
			entry := m[key]
			if span.KeysOnly {
				entry.Value = nil
			}
			found[i] = append(found[i], entry)
		}
	}
	return found, nil
}

func (m Memory) Write(_ context.Context, change store.Change) (bool, error) {
	for _, condition := range change.If {
		entry, exists := m[condition.Key]
		if exists != condition.Exists || condition.Value != nil && !bytes.Equal(entry.Value, condition.Value) {
			return false, nil
		}
	}
	var newest int64
	for _, entry := range m {
		newest = max(newest, entry.Revision)
	}
	for _, span := range change.Delete {
		for _, key := range m.keys(span) {
			delete(m, key)
		}
	}
	for _, entry := range change.Put {
		entry.Revision = newest + 1
		m[entry.Key] = entry
	}
	return true, nil
}
