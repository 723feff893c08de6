package replica

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// reviewedEtcd is the release whose source was read for routeEtcd and disk.Guard.
const reviewedEtcd = "go.etcd.io/etcd/server/v3 v3.7.4"

// The tests inside this package run before those that start replicas, which would only panic.
func TestEtcdsPrivateFields(t *testing.T) {
	server, transport := reflect.TypeFor[etcdserver.EtcdServer](), reflect.TypeFor[rafthttp.Transport]()
	for _, c := range []struct {
		user     string
		owner    reflect.Type
		path     string
		wantType string
	}{
		{"routeEtcd", server, "peerRt", "http.RoundTripper"},
		{"routeEtcd", server, "r.transport", "rafthttp.Transporter"},
		{"routeEtcd", transport, "pipelineRt", "http.RoundTripper"},
		{"routeEtcd", transport, "streamRt", "http.RoundTripper"},
		{"routeEtcd", transport, "pipelineProber", "probing.Prober"},
		{"routeEtcd", transport, "streamProber", "probing.Prober"},
		{"tickOnTheBeat", server, "r.ticker", "*time.Ticker"},
		{"boundBacklog", server, "r.Node", "raft.Node"},
		{"disk.BoundLog", server, "consistIndex", "cindex.ConsistentIndexer"},
		{"disk.WatchLog", server, "r.storage", "storage.Storage"},
		{"disk.WatchLog", server, "r.raftStorage", "*raft.MemoryStorage"},
		{"disk.Guard", server, "kv", "mvcc.WatchableKV"},
		{"disk.Guard", server, "uberApply", "apply.UberApplier"},
		{"disk.Guard", server, "beHooks.indexer", "cindex.ConsistentIndexer"},
		{"disk.Guard", server, "be", "backend.Backend"},
		{"disk.Guard", server, "bemu", "sync.RWMutex"},
		{"disk.Guard", server, "authStore", "auth.AuthStore"},
		{"disk.LastCommit", backendType(t), "mu", "sync.RWMutex"},
		{"disk.LastCommit", backendType(t), "db", "*bbolt.DB"},
		{"disk.Guard", storeType(t), "b", "backend.Backend"},
		{"disk.Guard", storeType(t), "fifoSched", "schedule.Scheduler"},
	} {
		if got := typeAt(c.owner, c.path); got != c.wantType {
			t.Errorf("%s needs the private field %s of etcd's %s to be a %s, but it is %s", c.user, c.path, c.owner, c.wantType, got)
		}
	}
}

// A further transport would escape revocations, and a further copy of the store would escape the
// checksums. Neither would make any other test fail.
func TestEtcdHasNoOtherTransportOrStore(t *testing.T) {
	var found []string
	for _, owner := range []reflect.Type{reflect.TypeFor[etcdserver.EtcdServer](), reflect.TypeFor[rafthttp.Transport]()} {
		for _, field := range reflect.VisibleFields(owner) {
			if field.Type.Implements(reflect.TypeFor[http.RoundTripper]()) || field.Type.Implements(reflect.TypeFor[mvcc.ReadView]()) {
				found = append(found, field.Name)
			}
		}
	}
	slices.Sort(found)
	if want := []string{"kv", "peerRt", "pipelineRt", "streamRt"}; !slices.Equal(found, want) {
		t.Errorf("etcd's transports and stores are %v, but routeEtcd and disk.Guard replace only %v", found, want)
	}
}

// Types cannot show that etcd has begun to use a field differently, so a person must look.
func TestEtcdIsTheReleaseThatWasReviewed(t *testing.T) {
	modules, err := os.ReadFile("../../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(modules), reviewedEtcd+"\n") {
		t.Errorf("go.mod no longer has %s. Check that etcd still makes every call to a peer through the transports that "+
			"routeEtcd diverts, and every read through the store that disk.Guard replaces. Then update reviewedEtcd.", reviewedEtcd)
	}
}

// backendType returns the private type behind backend.Backend.
func backendType(t *testing.T) reflect.Type {
	database := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	defer database.Close()
	return reflect.TypeOf(database)
}

// storeType returns the private type behind mvcc.WatchableKV.
func storeType(t *testing.T) reflect.Type {
	logger := zap.NewNop()
	database := backend.NewDefaultBackend(logger, filepath.Join(t.TempDir(), "db"))
	defer database.Close()
	store := mvcc.New(logger, database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer store.Close()
	return reflect.TypeOf(store)
}

func typeAt(owner reflect.Type, path string) string {
	for name := range strings.SplitSeq(path, ".") {
		if owner.Kind() == reflect.Pointer {
			owner = owner.Elem()
		}
		if owner.Kind() != reflect.Struct {
			return fmt.Sprintf("behind a %s", owner)
		}
		field, found := owner.FieldByName(name)
		if !found {
			return "missing"
		}
		owner = field.Type
	}
	return owner.String()
}

func TestEtcdsResyncPeriodIsLinked(t *testing.T) {
	if etcdsResyncPeriod == 0 {
		t.Error("etcd no longer has mvcc.watchResyncPeriod")
	}
}
