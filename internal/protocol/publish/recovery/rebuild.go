package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// rebuild returns the version with a number that some area has reached. `known` is the last before it that is not void.
func (r *recovery) rebuild(ctx context.Context, number uint64, known publish.Base) (publish.Base, error) {
	claim, void, err := r.believed(number, known)
	if err != nil {
		return publish.Base{}, err
	}
	var base publish.Base
	var whole bool
	var wait error
	switch {
	case claim == nil:
		wait = r.whyUnproven(number, known)
	case !publish.ByVote(claim):
		base, whole, err = r.repeated(ctx, claim)
	case !follows(claim, known.Version):
		err = fmt.Errorf("%w: the areas' version %d does not follow its version %d", publish.ErrOtherHistory, number, number-1)
	default:
		if base, whole = r.assemble(claim, known); !whole {
			wait = r.whyIncomplete(base, known)
		}
	}
	if blind := r.areas.that(func(memory *pb.Recollection) bool {
		return memory.ArchiveUnreadable && installed(memory, number) == nil
	}); len(blind) > 0 {
		wait = fmt.Errorf("version %d may be in the archive of %s, which cannot be read. Mount it", number, strings.Join(blind, " or "))
	}
	switch {
	case err != nil || whole:
		return base, err
	case void != nil: // An earlier restore has given it up.
		return publish.Base{Version: void, Basis: &records.Basis{}}, r.keepRun(ctx, base)
	case wait == nil || number <= r.orders.GetGiveUpThrough():
		return r.void(number, known), r.keepRun(ctx, base)
	}
	return publish.Base{}, fmt.Errorf("%w: %w. Otherwise restore again with --give-up %d, which makes void each version up to that one that cannot be rebuilt",
		publish.ErrNeedsPerson, wait, max(number, r.newest(known).Number))
}

// follows checks the link between two versions that runs have committed. Two recoveries may each have signed the same repeat.
func follows(version, known *pb.Version) bool {
	return version.Certificate == nil || version.Number != known.Number+1 || !publish.ByVote(known) || proto.Equal(version.Certificate.Previous, publish.Link(known))
}

// repeated completes a repeat from the version that it names, unless that is void.
func (r *recovery) repeated(ctx context.Context, repeat *pb.Version) (_ publish.Base, whole bool, err error) {
	original, err := r.Base(ctx, repeat.Repeats)
	if err != nil || !proto.Equal(original.Version.Key, repeat.Key) {
		return publish.Base{}, false, err
	}
	repeat.Flows = original.Version.Flows
	return publish.Base{Version: repeat, Basis: original.Basis}, true, nil
}

// keepRun records the run of a version that is being given up, if it is known, so that its key does not publish again.
func (r *recovery) keepRun(ctx context.Context, lost publish.Base) (err error) {
	if lost.Version != nil {
		lost.Version.Flows = nil
		_, err = r.Store.Write(ctx, store.Change{If: []store.Condition{store.Absent(publish.RunPrefix + lost.Version.Key.Run)}, Put: ledger.RebuiltRun(r.Secret, lost)})
	}
	return err
}

// believed returns the version with a number that some area can prove, without its ties. Another area may have the number as void.
func (r *recovery) believed(number uint64, known publish.Base) (claim, void *pb.Version, err error) {
	var witness string
	for _, area := range r.areas.areas() {
		switch version := installed(r.areas[area], number); {
		case version == nil || claim != nil && proto.Equal(publish.Link(version), publish.Link(claim)) || !r.believes(version, known):
		case version.Void:
			void = publish.Proven(version)
		case claim == nil:
			claim, witness = publish.Proven(version), area
		case !proto.Equal(publish.Heading(version), publish.Heading(claim)):
			return nil, nil, fmt.Errorf("%w: %s and %s can each prove another version %d. Restore the gateway whose version was never in force",
				publish.ErrNeedsPerson, witness, area, number)
		}
	}
	if claim != nil && claim.Certificate == nil {
		claim.Origin, err = r.agreedOrigin(claim)
	}
	return claim, void, err
}

