package rpc

import (
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var callSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "tieline_call_seconds", Help: "Calls served, with any time for which they asked to wait.",
	Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
}, []string{"call", "code"})

func observe(procedure string, err error, took time.Duration) {
	code := "ok"
	if err != nil {
		code = connect.CodeOf(err).String()
	}
	callSeconds.WithLabelValues(strings.TrimPrefix(procedure, "/tieline.v1."), code).Observe(took.Seconds())
}
