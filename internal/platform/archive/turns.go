package archive

import (
	"sync"
	"time"
)

// reading bounds the threads that a folder which hangs can hold, since a read cannot be interrupted.
var reading = make(chan struct{}, 64)

// turnsOfAPath leaves turns for the other files if one hangs, however often it is tried.
const turnsOfAPath = 16

// busyPaths has those that are being read or waited for.
var busyPaths = struct {
	sync.Mutex
	byName map[string]*busyPath
}{byName: map[string]*busyPath{}}

type busyPath struct {
	turns   chan struct{}
	readers int
}

// takeTurn waits for a turn to read a path. It returns nil at the timeout, and otherwise what gives the turn back.
func takeTurn(path string, timeout <-chan time.Time) (giveBack func()) {
	own := countReaders(path, +1)
	select {
	case own <- struct{}{}:
		select {
		case reading <- struct{}{}:
			return func() {
				<-reading
				<-own
				countReaders(path, -1)
			}
		case <-timeout:
			<-own
		}
	case <-timeout:
	}
	countReaders(path, -1)
	return nil
}

// countReaders returns the path's turns, and forgets a path that has no reader left.
func countReaders(path string, change int) chan struct{} {
	busyPaths.Lock()
	defer busyPaths.Unlock()
	busy := busyPaths.byName[path]
	if busy == nil {
		busy = &busyPath{turns: make(chan struct{}, turnsOfAPath)}
		busyPaths.byName[path] = busy
	}
	if busy.readers += change; busy.readers == 0 {
		delete(busyPaths.byName, path)
	}
	return busy.turns
}
