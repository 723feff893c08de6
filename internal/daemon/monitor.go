package daemon

import (
	"fmt"
	"io"
	"net"
	"net/http"

	"golang.org/x/net/netutil"

	"tieline/internal/config"
	"tieline/internal/identity"
	"tieline/internal/monitor"
)

// mostProbes bounds the files and memory that callers without a certificate can take.
const mostProbes = 32

// serveMonitor serves probes and metrics until it is closed.
func serveMonitor(node *config.Node, subject monitor.Subject) (io.Closer, error) {
	listener, err := net.Listen("tcp", node.Monitor.Listen)
	if err != nil {
		return nil, fmt.Errorf("monitor.listen: %w", err)
	}
	server := &http.Server{
		Handler:     monitor.Handler(withCredentials{subject, node.Credentials}, node.Monitor.Token),
		ReadTimeout: quiet, WriteTimeout: quiet, IdleTimeout: quiet, MaxHeaderBytes: 16 << 10,
	}
	go server.Serve(netutil.LimitListener(listener, mostProbes)) // The replica's work goes on even if this fails.
	return server, nil
}

// withCredentials adds to a replica's gauges what its administrator must act on in time.
type withCredentials struct {
	monitor.Subject
	credentials *identity.Credentials
}

func (w withCredentials) Gauges(gauge monitor.Gauge) {
	w.Subject.Gauges(gauge)
	gauge("certificate_expiry_timestamp_seconds", "When the replica's certificate expires.", float64(w.credentials.Certificate().Leaf.NotAfter.Unix()))
	gauge("trust_serial", "The serial of the trust file in force.", float64(w.credentials.Trust().Own.Serial))
}
