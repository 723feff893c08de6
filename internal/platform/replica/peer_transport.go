package replica

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"reflect"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"tieline/internal/platform/config"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica/disk"
)

// groupOf gives each member a URL that stands for it, whatever its address: see route. Nothing
// listens at these, so a call that has not been routed fails at once.
func groupOf(node *config.Node) disk.Group {
	group := disk.Group{Self: node.Name, PeerURLs: map[string]string{}}
	for _, member := range node.Group() {
		group.PeerURLs[member.Name] = ""
	}
	for i, name := range slices.Sorted(maps.Keys(group.PeerURLs)) {
		group.PeerURLs[name] = fmt.Sprintf("https://127.0.0.1:%d", i+1)
	}
	return group
}

// route takes a call to where its member is now, over a connection that a revocation ends.
type route struct {
	node      *config.Node
	group     disk.Group
	transport *http.Transport
}

// newRoute bounds each silence, unless patience is 0, instead of the whole call, which can be long.
func newRoute(node *config.Node, patience time.Duration) route {
	dialer := net.Dialer{Timeout: electionTimeout}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if patience == 0 {
			return conn, err
		}
		return impatientConn{conn, patience}, err
	}
	return route{node, groupOf(node), &http.Transport{
		DialTLSContext: node.Credentials.Secure(dial, node.Area),
		// An idle connection would run out of patience in its next call.
		DisableKeepAlives: patience != 0, MaxIdleConnsPerHost: 8, IdleConnTimeout: time.Minute,
	}}
}

func (r route) RoundTrip(request *http.Request) (*http.Response, error) {
	for _, member := range r.node.Group() {
		if r.group.PeerURLs[member.Name] == "https://"+request.URL.Host {
			return r.transport.RoundTrip(release.Stamped(request, member.Peer))
		}
	}
	return nil, fmt.Errorf("%s stands for no member", request.URL.Host)
}

type impatientConn struct {
	net.Conn
	patience time.Duration
}

func (c impatientConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.patience)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// routeEtcd has etcd make its calls through our routes. Its own dialler reads the authorities once
// and checks no revocation, and raft's messages arrive on the streams that it dials. It has no hook
// for this, so its three transports are found by reflection: see journal/trust.md.
// TestEtcdsPrivateFields fails if a release of etcd changes what this relies on.
func routeEtcd(server *etcdserver.EtcdServer, node *config.Node) {
	fields := reflect.ValueOf(server).Elem()
	raft := fields.FieldByName("r").FieldByName("transport").Elem().Elem()
	divert := func(field reflect.Value, to route) {
		own := reflect.NewAt(field.Elem().Type().Elem(), field.Elem().UnsafePointer())
		own.Interface().(*http.Transport).RegisterProtocol("https", to)
	}
	calls := newRoute(node, 0)
	divert(fields.FieldByName("peerRt"), calls)
	divert(raft.FieldByName("pipelineRt"), calls)
	divert(raft.FieldByName("streamRt"), newRoute(node, peerPatience))
	// etcd's own probes feed only its metrics, and cost a TLS handshake each. Ours measure the same links.
	for _, name := range []string{"pipelineProber", "streamProber"} {
		field := raft.FieldByName(name)
		reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(interface{ RemoveAll() }).RemoveAll()
	}
}
