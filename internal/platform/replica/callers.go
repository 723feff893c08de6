package replica

import (
	"bytes"
	"net/http"
	"net/url"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/rejoin"
)

// This is how a replica bears witness that another has not run since it crashed: see rejoin.Mark.

// neverWritten begins the key that a leader deletes, to commit an entry for a caller.
const neverWritten = "replica/never-written"

// keyFor names the caller, if it has signed its request.
func keyFor(request *http.Request) string {
	return neverWritten + "?" + url.Values{"member": {request.FormValue("member")}, "life": {request.FormValue("life")}}.Encode()
}

// countCaller returns a count of 0 unless a member has signed the call.
func (r *Replica) countCaller(signature url.Values) (count uint64, unread rejoin.Position) {
	r.witness.mu.Lock()
	defer r.witness.mu.Unlock()
	if member := signature.Get("member"); r.group.PeerURLs[member] != "" {
		count = r.witness.callers.Count(member, signature.Get("life"))
	}
	return count, r.witness.callers.Unread
}

// countLoggedCaller counts the call for which a leader has made an entry, if it is such an entry.
func (r *Replica) countLoggedCaller(entry *raftpb.Entry) {
	var request etcdserverpb.InternalRaftRequest
	if !bytes.Contains(entry.GetData(), []byte(neverWritten)) || proto.Unmarshal(entry.GetData(), &request) != nil {
		return
	}
	key := string(request.GetDeleteRange().GetKey())
	if query, named := strings.CutPrefix(key, neverWritten+"?"); named {
		signature, _ := url.ParseQuery(query) // keyFor has encoded it
		r.countCaller(signature)
	}
}

func (r *Replica) skipCallers(end rejoin.Position) {
	r.witness.mu.Lock()
	defer r.witness.mu.Unlock()
	r.witness.callers.Skip(end)
}

func positionOf(entry *raftpb.Entry) rejoin.Position {
	return rejoin.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
