package connlimit

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
)

// ServeTLS shakes hands as a server. It takes its turn once the caller's hello is whole, so that a
// caller who stops halfway through it costs no more than one who says nothing.
func ServeTLS(conn net.Conn, config *tls.Config, takeTurn func() error) (*tls.Conn, error) {
	config = config.Clone()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, takeTurn() }
	secure := tls.Server(conn, config)
	err := secure.Handshake()
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis is an HTTP request to an HTTPS server.\n")
	}
	if err != nil {
		_ = secure.Close()
	}
	return secure, err
}

// Anonymous is the handshake of a port that asks for no certificate, so that all its callers are of
// one class. Without a configuration the port speaks no TLS, and waits only for a first byte.
func Anonymous(config *tls.Config, class Class) Handshake {
	return func(conn net.Conn, takeTurn func() error) (net.Conn, Caller, error) {
		if config != nil {
			secure, err := ServeTLS(conn, config, takeTurn)
			return secure, Caller{Class: class}, err
		}
		peeked := peekedConn{conn, bufio.NewReaderSize(conn, 1)}
		_, err := peeked.reader.Peek(1)
		if err == nil {
			err = takeTurn()
		}
		return peeked, Caller{Class: class}, err
	}
}

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }
