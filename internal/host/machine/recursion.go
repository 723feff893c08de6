package machine

import (
	"bytes"
	"regexp"
	"runtime"
)

// Go says how deep a goroutine's stack is only in its trace, which leaves out all but a hundred frames.
var thousandsOfFrames = regexp.MustCompile(`(?m)^\.\.\.\d{4,} frames elided\.\.\.$`)

// traceBytes is several times the usual size of a goroutine's trace.
const traceBytes = 8 << 10

func ownGoroutine() string {
	var heading [32]byte
	return goroutineOf(heading[:runtime.Stack(heading[:], false)])
}

// goroutineOf reads a heading such as "goroutine 7 [running]:".
func goroutineOf(trace []byte) string {
	name, _, _ := bytes.Cut(trace, []byte(" ["))
	return string(name)
}

// traces stops the whole process while it looks, so it is only for memory that may have run away.
func traces() [][]byte {
	for size := runtime.NumGoroutine() * traceBytes; ; size *= 2 {
		all := make([]byte, size)
		if n := runtime.Stack(all, true); n < size {
			return bytes.Split(all[:n], []byte("\n\n"))
		}
	}
}

func recursingGoroutines() map[string]bool {
	found := map[string]bool{}
	for _, trace := range traces() {
		if thousandsOfFrames.Match(trace) {
			found[goroutineOf(trace)] = true
		}
	}
	return found
}
