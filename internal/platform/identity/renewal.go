package identity

import (
	"bytes"
	"crypto/x509"
	"slices"
	"time"
)

// Renewal is a later certificate for a key that its holder already has. It is public, so it travels in the trust file.
type Renewal struct {
	Certificate string `json:"certificate"` // in PEM, with its chain

	leaf *x509.Certificate
}

func (r *Renewal) parse() (err error) {
	r.leaf, err = parseFirst(r.Certificate)
	return err
}

// RenewalOf returns the chain, in PEM, that replaces a certificate. It is nil if there is none. One that was issued by
// a fast clock counts only once its term has begun.
func (t *Trust) RenewalOf(held *x509.Certificate, now time.Time) []byte {
	for _, r := range slices.Backward(t.Renewals) {
		if !bytes.Equal(r.leaf.RawSubjectPublicKeyInfo, held.RawSubjectPublicKeyInfo) || r.leaf.NotBefore.After(now) {
			continue
		}
		if r.leaf.Equal(held) || r.leaf.NotBefore.Before(held.NotBefore) && !held.NotBefore.After(now) {
			return nil
		}
		return []byte(r.Certificate)
	}
	return nil
}
