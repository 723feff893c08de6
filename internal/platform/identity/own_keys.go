package identity

import (
	"crypto"
	"crypto/x509"
	"slices"
)

// AuthorityKeys returns those of the party's own authorities.
func (c *Credentials) AuthorityKeys() (keys []crypto.PublicKey) {
	for _, authority := range c.Trust().Own.authorities {
		keys = append(keys, authority.PublicKey)
	}
	return keys
}

// ReplicaKeys returns, by name, the keys of the party's replicas that have been seen here and are still trusted.
func (c *Credentials) ReplicaKeys() map[string][]crypto.PublicKey {
	trust, keys := c.Trust(), map[string][]crypto.PublicKey{}
	for _, leaf := range c.Seen() {
		holder, err := trust.Verify([]*x509.Certificate{leaf}, x509.ExtKeyUsageServerAuth)
		if err != nil || holder.Area != c.Self.Area || !holder.Is(Coordinator, Gateway) {
			continue
		}
		if !slices.ContainsFunc(keys[holder.Name], leaf.PublicKey.(interface{ Equal(crypto.PublicKey) bool }).Equal) { // A renewal keeps its key.
			keys[holder.Name] = append(keys[holder.Name], leaf.PublicKey)
		}
	}
	return keys
}
