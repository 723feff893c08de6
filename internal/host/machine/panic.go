package machine

import (
	"context"
	"fmt"
	"runtime/debug"
)

// Abandoned is what the simulator panics with to unwind an effect whose process has died. It is never caught.
type Abandoned struct{}

// Guarded returns an effect that survives a panic in the given one. Its result is then the event `failed`.
func Guarded(effect Effect, failed func(cause error)) Effect {
	return func(ctx context.Context) (then func()) {
		if cause := Catch(func() { then = effect(ctx) }); cause != nil {
			return func() { failed(cause) }
		}
		return then
	}
}

// Catch returns an error, with the stack, if the work panics.
func Catch(work func()) (err error) {
	defer func() {
		switch cause := recover(); cause.(type) {
		case nil:
		case Abandoned:
			panic(cause)
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	work()
	return nil
}
