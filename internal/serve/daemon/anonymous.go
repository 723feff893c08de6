package daemon

import (
	"context"
	"net/http"
	"time"

	"tieline/internal/platform/connlimit"
	"tieline/internal/serve/rpc"
)

// quiet is how long a caller without a certificate may keep a server waiting.
const quiet = 10 * time.Second

// newAnonymousServer returns a server for callers without certificates. They share a number of
// requests a second, by their addresses.
func newAnonymousServer(handler http.Handler, requestsPerSecond int) *http.Server {
	pace := connlimit.NewPace(requestsPerSecond)
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(r.Context(), quiet)
			defer cancel()
			if pace.Wait(ctx, connlimit.Source(r.RemoteAddr), 1) != nil {
				http.Error(w, "too many requests", http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(w, r)
		}),
		ReadTimeout: quiet, WriteTimeout: time.Minute, IdleTimeout: quiet, MaxHeaderBytes: rpc.MaxHeaderBytes,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 8, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10},
	}
}
