package machine

import (
	"context"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A replica mostly passes small messages from one goroutine to the next. With a spare processor, Go wakes a thread
// for each such step, which costs several times what the step does. See journal/the-daemons-cost.md.
const (
	// busyShare of one processor calls for more. It is low, since a saturated machine may not give a whole one.
	busyShare = 0.3
	// busyLasts bridges the pause between two clearings of a large run.
	busyLasts = 10 * time.Second
	loadBeat  = 2 * TickInterval
)

// FitThreadsToLoad has the process run on one processor at a time unless it is busy, until the context ends.
// It then has no more than its work can use, since the garbage collector would wake any others too.
func FitThreadsToLoad(ctx context.Context, mostProcessors int) {
	all := min(runtime.GOMAXPROCS(1), mostProcessors)
	var busyAt time.Time
	for before := processorTime(); AwaitBeat(ctx, loadBeat); {
		now := processorTime()
		if float64(now-before) >= busyShare*float64(loadBeat) {
			busyAt = time.Now()
			runtime.GOMAXPROCS(all)
		} else if time.Since(busyAt) >= busyLasts {
			runtime.GOMAXPROCS(1)
		}
		before = now
	}
}

// timerSlack is how late the kernel may end a sleep. Go's monitor thread sleeps for 20 µs at a time whenever any
// goroutine runs, which was a quarter of an idle replica's time. Nothing here is timed so finely.
const timerSlack = time.Millisecond

// SlackenTimers starts the program again with more slack, unless it has that or cannot get it. A thread takes its
// slack from its parent, and Go starts the monitor before any of our code.
func SlackenTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	isSlack := func() bool {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // A failure gives 0.
		return time.Duration(slack) >= timerSlack
	}
	if isSlack() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil || !isSlack() {
		return
	}
	if program, err := os.Executable(); err == nil {
		_ = unix.Exec(program, os.Args, os.Environ()) // The process works as it is, too.
	}
}
