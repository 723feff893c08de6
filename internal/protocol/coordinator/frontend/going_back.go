package frontend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// backTo reads the version that a request goes back to. It is zero if the request names none.
func (d Frontend) backTo(ctx context.Context, request *pb.SubmitRunRequest, latest publish.Base) (publish.Base, error) {
	number := request.BackToVersion
	if number == 0 {
		return publish.Base{}, nil
	}
	if number > latest.Version.Number {
		return publish.Base{}, machine.InputErrorf("back_to_version: must be at most %d, the latest, not %d", latest.Version.Number, number)
	}
	base, err := d.Ledger.Continuable(ctx, number)
	switch joined := gridrules.Without(latest.Areas(), base.Areas()); {
	case err != nil:
		return base, err
	case publish.StartOf(base.Version.GetKey()) == nil:
		return base, machine.InputErrorf("back_to_version: version %d has no start time, so there is no horizon to go back to", number)
	case len(joined) > 0:
		return base, machine.InputErrorf("back_to_version: %q joined after version %d, which has no plan for them", joined, number)
	}
	return base, nil
}

// firstToReplan returns the version that opens earliest of those that lead from an earlier one to the latest, or nil. It has
// only its number, key and origin.
func (d Frontend) firstToReplan(ctx context.Context, earlier, version *pb.Version) (first *pb.Version, err error) {
	opens := func(v *pb.Version) int64 { return v.Key.StartUnixMs + int64(v.Origin.GetFromPeriod())*v.Key.PeriodMs }
	for version.GetNumber() > earlier.Number {
		before := cmp.Or(version.Repeats, version.Number-1)
		if key := version.Key; key != nil && publish.ByVote(version) {
			before = cmp.Or(key.BackToVersion, before)
			found := &pb.Version{Number: version.Number, Key: key, Origin: version.Origin}
			if before < earlier.Number { // What it has kept is of yet another version.
				found.Origin = nil
			}
			if first == nil || opens(found) <= opens(first) {
				first = found
			}
		}
		if version = nil; before > earlier.Number {
			if err := store.Read(ctx, d.Ledger.Store, store.One(publish.VersionKey(before), &version)); err != nil {
				return nil, err
			}
		}
	}
	return first, nil
}

// horizonTakenBack reports whether a publishing run merely took its horizon from a version, and the latest begins
// earlier. To commit on that horizon would be a roll that nobody has asked for, and would undo the correction.
func (d Frontend) horizonTakenBack(ctx context.Context, work *ledger.Work, latest publish.Base) (bool, error) {
	run := work.Run
	switch shift, _ := latest.Shift(publish.HorizonOf(work.Grid, run.Start)); {
	case shift <= 0 || run.Request.BackToVersion != 0:
		return false, nil
	case run.Slot == nil:
		return run.Request.Start == nil, nil
	case work.GridReadAfter == 0:
		return false, nil
	}
	// A slot always names a start. It is the slot's own roll unless the version that it last followed had it too.
	followed, err := d.Ledger.Schedule(ctx, work.GridReadAfter)
	if errors.Is(err, publish.ErrNotFound) { // A restore had only used numbers up.
		return false, nil
	}
	return proto.Equal(followed.GetStart(), run.Start), err
}

// warnOfUsedSlots says that going back leaves the timetable idle, if a wrong clock has used up its slots.
func (d Frontend) warnOfUsedSlots(ctx context.Context, run *pb.Run) error {
	read, err := d.Ledger.Timetable(ctx)
	if read.GetTimetable() != nil && ledger.RanAhead(read, run.Submitted.AsTime()) {
		gridrules.Warn(run, "the timetable's slots are used up until %s: set the timetable again", read.Followed.AsTime().Format(time.RFC3339))
	}
	return err
}
