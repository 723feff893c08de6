package replica

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"

	"tieline/internal/platform/replica/rejoin"
)

// witness is this replica's memory of the others' orderly stops and lives: see rejoin.Stop and rejoin.Mark.
type witness struct {
	mu      sync.Mutex
	stops   rejoin.Witness
	callers rejoin.Callers
}

// signed adds to a path of the peer port the name and the life of this replica. A life lasts from one start
// to the next stop.
func (r *Replica) signed(path string) string {
	return path + "?" + url.Values{"member": {r.node.Name}, "life": {r.life}}.Encode()
}

func (r *Replica) serveStopped(_ http.ResponseWriter, request *http.Request) error {
	member := request.FormValue("member")
	if r.etcd.Load() == nil || r.group.PeerURLs[member] == "" {
		return errors.New("cannot be a witness")
	}
	r.witness.mu.Lock()
	defer r.witness.mu.Unlock()
	r.witness.stops.Note(member, request.FormValue("life"))
	return nil
}

func (r *Replica) vouch(request *http.Request) string {
	r.witness.mu.Lock()
	defer r.witness.mu.Unlock()
	return r.witness.stops.Vouch(request.FormValue("member"), request.FormValue("life"))
}

// recordStop follows etcd's stop. Without the record, the next start is like one after a crash.
func (r *Replica) recordStop(e *etcd) {
	if err := r.endMark(); err != nil { // Two later lives could otherwise rejoin, one by the mark and one by the record.
		r.log.Warn("the stop is not recorded", "cause", err)
		return
	}
	noted := r.announceStop()
	log, err := r.dir.ReadLog()
	leader, vote := r.group.NameOf(e.server.Lead()), r.group.NameOf(log.Vote())
	witnesses := rejoin.ChooseWitnesses(noted, cmp.Or(leader, vote), len(r.group.PeerURLs))
	if len(witnesses) == 0 {
		return
	}
	if err == nil {
		err = r.dir.RecordStop(rejoin.Stop{
			Life: r.life, Generation: log.Generation, Term: log.Term, Last: log.Last(), Leader: leader, Vote: vote, Witnesses: witnesses,
		})
	}
	r.log.Info("stopped in order", "witnesses", witnesses, "error", err)
}

// announceStop returns the members that have noted the stop.
func (r *Replica) announceStop() (noted []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*electionTimeout)
	defer cancel()
	for member, err := range r.peers.tellEach(ctx, r.Others(), r.signed(stoppedPath)) {
		if err == nil {
			noted = append(noted, member)
		}
	}
	return noted
}
