package replica_test

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

// A port that is taken ends Start at the moment from which a peer could have called.
func TestAReplicaCanAnswerAPeerBeforeItOpensItsPort(t *testing.T) {
	node := replicatest.Coordinator(t, identitytest.New(t), 1)[0].Node
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	node.Listen.Peer = taken.Addr().String()
	var unstarted *replica.Replica
	if _, err := replica.Start(node, slog.New(slog.DiscardHandler), replica.Reveal(&unstarted)); err == nil {
		t.Fatal("it has started on a port that is taken")
	}
	if unstarted.Position().Unfit == "" {
		t.Error("it takes itself to be fit to lead")
	}
}

// No guard covers the goroutine in which it would, and a test cannot wait for it.
func TestEtcdNeverCommitsByItself(t *testing.T) {
	if interval := startGroup(t, 1).members[0].CommitInterval(); interval < 50*365*24*time.Hour {
		t.Errorf("it commits every %v", interval)
	}
}
