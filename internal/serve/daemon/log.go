package daemon

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	logPatience = 250 * time.Millisecond
	linesQueued = 4096
)

// Unblocked returns a writer for a log that may be on a disk that hangs. Everything logs, so that would otherwise
// stop a leader's work and its hand-over alike. A line is written before Write returns, unless the log is behind.
// It is then queued, or dropped if thousands are.
func Unblocked(log io.Writer) io.Writer {
	u := &unblocked{lines: make(chan logLine, linesQueued)}
	go func() {
		for line := range u.lines {
			_, _ = log.Write(line.text) // There is nowhere to report a failure.
			close(line.written)
			if len(u.lines) == 0 {
				u.behind.Store(false)
			}
		}
	}()
	return u
}

type unblocked struct {
	lines  chan logLine
	behind atomic.Bool
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func (u *unblocked) Write(text []byte) (int, error) {
	line, behind := logLine{bytes.Clone(text), make(chan struct{})}, u.behind.Load()
	select {
	case u.lines <- line:
	default:
		return len(text), nil
	}
	if !behind {
		select {
		case <-line.written:
		case <-time.After(logPatience):
			u.behind.Store(true)
		}
	}
	return len(text), nil
}
