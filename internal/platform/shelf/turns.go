package shelf

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tieline/internal/protocol/publish/archive"
)

// reading bounds the threads that a folder which hangs can hold, since a read cannot be interrupted.
var reading = make(chan struct{}, 64)

// spareTurns are for when files that hang have used up those. A path holds at most one of them, and a file is
// then read by a child process, so that the turn comes back even if that file hangs too.
var spareTurns = make(chan struct{}, 32)

// spareAfter keeps a mere crowd of readers from starting processes.
const spareAfter = 100 * time.Millisecond

// turnsOfAPath leaves turns for the other files if one hangs, however often it is tried.
const turnsOfAPath = 16

// busyPaths has those that are being read or waited for.
var busyPaths = struct {
	sync.Mutex
	byName map[string]*busyPath
}{byName: map[string]*busyPath{}}

type busyPath struct {
	turns, spare chan struct{}
	readers      int
}

// patiently gives up on a folder that hangs, as a network mount does when its server is gone.
func patiently[T any](path string, read func(fetch) (T, error)) (T, error) {
	var value, none T
	ctx, cancel := context.WithTimeout(context.Background(), readPatience)
	defer cancel()
	if giveBack, isSpare := takeTurn(ctx, path); giveBack != nil {
		done, readFile := make(chan error, 1), readHere
		if isSpare {
			readFile = func(path string) ([]byte, error) { return readInChild(ctx, path) }
		}
		go func() {
			defer giveBack()
			var err error
			value, err = read(readFile)
			done <- err
		}()
		select {
		case err := <-done:
			return value, err
		case <-ctx.Done():
		}
	}
	return none, fmt.Errorf("%s could not be read within %s: %w", path, readPatience, archive.ErrShelfHangs)
}

// takeTurn waits for a turn to read a path. It returns nil if the context ends, and otherwise what gives the turn back.
func takeTurn(ctx context.Context, path string) (giveBack func(), isSpare bool) {
	own := countReaders(path, +1)
	var held []chan struct{}
	giveBack = func() {
		for _, turns := range held {
			<-turns
		}
		countReaders(path, -1)
	}
	takeEither := func(ctx context.Context, one, other chan struct{}) (taken chan struct{}) {
		select {
		case one <- struct{}{}:
			taken = one
		case other <- struct{}{}:
			taken = other
		case <-ctx.Done():
			return nil
		}
		held = append(held, taken)
		return taken
	}
	taken := takeEither(ctx, own.turns, nil)
	if taken != nil {
		briefly, cancel := context.WithTimeout(ctx, spareAfter)
		defer cancel()
		if taken = takeEither(briefly, reading, nil); taken == nil {
			taken = takeEither(ctx, reading, own.spare)
		}
	}
	if taken == own.spare {
		taken = takeEither(ctx, reading, spareTurns)
	}
	if taken == nil {
		giveBack()
		return nil, false
	}
	return giveBack, taken == spareTurns
}

// countReaders returns the path's turns, and forgets a path that has no reader left.
func countReaders(path string, change int) *busyPath {
	busyPaths.Lock()
	defer busyPaths.Unlock()
	busy := busyPaths.byName[path]
	if busy == nil {
		busy = &busyPath{turns: make(chan struct{}, turnsOfAPath), spare: make(chan struct{}, 1)}
		busyPaths.byName[path] = busy
	}
	if busy.readers += change; busy.readers == 0 {
		delete(busyPaths.byName, path)
	}
	return busy
}
