// Package load keeps a cluster busy with runs and reads, and records every call.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// patience is how long a duty may take. It is the time that a replica has to rejoin.
const patience = 2 * time.Minute

// Load is all the clients of one cluster.
type Load struct {
	cluster   *testbed.Layout
	log       *record.Writer
	seed      uint64
	scenarios []string
	ties      []string
	periods   int
	// day is nil unless this is a day of operation.
	day        *record.Day
	guestbooks map[string]*guestbook
	pool, hold bool
	voters     []string
	// fullSize is nil unless the study is.
	fullSize *FullSize
	patience time.Duration

	ctx        context.Context
	cancel     context.CancelFunc
	readers    sync.WaitGroup
	dispatches sync.WaitGroup
	// Each run holds busy for reading, so that Quiet can wait for them all.
	busy sync.RWMutex
	// Each guest holds hosting for reading, until its certificate is revoked.
	hosting   sync.RWMutex
	finishing atomic.Bool
	keys      atomic.Uint64
	latest    atomic.Uint64
	priced    atomic.Bool
	restored  atomic.Bool
	listener  atomic.Pointer[func(record.Call)]

	mu       sync.Mutex
	owed     map[*record.Window]chan struct{}
	accepted map[record.Request]record.Run
}

// Options says which clients to have.
type Options struct {
	Seed uint64
	// Day, unless nil, makes it a day of operation.
	Day *record.Day
	// Pool makes most runs what-ifs.
	Pool bool
	// Hold makes most runs allow an area to be held.
	Hold bool
	// Voters are the areas that give standing votes.
	Voters []string
	// LateCopies adds to a day with events a dispatcher whose requests arrive again, long after their answers.
	LateCopies bool
	// FullSize, unless nil, has the clients that fit a study of that size.
	FullSize *FullSize
	// IntegerOnly is only recorded, for the checker.
	IntegerOnly string
	// Improving is how long a run may look for a cheaper agreement, beyond the usual few seconds.
	// Every duty is given that much more time.
	Improving time.Duration
}

// Start sets the clients to work on a cluster that has the study loaded.
func Start(ctx context.Context, cluster *testbed.Layout, study string, o Options, log *record.Writer) (*Load, error) {
	l := &Load{
		cluster: cluster, log: log, seed: o.Seed, day: o.Day, pool: o.Pool, guestbooks: map[string]*guestbook{},
		scenarios: []string{""}, hold: o.Hold, voters: o.Voters, fullSize: o.FullSize, patience: patience + o.Improving,
		owed: map[*record.Window]chan struct{}{}, accepted: map[record.Request]record.Run{},
	}
	if err := l.readStudy(study, o.IntegerOnly); err != nil {
		return nil, err
	}
	l.ctx, l.cancel = context.WithCancel(ctx)
	for _, node := range cluster.Replicas() {
		l.readers.Go(func() { l.keepReading(node, Random(l.seed, "reader of "+node.Name)) })
		l.readers.Go(func() { l.keepFollowing(node) })
	}
	clients := dispatchers
	if l.pool {
		clients = poolDispatchers()
	}
	if l.day != nil {
		// The timetable takes the place of the steady dispatcher, who would overtake every slot.
		clients = append(slices.Clone(dispatchers[1:]), crowd)
		if l.day.Events {
			clients = append(clients, eventDispatchers...)
		}
		if o.LateCopies {
			clients = append(slices.DeleteFunc(clients, func(d dispatcher) bool { return d.name == "tie outages" }), lateCopies)
		}
		l.beginDay()
	}
	if l.fullSize != nil {
		clients = l.beginFullSize()
	}
	for _, d := range clients {
		l.dispatches.Go(func() { l.keepDispatching(d, Random(l.seed, d.name)) })
	}
	return l, nil
}

func (l *Load) readStudy(study, integerOnly string) error {
	var grid struct {
		Periods int
		Ties    map[string]record.Tie
	}
	err := testbed.ReadJSON(filepath.Join(study, "grid.json"), &grid)
	scenarios, listing := os.ReadDir(filepath.Join(study, "scenarios"))
	for _, scenario := range scenarios {
		l.scenarios = append(l.scenarios, scenario.Name())
	}
	l.ties, l.periods = l.tiesThatTrip(grid.Ties), grid.Periods
	setup := record.Setup{
		Seed: l.seed, Ties: grid.Ties, Periods: l.periods, Groups: map[string]string{}, Workers: map[string]string{},
		Day: l.day, Pool: l.pool, Hold: l.hold, Voters: l.voters, IntegerOnly: integerOnly, FullSize: l.fullSize != nil,
	}
	for _, node := range l.cluster.Nodes {
		if node.IsWorker() {
			setup.Workers[node.Name] = node.Area
		} else {
			setup.Groups[node.Name] = node.Group()
		}
	}
	l.log.Add(record.Entry{Setup: &setup})
	return errors.Join(err, listing)
}

