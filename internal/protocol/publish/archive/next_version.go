package archive

import (
	"context"
	"errors"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// Versions is a group's sequence of versions: a Ledger or an Area.
type Versions interface {
	Latest(context.Context) (uint64, error)
	Schedule(ctx context.Context, number uint64) (*pb.Schedule, error)
	// CountKey is written whenever the group gains a version.
	CountKey() string
	// Reader is the store that has them.
	Reader() store.Store
}

// Next reads the first version after a number, passing over those that were given up. It returns nil if
// there is none yet. The latest version is asked for last, so that an area which is cut off still gives what it has.
func Next(ctx context.Context, versions Versions, after uint64) (*pb.Schedule, error) {
	for latest := uint64(0); ; {
		schedule, err := versions.Schedule(ctx, max(after, after+1)) // It must not wrap round to 0, the latest.
		if errors.Is(err, publish.ErrVoid) || errors.Is(err, ErrGivenUp) {
			after++
			after += VoidsFrom(ctx, versions.Reader(), after+1, upwards, passLost)
			continue
		}
		if !errors.Is(err, publish.ErrNotFound) || latest > after {
			return schedule, err
		}
		if latest, err = versions.Latest(ctx); err != nil || latest == after {
			return nil, err
		}
		if latest < after { // To wait would be to miss the versions up to that one.
			return nil, fmt.Errorf("after: version %d: %w: the latest is %d", after, publish.ErrNotFound, latest)
		}
	}
}
