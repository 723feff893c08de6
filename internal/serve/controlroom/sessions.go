package controlroom

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
)

const (
	// recheckInterval is how long a login can outlive a logout.
	recheckInterval = 2 * time.Second
	// recheckPatience is how long a known login waits for a store that may have lost its majority.
	recheckPatience = 500 * time.Millisecond
	// confirmPatience is how long it waits if it cannot do without.
	confirmPatience = 3 * time.Second
	// sessionMemory is how long an unused login is remembered. Without an end, an area could fill the
	// replica's memory with logins that the store has long since dropped.
	sessionMemory = 10 * time.Minute
	// guessesPerSecond bounds the reads that someone without a login can cause. The first use of a real
	// login looks like a guess, so callers share them by their addresses.
	guessesPerSecond = 100
)

var (
	errNoLogin = errors.New("the login is unknown, or has ended")
	errBusy    = errors.New("the control room is busy")
)

// session is a login as it was last checked.
type session struct {
	*records.Login
	holder  identity.Identity
	checked time.Time
	// unsure says that the store did not answer then, so the replica may have missed a revocation.
	unsure bool
}

func (s session) expired(now time.Time) bool { return !now.Before(s.Expires.AsTime()) }

// check returns a login's session, errNoLogin, or the reason why it cannot tell.
func (l *logins) check(ctx context.Context, source, login string) (s session, err error) {
	key, now := keyOf(login), l.now()
	l.mu.Lock()
	s = l.known[key]
	l.mu.Unlock()
	if s.Login == nil && l.guesses.Wait(ctx, source, 1) != nil {
		return session{}, errBusy
	}
	if now.Sub(s.checked).Abs() >= recheckInterval { // The clock may have been set back.
		if s, err = l.recheck(ctx, key, s.Login); err != nil {
			return session{}, err
		}
	}
	if !s.expired(now) {
		return s, nil
	}
	if l.guesses.Wait(ctx, source, 1) != nil { // Asking the other replicas is as dear as a read.
		return session{}, errBusy
	}
	if s.expired(l.freshNow(ctx)) {
		return session{}, errNoLogin
	}
	return s, nil
}

// confirm is the last step before an answer leaves or an action begins. A call may have waited, or its body have been
// slow, and the replica may have learnt more meanwhile. A call that takes a majority also takes its word on the login.
func (l *logins) confirm(ctx context.Context, source, login string, needsMajority bool) error {
	s, err := l.check(ctx, source, login)
	if err == nil && s.unsure && needsMajority {
		ctx, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		s, err = l.recheck(ctx, keyOf(login), nil)
	}
	if err == nil {
		_, err = l.holder(s.Login)
	}
	return err
}

func (l *logins) recheck(ctx context.Context, key string, last *records.Login) (s session, err error) {
	s.checked = l.now()
	if s.Login, err = l.read(ctx, key, last); err == nil {
		s.unsure = s.Login == last
		s.holder, err = l.holder(s.Login)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		if errors.Is(err, errNoLogin) {
			delete(l.known, key)
		}
		return session{}, err
	}
	if last == nil {
		maps.DeleteFunc(l.known, func(_ string, old session) bool { return s.checked.Sub(old.checked) > sessionMemory })
	}
	l.known[key] = s
	return s, nil
}

// read returns nil for a login that is not stored. While the store is unavailable, a login stays valid if it
// was stored when last read, because that is when a dispatcher most needs to see the group's health.
func (l *logins) read(ctx context.Context, key string, last *records.Login) (record *records.Login, err error) {
	if last == nil {
		err = store.Read(ctx, l.store, store.One(key, &record))
		return record, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recheckPatience)
	defer cancel()
	if store.Read(ctx, l.store, store.One(key, &record)) != nil {
		return last, nil
	}
	return record, nil
}

// errUnverified is for a login that is stored, but whose certificate this replica does not accept. Another replica may.
var errUnverified = fmt.Errorf("%w", errNoLogin)

// holder verifies the certificate behind a login as a handshake would now.
func (l *logins) holder(record *records.Login) (identity.Identity, error) {
	chain, err := x509.ParseCertificates(bytes.Join(record.GetCertificatesDer(), nil))
	if err != nil || len(chain) == 0 {
		return identity.Identity{}, errNoLogin
	}
	holder, err := l.verify(chain)
	if err != nil {
		return identity.Identity{}, errUnverified
	}
	return holder, nil
}

// end logs out.
func (l *logins) end(ctx context.Context, login string) error {
	key := keyOf(login)
	_, err := l.store.Write(ctx, store.Change{Delete: []store.Span{store.Key(key)}})
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.known, key)
	return err
}