// Random gives each actor its own stream, so that its choices do not depend on the others' timing.
func Random(seed uint64, actor string) *rand.Rand {
	var key [32]byte
	for i, b := range fmt.Append(nil, seed, "/", actor) {
		key[i%len(key)] += b
	}
	return rand.New(rand.NewChaCha8(key))
}

// Pick chooses one at random.
func Pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// Between draws a time at random.
func Between(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// Sleep waits, unless the context ends first.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// working reports whether the clients should start anything new.
func (l *Load) working() bool { return l.ctx.Err() == nil && !l.finishing.Load() }

func (l *Load) rest(d time.Duration) {
	for rested := time.Now().Add(d); time.Now().Before(rested) && l.working(); {
		time.Sleep(min(retryPause, time.Until(rested)))
	}
}

// Latest is the highest version that any run is known to have committed.
func (l *Load) Latest() uint64 { return l.latest.Load() }

func (l *Load) notice(call record.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if listen := l.listener.Load(); listen != nil {
		(*listen)(call)
	}
	l.latest.Store(max(l.latest.Load(), call.Run.Version))
	if call.Run.PastPricing() {
		l.priced.Store(true)
	}
	if call.Run.ID != "" {
		l.accepted[call.Request] = call.Run
	}
	for window, done := range l.owed {
		if call.Fulfils(*window) {
			close(done)
			delete(l.owed, window)
		}
	}
}

// AwaitPricing waits until some run has been seen beyond the price stage.
func (l *Load) AwaitPricing() error {
	ctx, cancel := context.WithTimeout(l.ctx, l.patience)
	defer cancel()
	for !l.priced.Load() && ctx.Err() == nil {
		Sleep(ctx, 10*time.Millisecond)
	}
	return ctx.Err()
}

// AwaitCommit waits until a run submitted from now on has committed.
func (l *Load) AwaitCommit() error { return l.await(record.MustCommit, "") }

// AwaitServing waits until each of the replicas has done a duty of reading.
func (l *Load) AwaitServing(duty record.Duty, replicas ...*testbed.Node) error {
	errs := make([]error, len(replicas))
	var waits sync.WaitGroup
	for i, node := range replicas {
		waits.Go(func() { errs[i] = l.await(duty, node.Name) })
	}
	waits.Wait()
	return errors.Join(errs...)
}

func (l *Load) await(duty record.Duty, node string) error { return l.awaitAfter(func() {}, duty, node) }

// awaitAfter calls begin once the duty's window is open.
func (l *Load) awaitAfter(begin func(), duty record.Duty, node string) (err error) {
	patience := l.patience
	if l.fullSize != nil {
		patience = l.fullSize.patienceFor(duty)
	}
	if duty == record.MustCatchUp {
		patience = record.CatchUpTime
	}
	window := &record.Window{Span: record.Span{Start: record.Now()}, Duty: duty, Node: node}
	done := make(chan struct{})
	l.mu.Lock()
	l.owed[window] = done
	l.mu.Unlock()
	begin()
	select {
	case <-done:
	case <-time.After(patience):
		err = fmt.Errorf("%s did not %s within %s", cmp.Or(node, "the cluster"), duty, patience)
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.owed, window)
	window.End = record.Now()
	l.log.Add(record.Entry{Window: window})
	return err
}

// Quiet waits for the runs under way, and starts no others until resume is called.
func (l *Load) Quiet() (resume func()) {
	l.busy.Lock()
	return l.busy.Unlock
}

// Finish expects a healed cluster to work, lets the runs end, reads everything back, and stops.
func (l *Load) Finish() error {
	defer l.Stop()
	if err := l.AwaitServing(record.MustServeLatest, l.cluster.Replicas()...); err != nil {
		return err
	}
	if err := l.AwaitCommit(); err != nil {
		return err
	}
	l.finishing.Store(true)
	defer time.AfterFunc(2*l.patience, l.cancel).Stop()
	if l.dispatches.Wait(); l.day != nil {
		l.endDay()
	}
	l.readBack()
	l.readLogs()
	return l.ctx.Err()
}

// Stop abandons whatever the clients are doing.
func (l *Load) Stop() {
	l.cancel()
	l.dispatches.Wait()
	l.readers.Wait()
}
