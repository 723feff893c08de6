package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// Credentials are a process's own certificate and what it trusts. Both may change while it runs.
type Credentials struct {
	Self        Identity
	certificate atomic.Pointer[ownCertificate]
	trust       atomic.Pointer[Trust]
	// adopting is held while the trust is replaced.
	adopting sync.Mutex
	// open has every *conn whose other end has shown a certificate.
	open sync.Map
	// seen has the party's own certificates, by serial number: see Seen.
	seen    sync.Map
	refusal atomic.Pointer[error]
}

// NewCredentials checks the certificate as its peers will.
func NewCredentials(certificate tls.Certificate, trust *Trust) (c *Credentials, err error) {
	c = &Credentials{}
	c.trust.Store(trust)
	if c.Self, err = c.holder(certificate); err == nil {
		c.takeUp(certificate)
	}
	return c, err
}

func (c *Credentials) holder(certificate tls.Certificate) (Identity, error) {
	chain, err := parseChain(certificate)
	if err != nil {
		return Identity{}, err
	}
	return c.Verify(chain)
}

type ownCertificate struct {
	tls.Certificate
	chain  []*x509.Certificate
	serial string
}

func (c *Credentials) takeUp(certificate tls.Certificate) {
	chain, _ := parseChain(certificate) // holder has accepted it.
	c.Remember(chain[0])
	c.certificate.Store(&ownCertificate{certificate, chain, chain[0].SerialNumber.Text(16)})
}

func parseChain(certificate tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(bytes.Join(certificate.Certificate, nil))
}

// Certificate returns the one that new connections are shown.
func (c *Credentials) Certificate() *tls.Certificate { return &c.certificate.Load().Certificate }

// Renew replaces the certificate with another for the same holder. Open connections stay open.
func (c *Credentials) Renew(certificate tls.Certificate) error {
	holder, err := c.holder(certificate)
	if err == nil && holder != c.Self {
		err = fmt.Errorf("is for %s, but this node is %s", holder, c.Self)
	}
	if err == nil {
		c.takeUp(certificate)
	}
	return err
}

// Trust returns what is trusted now.
func (c *Credentials) Trust() *Trust { return c.trust.Load() }

// Adopt replaces what is trusted, and ends every connection that it would not have let begin.
func (c *Credentials) Adopt(trust *Trust) {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	for _, later := range c.Trust().later {
		trust = trust.with(later)
	}
	c.replaceTrust(trust)
}

func (c *Credentials) replaceTrust(trust *Trust) {
	c.trust.Store(trust)
	c.closeWhere(func(other *shown) bool {
		_, err := trust.Verify(other.chain, other.usage)
		return err != nil
	})
}

// Revoked returns an error once the node's own certificate has been.
func (c *Credentials) Revoked() error {
	if slices.Contains(c.Trust().Own.Revoked, c.certificate.Load().serial) {
		return fmt.Errorf("the certificate of %s has been revoked", c.Self.Name)
	}
	return nil
}

// Verify returns the identity in a client's chain, if a handshake would admit it now.
func (c *Credentials) Verify(chain []*x509.Certificate) (Identity, error) {
	return c.Trust().Verify(chain, x509.ExtKeyUsageClientAuth)
}

// Areas returns the names of the areas that are trusted now.
func (c *Credentials) Areas() (areas []string) {
	for _, card := range c.Trust().cards() {
		if card.Area != "" {
			areas = append(areas, card.Area)
		}
	}
	return areas
}
