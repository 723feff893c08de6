package gateway

import (
	"context"
	"fmt"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// An area ignores every epoch below the highest that it has acted on, so a false one would shut it out.
const (
	// epochKey has the highest of the coordinator's epochs that the area has acted on.
	epochKey = "coordinator-epoch"
	// longestEpochJump is more terms than a coordinator has in weeks of failing over without a pause.
	longestEpochJump = 1 << 24
	// A longer jump is true only after a restore. It is believed once that leader has had the field to itself for so long.
	farEpochAgendas, farEpochHeardFor = 100, 30 * time.Second
)

// farEpoch is an epoch beyond longestEpochJump, whose agendas have been heard with no other leader's in between.
type farEpoch struct {
	epoch   uint64
	since   time.Time
	agendas int
}

// believes reports whether an instruction's epoch may be followed.
func (l *Leader) believes(instruction *pb.Instruction) bool {
	if l.audit.deceived && instruction.Epoch > l.audit.confirmed {
		l.audit.heardHigher = true
		return false
	}
	if max(instruction.Epoch, l.epoch)-l.epoch <= longestEpochJump {
		l.far = farEpoch{}
		return true
	}
	if instruction.Epoch != l.far.epoch {
		l.far = farEpoch{epoch: instruction.Epoch, since: l.Host.Now()}
	}
	if instruction.GetAgenda() != nil {
		l.far.agendas++
	}
	l.noteFault("its epoch is too far ahead to be believed yet")
	return l.far.agendas >= farEpochAgendas && l.Host.Now().Sub(l.far.since) >= farEpochHeardFor
}

// ForgetEpoch is the operator's way back from a false epoch. The epoch is named, so that a repeat or
// a late copy of the call changes nothing.
func ForgetEpoch(ctx context.Context, s store.Store, epoch uint64) error {
	var stored uint64
	if err := store.Read(ctx, s, store.Count(epochKey, &stored)); err != nil || stored < epoch {
		return err
	}
	if stored != epoch || epoch == 0 {
		return machine.InputErrorf("epoch: the area has seen epoch %d, not %d", stored, epoch)
	}
	change := store.Change{If: []store.Condition{store.CounterAt(epochKey, epoch)}, Delete: []store.Span{store.Key(epochKey), store.Key(trueEpochKey)}}
	_, err := audit.Write(ctx, s, change, audit.Note{Subject: pb.AuditEntry_SUBJECT_TRUST, Text: fmt.Sprintf("forgot the coordinator's epoch %d", epoch)})
	return err
}

// watchEpoch starts afresh once the operator has had the epoch forgotten that keeps the coordinator out.
func (l *Leader) watchEpoch() {
	epoch := l.epoch
	if l.lostEpoch == nil || epoch != l.storedEpoch {
		return
	}
	l.rereading.Start(l.Host, time.Second, func(ctx context.Context) func() {
		var stored uint64
		err := store.Read(ctx, l.Area.Store, store.Count(epochKey, &stored))
		return func() {
			if err != nil || stored >= epoch || l.epoch != epoch {
				return
			}
			l.Log.Warn("forgot the coordinator's epoch, as the operator asked", "epoch", epoch)
			l.fallBackTo(stored)
		}
	})
}

// fallBackTo follows a write that has lowered the stored epoch. The true leader repeats its orders.
func (l *Leader) fallBackTo(epoch uint64) {
	l.epoch, l.storedEpoch, l.audit.confirmed = epoch, epoch, min(l.audit.confirmed, epoch)
	l.agenda, l.lostEpoch, l.lostVersion = nil, nil, nil
	l.endRuns(func(*run) bool { return true })
}
