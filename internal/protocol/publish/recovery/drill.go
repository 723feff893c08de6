package recovery

import (
	"fmt"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// A drill on a copy of the service has its identity and its key, so a signature does not show that a version was ever in
// force. Only the areas can. But they say the same of a true version if they have all gone back to older disks, and
// the backup then has its last copy. So a person must decide.

// checkWitnessed fails if a version needed areas that have no trace of it, and no area that has kept its disks has any.
// `source` says where it comes from.
func (r *recovery) checkWitnessed(base publish.Base, source string) error {
	if !r.areas.neverSaw(base) {
		return nil
	}
	return r.unlessVouchedFor(base, source)
}

// checkLatestWitnessed is checkWitnessed for the backup's last version. If that is a repeat which an area
// has acknowledged, it too must be known to one. Otherwise a drill's void numbers could hide true versions.
func (r *recovery) checkLatestWitnessed(base publish.Base, unheard uint64) error {
	number := base.Version.Number
	mayHaveHeard := func(area string) bool { return !intact(r.areas[area]) || r.areas[area].InstalledVersion >= number }
	if base.Version.Repeats != 0 && unheard != number && !slices.ContainsFunc(base.Areas(), mayHaveHeard) && !r.areas.anyHas(number) {
		return r.unlessVouchedFor(base, "The backup")
	}
	return r.checkWitnessed(base, "The backup")
}

func (r *recovery) unlessVouchedFor(base publish.Base, source string) error {
	if r.orders.GetAhead() {
		return nil
	}
	return fmt.Errorf("%w: no area has its version %d, although some that it needed have kept their disks. %s may be a drill's: if so, restore again without it. "+
		"If that version was published, and the areas have gone back since, restore again with --ahead", publish.ErrOtherHistory, base.Version.Number, source)
}

func (t Recollections) neverSaw(base publish.Base) bool {
	version, members := base.Version, base.Areas()
	saw := func(memory *pb.Recollection) bool {
		return !memory.Restored && (memory.InstalledVersion >= version.Number || publish.ByVote(version) && part(memory, version) != nil)
	}
	if len(t.that(saw)) > 0 {
		return false
	}
	if publish.ByVote(version) {
		return slices.ContainsFunc(members, func(area string) bool { return t.denies(area, version) })
	}
	// A repeat takes no vote, but the version that it repeats did.
	original := &pb.Version{Number: version.Key.GetBaseVersion() + 1, Key: version.Key}
	return version.Repeats != 0 && t.neverSaw(publish.Base{Version: original, Basis: base.Basis})
}
