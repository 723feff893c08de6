package replica

import (
	"context"
	"crypto/x509"
	"time"

	"tieline/internal/host/store"
)

// seenPrefix has the party's certificates that any member has seen. A person may only ever have called one of them.
const seenPrefix = "replica/seen/"

// mostSeenPerWrite keeps a write well within the store's limit on operations. The rest follow a second later.
const mostSeenPerWrite = 32

// RecallSeen has this member remember the certificates that the others have seen.
func (r *Replica) RecallSeen(ctx context.Context) error {
	_, err := r.recallSeen(ctx)
	return err
}

func (r *Replica) recallSeen(ctx context.Context) (stored map[string]*x509.Certificate, err error) {
	found, err := r.Read(ctx, []store.Span{store.Under(seenPrefix)})
	if err != nil {
		return nil, err
	}
	stored = map[string]*x509.Certificate{}
	for _, entry := range found[0] {
		if leaf, err := x509.ParseCertificate(entry.Value); err == nil {
			r.node.Credentials.Remember(leaf)
			stored[entry.Key] = leaf
		}
	}
	return stored, nil
}

// shareSeen stores the certificates that are not among those known to be stored, and returns those that it has read.
func (r *Replica) shareSeen(ctx context.Context, known map[string]*x509.Certificate) (map[string]*x509.Certificate, error) {
	if len(r.seenBeyond(known)) == 0 {
		return known, nil
	}
	ctx, cancel := context.WithTimeout(ctx, trustInterval)
	defer cancel()
	stored, err := r.recallSeen(ctx)
	change := store.Change{Put: r.seenBeyond(stored)}
	if err != nil || len(change.Put) == 0 {
		return stored, err
	}
	for key, leaf := range stored {
		if time.Now().After(leaf.NotAfter) && len(change.Delete) < mostSeenPerWrite {
			change.Delete = append(change.Delete, store.Key(key))
		}
	}
	_, err = r.Write(ctx, change)
	return stored, err
}

func (r *Replica) seenBeyond(stored map[string]*x509.Certificate) (entries []store.Entry) {
	for _, leaf := range r.node.Credentials.Seen() {
		if key := seenPrefix + leaf.SerialNumber.Text(16); stored[key] == nil && len(entries) < mostSeenPerWrite {
			entries = append(entries, store.Entry{Key: key, Value: leaf.Raw})
		}
	}
	return entries
}
