package publish

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// ErrContradiction means that some area's recollection is false. With two areas at odds nobody can
// tell which, so a restored coordinator waits for the operators to settle it.
var ErrContradiction = errors.New("the areas' recollections contradict each other")

// Recollections has every area's reply to one Recall. No version commits without every member's plan, so
// each version that one area reports can be checked against all of those.
type Recollections map[string]*pb.Recollection

func (t Recollections) areas() []string { return slices.Sorted(maps.Keys(t)) }

// newest returns the highest version that any area has installed, and at least `after`.
func (t Recollections) newest(after uint64) (uint64, error) {
	newest := after
	for _, area := range t.areas() {
		memory := t[area]
		listed := nextVersions(after, memory.InstalledVersion)
		if uint64(len(memory.Installed)) != listed {
			return 0, fmt.Errorf("%w: %s claims version %d, but lists %d after %d",
				ErrContradiction, area, memory.InstalledVersion, len(memory.Installed), after)
		}
		for i, holding := range memory.Installed {
			if holding.GetVersion().GetNumber() != after+uint64(i)+1 {
				return 0, fmt.Errorf("%w: %s lists its versions out of order", ErrContradiction, area)
			}
		}
		newest = max(newest, memory.InstalledVersion)
	}
	return newest, nil
}

// version returns the version with a number that `newest` has covered. The versions before it are
// in the ledger, and `known` is the last of those that is not void. `members` are from membersAfter.
func (t Recollections) version(number uint64, known Base, members []string, id Identity) (Base, error) {
	areas := t.areas()
	first := slices.IndexFunc(areas, func(area string) bool { return installed(t[area], number) != nil })
	if first < 0 { // Only areas that have it unread know of it.
		if i := slices.IndexFunc(areas, func(area string) bool {
			return !t[area].Restored && !t[area].Leaving && slices.Contains(members, area) && !unread(t[area], number)
		}); i >= 0 {
			return Base{}, fmt.Errorf("%w: %s knows nothing of version %d", ErrContradiction, areas[i], number)
		}
		return void(number), nil
	}
	// An earlier restore may have given the version up. The areas that had lost it then have it as void, and the others keep their parts.
	gaveUp := func(area string) bool { return installed(t[area], number).GetVersion().GetVoid() }
	if i := slices.IndexFunc(areas, func(area string) bool { return installed(t[area], number) != nil && !gaveUp(area) }); i >= 0 {
		first = i
	}
	witness := areas[first]
	claim := heading(installed(t[witness], number).Version)
	var parts []*pb.Holding
	var holders, present, unaware []string
	unsure := 0            // areas that may have had a part, and cannot describe it
	lone := len(areas) > 1 // No other area has the version, or a plan for it.
	for _, area := range areas {
		part, agrees := corroborate(t[area], claim, known.Version)
		lone = lone && (area == witness || part == nil)
		member, absent := slices.Contains(members, area) && !t[area].Leaving, part.GetVersion().GetAbsent()
		switch {
		case !agrees && !member && installed(t[area], number) == nil: // Only a member must know of it.
			unaware = append(unaware, area)
			continue
		case !member && unread(t[area], number):
			continue
		case agrees && absent: // A member may have left and returned. A liar gains no more than by saying that it is leaving.
			continue
		case !agrees:
			return Base{}, fmt.Errorf("%w: %s and %s differ on version %d", ErrContradiction, witness, area, number)
		case part != nil:
			parts, holders = append(parts, part), append(holders, area)
		}
		if member || part != nil {
			present = append(present, area)
		}
		if part == nil || len(part.Ties) != len(part.Version.Flows) { // Ties are stored with the plan.
			unsure++
		}
	}
	// If the coordinator vouched for the version before, it did so for this one. Otherwise it may have been of an earlier
	// release, and only the first needs a second area, which may have forgotten it.
	vouches := id.committed(known.Version)
	unknownToAll := len(unaware) == len(areas)-1
	needsVoucher := byVote(claim) && lone && (vouches || unknownToAll && (len(members) == 0 || known.Version.Key == nil))
	vouched := id.committed(installed(t[witness], number).Version) && number == claim.Key.GetBaseVersion()+1
	if needsVoucher && !vouched {
		remedy := "If it is true, and another area has a new store, back that store up and restore it"
		if vouches {
			remedy = "If it is true, and dates from an upgrade or a roll-back, let the earlier release finish the restore"
		}
		return Base{}, fmt.Errorf("%w: only %s knows of version %d, and has no voucher for it. %s", ErrContradiction, witness, number, remedy)
	}
	if claim.Void {
		return void(number), nil
	}
	if repeats(claim, known.Version) { // It took no vote, so some areas may have no part of it.
		return repeat(known, number), nil
	}
	proof, provers, err := t.proof(number)
	if err != nil {
		return Base{}, err
	}
	if i := slices.IndexFunc(parts, func(part *pb.Holding) bool { return !opens(proof, part) }); i >= 0 {
		return Base{}, fmt.Errorf("%w: %s cannot prove to %s that version %d was committed, and by which run",
			ErrContradiction, strings.Join(provers, " and "), holders[i], number)
	}
	base, whole, err := assemble(claim, parts, present)
	if err == nil && !whole && !slices.ContainsFunc(areas, gaveUp) {
		if described, proven := t.withSecondHandTies(base, parts, proof.Origin, known, id); proven {
			base, whole = described, true
		}
	}
	switch {
	case err != nil:
		return Base{}, fmt.Errorf("%w: version %d: %w", ErrContradiction, number, err)
	case whole && slices.ContainsFunc(areas, gaveUp) && !vouched: // It may be invented.
		return Base{}, fmt.Errorf("%w: %s and %s differ on version %d", ErrContradiction, witness, areas[slices.IndexFunc(areas, gaveUp)], number)
	case whole && !byVote(claim) && lone && (vouches || len(unaware) > 0): // Neither a seal nor a voucher has been asked for.
		return Base{}, fmt.Errorf("%w: only %s knows of version %d, which does not repeat the last one", ErrContradiction, witness, number)
	case whole:
		base.Version.Secret, base.Version.Origin, base.Version.OriginSignature = proof.Secret, proof.Origin, proof.OriginSignature
		if base.Version.Voucher = t.voucher(id, base); needsVoucher && base.Version.Voucher == nil {
			return Base{}, fmt.Errorf("%w: %s describes other ties than version %d had", ErrContradiction, witness, number)
		}
		// Only a flow tells the number of periods, and the version may have no ties.
		base.Basis.Grid.Periods = cmp.Or(base.Basis.Grid.Periods, known.Basis.GetGrid().GetPeriods())
		return base, nil
	case unsure < 2 && len(unaware) > 0: // A void version stays void, so only a person may say that no earlier store will come back.
		return Base{}, fmt.Errorf("%w: the parts of version %d do not match its digest. %s may have had the rest in an earlier store. "+
			"Restore each such gateway from its newest backup, or, to give the version up, from a backup of its new store",
			ErrContradiction, number, strings.Join(unaware, " and "))
	case unsure < 2: // An area that was not asked may only be missing from an old trust file, and still have its part.
		return Base{}, fmt.Errorf("%w: the parts of version %d do not match its digest", ErrContradiction, number)
	}
	for i, area := range holders {
		if _, whole, _ := assemble(claim, slices.Delete(slices.Clone(parts), i, i+1), nil); whole {
			return Base{}, fmt.Errorf("%w: %s has flows that are no part of version %d", ErrContradiction, area, number)
		}
	}
	return void(number), nil // Both ends of a tie have lost their disks too.
}

