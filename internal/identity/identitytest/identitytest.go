// Package identitytest mints certificates for tests.
package identitytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline/internal/identity"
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

// Trust trusts every authority.
func (a *Authorities) Trust() identity.Trust {
	trust := identity.Trust{}
	for area, authority := range a.byArea {
		trust[area] = x509.NewCertPool()
		trust[area].AddCert(authority.Leaf)
	}
	return trust
}

// Credentials are id's, signed by its own organisation and trusting all.
func (a *Authorities) Credentials(id identity.Identity) *identity.Credentials {
	credentials, err := identity.NewCredentials(a.Issue(id.Area, id), a.Trust())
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
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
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

// AuthorityFile writes the certificate of an area's authority ("" for the
// coordination service's), and returns its path.
func (a *Authorities) AuthorityFile(area string) string {
	return a.write("CERTIFICATE", a.byArea[area].Leaf.Raw)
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
