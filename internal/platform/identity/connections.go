package identity

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// patience bounds a handshake, and the silence of a connection that is then pinged.
const patience = 3 * time.Second

// conn is a connection that its credentials can end.
type conn struct {
	net.Conn
	owner *Credentials
	// caller is set on an accepted connection once its other end has proved who it is.
	caller atomic.Pointer[Identity]
}

// shown is what the other end of a connection has proved itself with.
type shown struct {
	chain []*x509.Certificate
	usage x509.ExtKeyUsage
}

func (c *conn) Close() error {
	c.owner.open.Delete(c)
	return c.Conn.Close()
}

// config has the other end verified against the one party that its certificate names. A single pool
// of roots would let any party sign for any other.
func (c *conn) config(usage x509.ExtKeyUsage, admit func(Identity) bool, protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{*c.owner.Certificate()},
		NextProtos:             protocols,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			// Listed first, so that a revocation is either seen below or finds the connection.
			c.owner.open.Store(c, &shown{state.PeerCertificates, usage})
			id, err := c.owner.Trust().Verify(state.PeerCertificates, usage)
			if err == nil && !admit(id) {
				err = fmt.Errorf("%s is not admitted on this connection", id)
			}
			if err != nil {
				c.owner.refusal.Store(new(fmt.Errorf("turned away %s: %w", hostOf(c.RemoteAddr().String()), err)))
			} else if id.Area == c.owner.Self.Area {
				c.owner.Remember(state.PeerCertificates[0])
			}
			return err
		},
	}
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// LastRefusal says why a handshake was last broken off, if any has been. The other end is not told.
func (c *Credentials) LastRefusal() error {
	if refusal := c.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

func (c *Credentials) closeWhere(unfit func(*shown) bool) {
	c.open.Range(func(connection, other any) bool {
		if unfit(other.(*shown)) {
			_ = connection.(*conn).Close()
		}
		return true
	})
}

// Dialer makes a connection, as for http.Transport.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// Secure returns a dialer that connects only to an area's gateways or, for "", to the coordinator.
func (c *Credentials) Secure(dial Dialer, area string, protocols ...string) Dialer {
	replicaOfArea := func(id Identity) bool { return id.Area == area && id.Is(Coordinator, Gateway) }
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		card := c.Trust().Card(area)
		if card == nil {
			return nil, fmt.Errorf("the party at %s has not been admitted here", address)
		}
		ctx, cancel := context.WithTimeout(ctx, 2*patience)
		defer cancel()
		plain, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		dialled := &conn{Conn: plain, owner: c}
		config := dialled.config(x509.ExtKeyUsageServerAuth, replicaOfArea, protocols)
		config.RootCAs = card.roots
		config.ServerName = hostOf(address)
		secure := tls.Client(dialled, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			_ = dialled.Close()
			return nil, err
		}
		return secure, nil
	}
}

// HTTPClient speaks HTTP/2 to an area's gateways or, for "", to the coordinator. It pings quiet
// connections, so that calls to a paused or cut-off replica fail instead of hanging.
func (c *Credentials) HTTPClient(area string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialTLSContext:    c.Secure((&net.Dialer{Timeout: patience}).DialContext, area, "h2"),
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: patience, PingTimeout: patience},
	}}
}