// unread reports whether an area has only the number of a version.
func unread(memory *pb.Recollection, number uint64) bool {
	return slices.ContainsFunc(memory.Installed, func(h *pb.Holding) bool { return h.Version.Number == number && h.Version.Unread })
}

func installed(memory *pb.Recollection, number uint64) *pb.Holding {
	if i := slices.IndexFunc(memory.Installed, func(h *pb.Holding) bool { return h.Version.Number == number && !h.Version.Unread }); i >= 0 {
		return memory.Installed[i]
	}
	return nil
}

// heading is the part of a version that is the same in every area.
func heading(version *pb.Version) *pb.Version {
	return &pb.Version{Number: version.Number, Key: version.Key, Void: version.Void, Repeats: version.Repeats}
}

// corroborate reports whether an area's recollection is consistent with a version, and returns its part if
// it has one.
func corroborate(memory *pb.Recollection, claim, known *pb.Version) (part *pb.Holding, agrees bool) {
	if own := installed(memory, claim.Number); own != nil {
		if own.Version.Void && byVote(claim) { // It has no more to say than if it had been restored.
			return nil, true
		}
		return own, proto.Equal(heading(own.Version), claim)
	}
	voted, committed := memory.InstalledVersion+1 == claim.Number, byVote(claim)
	for _, plan := range memory.Prepared {
		if voted && committed && proto.Equal(plan.GetVersion().GetKey(), claim.Key) {
			return plan, true
		}
	}
	switch {
	case memory.Restored || unread(memory, claim.Number):
		return nil, true
	case committed: // A blank plan stands for a vote that the area may have forgotten: see reconcile.
		return nil, voted && slices.ContainsFunc(memory.Prepared, func(plan *pb.Holding) bool { return plan.Version == nil })
	case known.Number+1 == claim.Number: // An earlier recovery gave up a number that was in doubt.
		return nil, claim.Void && voted && len(memory.Prepared) > 0
	}
	// It went on past that number, which takes no vote: see passDoubt.
	return nil, (claim.Void || repeats(claim, known)) && claim.Number <= memory.InstalledVersion+3
}

