package publish

import (
	"context"
	"errors"
	"time"

	"tieline/internal/host/audit"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
)

// Reconciled is the change that ends a reconciliation. Its condition keeps a repeat that lands late
// from undoing a confirmation.
func Reconciled() store.Change {
	return store.Change{
		If:     []store.Condition{store.Exists(store.RestoredKey)},
		Put:    []store.Entry{{Key: UnconfirmedKey}, once.NewEra()},
		Delete: []store.Span{store.Key(store.RestoredKey), store.Key(store.UnreconciledKey), store.Key(store.RestoreOrdersKey), store.Under(LoginPrefix)},
	}
}

// ErrOtherHistory is why a restored group stays unreconciled until it is given another backup.
var ErrOtherHistory = errors.New("the backup belongs to another group, or to another founding of this one")

const IfRefounded = "If the other founding was the mistake, restore again with --refounded"

// Explain returns an error, having stored it for the group's callers if only a person can get past it.
func Explain(ctx context.Context, s store.Store, err error) error {
	if errors.Is(err, ErrOtherHistory) || errors.Is(err, ErrNeedsPerson) {
		_, _ = s.Write(ctx, store.Change{
			If:  []store.Condition{store.Exists(store.RestoredKey)},
			Put: []store.Entry{{Key: store.UnreconciledKey, Value: []byte(err.Error())}},
		}) // The next attempt writes it again.
	}
	return err
}

// NextVoidKey has the first number that a restore is about to pass over. Each later term's Recall names it, and each area stores it.
const NextVoidKey = "next-void"

func WriteAsRestore(ctx context.Context, s store.Store, change store.Change, note audit.Note) error {
	var restored []byte
	if err := store.Read(ctx, s, store.Bytes(store.RestoredKey, &restored)); err != nil {
		return err
	}
	at, _ := time.Parse(time.RFC3339, string(restored)) // Without the key, the change's condition fails.
	_, err := audit.Write(audit.WithCaller(ctx, audit.Caller{Name: "a restore", At: at}), s, change, note)
	return err
}
