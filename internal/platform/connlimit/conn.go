package connlimit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
)

const (
	// mostHandshakeBytes is several times a hello and the longest chain of certificates.
	mostHandshakeBytes = 32 << 10
	// mostBytesPerRead keeps one connection's turn at a class's pace short.
	mostBytesPerRead = 32 << 10
)

var errLongHandshake = errors.New("the handshake is too long")

// conn holds a place in one pool until it is closed.
type conn struct {
	net.Conn
	source string
	ctx    context.Context // ends when it is closed
	cancel context.CancelFunc

	// These are set before the server gets the connection.
	handshakeBytes int
	opened         bool
	name           string
	bytes          *Pace

	mu    sync.Mutex
	leave func()
}

func newConn(plain net.Conn) *conn {
	c := &conn{Conn: plain, source: Source(plain.RemoteAddr().String()), leave: func() {}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Source names the machine at an address. With IPv6 one machine commonly has a whole /64.
func Source(address string) string {
	parsed, _ := netip.ParseAddrPort(address)
	host := parsed.Addr().Unmap()
	if host.Is6() {
		network, _ := host.Prefix(64)
		return network.String()
	}
	return host.String()
}

// moveTo takes a place in a pool, and closes the connection that loses one. That may be this one.
func (c *conn) moveTo(p *pool, holder string) {
	var loser *conn
	c.mu.Lock()
	if c.leave(); c.ctx.Err() == nil {
		c.leave, loser = p.add(holder, c)
	}
	c.mu.Unlock()
	if loser != nil {
		_ = loser.Close()
	}
}

func (c *conn) Close() error {
	c.cancel()
	c.mu.Lock()
	c.leave()
	c.mu.Unlock()
	return c.Conn.Close()
}

func (c *conn) Read(p []byte) (n int, err error) {
	switch {
	case !c.opened && c.handshakeBytes >= mostHandshakeBytes:
		return 0, errLongHandshake
	case !c.opened:
		n, err = c.Conn.Read(p)
		c.handshakeBytes += n
		return n, err
	case c.bytes == nil:
		return c.Conn.Read(p)
	}
	n, err = c.Conn.Read(p[:min(len(p), mostBytesPerRead)])
	if n > 0 && c.bytes.Wait(c.ctx, c.name, n) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}
