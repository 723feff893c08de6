package folder

import (
	"context"
	"slices"

	"tieline/internal/host/store"
)

// A scenario's patch must not move on to another day with the file that it changes. When the file's `start`
// changes, each patch in force gets a mark with the one that it was loaded on. Whoever stores a patch deletes its mark.

const formerStartPrefix = "former-start/"

// FormerStartKey has a scenario's mark.
func FormerStartKey(scenario string) string { return formerStartPrefix + scenario }

// FormerStartMarks returns a mark for each patch under a prefix that has none yet. `start` must not be empty.
func FormerStartMarks(ctx context.Context, s store.Store, patchPrefix string, start []byte) (marks []store.Entry, err error) {
	var patches, marked []string
	err = store.Read(ctx, s, store.Names(patchPrefix, &patches), store.Names(formerStartPrefix, &marked))
	for _, scenario := range patches {
		if !slices.Contains(marked, scenario) {
			marks = append(marks, store.Entry{Key: FormerStartKey(scenario), Value: start})
		}
	}
	return marks, err
}
