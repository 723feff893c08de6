package replica

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/raft/v3"

	"tieline/internal/store"
)

// A follower campaigns after one to two election timeouts of silence.
const (
	heartbeat       = 100 * time.Millisecond
	electionTimeout = 1000 * time.Millisecond
)

// etcd is a running etcd member. It listens on nothing: its client is
// in-process, and the replica's own peer port passes raft's traffic to it.
type etcd struct {
	server *etcdserver.EtcdServer
	client *clientv3.Client
	raft   http.Handler
	stop   func()
}

func (r *Replica) startEtcd() (*etcd, error) {
	embedded, err := embed.StartEtcd(r.etcdConfig())
	if err != nil {
		return nil, err
	}
	routeEtcd(embedded.Server, r.node)
	client := v3client.New(embedded.Server)
	return &etcd{
		server: embedded.Server,
		client: client,
		raft:   etcdhttp.NewPeerHandler(embedded.GetLogger(), embedded.Server),
		stop: func() {
			_ = client.Close()
			// A leader's handover takes milliseconds, unless its heir is stopping too.
			defer time.AfterFunc(3*heartbeat, embedded.Server.HardStop).Stop()
			embedded.Close()
		},
	}, nil
}

func (r *Replica) etcdConfig() *embed.Config {
	c := embed.NewConfig()
	c.Name, c.Dir = r.node.Name, r.node.DataDir
	c.ClusterState = embed.ClusterStateFlagExisting // never found a group by accident
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(etcdLogger(r.log, r.fail))
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Second, time.Second

	c.ListenPeerUrls, c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil, nil
	c.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: strings.TrimPrefix(r.group.PeerURLs[r.node.Name], "https://")}}
	c.PeerTLSInfo = transport.TLSInfo{ServerName: "nobody.invalid"} // etcd's own dialler must never succeed: see routeEtcd
	c.TickMs, c.ElectionMs = uint(heartbeat.Milliseconds()), uint(electionTimeout.Milliseconds())

	c.QuotaBackendBytes = r.settings.quotaBytes
	c.MaxRequestBytes = store.MaxChangeBytes
	c.MaxTxnOps = 1 << 16
	// Entries here are kilobytes to megabytes, so far fewer than etcd's
	// thousands may stay in memory and in the log files.
	c.SnapshotCount, c.SnapshotCatchUpEntries, c.MaxWalFiles = 512, 256, 2
	// The log is what makes a write durable. The database is written by keepUp, with a census.
	c.BackendBatchInterval = time.Minute
	return c
}

func (e *etcd) leads() bool { return e.server.Leader() == e.server.MemberID() }

// commitNothing passes an entry through the log that changes no key, and that
// etcd accepts even when it is over its quota.
func (e *etcd) commitNothing(ctx context.Context) error {
	_, err := e.client.Delete(ctx, "replica/never-written")
	return err
}

// whileLeaderStays ends at the next change of leader. A proposal that was sent
// to the old one is probably lost, and etcd would wait out its whole time-out.
func (e *etcd) whileLeaderStays(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	changed := e.server.LeaderChangedNotify()
	if e.server.Lead() != raft.None { // or else the proposal waits here for the next leader
		go func() {
			select {
			case <-changed:
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	return ctx, cancel
}
