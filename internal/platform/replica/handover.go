package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tieline/internal/host/machine"
	"tieline/internal/platform/probe"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
	"tieline/internal/protocol/placement"
)

var handovers = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tieline_handovers_total", Help: "Times that this replica handed over, because it was unfit or another was better placed.",
})

// candidacy is what decides whether this replica should lead its group.
type candidacy struct {
	peers     *probe.Links[placement.Position]
	stirredAt atomic.Pointer[time.Time]
	troubled  atomic.Bool // it leads, and may have to hand over

	mu         sync.Mutex
	conditions []func() error
	locate     func(*placement.Position)
	succession placement.Succession
}

// RequireToLead adds a condition on leading. While check returns an error, which says why, the
// replica is unfit: it ends its term and begins no other, hands raft's leadership to a member that
// is fit, and is not handed it. It still votes. The check is made often, and must not block.
func (r *Replica) RequireToLead(check func() error) {
	r.candidacy.mu.Lock()
	defer r.candidacy.mu.Unlock()
	r.candidacy.conditions = append(r.candidacy.conditions, check)
}

// Unfit returns why the replica must not lead, or nil if it may.
func (r *Replica) Unfit() error {
	r.candidacy.mu.Lock()
	conditions := r.candidacy.conditions
	r.candidacy.mu.Unlock()
	for _, check := range conditions {
		if err := check(); err != nil {
			return err
		}
	}
	return r.Ready()
}

// LocateBy has a function fill in the replica's distances from those whom its leader serves.
func (r *Replica) LocateBy(locate func(*placement.Position)) {
	r.candidacy.mu.Lock()
	defer r.candidacy.mu.Unlock()
	r.candidacy.locate = locate
}

// Position returns how well the replica is placed to lead.
func (r *Replica) Position() (own placement.Position) {
	if err := r.Unfit(); err != nil {
		own.Unfit = err.Error()
	}
	own.Majority, own.DiskDelay = placement.ToMajority(r.peerDistances()), r.delays.longest()
	r.candidacy.mu.Lock()
	locate := r.candidacy.locate
	own.Handicap = r.candidacy.succession.Handicap()
	r.candidacy.mu.Unlock()
	if locate != nil {
		locate(&own)
	}
	return own
}

// Others returns the names of the group's other members.
func (r *Replica) Others() []string { return r.peers.others() }

// Peer returns how far another member is, and the position that it last gave.
func (r *Replica) Peer(name string) probe.Result[placement.Position] {
	return r.candidacy.peers.Result(name)
}

// reachedPeers returns the positions of the other members that answer their probes.
func (r *Replica) reachedPeers() map[string]placement.Position {
	reached := map[string]placement.Position{}
	for _, name := range r.Others() {
		if peer := r.Peer(name); !peer.Distance.IsCut() {
			reached[name] = peer.Answer
		}
	}
	return reached
}

// LeaderName returns the member that this one believes to lead, or "" if it knows of none. One whose
// disk hangs may not hear of an election, and so knows of none.
func (r *Replica) LeaderName() string {
	if e := r.etcd.Load(); e != nil && r.outpaced() == nil {
		return r.group.NameOf(e.server.Lead())
	}
	return ""
}

// Standing returns a function that says what depends on a link behind one distance of a position.
func (r *Replica) Standing(distance func(placement.Position) placement.Distance) func(link string) placement.Standing {
	return func(link string) placement.Standing {
		leader, stirredAt := r.LeaderName(), r.candidacy.stirredAt.Load()
		s := placement.Standing{Leads: leader == r.node.Name, ToLeader: link == leader, Leaders: distance(r.Peer(leader).Answer)}
		s.Idle = stirredAt == nil || time.Since(*stirredAt) >= placement.IdleAfter
		if r.group.PeerURLs[link] != "" && s.Leads && !s.Idle && !r.candidacy.troubled.Load() {
			s.Spare = placement.IsSparePeer(r.peerDistances(), slices.Index(r.Others(), link))
		}
		return s
	}
}

