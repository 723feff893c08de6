package coordinator

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// A slot that is met leaves the rest of its time to other runs. One that is not keeps its workers until the next takes them.
// So while the slots cannot be met, they go behind the runs by hand. See journal/one-partys-trouble.md.
const (
	// unmetAfter late slots in a row show that they cannot be met. One alone may just have been hard.
	unmetAfter = 2
	// Of so many further slots the last keeps its place, since only that can show that they can be met again.
	slotsPerTrial = 4
)

// countLateSlots notes a run's outcome. A slot that waited for an area which was down says nothing of the next.
func (l *Leader) countLateSlots(r *run, outcome *pb.Run) {
	wasAwaited := func(area string) bool { return l.isDown(area) && !slices.Contains(r.held, area) }
	switch {
	case r.Slot == nil:
	case outcome.Refusal == pb.Run_REFUSAL_DEADLINE && !slices.ContainsFunc(r.grid.GetAreas(), wasAwaited):
		l.lateSlots++
	default:
		l.lateSlots = 0
	}
}

// cannotBeMet reports whether a run is a slot's, and is expected to be late like those before it.
func (l *Leader) cannotBeMet(r *run) bool {
	return r.Slot != nil && l.lateSlots >= unmetAfter && (l.lateSlots-unmetAfter+1)%slotsPerTrial != 0
}

// leavesItsSlot reports whether such a run has another to give way to.
func (l *Leader) leavesItsSlot(r *run) bool {
	return l.cannotBeMet(r) && slices.ContainsFunc(l.runs, func(other *run) bool {
		return other.Slot == nil && !isWhatIf(other) && l.isHopeful(other)
	})
}
