package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
)

// ErrNotReconciled is the answer of a group that still has its RestoredKey.
var ErrNotReconciled = errors.New("this group was restored from a backup, and has yet to be reconciled with the others")

// Reconciled returns a view of a store that refuses everything while it has its RestoredKey.
func Reconciled(s Store) Store { return &reconciled{Store: s} }

type reconciled struct {
	Store
	// passed is final: the key can only appear while every replica is stopped.
	passed atomic.Bool
}

func (r *reconciled) check(ctx context.Context) error {
	if r.passed.Load() {
		return nil
	}
	var restored bool
	var reason []byte
	if err := Read(ctx, r.Store, Has(RestoredKey, &restored), Bytes(UnreconciledKey, &reason)); err != nil {
		return err
	}
	if restored && reason != nil {
		return fmt.Errorf("%w: %s", ErrNotReconciled, reason)
	}
	if restored {
		return ErrNotReconciled
	}
	r.passed.Store(true)
	return nil
}

func (r *reconciled) Read(ctx context.Context, spans []Span) ([][]Entry, error) {
	if err := r.check(ctx); err != nil {
		return nil, err
	}
	return r.Store.Read(ctx, spans)
}

func (r *reconciled) Write(ctx context.Context, change Change) (bool, error) {
	if err := r.check(ctx); err != nil {
		return false, err
	}
	return r.Store.Write(ctx, change)
}
