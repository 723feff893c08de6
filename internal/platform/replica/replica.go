// Package replica makes a process one member of a replicated group, on an
// embedded etcd. It adds what etcd leaves to its users: epochs that fence a
// deposed leader, a safe return from a lost or old disk, and upkeep.
//
// # Damage
//
// A replica that reads a damaged record stops answering, restarts within its process, and copies its group's state.
// Damage that the background scan finds is less urgent: the replica reports it, hands over, and repairs itself once the
// group has a majority without it. Damage does not spread, because a replica rewrites and inspects each database that
// it takes over, and its own at every start.
//
// # A disk that hangs
//
// A replica counts itself as down after 4 s, if it has waited five times as long as another that is fit to lead. So a
// group of one, or one on a single slow disk, only reports the wait. A disk counts as bad once one step of a read for a
// rejoining takes 30 s, or opening the database takes 30 s and as much again for every 256 MiB. The next start allows
// twice that time.
//
// A page fault on such a disk can stop the whole process. So a replica locks the first 512 MiB of its database in memory,
// as far as its limit allows, until a quarter of the machine's or the control group's memory is locked.
package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/probe"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
	"tieline/internal/protocol/placement"
)

// Replica is a running member of a group. It is a store.Store.
type Replica struct {
	node       *config.Node
	group      disk.Group
	log        *slog.Logger
	life       string
	peers      peers
	clockPeers peers
	askedPeers peers // for questions, over connections that stay open
	peerServer *http.Server
	peerPort   net.Listener
	settings   settings
	candidacy  candidacy
	answers    sync.Map // by question: see Answer
	cardPace   sync.Map // a *rate.Limiter for each partner: see FollowCard

	dir       *disk.Dir // set before held
	inspected time.Time
	// held is the state on disk until etcd starts, and nil until it has been inspected.
	held atomic.Pointer[disk.Image]
	// files keeps the held database from changing while another member copies it.
	files        sync.RWMutex
	etcd         atomic.Pointer[etcd]
	override     atomic.Bool
	witness      witness
	marker       marker
	identity     atomic.Pointer[[]byte] // see storedIdentity
	landmarks    atomic.Pointer[rejoin.Landmarks]
	foreign      error // what checkOwnDisk said, which is set before held
	usage        atomic.Pointer[store.Usage]
	damage       atomic.Pointer[error]
	suspected    atomic.Bool  // another member has had trouble with a copy of the database
	unopened     atomic.Bool  // the data directory cannot be opened, through a fault of the disk
	opening      atomic.Int32 // see watchOpening
	retired      atomic.Bool  // see retire
	delays       delays
	abandoned    atomic.Int64 // the calls that have been given up, and still wait for the disk
	loggedBytes  atomic.Int64 // of all the entries that this life has written to its log
	adoptedTrust atomic.Int64 // the revision of the stored trust file that a read last took up
	calls        sync.RWMutex // keeps etcd from stopping under a read or write

	waitingFor atomic.Pointer[error]
	caughtUp   chan struct{}
	closed     context.Context
	close      context.CancelFunc
	done       chan struct{}
}

type settings struct {
	quotaBytes      int64
	upkeepInterval  time.Duration
	lostAfter       time.Duration // see isUnreadable
	openedWithin    time.Duration // see watchOpening
	slackBytes      int64         // the free space in a database that is worth a defragmentation
	snapshotEntries uint64        // how many entries etcd applies before it moves the beginning of its log on
	backlogBytes    int           // see backlog.go
	abort           func(cause error)
	failedBefore    bool
	wallClock       func() time.Time
}

// Option changes how a Replica runs.
type Option func(*settings)

// Start binds the peer address and returns. The replica joins its group in the
// background, for as long as that takes; Ready tells how far it has come.
func Start(node *config.Node, log *slog.Logger, options ...Option) (*Replica, error) {
	r := &Replica{
		node:       node,
		group:      groupOf(node),
		log:        log,
		life:       rand.Text(),
		peers:      newPeers(node),
		clockPeers: newClockPeers(node),
		askedPeers: peers{group: groupOf(node), route: newRoute(node, 0)},
		caughtUp:   make(chan struct{}),
		done:       make(chan struct{}),
		witness:    witness{stops: rejoin.Witness{}},
		settings: settings{
			quotaBytes:      node.Store.QuotaBytes(),
			upkeepInterval:  10 * time.Second,
			lostAfter:       30 * time.Second,
			openedWithin:    30 * time.Second,
			slackBytes:      64 << 20,
			snapshotEntries: 512,
			backlogBytes:    48 << 20,
			wallClock:       time.Now,
			abort:           func(cause error) { panic(cause) },
		},
	}
	r.candidacy.peers = probe.NewLinks[placement.Position](r.Standing(func(p placement.Position) placement.Distance { return p.Majority }))
	for _, option := range options {
		option(&r.settings)
	}
	r.waitingFor.Store(new(errors.New("checking the disk")))
	r.RequireToLead(r.checkUndamaged)
	r.askPeersForTrust()
	r.closed, r.close = context.WithCancel(context.Background()) // before any call can ask for it
	if err := r.servePeers(); err != nil {
		r.close()
		return nil, fmt.Errorf("listen.peer: %w", err)
	}
	go r.run(r.closed)
	return r, nil
}

