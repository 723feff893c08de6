package machine_test

import (
	"context"
	"strings"
	"testing"

	"tieline/internal/host/machine"
)

func TestAPanicEndsTheLoopAndNotTheProcess(t *testing.T) {
	for where, tick := range map[string]func(*machine.Loop){
		"an event":           func(*machine.Loop) { panic("a bug") },
		"an effect":          func(l *machine.Loop) { l.Go(func(context.Context) func() { panic("a bug") }) },
		"an effect's result": func(l *machine.Loop) { l.Go(func(context.Context) func() { return func() { panic("a bug") } }) },
	} {
		loop := machine.NewLoop(t.Context())
		loop.Run(func() { tick(loop) })
		if err := loop.Err(); !strings.Contains(err.Error(), "a bug") {
			t.Errorf("after a panic in %s the loop ended with %v", where, err)
		}
	}
}
