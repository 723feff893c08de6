// Package formerstart keeps a scenario's patch from moving on to another day with the file that it changes. When the file's
// `start` changes, each patch in force gets a mark with the one that it was loaded on. Whoever stores a patch deletes its mark.
package formerstart

import (
	"context"
	"slices"

	"tieline/internal/host/store"
)

const prefix = "former-start/"

// Key has a scenario's mark.
func Key(scenario string) string { return prefix + scenario }

// Marks returns a mark for each patch under a prefix that has none yet. `start` must not be empty.
func Marks(ctx context.Context, s store.Store, patchPrefix string, start []byte) (marks []store.Entry, err error) {
	var patches, marked []string
	err = store.Read(ctx, s, store.Names(patchPrefix, &patches), store.Names(prefix, &marked))
	for _, scenario := range patches {
		if !slices.Contains(marked, scenario) {
			marks = append(marks, store.Entry{Key: Key(scenario), Value: start})
		}
	}
	return marks, err
}
