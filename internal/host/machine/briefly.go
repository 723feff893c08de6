package machine

import "time"

// Briefly lets an event wait for a calculation, but only for a tick. If it takes longer, it goes on
// beside the loop, and an effect must wait for it with `finish`. That is nil if it has ended.
func Briefly(calculate func()) (finish func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		calculate()
	}()
	select {
	case <-done:
		return nil
	case <-time.After(TickInterval):
		return func() { <-done }
	}
}
