package daemon

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"

	"tieline/internal/platform/config"
	"tieline/internal/platform/connlimit"
)

// pageRequestsPerSecond is room for 2,000 open pages, which ask twice a second.
const pageRequestsPerSecond = 4000

// servePage serves a replica's page until it is closed.
func servePage(node *config.Node, page http.Handler, log *slog.Logger) (io.Closer, error) {
	secure, err := pageTLS(node)
	if err != nil {
		return nil, err
	}
	listener, err := connlimit.Bind(node.Page.Listen)
	if err != nil {
		return nil, fmt.Errorf("page.listen: %w", err)
	}
	if node.Page.Plain() {
		secure = nil
	}
	browsers := connlimit.Class{Connections: connlimit.Share(8, 2000), BytesPerSecond: 4 << 20}
	listener = connlimit.Listen(listener, connlimit.Port{
		Name: "page", Waiting: connlimit.Share(16, 1024), Handshaking: connlimit.Share(32, 512), HandshakesPerSecond: 500,
		Handshake: connlimit.Anonymous(secure, browsers),
	})
	server := newAnonymousServer(page, pageRequestsPerSecond)
	server.ErrorLog = slog.NewLogLogger(log.Handler(), slog.LevelDebug)
	go server.Serve(listener) // The replica's work goes on even if this fails.
	return server, nil
}

// pageTLS asks for no client certificate. It reads the page's own at each handshake, so that a
// renewal needs no restart.
func pageTLS(node *config.Node) (*tls.Config, error) {
	certificate := func() (*tls.Certificate, error) { return node.Credentials.Certificate(), nil }
	if node.Page.Cert != "" {
		certificate = node.Page.Certificate
	}
	_, err := certificate()
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate() },
	}, err
}
