package replica_test

import (
	"context"
	"errors"
	"net"
	"testing"
)

func TestACallThatHasEndedDoesNotWaitForSilentClocks(t *testing.T) {
	g := startGroup(t, 3)
	g.stop(g.members[1:]...)
	for _, m := range g.members[1:] {
		silent, err := net.Listen("tcp", m.Listen.Peer)
		must(t, err)
		defer silent.Close()
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.members[0].Clocks().Now(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
