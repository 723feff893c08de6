package archive

import (
	"sync"
	"time"
)

// reading bounds the threads that a folder which hangs can hold, since a read cannot be interrupted.
var reading = make(chan struct{}, 64)

// spareTurns are for when a few files that hang have used up those. A path holds at most one of them.
var spareTurns = make(chan struct{}, 64)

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

// takeTurn waits for a turn to read a path. It returns nil at the timeout, and otherwise what gives the turn back.
func takeTurn(path string, timeout <-chan time.Time) (giveBack func()) {
	own := countReaders(path, +1)
	var held []chan struct{}
	giveBack = func() {
		for _, turns := range held {
			<-turns
		}
		countReaders(path, -1)
	}
	takeEither := func(one, other chan struct{}) (taken chan struct{}) {
		select {
		case one <- struct{}{}:
			taken = one
		case other <- struct{}{}:
			taken = other
		case <-timeout:
			return nil
		}
		held = append(held, taken)
		return taken
	}
	taken := takeEither(own.turns, nil)
	if taken != nil {
		taken = takeEither(reading, own.spare)
	}
	if taken == own.spare {
		taken = takeEither(reading, spareTurns)
	}
	if taken == nil {
		giveBack()
		return nil
	}
	return giveBack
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
