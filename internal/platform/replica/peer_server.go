package replica

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// The peer port's own paths. All others are etcd's.
const (
	reportPath   = "/tieline/report"
	transferPath = "/tieline/transfer"
	overridePath = "/tieline/override"
	damagedPath  = "/tieline/damaged"
	stoppedPath  = "/tieline/stopped"
	trustPath    = "/tieline/trust"
	positionPath = "/tieline/position"
	takeOverPath = "/tieline/take-over"
	clockPath    = "/tieline/clock"
)

var errStarting = errors.New("starting")

// servePeers opens the peer port, which answers before etcd runs.
func (r *Replica) servePeers() error {
	listener, err := connlimit.Bind(r.node.Listen.Peer)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("POST "+reportPath, fallible(r.serveReport))
	mux.Handle("POST "+transferPath, fallible(r.serveTransfer))
	mux.Handle("POST "+overridePath, fallible(r.serveOverride))
	mux.Handle("POST "+trustPath, fallible(r.serveTrust))
	mux.Handle("POST "+positionPath, fallible(r.servePosition))
	mux.Handle("POST "+takeOverPath, fallible(r.serveTakeOver))
	mux.Handle("POST "+stoppedPath, fallible(r.serveStopped))
	mux.Handle("POST "+damagedPath, fallible(r.serveDamaged))
	mux.Handle("POST "+rafthttp.RaftSnapshotPrefix, fallible(r.serveSnapshot))
	mux.Handle("POST "+clockPath, fallible(r.serveClock))
	mux.Handle("POST "+questionPath, fallible(r.serveQuestion))
	mux.Handle("/", fallible(r.serveRaft))
	r.peerServer = &http.Server{
		Handler:           r.ofOurProtocol(mux),
		ReadHeaderTimeout: peerPatience,
		MaxHeaderBytes:    8 << 10,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(r.log.Handler(), slog.LevelDebug),
	}
	r.peerPort = r.node.Credentials.PeerListener(writeTimeouts{listener})
	go r.peerServer.Serve(r.peerPort)
	return nil
}

// writeTimeouts makes a write to a dead peer time out, which etcd's streams rely on.
type writeTimeouts struct{ net.Listener }

func (l writeTimeouts) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return writeTimeoutConn{conn}, err
}

type writeTimeoutConn struct{ net.Conn }

func (c writeTimeoutConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// ofOurProtocol turns away a member whose build cannot work with this one.
func (r *Replica) ofOurProtocol(next http.Handler) http.Handler {
	return identity.Middleware(fallible(func(w http.ResponseWriter, request *http.Request) error {
		err := release.Check(request, identity.FromContext(request.Context()).Name, r.node.Name)
		if err == nil {
			next.ServeHTTP(w, request)
		}
		return err
	}))
}

func fallible(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if err := serve(w, request); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

func (r *Replica) serveRaft(w http.ResponseWriter, request *http.Request) error {
	e := r.etcd.Load()
	if e == nil {
		return errStarting
	}
	e.raft.ServeHTTP(w, request)
	return nil
}

func (r *Replica) serveOverride(http.ResponseWriter, *http.Request) error {
	if r.etcd.Load() == nil {
		r.log.Warn("an operator has declared the silent members gone for good")
		r.override.Store(true)
	}
	return nil
}

func (r *Replica) serveReport(w http.ResponseWriter, request *http.Request) error {
	callers, unread := r.countCaller(request.URL.Query())
	if r.unopened.Load() || r.disownIfOverdue() || r.isUnreadable() {
		return json.NewEncoder(w).Encode(r.reportLost())
	}
	if held := r.held.Load(); held != nil {
		report := r.reportHeld(*held)
		report.Callers = callers
		return json.NewEncoder(w).Encode(report)
	}
	if r.retired.Load() {
		return json.NewEncoder(w).Encode(r.reportRetired())
	}
	e := r.etcd.Load()
	if e == nil {
		return errStarting
	}
	state, vouchesFor := rejoin.Voting, r.vouch(request)
	if e.leads() {
		ctx, cancel := context.WithTimeout(request.Context(), 2*electionTimeout)
		defer cancel()
		go e.cancelWhenDeposed(ctx, cancel, ctx.Err)
		if committed := e.commitNothing(ctx, keyFor(request)) == nil; e.leads() {
			if state = rejoin.Leading; !committed {
				return errors.New("leading without a majority")
			}
		}
	}
	log, err := r.readLiveLog()
	if err != nil {
		return err
	}
	report := r.report(state, log)
	report.VouchesFor, report.Vote = vouchesFor, r.group.NameOf(log.Vote())
	report.Callers, report.Unread = callers, unread
	return json.NewEncoder(w).Encode(report)
}

func (r *Replica) reportHeld(held disk.Image) rejoin.Report {
	if held.Database == "" || r.foreign != nil {
		return r.report(rejoin.Blank, disk.Log{})
	}
	return r.report(rejoin.Waiting, held.Log)
}

func (r *Replica) report(state rejoin.State, log disk.Log) rejoin.Report {
	report := rejoin.Report{
		Member: r.node.Name, Life: r.life, State: state, Generation: log.Generation, Term: log.Term, Last: log.Last(),
	}
	if state != rejoin.Blank && r.closed.Err() == nil { // A member that is stopping must not read its database any more.
		report.Identity, report.Landmarks = log.Identity(r.storedIdentity()), r.landmarks.Load()
	}
	return report
}

// snapshot returns a running member's log, and a database that it continues. The log is read first,
// since etcd may move its beginning on at any time. A database that is ahead of the log stands for it.
func (r *Replica) snapshot(e *etcd) (disk.Log, backend.Snapshot, error) {
	log, err := r.readLiveLog()
	if err != nil {
		return log, nil, err
	}
	defer disk.Survive(r.fail)() // A snapshot begins with a commit, which a damaged page can cut short with etcd's locks held.
	database := e.server.Backend()
	if applied, _ := schema.ReadConsistentIndex(database.ReadTx()); applied < log.Base.Index {
		return log, nil, errors.New("it is taking over its leader's database")
	}
	return log, database.Snapshot(), nil
}

func (r *Replica) serveTransfer(w http.ResponseWriter, request *http.Request) error {
	send := func(log disk.Log, database io.WriterTo) error {
		log.Label = request.FormValue("label")
		return disk.Send(w, log, database)
	}
	r.files.RLock()
	defer r.files.RUnlock()
	if e := r.etcd.Load(); e != nil && r.retired.Load() {
		return r.sendRetired(send, e)
	} else if e != nil {
		log, database, err := r.snapshot(e)
		if err != nil {
			return err
		}
		defer database.Close()
		err = send(log, database)
		if _, unreadable := errors.AsType[*fs.PathError](err); unreadable || errors.Is(err, io.EOF) {
			r.suspected.Store(true) // The caller cannot tell this from a broken connection.
		}
		return err
	}
	held := r.held.Load()
	if held == nil || held.Database == "" {
		return errors.New("no state to send")
	}
	return send(held.Log, disk.Timed(disk.File(held.Database), r.delays.begin))
}
