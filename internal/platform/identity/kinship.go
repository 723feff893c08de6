package identity

import (
	"crypto/x509"
	"slices"
)

// OfOneSystem reports whether an earlier trust file is of the system to which these credentials belong. Every
// authority's key is random, and one party's rotation or new founding leaves the other parties' as they were.
func (c *Credentials) OfOneSystem(earlier *Trust) bool {
	var links []*x509.Certificate
	for _, card := range c.Trust().cards() {
		links = append(links, card.authorities...)
	}
	for _, raw := range c.Certificate().Certificate { // After a rotation, the old authority vouches for the new one here.
		if link, err := x509.ParseCertificate(raw); err == nil {
			links = append(links, link)
		}
	}
	return slices.ContainsFunc(earlier.cards(), func(card *Card) bool {
		return slices.ContainsFunc(links, func(link *x509.Certificate) bool {
			return slices.ContainsFunc(card.authorities, link.Equal) || card.hasSigned(link.RawTBSCertificate, link.Signature)
		})
	})
}