// believes reports whether a version that is later than `known` has the service's signature.
func (r *recovery) believes(version *pb.Version, known publish.Base) bool {
	if version.Certificate != nil && !publish.IsSigned(version) {
		return false
	}
	return r.isTrusted(version.Certificate, known) || r.takesOnWord(version, known)
}

// isTrusted reports whether a certificate names the ledger's own key, or that of its last version.
func (r *recovery) isTrusted(certificate *pb.Certificate, known publish.Base) bool {
	return certificate != nil && (slices.Equal(certificate.Signer, r.Secret.Signer()) || slices.Equal(certificate.Signer, known.Version.Certificate.GetSigner()))
}

// newest returns the last version that any area can prove, and at least `known`.
func (r *recovery) newest(known publish.Base) *pb.Version {
	newest := known.Version
	for _, memory := range r.areas {
		for _, version := range slices.Backward(shown(memory)) {
			if version.Number > newest.Number && !version.Void && r.believes(version, known) {
				newest = version
			}
		}
	}
	return newest
}

// assemble gives a version each tie that matches one of its hashes, whoever has it.
func (r *recovery) assemble(claim *pb.Version, known publish.Base) (_ publish.Base, whole bool) {
	certificate := claim.Certificate
	if certificate == nil {
		return r.assembleUncertified(claim, known)
	}
	found, candidates := map[string]publish.Piece{}, slices.Concat(r.areas.areas(), r.membersAfter(known))
	for _, memory := range r.areas {
		pieces, _ := publish.PiecesOf(part(memory, claim), certificate)
		for _, p := range pieces {
			found[p.Flow.Tie], candidates = p, append(candidates, p.Tie.GetFromArea(), p.Tie.GetToArea())
		}
	}
	var copied []string
	for _, p := range frozenPieces(claim, known) {
		if _, proven := found[p.Flow.Tie]; !proven && len(found) < len(certificate.TieHashes) {
			found[p.Flow.Tie], copied = p, append(copied, p.Flow.Tie)
		}
	}
	areas, _ := publish.AreasIn(certificate, candidates)
	base := withPieces(claim, found, areas, certificate.Periods)
	base.Basis.Scenario, base.Basis.CopiedTies = certificate.Scenario, copied
	r.addSealed(base)
	return base, len(found) == len(certificate.TieHashes)
}

// frozenPieces copies the ties of a version's absent areas from the version before, since neither end need have heard of
// them. The signed key proves their flows. Their salts are lost, and so are the open periods' prices at an end that was present.
// A closed tie may have been removed since, so those come last.
func frozenPieces(version *pb.Version, before publish.Base) (pieces []publish.Piece) {
	shift, absent := frozen.ShiftBetween(before.Version.Key, version.Key), version.Key.Absent
	for _, flow := range publish.FrozenFlows(before.Version.Flows, shift) {
		tie := publish.TieNamed(before.Basis.GetGrid().GetTies(), flow.Tie)
		if before.Version.Number+1 != version.Number || tie == nil || !publish.IsHeld(tie, absent) {
			continue
		}
		if flow = proto.CloneOf(flow); flow.Prices != nil {
			kept, prices := min(int(version.Origin.GetFromPeriod()), len(flow.Mw)), flow.Prices
			for area, end := range map[string]*[]float64{tie.FromArea: &prices.FromPerMwh, tie.ToArea: &prices.ToPerMwh} {
				if !slices.Contains(absent, area) || publish.Reopens(before.Version, shift, kept) {
					*end = publish.KeptPast(publish.KeptPast(*end, kept), len(flow.Mw))
				}
			}
			clear(prices.Agreed[min(kept, len(prices.Agreed)):])
		}
		at := 0
		if frozen.IsClosed(tie) {
			at = len(pieces)
		}
		if shift > 0 { // Its limits in the new periods are not known.
			tie = publish.Fixed(tie, flow.Mw)
		}
		pieces = slices.Insert(pieces, at, publish.Piece{Tie: tie, Flow: flow, Salt: &pb.Token{}})
	}
	return pieces
}

