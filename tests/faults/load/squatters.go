package load

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/tests/faults/record"
)

// Squat keeps a connection open to every replica of the coordinator for each of some keys that it should not
// trust, until stop is called. Each calls now and then, and names no protocol.
func (l *Load) Squat(keys []tls.Certificate) (stop func()) {
	return l.attack(record.Squat, "", func(ctx context.Context) int {
		var squatters sync.WaitGroup
		var replies atomic.Int64
		for _, node := range l.cluster.Members(record.Coordinator) {
			for _, key := range keys {
				squatters.Go(func() { replies.Add(squat(ctx, key, node.URL)) })
			}
		}
		squatters.Wait()
		return int(replies.Load())
	})
}

func squat(ctx context.Context, key tls.Certificate, url string) (replies int64) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &key, nil },
	}}
	defer transport.CloseIdleConnections()
	for ; ctx.Err() == nil; Sleep(ctx, time.Second) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+api.BorderServiceLocateProcedure, nil)
		request.Header.Set("Content-Type", "application/proto")
		if reply, err := transport.RoundTrip(request); err == nil {
			_, _ = io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
			replies++
		}
	}
	return replies
}
