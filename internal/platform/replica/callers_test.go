package replica

import (
	"net/http/httptest"
	"net/url"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

func TestAWitnessLearnsFromItsLogWhoMayHaveRejoined(t *testing.T) {
	end := rejoin.Position{Term: 2, Index: 7}
	deleting := func(key string) func(disk.LogWatcher) {
		data, _ := proto.Marshal(&etcdserverpb.InternalRaftRequest{DeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte(key)}})
		return func(w disk.LogWatcher) { w.Saving([]*raftpb.Entry{{Term: &end.Term, Index: &end.Index, Data: data}}) }
	}
	for name, c := range map[string]struct {
		logged func(disk.LogWatcher)
		count  uint64
		unread rejoin.Position
	}{
		"another life":     {deleting(keyFor(httptest.NewRequest("POST", "/?member=b&life=between", nil))), 3, rejoin.Position{}},
		"the present life": {deleting(keyFor(httptest.NewRequest("POST", "/?member=b&life=present", nil))), 2, rejoin.Position{}},
		"an operator":      {deleting(keyFor(httptest.NewRequest("POST", "/", nil))), 2, rejoin.Position{}},
		"a snapshot":       {func(w disk.LogWatcher) { w.Replacing(end) }, 2, end},
	} {
		r := &Replica{group: disk.Group{PeerURLs: map[string]string{"b": "https://b"}}}
		r.countCaller(url.Values{"member": {"b"}, "life": {"marked"}})
		c.logged(r.logWatcher())
		if count, unread := r.countCaller(url.Values{"member": {"b"}, "life": {"present"}}); count != c.count || unread != c.unread {
			t.Errorf("after an entry for %s it counts %d lives, except up to %v", name, count, unread)
		}
	}
}
