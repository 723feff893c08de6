package identity

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
)

// A serial does not show that one trust file has another's changes: an old copy of the party's folder counts on from
// where it was copied. So each file names all those that it was made from.

var (
	// ErrNotSigned means that a trust file is not this party's.
	ErrNotSigned = errors.New("it is not signed by this party's authority")
	// ErrForked means that each of two trust files has changes that the other lacks.
	ErrForked = errors.New("it was made with an old copy of the party's folder")
)

// Allows returns nil if another file is this party's, and is this one, an ancestor or a descendant.
func (t *Trust) Allows(other *Trust) error {
	if slices.Contains(t.Ancestors, other.Digest()) { // Its authority may have been retired since.
		return nil
	}
	if other.Own.Area != t.Own.Area || !t.Own.hasSigned(other.signed, other.signature) {
		return ErrNotSigned
	}
	if !other.Includes(t) && !t.Includes(other) {
		return ErrForked
	}
	return nil
}

// Includes reports whether this file has every change of another.
func (t *Trust) Includes(earlier *Trust) bool {
	if t.Own.Serial <= earlier.Own.Serial {
		return bytes.Equal(t.signed, earlier.signed)
	}
	if len(earlier.Ancestors) > 0 || t.Own.Serial-earlier.Own.Serial <= uint64(len(t.Ancestors)) {
		return slices.Contains(t.Ancestors, earlier.Digest())
	}
	// It is from before files named their ancestors, so only its revocations can be compared.
	return !slices.ContainsFunc(earlier.Own.Revoked, func(serial string) bool { return !slices.Contains(t.Own.Revoked, serial) })
}

// Covers reports whether this file can take a rival's place without undoing a revocation, a rotation, an admission or an expulsion.
func (t *Trust) Covers(rival *Trust) bool {
	return len(t.Partners) == len(rival.Partners) && !slices.ContainsFunc(rival.cards(), func(theirs *Card) bool {
		ours := t.Card(theirs.Area)
		isUnrevoked := func(serial string) bool { return !slices.Contains(ours.Revoked, serial) }
		return ours == nil || ours != t.Own && ours.Serial < theirs.Serial ||
			!slices.Equal(ours.Authorities, theirs.Authorities) || slices.ContainsFunc(theirs.Revoked, isUnrevoked) ||
			!t.stillRevokesAllOf(rival, theirs.Area)
	})
}

// stillRevokesAllOf reports whether this file has the revocations that another keeps beside the card of a partner of both.
func (t *Trust) stillRevokesAllOf(other *Trust, area string) bool {
	return !slices.ContainsFunc(other.StillRevoked[area], func(serial string) bool { return !t.revokes(t.Card(area), serial) })
}

// Digest names this file among the ancestors of later ones.
func (t *Trust) Digest() string {
	sum := sha256.Sum256(t.signed)
	return hex.EncodeToString(sum[:8])
}
