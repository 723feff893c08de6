package hostile

import (
	"errors"
	"testing"
	"time"

	"tieline/internal/protocol/publish"
)

func TestOneReplicasFalseEpochStopsNoRuns(t *testing.T) {
	b := newBorder(t)
	b.wantCommit("the start")
	b.north.Receive(agendaOf(1000, 1))
	if b.pass(time.Minute, nil); errors.Is(b.north.Ahead(), publish.ErrAhead) {
		t.Skip("known issue KS4: a gateway believes an epoch that no majority has confirmed")
	}
	b.wantCommit("a false epoch")
	t.Error("known issue KS4 is gone: the gateway follows the true leader")
}
