package gateway

import (
	"cmp"
	"fmt"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// deposedWithin is more than a leader takes to learn that it has been replaced.
const deposedWithin = 5 * time.Second

// Ahead returns a publish.ErrAhead if the coordinator has forgotten an epoch or a version. No run can
// commit until it has been restored.
func (l *Leader) Ahead() error { return cmp.Or(l.lostVersion, l.lostEpoch) }

// rejectOldEpoch takes an instruction of a lower epoch. If no other leader is heard for long, it tells this
// one that the area is ahead. That does no harm if it has been replaced: it can record nothing.
func (l *Leader) rejectOldEpoch(instruction *pb.Instruction) {
	now := l.Host.Now()
	if l.oldEpochSince.IsZero() {
		l.oldEpochSince = now
	}
	if instruction.GetAgenda() == nil || now.Sub(l.oldEpochSince) < deposedWithin {
		return
	}
	if l.lostEpoch == nil {
		l.lostEpoch = fmt.Errorf("%w: it has seen epoch %d, and the coordinator is in %d (if the first is false, run `tieline forget-epoch %[2]d`)",
			publish.ErrAhead, l.epoch, instruction.Epoch)
		l.Log.Error("cannot take part in any run", "error", l.lostEpoch)
	}
	l.sayAhead(instruction)
}

// checkOldAgenda takes an agenda that is not the epoch's latest. It may be late, or come from a new
// coordinator that has reached the same epoch. Only the ledger can tell.
func (l *Leader) checkOldAgenda(instruction *pb.Instruction) {
	if l.lostVersion != nil {
		l.sayAhead(instruction)
	} else if instruction.GetAgenda().GetLatestVersion() < l.agenda.GetAgenda().GetLatestVersion() {
		l.following.Hasten()
		l.follow(instruction)
	}
}

func (l *Leader) sayAhead(agenda *pb.Instruction) {
	l.Send(&pb.Report{Epoch: agenda.Epoch, Sequence: agenda.Sequence, Body: &pb.Report_Receipt{Receipt: &pb.Receipt{Ahead: true}}})
}

// foundVersion notes that the coordinator has the version that it seemed to have lost.
func (l *Leader) foundVersion() {
	l.lostVersion = nil
	l.Log.Info("the coordinator has this area's latest version after all")
}

// noteLostVersion holds until the coordinator shows the version, or for one epoch. A coordinator that
// has been restored begins a later one.
func (l *Leader) noteLostVersion(epoch uint64, err error) {
	if epoch == l.epoch && l.lostVersion == nil {
		l.lostVersion = err
		l.Log.Error("cannot take part in any run", "error", err)
	}
}
