package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A submission that was rejected has changed nothing. A late copy of it must not start the run after all, although
// by then its scenario may have been loaded or a place come free. Its key stays free for another submission.
const (
	rejectedPrefix = "rejected/"
	rejectionsKept = 1000
)

// turnedAway are the rejections that are no fault of the request.
var turnedAway = []error{publish.ErrNoRoom, store.ErrFull}

func notRejected(id string) []store.Condition {
	if id == "" {
		return nil
	}
	return []store.Condition{store.Absent(rejectedPrefix + id)}
}

// rejectForGood stores the error of a submission, and returns that of whichever copy was rejected first.
func (d Frontend) rejectForGood(ctx context.Context, id string, reason error) error {
	// The run is not found if a condition of its acceptance failed.
	final := errors.As(reason, &machine.InputError{}) || errors.Is(reason, publish.ErrNotFound) ||
		slices.ContainsFunc(turnedAway, func(kind error) bool { return errors.Is(reason, kind) })
	if id == "" || !final {
		return reason
	}
	var ids []string
	var first []byte
	if err := store.Read(ctx, d.Ledger.Store, store.Names(rejectedPrefix, &ids), store.Bytes(rejectedPrefix+id, &first)); err != nil {
		return err
	}
	for _, kind := range turnedAway {
		if details, found := strings.CutPrefix(string(first), kind.Error()); found {
			return fmt.Errorf("%w%s", kind, details)
		}
	}
	if first != nil {
		return machine.InputErrorf("%s", first)
	}
	var change store.Change
	change.PutRecent(rejectedPrefix, ids, rejectionsKept, id, fmt.Appendf(nil, "%.2000s", reason))
	if _, err := d.Ledger.Store.Write(ctx, change); err != nil {
		return err
	}
	return reason
}
