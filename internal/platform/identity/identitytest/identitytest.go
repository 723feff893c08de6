// Package identitytest mints certificates for tests.
package identitytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline/internal/platform/identity"
)

// Authorities has one certificate authority for each organisation.
type Authorities struct {
	t      testing.TB
	byArea map[string]tls.Certificate
}

// New founds the authorities of the coordination service and of the areas.
func New(t testing.TB, areas ...string) *Authorities {
	a := &Authorities{t: t, byArea: map[string]tls.Certificate{}}
	for _, area := range append([]string{""}, areas...) {
		a.byArea[area] = a.sign(&x509.Certificate{
			Subject:               pkix.Name{CommonName: "authority " + area},
			IsCA:                  true,
			BasicConstraintsValid: true,
			KeyUsage:              x509.KeyUsageCertSign,
		}, tls.Certificate{})
	}
	return a
}

// FoundedAgain returns the same authorities, but for a new one of one party.
func (a *Authorities) FoundedAgain(area string) *Authorities {
	next := &Authorities{t: a.t, byArea: maps.Clone(a.byArea)}
	next.byArea[area] = New(a.t, area).byArea[area]
	return next
}

// Signed is the trust file of a party with this card, less its authority. It admits every other.
func (a *Authorities) Signed(own identity.Card, ancestors ...*identity.Trust) *identity.Trust {
	trust := identity.Trust{Own: &own}
	for _, ancestor := range ancestors {
		trust.Ancestors = append(trust.Ancestors, ancestor.Digest())
	}
	for area, authority := range a.byArea {
		card := &own
		if area != own.Area {
			card = &identity.Card{Area: area}
			trust.Partners = append(trust.Partners, card)
		}
		card.Authorities = []string{string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Leaf.Raw}))}
	}
	slices.SortFunc(trust.Partners, func(a, b *identity.Card) int { return strings.Compare(a.Area, b.Area) })
	signed, err := json.Marshal(trust)
	a.check(err)
	document, err := json.Marshal(map[string]any{"trust": json.RawMessage(signed), "signature": a.Signature(own.Area, signed)})
	a.check(err)
	parsed, err := identity.ParseTrust(document)
	a.check(err)
	return parsed
}

// PublicCard is the coordination service's card as gateways are given it, signed by an area's authority or by its own.
func (a *Authorities) PublicCard(signer string, card identity.Card) []byte {
	signed, err := json.Marshal(map[string]any{"card": card})
	a.check(err)
	document, err := json.Marshal(map[string]any{"signed": json.RawMessage(signed), "signatures": [][]byte{a.Signature(signer, signed)}})
	a.check(err)
	return document
}

// Signature signs a message with an area's authority, or for "" the coordination service's.
func (a *Authorities) Signature(area string, message []byte) []byte {
	digest := sha256.Sum256(message)
	signature, err := ecdsa.SignASN1(rand.Reader, a.byArea[area].PrivateKey.(*ecdsa.PrivateKey), digest[:])
	a.check(err)
	return signature
}

// Credentials are id's, signed by its own organisation and trusting all.
func (a *Authorities) Credentials(id identity.Identity) *identity.Credentials {
	credentials, err := identity.NewCredentials(a.Issue(id.Area, id), a.Signed(identity.Card{Area: id.Area, Serial: 1}))
	a.check(err)
	return credentials
}

// Issue has the authority of the area signer ("" for the coordination service)
// sign for id, rightly or not. A replica's certificate is good for loopback.
func (a *Authorities) Issue(signer string, id identity.Identity) tls.Certificate {
	uri, err := url.Parse(id.String())
	a.check(err)
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(id.Role)},
		URIs:        []*url.URL{uri},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Is(identity.Coordinator, identity.Gateway) {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{"localhost"}
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1), OwnHost()}
	}
	return a.sign(template, a.byArea[signer])
}

// Files writes a certificate and key for id, and returns their paths.
func (a *Authorities) Files(id identity.Identity) (cert, key string) {
	issued := a.Issue(id.Area, id)
	der, err := x509.MarshalPKCS8PrivateKey(issued.PrivateKey)
	a.check(err)
	return a.write("CERTIFICATE", issued.Leaf.Raw), a.write("PRIVATE KEY", der)
}

// TrustFile writes Signed(own), and returns its path.
func (a *Authorities) TrustFile(own identity.Card) string {
	path := filepath.Join(a.t.TempDir(), "trust.json")
	a.check(os.WriteFile(path, a.Signed(own).Document, 0o600))
	return path
}

// sign makes a self-signed certificate if the issuer is the zero value.
func (a *Authorities) sign(template *x509.Certificate, issuer tls.Certificate) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	a.check(err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	if issuer.Leaf == nil {
		issuer = tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	a.check(err)
	leaf, err := x509.ParseCertificate(der)
	a.check(err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
}

func (a *Authorities) write(kind string, der []byte) string {
	path := filepath.Join(a.t.TempDir(), "file.pem")
	a.check(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	return path
}

func (a *Authorities) check(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

// OwnHost returns a loopback address that no other process is given.
func OwnHost() net.IP {
	pid := os.Getpid()
	return net.IPv4(127, byte(1+pid>>16), byte(pid>>8), byte(pid))
}
