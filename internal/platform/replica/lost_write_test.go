package replica_test

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"tieline/internal/platform/replica/replicatest"
)

// One story, told of bare etcd and of replicas. C is down while A and B
// acknowledge version 2. Then both stop, B's disk is swapped for a copy from
// before that write, and B and C start: a majority that knows only version 1.

// If this fails, etcd has learnt to cope, and package rejoin may be needless.
func TestBareEtcdLosesAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	nodes := bareCluster(t)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startBare(t, a, b, c)
	a.put(t, "1")
	c.awaitAnswer(t)
	c.stop()
	rollBack := copyDisk(t, b.config.Dir)
	a.put(t, "2")
	a.stop()
	b.stop()

	rollBack()
	startBare(t, b, c)
	if version := b.awaitAnswer(t); version != "1" {
		t.Fatalf("bare etcd answers version %s", version)
	}
}

func TestReplicasWaitInsteadOfLosingIt(t *testing.T) {
	g := startGroup(t, 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.put("version", "1")
	g.expect("version", "1", b, c)
	g.stop(c)
	rollBack := copyDisk(t, b.DataDir)
	g.put("version", "2")
	g.stop(a, b)

	rollBack()
	g.start(b, c)
	g.awaitWaiting(b, "nor does "+a.Name+", which may hold writes")
	g.awaitWaiting(c, "nor does "+a.Name+", which may hold writes")
	g.start(a)
	g.expect("version", "2", b, c, a)
}

// This crash is the machine's, and leaves no mark. The other two cannot tell this story from the one above, in which they must wait.
func TestAfterAMachinesCrashAMajorityWaitsForTheDeadMemberOrAnEmptyReplacement(t *testing.T) {
	g := startGroup(t, 3)
	dead, crashed, third := g.members[0], g.members[1], g.members[2]
	g.crash(dead)
	g.put("version", "1")
	g.expect("version", "1", crashed, third)
	g.crash(crashed)
	g.start(crashed)
	g.awaitWaiting(crashed, "nor does "+dead.Name+", which may hold writes")
	wipe(t, dead.DataDir)
	g.start(dead)
	g.expect("version", "1", g.members...)
}

type bareNode struct {
	config *embed.Config
	etcd   *embed.Etcd
}

func bareCluster(t *testing.T) []*bareNode {
	var nodes []*bareNode
	var members []string
	for _, name := range []string{"a", "b", "c"} {
		c := embed.NewConfig()
		c.Name, c.Dir, c.ZapLoggerBuilder = name, t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
		c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil
		c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: replicatest.FreeAddress(t)}}
		c.AdvertisePeerUrls = c.ListenPeerUrls
		members = append(members, fmt.Sprintf("%s=%s", name, &c.ListenPeerUrls[0]))
		nodes = append(nodes, &bareNode{config: c})
	}
	for _, node := range nodes {
		node.config.InitialCluster = strings.Join(members, ",")
		t.Cleanup(node.stop)
	}
	return nodes
}

func startBare(t *testing.T, nodes ...*bareNode) {
	for _, node := range nodes {
		var err error
		node.etcd, err = embed.StartEtcd(node.config)
		must(t, err)
	}
}

func (n *bareNode) stop() {
	if n.etcd != nil {
		n.etcd.Server.HardStop()
		n.etcd.Close()
		n.etcd = nil
	}
}

func (n *bareNode) put(t *testing.T, version string) {
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := n.etcd.Server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("version"), Value: []byte(version)})
		return err
	})
}

// awaitAnswer reads linearizably.
func (n *bareNode) awaitAnswer(t *testing.T) (version string) {
	eventually(t, func() error {
		response, err := n.etcd.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("version")})
		for _, record := range response.GetKvs() {
			version = string(record.Value)
		}
		return err
	})
	return version
}