func (r *Replica) peerDistances() (distances []placement.Distance) {
	for _, name := range r.Others() {
		distances = append(distances, r.Peer(name).Distance)
	}
	return distances
}

// LeaderUnfit returns an error if the member that holds raft's leadership says that it must not lead.
func (r *Replica) LeaderUnfit() error {
	leader := r.LeaderName()
	why := r.Peer(leader).Answer.Unfit
	if leader == r.node.Name {
		why = r.Position().Unfit
	}
	if why == "" {
		return nil
	}
	return fmt.Errorf("%s is unfit to lead, and no replica has taken over: %s", leader, why)
}

// probeAnswer also keeps the caller's mark up with the restarts of the others.
type probeAnswer struct {
	placement.Position
	Sighting rejoin.Sighting `json:"sighting"`
}

func (r *Replica) servePosition(w http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	if query.Get("troubled") == "true" {
		r.candidacy.stirredAt.Store(new(time.Now()))
	}
	count, _ := r.countCaller(query)
	return json.NewEncoder(w).Encode(probeAnswer{r.Position(), rejoin.Sighting{Life: r.life, Count: count}})
}

// keepPlacement probes the other members, and hands over to one that should lead, until ctx ends.
func (r *Replica) keepPlacement(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	// Its connections stay open, so that a probe takes one round trip.
	lasting := peers{group: r.group, route: newRoute(r.node, 0)}
	defer lasting.route.transport.CloseIdleConnections()
	for _, name := range lasting.others() {
		probing.Go(func() {
			r.candidacy.peers.Keep(ctx, name, func(ctx context.Context) (placement.Position, error) {
				var answer probeAnswer
				err := lasting.ask(ctx, name, fmt.Sprint(r.signed(positionPath), "&troubled=", r.candidacy.troubled.Load()), &answer)
				if err == nil {
					r.see(name, answer.Sighting)
				}
				return answer.Position, err
			})
		})
	}
	for e := r.awaitEtcd(ctx); e != nil && machine.AwaitBeat(ctx, heartbeat); {
		own, others := r.Position(), r.reachedPeers()
		r.candidacy.troubled.Store(e.leads() && own.IsTroubled())
		r.candidacy.mu.Lock()
		successor := r.candidacy.succession.Successor(time.Now(), own, others)
		r.candidacy.mu.Unlock()
		// While the log hangs no heartbeat leaves, so the others elect a leader. A transfer would reach them too late.
		_, silent := r.delays.waiting(disk.WritingLog)
		// A replica that has just begun to stop is unfit, but it is for Close to say whether it hands over.
		if successor != "" && e.leads() && silent < electionTimeout && ctx.Err() == nil {
			r.log.Warn("handing over", "successor", successor, "position", own, "successor_position", others[successor])
			r.handOver(ctx, e, lasting, successor, own)
		}
	}
}

// handOver uses raft's transfer of leadership (Ongaro's dissertation, section 3.10). The group takes
// no writes until that has succeeded, or has been given up after one election timeout.
func (r *Replica) handOver(ctx context.Context, e *etcd, lasting peers, successor string, own placement.Position) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout+heartbeat)
	defer cancel()
	ownID, raftTerm := uint64(e.server.MemberID()), e.server.Term()
	defer time.AfterFunc(transferPatience, func() {
		_ = lasting.askToTakeOver(ctx, successor, ownID, raftTerm) // The transfer's error tells the outcome.
	}).Stop()
	err := fmt.Errorf("%s is no member", successor)
	for _, member := range e.server.Cluster().Members() {
		if r.group.NameOf(uint64(member.ID)) == successor {
			err = e.server.MoveLeader(ctx, ownID, uint64(member.ID))
		}
	}
	r.candidacy.mu.Lock()
	defer r.candidacy.mu.Unlock()
	if e.leads() {
		r.log.Warn("handing over failed", "successor", successor, "cause", err)
		r.candidacy.succession.Failed(successor)
	} else {
		handovers.Inc()
		r.candidacy.succession.HandedOver(time.Now(), own)
	}
}
