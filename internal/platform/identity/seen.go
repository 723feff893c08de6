package identity

import (
	"crypto/x509"
	"slices"
	"time"
)

// A replica remembers the certificates of its own party that it has seen. A backup of the party's folder knows only
// those that had been issued by then, and could otherwise neither renew nor revoke the rest.

// Remember adds a certificate to those that Seen returns.
func (c *Credentials) Remember(leaf *x509.Certificate) {
	c.seen.LoadOrStore(leaf.SerialNumber.String(), leaf)
}

// Seen returns the party's unexpired certificates that this process has shown or been shown, by serial number.
func (c *Credentials) Seen() (leaves []*x509.Certificate) {
	for serial, value := range c.seen.Range {
		if leaf := value.(*x509.Certificate); time.Now().Before(leaf.NotAfter) {
			leaves = append(leaves, leaf)
		} else {
			c.seen.Delete(serial)
		}
	}
	slices.SortFunc(leaves, func(a, b *x509.Certificate) int { return a.SerialNumber.Cmp(b.SerialNumber) })
	return leaves
}

// InUse returns this process's own certificate, and those of its party's workers that are connected to it.
func (c *Credentials) InUse() []*x509.Certificate {
	leaves := []*x509.Certificate{c.certificate.Load().chain[0]}
	for _, chain := range c.workers {
		leaves = append(leaves, chain[0])
	}
	return leaves
}

// workers yields the holder and the chain of each connection from one of this party's workers.
func (c *Credentials) workers(yield func(Identity, []*x509.Certificate) bool) {
	for connection, other := range c.open.Range {
		caller := connection.(*conn).caller.Load()
		if caller != nil && caller.Is(Worker) && caller.Area == c.Self.Area && !yield(*caller, other.(*shown).chain) {
			return
		}
	}
}
