package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"tieline/internal/host/store"
)

// A shelf that lacks versions may be unmounted, or be all that is left. Only a person knows which.

// LostMark begins the name of the file by which a person says so. A version's number follows.
const LostMark = "lost-through-"

var ErrGivenUp = errors.New("it is lost for good")

// orGivenUp marks the error of reading a version's file, if that is missing and has been given up.
func (a Archive) orGivenUp(key string, err error) error {
	if errors.Is(err, fs.ErrNotExist) && a.LostThrough != nil && (&extent{versions: a.LostThrough()}).covers(key) {
		return fmt.Errorf("%w: %w", ErrGivenUp, err)
	}
	return err
}

// unlessLost returns the error of reading an archived version, or nil if that is missing and has been given up.
func (a Archive) unlessLost(number uint64, err error) error {
	if !errors.Is(err, fs.ErrNotExist) || a.LostThrough == nil {
		return err
	} else if number <= a.LostThrough() {
		return nil
	}
	return fmt.Errorf("%w. Mount the archive. If it is mounted, and what it lacks is lost for good, create an empty file %s%d in its folder", err, LostMark, number)
}

// UnlessLost is the same for a read that may have needed any archived version.
func (a Archive) UnlessLost(ctx context.Context, failure error) error {
	var archived uint64
	if err := store.Read(ctx, a.Store, store.Count(ArchivedKey, &archived)); err != nil {
		return err
	}
	return a.unlessLost(archived, failure)
}
