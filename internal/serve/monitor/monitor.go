// Package monitor tells a replica's own organisation how the replica is. docs/api.md lists
// what it says.
//
// It has a port of its own, because a probe holds no certificate and the API's port is open to
// other organisations.
package monitor

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// patience outlasts an election, so that a healthy replica does not fail a probe during one.
const patience = 4 * time.Second

// Subject is the replica that is being watched.
type Subject interface {
	// Ready returns nil if the replica can answer a client now, or else why it cannot.
	Ready(context.Context) error
	// Gauges reports the present state. On a leader it waits its turn at the state machine.
	Gauges(Gauge)
}

// Gauge takes one reading. Labels come in pairs of name and value.
type Gauge func(name, help string, value float64, labels ...string)

// Handler serves /healthz and /readyz to anyone, and /metrics to those who hold the token.
func Handler(subject Subject, token string) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{subject})
	metrics := promhttp.HandlerFor(prometheus.Gatherers{registry, prometheus.GathererFunc(processWide)}, promhttp.HandlerOpts{})

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", bearer(token, metrics))
	mux.Handle("GET /readyz", probe(subject.Ready))
	// A leader whose state machine is stuck still sends raft's heartbeats, and only a restart helps.
	mux.Handle("GET /healthz", probe(func(context.Context) error {
		subject.Gauges(func(string, string, float64, ...string) {})
		return nil
	}))
	return http.TimeoutHandler(mux, patience, "no answer in time\n")
}

func probe(check func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := check(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// opens takes the node's own token, or the one whose SHA-256 follows a dot at its end. So a party has one token for all
// its nodes, which none of them knows.
func opens(given, token string) bool {
	equal := func(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
	digest := fmt.Sprintf(".%x", sha256.Sum256([]byte(given)))
	return equal(given, token) || equal(digest, token[max(len(token)-len(digest), 0):])
}

func bearer(token string, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if given, isBearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); !isBearer || !opens(given, token) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "this organisation's token is required", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	}
}

// processWide gathers our counters and those of Go and etcd, without etcd's several hundred series
// for debugging and for a client port that it does not have.
func processWide() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		return strings.HasPrefix(family.GetName(), "etcd_debugging_") || strings.HasPrefix(family.GetName(), "grpc_")
	}), err
}

// collector reads the gauges at each scrape, so that nothing is spent on them in between.
type collector struct{ Subject }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	var readings []prometheus.Metric // Sending them at once could hold up the state machine.
	c.Gauges(func(name, help string, value float64, labels ...string) {
		named := prometheus.Labels{}
		for pair := range slices.Chunk(labels, 2) {
			named[pair[0]] = strings.ToValidUTF8(pair[1], "?")
		}
		desc := prometheus.NewDesc("tieline_"+name, help, nil, named)
		readings = append(readings, prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value))
	})
	for _, reading := range readings {
		out <- reading
	}
}

// Flag is the value of a gauge that says yes or no.
func Flag(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
