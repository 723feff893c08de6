package replica

import (
	"context"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"time"
	_ "unsafe" // for go:linkname

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/raft/v3"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// A follower campaigns after one to two election timeouts of silence.
const (
	heartbeat       = 200 * time.Millisecond
	electionTimeout = 1000 * time.Millisecond
)

// watchResyncPeriod is how often etcd looks for a watch that has fallen behind, which here happens only to a follower that
// is sent a snapshot. At etcd's 100 ms that was a third of an idle replica's wakes.
//
//go:linkname watchResyncPeriod go.etcd.io/etcd/server/v3/storage/mvcc.watchResyncPeriod
var watchResyncPeriod time.Duration

// etcdsResyncPeriod is zero if a release of etcd has broken that link.
var etcdsResyncPeriod time.Duration

func init() { etcdsResyncPeriod, watchResyncPeriod = watchResyncPeriod, electionTimeout }

// never is an interval that outlasts any process.
const never = 100 * 365 * 24 * time.Hour

// etcd is a running etcd member. It listens on nothing: its client is
// in-process, and the replica's own peer port passes raft's traffic to it.
type etcd struct {
	server *etcdserver.EtcdServer
	client *clientv3.Client
	raft   http.Handler
	stop   func()
}

// startEtcd does not use etcd's package embed, which starts a member before it can be guarded.
func (r *Replica) startEtcd(databaseBytes int64, opened func()) (*etcd, error) {
	server, err := etcdserver.NewServer(r.etcdConfig(databaseBytes))
	if err != nil {
		return nil, err
	}
	disk.Guard(server, r.fail)
	disk.BoundLog(server)
	disk.WatchLog(server, r.logWatcher())
	opened()
	boundBacklog(server, r.settings.backlogBytes)
	routeEtcd(server, r.node)
	keepTicking := tickOnTheBeat(server)
	server.Start()
	go keepTicking()
	client := v3client.New(server)
	return &etcd{
		server: server,
		client: client,
		raft:   etcdhttp.NewPeerHandler(server.Logger(), server),
		stop: func() {
			_ = client.Close()
			// A leader's handover takes milliseconds, unless its successor is stopping too.
			defer time.AfterFunc(2*heartbeat, server.HardStop).Stop()
			server.Stop()
		},
	}, nil
}

func (r *Replica) etcdConfig(databaseBytes int64) etcdconfig.ServerConfig {
	logger := etcdLogger(r.log, r.fail)
	c := etcdconfig.ServerConfig{
		Name: r.node.Name, DataDir: r.node.DataDir, Logger: logger,
		NewCluster: false, // never found a group by accident

		// These are as etcd's own command has them.
		PreVote: true, InitialElectionTickAdvance: true, StrictReconfigCheck: true,
		MaxSnapFiles: 5, BackendFreelistType: bolt.FreelistMapType, DowngradeCheckTime: 5 * time.Second,
		BcryptCost: 10, V2Deprecation: etcdconfig.V2DeprDefault,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(r.node.Name, logger),
	}
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Second, time.Second

	c.PeerURLs = []url.URL{{Scheme: "https", Host: strings.TrimPrefix(r.group.PeerURLs[r.node.Name], "https://")}}
	c.PeerTLSInfo = transport.TLSInfo{ServerName: "nobody.invalid"} // etcd's own dialler must never succeed: see routeEtcd
	c.TickMs, c.ElectionTicks = uint(heartbeat.Milliseconds()), int(electionTimeout/heartbeat)

	c.QuotaBackendBytes = r.settings.limitFor(databaseBytes)
	c.MaxRequestBytes = store.MaxChangeBytes
	c.MaxTxnOps = 1 << 16
	// Entries here are kilobytes to megabytes, so far fewer than etcd's
	// thousands may stay in memory. disk.BoundLog bounds the log's files.
	c.SnapshotCount, c.SnapshotCatchUpEntries = r.settings.snapshotEntries, rejoin.EntriesKept
	// The log is what makes a write durable. The database is written by keepUp, with a manifest.
	// etcd would commit in a goroutine that no guard covers, where a damaged page ends the process.
	c.BackendBatchInterval = never
	return c
}

// tickOnTheBeat replaces the clock of a raft that has not started, so that it wakes the process together with everything else
// that recurs. A ticker that was merely reset on a beat would stay as late as the busy process was at that moment.
func tickOnTheBeat(server *etcdserver.EtcdServer) (keepTicking func()) {
	ticker := (**time.Ticker)(reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("ticker").Addr().UnsafePointer())
	ticks := make(chan time.Time, 1)
	(*ticker).Stop()
	*ticker = &time.Ticker{C: ticks}
	return func() {
		for !isClosed(server.StopNotify()) {
			select {
			case ticks <- <-machine.NextBeat(heartbeat):
			default:
			}
		}
	}
}

func (e *etcd) leads() bool { return e.server.Leader() == e.server.MemberID() }

// cancelWhenDeposed polls, since etcd announces a new leader but not the lack of one.
func (e *etcd) cancelWhenDeposed(ctx context.Context, cancel context.CancelFunc, unfit func() error) {
	defer cancel()
	for e.leads() && unfit() == nil && machine.AwaitBeat(ctx, machine.TickInterval) {
	}
}

// commitNothing passes an entry through the log that changes no key, and that
// etcd accepts even when it is over its quota. The key begins with neverWritten.
func (e *etcd) commitNothing(ctx context.Context, key string) error {
	_, err := e.client.Delete(ctx, key)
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
