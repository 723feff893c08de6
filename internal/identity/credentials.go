package identity

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Trust holds the authority of each trusted organisation, by area. The
// coordination service's is under "".
type Trust map[string]*x509.CertPool

// Verify returns the identity in a chain of certificates, leaf first, if the
// organisation that it names has signed it for this usage.
func (t Trust) Verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errors.New("no certificate")
	}
	leaf := chain[0]
	if len(leaf.URIs) != 1 {
		return Identity{}, fmt.Errorf("the certificate has %d URIs, not one", len(leaf.URIs))
	}
	id, err := Parse(leaf.URIs[0].String())
	if err != nil {
		return Identity{}, err
	}
	roots := t[id.Area]
	if roots == nil {
		return Identity{}, fmt.Errorf("the organisation of %s is not trusted here", id)
	}
	options := x509.VerifyOptions{
		Roots:         roots,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{usage},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := leaf.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("%s is not vouched for by its organisation: %w", id, err)
	}
	return id, nil
}

// Credentials are a process's own certificate and the authorities it trusts.
type Credentials struct {
	Self        Identity
	certificate tls.Certificate
	trust       Trust
}

// NewCredentials checks the certificate as its peers will.
func NewCredentials(certificate tls.Certificate, trust Trust) (*Credentials, error) {
	var chain []*x509.Certificate
	for _, der := range certificate.Certificate {
		parsed, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		chain = append(chain, parsed)
	}
	self, err := trust.Verify(chain, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return nil, err
	}
	return &Credentials{Self: self, certificate: certificate, trust: trust}, nil
}

// Verify returns the identity in a client's chain, if a handshake would admit it now.
func (c *Credentials) Verify(chain []*x509.Certificate) (Identity, error) {
	return c.trust.Verify(chain, x509.ExtKeyUsageClientAuth)
}

// ServerTLS admits any identity of a trusted organisation. What each may then
// do is for the handlers to decide: see Middleware.
func (c *Credentials) ServerTLS() *tls.Config {
	return c.serverTLS(func(Identity) bool { return true })
}

// PeerTLS admits only the replicas of this replica's own group.
func (c *Credentials) PeerTLS() *tls.Config { return c.serverTLS(c.Self.SameGroup) }

func (c *Credentials) serverTLS(admit func(Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		// One pool of ClientCAs would let any organisation sign for any other,
		// so the chain is verified below, against the one that it names.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			id, err := c.trust.Verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
			if err == nil && !admit(id) {
				return fmt.Errorf("%s is not admitted on this port", id)
			}
			return err
		},
	}
}

// ClientTLS connects only to an area's gateways or, for "", to the coordinator.
func (c *Credentials) ClientTLS(area string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.trust[area],
		VerifyConnection: func(state tls.ConnectionState) error {
			id, err := c.trust.Verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			if err == nil && (id.Area != area || !id.Is(Coordinator, Gateway)) {
				return fmt.Errorf("%s is not a replica of the group that was dialled", id)
			}
			return err
		},
	}
}

// HTTPClient speaks HTTP/2 over ClientTLS(area). It pings quiet connections, so
// that calls to a paused or cut-off replica fail instead of hanging.
func (c *Credentials) HTTPClient(area string) *http.Client {
	const patience = 3 * time.Second
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     c.ClientTLS(area),
		TLSHandshakeTimeout: patience,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: patience, PingTimeout: patience},
	}}
}

type contextKey struct{}

// Middleware puts the caller's identity in each request's context. The server
// must use ServerTLS or PeerTLS, whose handshake has verified the certificate.
func Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, ok := caller(r.TLS)
		if !ok {
			http.Error(w, "a Tieline certificate is required", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r.WithContext(NewContext(r.Context(), id)))
	})
}

func caller(state *tls.ConnectionState) (Identity, bool) {
	if state == nil || len(state.PeerCertificates) == 0 || len(state.PeerCertificates[0].URIs) != 1 {
		return Identity{}, false
	}
	id, err := Parse(state.PeerCertificates[0].URIs[0].String())
	return id, err == nil
}

// NewContext returns a context in which id is the caller.
func NewContext(ctx context.Context, id Identity) context.Context {
	return context.WithValue(ctx, contextKey{}, id)
}

// FromContext returns the caller. Without one it returns the zero Identity,
// which has no role.
func FromContext(ctx context.Context) Identity {
	id, _ := ctx.Value(contextKey{}).(Identity)
	return id
}
