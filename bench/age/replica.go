package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// order is what every replica is to do from now on.
type order struct {
	// The leader commits versions up to CommitThrough, with a pause after each.
	CommitThrough       uint64
	Pause               time.Duration
	TimeWrites, ReadAll bool
}

// status is what a replica says of itself.
type status struct {
	Ready, Whole                               bool
	Latest, Archived, Kept, Acknowledged, Read uint64
	StoreBytes                                 int64
	Waits                                      []time.Duration
}

// node is a replica of the coordinator with its real store, archive and ledger, but with no areas to negotiate with.
type node struct {
	*replica.Replica
	keeper             *shelf.Keeper
	kept               uint64
	order              atomic.Pointer[order]
	acknowledged, read atomic.Uint64
	waits              atomic.Pointer[[]time.Duration]
}

func serveReplica(path string) error {
	settings, err := config.Load(path)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	r, err := replica.Start(settings, logger)
	if err != nil {
		return err
	}
	defer r.Close()
	n := &node{Replica: r, keeper: shelf.NewKeeper(r, settings, logger), kept: settings.Archive.Kept()}
	n.order.Store(&order{})
	go func() {
		defer stop()
		for orders := json.NewDecoder(os.Stdin); ; {
			var next order
			if orders.Decode(&next) != nil {
				return
			}
			n.order.Store(&next)
		}
	}()
	var work sync.WaitGroup
	defer work.Wait()
	for _, task := range []func(context.Context){n.keeper.Watch, n.report, n.timeWrites, n.readVersions} {
		work.Go(func() { task(ctx) })
	}
	return r.Lead(ctx, func(ctx context.Context, term *replica.Term) error {
		go n.keeper.Keep(ctx, term)
		return n.commitVersions(ctx, term)
	})
}

func (n *node) report(ctx context.Context) {
	for machine.Sleep(ctx, 20*time.Millisecond) {
		s := status{Ready: n.Ready() == nil, Kept: n.kept, Acknowledged: n.acknowledged.Load(), Read: n.read.Load(), StoreBytes: n.Usage().UsedBytes}
		if s.Ready {
			s.Whole, s.Latest, s.Archived = n.keeper.Incomplete() == nil, n.OwnCount(publish.LatestKey), n.OwnCount(archive.ArchivedKey)
		}
		if waits := n.waits.Swap(nil); waits != nil {
			s.Waits = *waits
		}
		_ = json.NewEncoder(os.Stdout).Encode(s) // The orders end too.
		if s.Waits != nil {
			machine.Sleep(ctx, time.Second) // Until the parent has seen them.
		}
	}
}

// commitVersions stays a little ahead of the archive, as a service would whose runs take any time.
func (n *node) commitVersions(ctx context.Context, term *replica.Term) error {
	book, err := ledger.Ledger{Store: n.keeper.Behind(term)}.Identified(ctx)
	for pause := time.Duration(0); err == nil && machine.Sleep(ctx, pause); {
		o, latest := n.order.Load(), n.OwnCount(publish.LatestKey)
		if pause = 10 * time.Millisecond; latest >= o.CommitThrough || latest > n.OwnCount(archive.ArchivedKey)+2*n.kept+uint64(50_000 / *ties / *periods) {
			n.acknowledged.Store(latest)
			continue
		}
		var number uint64
		if number, err = commitNext(ctx, book); err == nil {
			n.acknowledged.Store(number)
			pause = o.Pause
		}
	}
	return err
}

func (n *node) timeWrites(ctx context.Context) {
	for waits := []time.Duration(nil); machine.Sleep(ctx, 20*time.Millisecond); {
		if began := time.Now(); n.order.Load().TimeWrites {
			if _, err := n.Write(ctx, store.Change{Put: []store.Entry{store.Counter("timed", uint64(len(waits))+1)}}); err != nil {
				log.Print("a timed write has failed: ", err)
			}
			waits = append(waits, time.Since(began))
		} else if waits != nil {
			n.waits.Store(new(waits))
			waits = nil
		}
	}
}

// readVersions reads at random among the faults, and at the end all in order. It ends the process at a wrong answer.
func (n *node) readVersions(ctx context.Context) {
	book := ledger.Ledger{Store: n.keeper.Behind(n)}
	for pause := time.Duration(0); machine.Sleep(ctx, pause); {
		pause = 200 * time.Millisecond
		latest, inOrder := n.OwnCount(publish.LatestKey), n.order.Load().ReadAll
		number := rand.Uint64N(max(latest, 1)) + 1
		if inOrder {
			number = n.read.Load() + 1
		}
		if number > latest {
			continue
		}
		switch err := checkVersion(ctx, book, number); {
		case err == nil && inOrder:
			n.read.Store(number)
			pause = 0
		case errors.Is(err, errWrong), errors.Is(err, publish.ErrNotFound), inOrder && err != nil && ctx.Err() == nil:
			log.Fatalf("LOST: version %d: %v", number, err)
		}
	}
}
