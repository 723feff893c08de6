package disk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"
)

// bbolt trusts its file. On a damaged one it faults, panics in goroutines of its
// own, or follows a cycle of pages until memory runs out, and no process survives
// those. So a database is first read by a child: this same program, which the
// variables below divert before main.
const (
	checkVariable     = "TIELINED_CHECK_DATABASE"
	rebuildVariable   = "TIELINED_REBUILD_DATABASE_AS"
	checkerStackBytes = 16 << 20
	// cannotWriteStatus is the exit status of a checker that has found nothing wrong with what it read.
	cannotWriteStatus = 4
)

func init() {
	path := os.Getenv(checkVariable)
	if path == "" {
		return
	}
	debug.SetMaxStack(checkerStackBytes)
	go panicOverHeap(checkerHeapBytes(path))
	err := serveAsChecker(path, os.Getenv(rebuildVariable))
	if err == nil {
		os.Exit(0)
	}
	fmt.Fprintln(os.Stderr, err)
	switch {
	case errors.As(err, &otherRelease{}):
		os.Exit(otherReleaseStatus)
	case errors.As(err, &cannotWrite{}):
		os.Exit(cannotWriteStatus)
	}
	os.Exit(1)
}

func serveAsChecker(path, rebuilt string) error {
	if rebuilt != "" {
		return copyRecords(path, rebuilt)
	}
	applied, err := readDatabase(path)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(applied)
}

var (
	leastHeapBytes uint64 = 512 << 20
	// heapBytesForKeys is added to the limit as distinct keys are met. A cycle of pages brings no new ones.
	heapBytesForKeys atomic.Uint64
)

// allowForKey makes room for a key in a map, and for the garbage that the collector then lets gather.
func allowForKey(key []byte) { heapBytesForKeys.Add(4 * uint64(len(key)+64)) }

// checkerHeapBytes grows with the file, since the check of a sound one remembers each page.
func checkerHeapBytes(path string) uint64 {
	file, err := os.Stat(path)
	if err != nil {
		return leastHeapBytes
	}
	return leastHeapBytes + uint64(file.Size())/4
}

func panicOverHeap(limitBytes uint64) {
	var before, after runtime.MemStats
	for range time.Tick(10 * time.Millisecond) {
		if runtime.ReadMemStats(&before); before.HeapAlloc <= limitBytes+heapBytesForKeys.Load() {
			continue
		}
		// Garbage says nothing about the file, and how much gathers depends on the machine's load. A collection
		// spares whatever is allocated while it runs, so that does not count either.
		runtime.GC()
		if runtime.ReadMemStats(&after); after.HeapAlloc > limitBytes+heapBytesForKeys.Load()+after.TotalAlloc-before.TotalAlloc {
			panic("the pages never end")
		}
	}
}

// runChecker returns the output of a checker, or ErrUnusable if it has met damage.
func runChecker(path string, variables ...string) ([]byte, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	checker := exec.Command(program)
	checker.Env = append(append(os.Environ(), checkVariable+"="+path), variables...)
	// One that outlived a killed replica would go on writing beside its successor. The signal is tied to a thread.
	checker.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := checker.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		cause, _, _ := bytes.Cut(exit.Stderr, []byte("\n"))
		switch exit.ExitCode() {
		case otherReleaseStatus:
			return nil, fmt.Errorf("%w: %s", ErrOtherRelease, cause)
		case cannotWriteStatus:
			return nil, fmt.Errorf("copying the database: %s", cause)
		}
		return nil, fmt.Errorf("%w: its database is damaged: %s", ErrUnusable, cause)
	}
	if err != nil { // it was killed, or never started, which says nothing of the disk
		return nil, fmt.Errorf("checking the database: %w", err)
	}
	return output, nil
}
