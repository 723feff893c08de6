package identity

import (
	"cmp"
	"crypto/x509"
	"maps"
	"slices"
	"strings"
	"time"
)

// expiryNotice is how far ahead an expiry is warned of.
const expiryNotice = 30 * 24 * time.Hour

// Expiry is the earliest in a holder's chain of certificates and among its party's authorities.
type Expiry struct {
	// Holder is the node's name, or its party's if it is an authority that expires first.
	Holder string
	At     time.Time
	// OfAuthority says that a renewal will not help, and that the authority must be rotated.
	OfAuthority bool
}

// IsNear reports whether it is time to warn.
func (e Expiry) IsNear() bool { return time.Until(e.At) < expiryNotice }

// expiry counts both authorities during a rotation, since some partners may know only the old one.
func (t *Trust) expiry(holder Identity, chain []*x509.Certificate) Expiry {
	earliest := Expiry{Holder: holder.Name, At: chain[0].NotAfter}
	authorities := chain[1:]
	if card := t.Card(holder.Area); card != nil {
		authorities = slices.Concat(authorities, card.authorities)
	}
	for _, authority := range authorities {
		if !authority.NotAfter.After(earliest.At) {
			earliest = Expiry{cmp.Or(holder.Area, "the coordination service"), authority.NotAfter, true}
		}
	}
	return earliest
}

// Expiry returns this process's own.
func (c *Credentials) Expiry() Expiry {
	return c.Trust().expiry(c.Self, c.certificate.Load().chain)
}

// Expiries returns a replica's own, and then by name those of its party's workers that are connected
// to it. These are the certificates in use, which a renewal that never arrived has not replaced.
func (c *Credentials) Expiries() []Expiry {
	trust, workers := c.Trust(), map[string]Expiry{}
	for worker, chain := range c.workers {
		// A worker that has just been renewed may not have closed its old connection yet.
		if expiry := trust.expiry(worker, chain); expiry.At.After(workers[worker.Name].At) {
			workers[worker.Name] = expiry
		}
	}
	byHolder := func(a, b Expiry) int { return strings.Compare(a.Holder, b.Holder) }
	return append([]Expiry{c.Expiry()}, slices.SortedFunc(maps.Values(workers), byHolder)...)
}

// CloseExpired ends the connections that a handshake would no longer admit, because the certificate
// at their other end has expired, or its authority has.
func (c *Credentials) CloseExpired(now time.Time) {
	trust := c.Trust()
	c.closeWhere(func(other *shown) bool {
		if holder, _ := holderOf(other.chain); now.Before(trust.expiry(holder, other.chain).At) {
			return false
		}
		_, err := trust.verifyAt(now, other.chain, other.usage)
		return err != nil
	})
}