func repeats(claim, known *pb.Version) bool {
	return claim.Repeats == known.Number && proto.Equal(claim.Key, known.Key)
}

// byVote tells a version that a run committed from one that a recovery made.
func byVote(claim *pb.Version) bool { return !claim.Void && claim.Key != nil && claim.Repeats == 0 }

// assemble joins the areas' parts of a version. The digest in its key proves the flows whole.
func assemble(claim *pb.Version, parts []*pb.Holding, areas []string) (base Base, whole bool, err error) {
	flows, ties := map[string]*pb.Flow{}, map[string]*pb.Tie{}
	for _, part := range parts {
		if err := errors.Join(merge(flows, part.Version.Flows, (*pb.Flow).GetTie), merge(ties, part.Ties, (*pb.Tie).GetName)); err != nil {
			return Base{}, false, err
		}
	}
	version, grid := heading(claim), &pb.Grid{Start: StartOf(claim.Key), PeriodMinutes: periodMinutes(claim.Key)}
	for _, name := range slices.Sorted(maps.Keys(flows)) {
		grid.Periods = uint32(len(flows[name].Mw))
		if version.Flows = append(version.Flows, flows[name]); ties[name] != nil {
			grid.Ties = append(grid.Ties, ties[name])
			areas = append(areas, ties[name].FromArea, ties[name].ToArea)
		}
	}
	grid.Areas = slices.Compact(slices.Sorted(slices.Values(areas)))
	proven := len(flows) == 0 // Only a repeat of version 0 has no key.
	if claim.Key != nil {
		proven = Digest(version.Flows) == claim.Key.Digest
	}
	return Base{Version: version, Basis: &records.Basis{Grid: grid}}, proven && len(grid.Ties) == len(flows), nil
}

// merge adds what one end says of its ties to what the others have said.
func merge[M proto.Message](byTie map[string]M, more []M, tieOf func(M) string) error {
	for _, next := range more {
		tie := tieOf(next)
		if first, said := byTie[tie]; said && !proto.Equal(first, next) {
			return fmt.Errorf("tie %.200q has two descriptions", tie)
		}
		byTie[tie] = next
	}
	return nil
}

// inDoubt reports whether the lost coordinator may have committed one version more than any area
// has installed: that is, whether every member may have prepared a plan for it.
func (t Recollections) inDoubt(newest uint64, members []string) bool {
	prepared := func(area string) bool {
		return t[area].GetInstalledVersion() == newest && len(t[area].GetPrepared()) > 0
	}
	return slices.ContainsFunc(t.areas(), prepared) &&
		!slices.ContainsFunc(members, func(area string) bool {
			return t[area] != nil && !prepared(area) && !t[area].Restored && !t[area].Leaving
		})
}
