package daemon

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"tieline/internal/platform/config"
	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica"
	"tieline/internal/serve/monitor"
)

// These bound the files, and the reads of the store, that callers without a certificate can take.
const mostProbes, probesPerSecond = 32, 200

// serveMonitor serves probes and metrics until it is closed.
func serveMonitor(node *config.Node, r *replica.Replica, subject monitor.Subject) (io.Closer, error) {
	listener, err := connlimit.Bind(node.Monitor.Listen)
	if err != nil {
		return nil, fmt.Errorf("monitor.listen: %w", err)
	}
	listener = connlimit.Listen(listener, connlimit.Port{
		Name: "monitor", Waiting: 48, Handshaking: 16, HandshakesPerSecond: probesPerSecond,
		Handshake: connlimit.Anonymous(nil, connlimit.Class{Connections: mostProbes, BytesPerSecond: 1 << 20}),
	})
	server := newAnonymousServer(monitor.Handler(withUpkeep{subject, node.Credentials, r}, node.Monitor.Token), probesPerSecond)
	go server.Serve(listener) // The replica's work goes on even if this fails.
	return server, nil
}

// withUpkeep adds to a replica's gauges what its administrator must act on in time.
type withUpkeep struct {
	monitor.Subject
	credentials *identity.Credentials
	replica     *replica.Replica
}

func (w withUpkeep) Ready(ctx context.Context) error {
	return cmp.Or(w.credentials.Revoked(), w.Subject.Ready(ctx))
}

func (w withUpkeep) Gauges(gauge monitor.Gauge) {
	w.Subject.Gauges(gauge)
	gauge("certificate_expiry_timestamp_seconds", "The earliest expiry in the node's chain, authorities included.", float64(w.credentials.Expiry().At.Unix()))
	gauge("trust_serial", "The serial of the trust file in force.", float64(w.credentials.Trust().Own.Serial))
	usage := w.replica.Usage()
	gauge("store_used_bytes", "The size of the replica's store, without its free pages.", float64(usage.UsedBytes))
	gauge("store_quota_bytes", "The size at which no new run can start.", float64(usage.QuotaBytes))
	gauge("store_growth_bytes_per_day", "The store's usual growth in the last week, or 0 if none is known.", usage.BytesPerDay)
	gauge("store_filling", "Whether the store has used 70% of its quota, or will reach it within 120 days.", monitor.Flag(usage.Filling()))
	gauge("store_full", "Whether the store refuses new runs.", monitor.Flag(usage.Full()))
	gauge("disk_hung", "Whether the replica's disk hangs.", monitor.Flag(w.replica.Hung() != nil))
	gauge("store_damaged", "Whether the replica knows of damage in its files that it has yet to repair.", monitor.Flag(w.replica.Damage() != nil))
}
