package daemon

import (
	"fmt"
	"io"
	"net"

	"tieline/internal/config"
	"tieline/internal/connlimit"
	"tieline/internal/identity"
	"tieline/internal/monitor"
)

// These bound the files, and the reads of the store, that callers without a certificate can take.
const mostProbes, probesPerSecond = 32, 200

// serveMonitor serves probes and metrics until it is closed.
func serveMonitor(node *config.Node, subject monitor.Subject) (io.Closer, error) {
	listener, err := net.Listen("tcp", node.Monitor.Listen)
	if err != nil {
		return nil, fmt.Errorf("monitor.listen: %w", err)
	}
	listener = connlimit.Listen(listener, connlimit.Port{
		Name: "monitor", Waiting: 48, Handshaking: 16, HandshakesPerSecond: probesPerSecond,
		Handshake: connlimit.Anonymous(nil, connlimit.Class{Connections: mostProbes, BytesPerSecond: 1 << 20}),
	})
	server := newAnonymousServer(monitor.Handler(withCredentials{subject, node.Credentials}, node.Monitor.Token), probesPerSecond)
	go server.Serve(listener) // The replica's work goes on even if this fails.
	return server, nil
}

// withCredentials adds to a replica's gauges what its administrator must act on in time.
type withCredentials struct {
	monitor.Subject
	credentials *identity.Credentials
}

func (w withCredentials) Gauges(gauge monitor.Gauge) {
	w.Subject.Gauges(gauge)
	gauge("certificate_expiry_timestamp_seconds", "The earliest expiry in the node's chain, authorities included.", float64(w.credentials.Expiry().At.Unix()))
	gauge("trust_serial", "The serial of the trust file in force.", float64(w.credentials.Trust().Own.Serial))
}
