package rpc

import (
	"log/slog"
	"net/http"
	"time"

	"tieline/internal/platform/identity"
)

const (
	// MaxHeaderBytes is several times what any of our clients or a browser sends.
	MaxHeaderBytes = 8 << 10
	// quiet is how long a caller may be silent before it is pinged, and then has to reply.
	quiet = 10 * time.Second
)

// NewServer returns the server for a replica's API, which must be given the listener of its credentials.
func NewServer(self identity.Identity, handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: limitPartners(handler), ConnContext: markPartners(self),
		ReadHeaderTimeout: quiet, IdleTimeout: 5 * time.Minute, MaxHeaderBytes: MaxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: quiet, PingTimeout: quiet, WriteByteTimeout: 2 * quiet,
			MaxConcurrentStreams: 250, MaxReadFrameSize: 64 << 10, MaxReceiveBufferPerConnection: 1 << 20,
		},
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}
