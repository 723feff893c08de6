package machine

import (
	"bytes"
	"regexp"
	"runtime"
)

// Go says how deep a goroutine's stack is only in its trace, which leaves out all but a hundred frames.
var thousandsOfFrames = regexp.MustCompile(`(?m)^\.\.\.\d{4,} frames elided\.\.\.$`)

// mostTraceBytes is enough for the traces of over ten thousand goroutines.
const mostTraceBytes = 64 << 20

func ownGoroutine() string {
	var heading [32]byte
	return goroutineOf(heading[:runtime.Stack(heading[:], false)])
}

// goroutineOf reads a heading such as "goroutine 7 [running]:".
func goroutineOf(trace []byte) string {
	name, _, _ := bytes.Cut(trace, []byte(" ["))
	return string(name)
}

// traceBuffer is made when it is first needed, and then kept, since memory is short by then.
type traceBuffer []byte

// recursingGoroutines stops the whole process while it looks, so it is only for stacks that have run away.
func (b *traceBuffer) recursingGoroutines() map[string]bool {
	if *b == nil {
		*b = make([]byte, mostTraceBytes)
	}
	traces, found := *b, map[string]bool{}
	for trace := range bytes.SplitSeq(traces[:runtime.Stack(traces, true)], []byte("\n\n")) {
		if thousandsOfFrames.Match(trace) {
			found[goroutineOf(trace)] = true
		}
	}
	return found
}
