package identity

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"time"

	"tieline/internal/host/audit"
)

type (
	contextKey struct{}
	chainKey   struct{}
)

// Middleware puts the caller's identity and certificates in each request's context. The server
// must be behind Listener or PeerListener, whose handshake has verified the certificate.
func Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, ok := caller(r.TLS)
		if !ok {
			http.Error(w, "a Tieline certificate is required", http.StatusUnauthorized)
			return
		}
		ctx := context.WithValue(NewContext(r.Context(), id), chainKey{}, r.TLS.PeerCertificates)
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// OfConnection returns the caller on a connection that Listener or PeerListener has accepted.
func OfConnection(conn net.Conn) Identity {
	state := conn.(*tls.Conn).ConnectionState()
	id, _ := caller(&state) // The handshake has checked it.
	return id
}

func caller(state *tls.ConnectionState) (Identity, bool) {
	if state == nil {
		return Identity{}, false
	}
	id, err := holderOf(state.PeerCertificates)
	return id, err == nil
}

// NewContext returns a context in which id is the caller, for runs and the audit log too.
func NewContext(ctx context.Context, id Identity) context.Context {
	ctx = audit.WithCaller(ctx, audit.Caller{Name: string(id.Role) + " " + id.Name, At: time.Now()})
	return context.WithValue(ctx, contextKey{}, id)
}

// FromContext returns the caller. Without one it returns the zero Identity,
// which has no role.
func FromContext(ctx context.Context) Identity {
	id, _ := ctx.Value(contextKey{}).(Identity)
	return id
}

// ChainFromContext returns the certificates that the caller showed, leaf first.
func ChainFromContext(ctx context.Context) []*x509.Certificate {
	chain, _ := ctx.Value(chainKey{}).([]*x509.Certificate)
	return chain
}
