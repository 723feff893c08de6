package frontend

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
	// Each area's operators have their own, since no quota bounds those, and they would push the dispatchers' out.
	operatorsRejectedPrefix = "rejected-of/"
	rejectionsKept          = 1000
)

// turnedAway are the rejections that are no fault of the request.
var turnedAway = []error{publish.ErrNoRoom, publish.ErrNotAllowed, store.ErrFull}

func (d Frontend) rejections() string {
	if d.operator == "" {
		return rejectedPrefix
	}
	return operatorsRejectedPrefix + d.operator + "/"
}

func (d Frontend) notRejected(id string) []store.Condition {
	if id == "" {
		return nil
	}
	return []store.Condition{store.Absent(d.rejections() + id)}
}

// rejectForGood stores the error of a submission, and returns that of whichever copy was rejected first.
func (d Frontend) rejectForGood(ctx context.Context, id string, reason error) error {
	// The run is not found if a condition of its acceptance failed.
	final := errors.As(reason, &machine.InputError{}) || errors.Is(reason, publish.ErrNotFound) ||
		slices.ContainsFunc(turnedAway, func(kind error) bool { return errors.Is(reason, kind) })
	if id == "" || !final && reason != errQuotaChanged {
		return reason
	}
	var ids []string
	var first []byte
	if err := store.Read(ctx, d.Ledger.Store, store.Names(d.rejections(), &ids), store.Bytes(d.rejections()+id, &first)); err != nil {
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
	if !final {
		return reason
	}
	var change store.Change
	change.PutRecent(d.rejections(), ids, rejectionsKept, id, fmt.Appendf(nil, "%.2000s", reason))
	if _, err := d.Ledger.Store.Write(ctx, change); err != nil {
		return err
	}
	return reason
}