func (r *Replica) run(ctx context.Context) {
	defer close(r.done)
	var background sync.WaitGroup
	defer background.Wait()
	defer func() {
		if cause := recover(); cause != nil { // It would otherwise wait for the others, in silence and for ever.
			defer r.close()
			r.fail(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	background.Go(func() { r.keepTrust(ctx) })
	background.Go(func() { r.keepPlacement(ctx) })
	background.Go(func() { r.watchForHangs(ctx) })
	background.Go(func() { r.outrunCycles(ctx) })
	e := r.join(ctx)
	if e == nil {
		return
	}
	background.Go(disk.SweepMarks)
	background.Go(func() { r.watchDatabase(ctx, e) })
	background.Go(func() { r.answerSuspicions(ctx, e) })
	background.Go(func() { r.keepRepaired(ctx, e) })
	_ = r.wait(errors.New("catching up, which needs a majority of the group"))
	select {
	case <-e.server.ReadyNotify(): // a write of its own has been committed, and applied here
		_ = r.node.Offer(r.readOwnCopy(ctx, trustKey)) // before it answers. keepTrust reports a failure.
		for _, partner := range r.node.Credentials.Trust().Partners {
			r.node.OfferCard(r.readOwnCopy(ctx, cardKey(partner.Area)))
		}
		r.log.Info("caught up with the group")
		r.measure(ctx, e)
		close(r.caughtUp)
		r.keepUp(ctx, e)
	case <-e.server.StopNotify():
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		r.fail(errors.New("etcd stopped"))
	}
}

// wait records and returns why the replica is not ready, and logs each new reason.
func (r *Replica) wait(reason error, details ...any) error {
	if previous := r.waitingFor.Swap(&reason); (*previous).Error() != reason.Error() {
		r.log.With("reason", reason).Info("waiting to join the group", details...)
	}
	return reason
}

// Ready returns nil once the replica has caught up with its group, and until
// then a store.ErrUnavailable that says what it is waiting for. So it does again while it counts
// itself as down because its disk hangs.
func (r *Replica) Ready() error {
	if r.closed.Err() != nil {
		return fmt.Errorf("%w: %s is stopping", store.ErrUnavailable, r.node.Name)
	}
	if err := r.outpaced(); err != nil {
		return r.errWaiting(err)
	}
	if isClosed(r.caughtUp) {
		return nil
	}
	return r.errWaiting(cmp.Or(r.Hung(), *r.waitingFor.Load()))
}

func (r *Replica) errWaiting(reason error) error {
	return fmt.Errorf("%w: %s is waiting: %v", store.ErrUnavailable, r.node.Name, reason)
}

// awaitEtcd returns etcd once it has caught up, or nil if ctx ends first.
func (r *Replica) awaitEtcd(ctx context.Context) *etcd {
	select {
	case <-r.caughtUp:
		return r.etcd.Load()
	case <-ctx.Done():
		return nil
	}
}

// Close stops the replica. A leader first hands over to another member.
func (r *Replica) Close() {
	othersCanGoOn := len(r.reachedPeers()) > len(r.group.PeerURLs)/2 // while the probes still run
	r.close()
	<-r.done
	r.calls.Lock()
	defer r.calls.Unlock()
	e := r.etcd.Load()
	if e != nil {
		// Otherwise a handover's election would be for nothing, and a stop in the middle of it would leave the
		// successor with an entry that this replica cannot account for.
		if !othersCanGoOn {
			e.server.HardStop()
		}
		e.stop()
	}
	_ = r.peerServer.Close()
	_ = r.peerPort.Close() // The server knows of it only once its goroutine has run.
	r.clockPeers.route.transport.CloseIdleConnections()
	r.askedPeers.route.transport.CloseIdleConnections()
	if e != nil {
		r.recordStop(e)
	}
	if r.dir != nil {
		_ = r.dir.Close()
	}
}

// within returns a context that ends with either of two.
func within(ctx, bound context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(bound, cancel)
	return ctx, func() { stop(); cancel() }
}
