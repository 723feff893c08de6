package hostile

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish"
)

// newPolledBorder gives the coordinator three replicas. The quickest always says that the epoch is `lie`.
func newPolledBorder(t *testing.T, lie uint64) *border {
	b := newBorder(t)
	b.north.Area.Poll = func(ctx context.Context, inquiry *pb.Inquiry, agrees func(*pb.Decisions) bool) error {
		agreed := 0
		for _, epoch := range []uint64{lie, b.epoch, b.epoch} {
			reply, err := b.inquire(ctx, inquiry)
			must(t, err)
			if reply.Epoch = epoch; agrees(reply) {
				agreed++
			}
			if agreed == 2 {
				return nil
			}
		}
		return errors.New("no majority")
	}
	b.wantCommit("the start")
	return b
}

func (b *border) leadIn(epoch uint64) {
	b.epoch = epoch
	b.lead()
	b.machine.Attend("north")
}

func (b *border) replaceGatewayLeader() {
	var err error
	b.north, err = gateway.NewLeader(b.t.Context(), b.north.Term)
	must(b.t, err)
}

func TestOneReplicasFalseEpochStopsNoRuns(t *testing.T) {
	for _, failover := range []bool{false, true} {
		b := newPolledBorder(t, 1000)
		b.north.Receive(agendaOf(1000, 1))
		if b.finishEffects(); failover {
			b.replaceGatewayLeader()
		}
		b.wantCommit("a false epoch")
	}
}

func TestAStreamOfFalseEpochsStopsNeitherRunsNorFailovers(t *testing.T) {
	for _, lie := range []uint64{0, 1 << 20} {
		b, epoch := newPolledBorder(t, lie), uint64(1000)
		lying := func(*pb.Instruction) { epoch++; b.north.Receive(agendaOf(epoch, 1)) }
		for range 2 {
			id := b.submit()
			if b.pass(20*time.Second, lying); b.outcome(id) != pb.Run_OUTCOME_COMMITTED {
				t.Errorf("in epoch %d a run ended as %v", b.epoch, b.outcome(id))
			}
			b.leadIn(b.epoch + 1)
		}
	}
}

func TestAnEpochThatAMajorityHasConfirmedOutlastsTheirOlderDisks(t *testing.T) {
	b := newPolledBorder(t, 0)
	b.leadIn(50)
	b.pass(2*time.Second, nil)
	b.replaceGatewayLeader()
	b.leadIn(40)
	if b.pass(time.Minute, nil); !errors.Is(b.north.Ahead(), publish.ErrAhead) {
		t.Error("the gateway follows a coordinator that has gone back")
	}
}