func withPieces(version *pb.Version, pieces map[string]publish.Piece, areas []string, periods uint32) publish.Base {
	grid := &pb.Grid{Start: publish.StartOf(version.Key), PeriodMinutes: publish.PeriodMinutes(version.Key), Periods: periods, Areas: areas}
	for _, name := range slices.Sorted(maps.Keys(pieces)) {
		p := pieces[name]
		if version.Flows, grid.Ties = append(version.Flows, p.Flow), append(grid.Ties, p.Tie); p.Salt != nil {
			version.Salts = append(version.Salts, p.Salt)
		}
	}
	return publish.Base{Version: version, Basis: &records.Basis{Grid: grid}}
}

// whyIncomplete says whom to wait for when some ties of a version are missing, or returns nil if there is nobody. A new
// store, or a trust file without the area, does not show that its earlier disks are gone. Its operator's restore does,
// and a later certificate shows that it has left the grid.
func (r *recovery) whyIncomplete(base publish.Base, known publish.Base) error {
	number, newest := base.Version.Number, r.newest(known)
	later := newest.Number > number && newest.Certificate != nil
	staying, strangers := publish.AreasIn(newest.Certificate, slices.Concat(r.areas.areas(), r.membersAfter(known), base.Areas()))
	var awaited []string
	_, lacking := publish.AreasIn(base.Version.Certificate, base.Areas())
	if lacking > 0 && (!later || strangers > 0) {
		awaited = append(awaited, "an area that has joined since the backup")
	}
	for _, area := range base.Areas() {
		memory := r.areas[area]
		if _, sound := publish.PiecesOf(part(memory, base.Version), base.Version.Certificate); sound {
			continue
		}
		lacking++
		forgot := publish.WentWithout(base.Version, area) || memory.GetRestored() || mayHaveVoted(memory) || memory.GetInstalledVersion() >= number && part(memory, base.Version) == nil
		if left := later && !slices.Contains(staying, area); !forgot && !left {
			awaited = append(awaited, area)
		}
	}
	switch {
	case len(awaited) > 0:
		return fmt.Errorf("some ties of version %d are missing, and an earlier store of %s may have them. Admit each of these areas, "+
			"and bring back its disks or its newest backup", number, strings.Join(awaited, " or "))
	case lacking < 2: // A tie has two ends.
		return fmt.Errorf("some ties of version %d are missing, although they cannot have lost both their ends. "+
			"An area has not been admitted, or has given a false account", number)
	}
	return nil
}

// whyUnproven is whyIncomplete for a number of which no area can prove anything. They may have it unread.
func (r *recovery) whyUnproven(number uint64, known publish.Base) error {
	claimants := r.areas.that(func(memory *pb.Recollection) bool { return installed(memory, number) != nil })
	if len(claimants) == 0 {
		if r.newest(known).Number > number {
			return nil
		}
		claimants = r.areas.that(func(memory *pb.Recollection) bool { return memory.InstalledVersion >= number })
	}
	return fmt.Errorf("this backup cannot verify the version %d of %s. If that is false, restore that gateway or expel the area. "+
		"If it is what was published, restore again with --believe %s", number, strings.Join(claimants, " and "), cmp.Or(claimants...))
}

// addSealed completes a rebuilt version from the first true seal that an area has.
func (r *recovery) addSealed(base publish.Base) {
	for _, area := range r.areas.areas() {
		sealed := installed(r.areas[area], base.Version.Number).GetSealed()
		if content := r.Secret.Unseal(base.Version, sealed); content != nil {
			base.Version.Sealed, base.Basis.ShadowPrices = sealed, content.Figures.GetShadowPrices()
			base.Basis.Grid.Limits, base.Basis.LimitsLost, base.Basis.Carried = content.Limits, content.Partial, content.Carried
			return
		}
	}
}
