package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/host/machine"
	"tieline/internal/platform/identity"
)

// Raft tells a successor to campaign only once it has the whole log, and by the stream that carries the log.
// If packets are being lost, that stream is seconds behind. So a leader whose transfer is slow repeats the
// instruction by a call of its own. That is safe because any member may campaign at any time: one that lacks
// a committed entry loses, and no read relies on a lease.

// transferPatience is far longer than a transfer takes over a sound link.
const transferPatience = heartbeat

// askToTakeOver has a member campaign at once, unless it has seen a later term of raft than this one.
func (p peers) askToTakeOver(ctx context.Context, member string, leaderID, raftTerm uint64) error {
	return p.ask(ctx, member, fmt.Sprintf("%s?leader=%d&term=%d", takeOverPath, leaderID, raftTerm), nil)
}

// serveTakeOver campaigns. If that fails, another follower's log is longer, and so the leader's own request
// is passed on to those. The group has no leader meanwhile.
func (r *Replica) serveTakeOver(_ http.ResponseWriter, request *http.Request) error {
	leaderID, badLeader := strconv.ParseUint(request.FormValue("leader"), 10, 64)
	raftTerm, badTerm := strconv.ParseUint(request.FormValue("term"), 10, 64)
	if err := errors.Join(badLeader, badTerm, r.Unfit()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.closed, electionTimeout) // The caller hangs up once it is deposed.
	defer cancel()
	server := r.etcd.Load().server
	err := server.Process(ctx, &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: &leaderID, To: new(uint64(server.MemberID())), Term: &raftTerm,
	})
	if err != nil || callerName(request) != r.group.NameOf(leaderID) {
		return err
	}
	for _, member := range r.Others() {
		if member != callerName(request) && machine.Sleep(ctx, transferPatience) && r.LeaderName() == "" {
			if r.peers.askToTakeOver(ctx, member, leaderID, raftTerm+1) == nil {
				raftTerm++
			}
		}
	}
	return nil
}

func callerName(request *http.Request) string { return identity.FromContext(request.Context()).Name }
