package daemon

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"tieline/internal/config"
)

// mostBrowserConnections keeps strangers from using up the files that the replica needs.
const mostBrowserConnections = 2000

// servePage serves the control room until it is closed.
func servePage(node *config.Node, page http.Handler, log *slog.Logger) (io.Closer, error) {
	secure, err := pageTLS(node)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", node.Page.Listen)
	if err != nil {
		return nil, fmt.Errorf("page.listen: %w", err)
	}
	listener = netutil.LimitListener(listener, mostBrowserConnections)
	server := &http.Server{
		Handler: page, TLSConfig: secure, ReadTimeout: quiet, WriteTimeout: time.Minute, IdleTimeout: quiet,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	// The replica's work goes on even if these fail.
	if node.Page.Plain() {
		go server.Serve(listener)
	} else {
		go server.ServeTLS(listener, "", "")
	}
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
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate() },
	}, err
}
