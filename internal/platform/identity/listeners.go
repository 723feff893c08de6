package identity

import (
	"crypto/x509"
	"net"

	"tieline/internal/platform/connlimit"
)

// What one partner, which is any party but the replica's own, may have at one replica. Its replicas
// need one connection each, and the rest is for those that have been lost and are not yet closed.
const (
	partnerReplicaConnections    = 16
	partnerReplicaBytesPerSecond = 16 << 20
	partnerPeopleConnections     = 32
	partnerPeopleBytesPerSecond  = 256 << 10
)

// Listener admits whoever has business at this replica, within its party's limits. What each may then
// do is for the handlers to decide: see Middleware.
func (c *Credentials) Listener(plain net.Listener) net.Listener {
	return connlimit.Listen(plain, connlimit.Port{
		Name: "api", Waiting: connlimit.Share(8, 2048), Handshaking: connlimit.Share(16, 1024), HandshakesPerSecond: 1000,
		Handshake: c.handshake(c.receives, c.classOf, "h2", "http/1.1"),
	})
}

// receives admits the replica's own party, and at the coordinator the areas' gateways and operators. Nobody else may
// even hold a connection, because a party does not tell its partners when it revokes a worker, a dispatcher or a reader.
func (c *Credentials) receives(id Identity) bool {
	return id.Area == c.Self.Area || c.Self.Area == "" && id.Is(Gateway, Operator)
}

// PeerListener admits only the replicas of this replica's own group.
func (c *Credentials) PeerListener(plain net.Listener) net.Listener {
	members := connlimit.Class{Connections: connlimit.Share(16, 1024)}
	return connlimit.Listen(plain, connlimit.Port{
		Name: "peer", Waiting: connlimit.Share(16, 1024), Handshaking: connlimit.Share(64, 256), HandshakesPerSecond: 500,
		Handshake: c.handshake(c.Self.SameGroup, func(Identity) connlimit.Class { return members }),
	})
}

// classOf goes by party and not by certificate, since a party can issue itself any number of those.
// A party's people are kept apart from its nodes, so that they cannot crowd them out.
func (c *Credentials) classOf(id Identity) connlimit.Class {
	switch partner := id.Area != c.Self.Area; {
	case partner && id.IsNode():
		return connlimit.Class{Name: id.Area, Connections: partnerReplicaConnections, BytesPerSecond: partnerReplicaBytesPerSecond}
	case partner:
		return connlimit.Class{Name: id.Area, Connections: partnerPeopleConnections, BytesPerSecond: partnerPeopleBytesPerSecond}
	case id.IsNode():
		return connlimit.Class{Name: "nodes", Connections: connlimit.Share(8, 2048)}
	}
	return connlimit.Class{Name: "people", Connections: connlimit.Share(8, 2048)}
}

// handshake names the caller only when it is over. When a certificate is verified its holder has
// yet to prove that it has the key, and anybody could use up a party's places with a copy of it.
func (c *Credentials) handshake(admit func(Identity) bool, classOf func(Identity) connlimit.Class, protocols ...string) connlimit.Handshake {
	return func(plain net.Conn, takeTurn func() error) (net.Conn, connlimit.Caller, error) {
		accepted := &conn{Conn: plain, owner: c}
		secure, err := connlimit.ServeTLS(accepted, accepted.config(x509.ExtKeyUsageClientAuth, admit, protocols), takeTurn)
		if err != nil {
			return nil, connlimit.Caller{}, err
		}
		id := OfConnection(secure)
		accepted.caller.Store(&id)
		return secure, connlimit.Caller{Class: classOf(id), Name: id.String()}, nil
	}
}
