package recovery

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// A backup from before protocol 5 may be followed by versions that have no certificate. If it is older than the
// service's secret, it cannot check those that have one either. Nothing here but a person's word applies to any other backup.

// takesOnWord reports whether a version that no trusted key has signed is believed all the same.
func (r *recovery) takesOnWord(version *pb.Version, known publish.Base) bool {
	if version.Certificate == nil && known.Version.Certificate != nil || !hasValidTimes(version.Origin) {
		return false
	}
	opens := version.Certificate != nil && publish.DigestOf(version.Certificate) == version.Key.GetDigest() // Then a vote shows that it committed.
	witnesses := r.areas.that(func(memory *pb.Recollection) bool {
		own := installed(memory, version.Number)
		return own != nil && proto.Equal(publish.Link(own), publish.Link(version)) || own == nil && opens && part(memory, version) != nil
	})
	if slices.Contains(witnesses, r.orders.GetBelievedArea()) {
		return true
	}
	if r.Service != "" || slices.Equal(known.Version.Certificate.GetSigner(), r.Secret.Signer()) {
		return false
	}
	members := r.membersAfter(known)
	denied := publish.ByVote(version) && slices.ContainsFunc(members, func(area string) bool { return r.areas.denies(area, version) })
	signedByNext := r.areas.that(func(memory *pb.Recollection) bool {
		next := installed(memory, version.Number+1)
		return r.isTrusted(next.GetCertificate(), known) && proto.Equal(next.Certificate.Previous, publish.Link(version)) && publish.IsSigned(next)
	})
	return len(signedByNext) > 0 || !denied && (len(witnesses) > 1 || slices.Equal(witnesses, members))
}

// agreedOrigin returns the origin of a version without a certificate. An area may lack it, after an earlier restore.
func (r *recovery) agreedOrigin(claim *pb.Version) (origin *pb.Origin, err error) {
	var witness string
	for _, area := range r.areas.areas() {
		switch own := installed(r.areas[area], claim.Number); {
		case own.GetOrigin() == nil || !proto.Equal(publish.Heading(own), publish.Heading(claim)) || !hasValidTimes(own.Origin):
		case origin == nil:
			origin, witness = own.Origin, area
		case !proto.Equal(origin, own.Origin):
			return nil, fmt.Errorf("%w: %s and %s differ on the run of version %d. Restore the gateway at fault, or expel its area",
				publish.ErrNeedsPerson, witness, area, claim.Number)
		}
	}
	return origin, nil
}

// assembleUncertified is assemble for such a version. The digest in its key proves its flows. An area that has lost its plan
// may lack a tie's description, which is then that of the version before.
func (r *recovery) assembleUncertified(claim *pb.Version, known publish.Base) (_ publish.Base, whole bool) {
	found, sound := map[string]publish.Piece{}, true
	var areas []string
	for _, area := range r.areas.areas() {
		holding := part(r.areas[area], claim)
		if holding == nil || holding.Version.Absent {
			continue
		}
		areas = append(areas, area)
		for _, flow := range holding.Version.Flows {
			first, tie := found[flow.Tie], publish.TieNamed(slices.Concat(holding.Ties, holding.Version.Ties), flow.Tie)
			sound = sound && (first.Flow == nil || proto.Equal(first.Flow, flow)) && (first.Tie == nil || tie == nil || proto.Equal(first.Tie, tie))
			found[flow.Tie] = publish.Piece{Tie: cmp.Or(first.Tie, tie), Flow: flow}
		}
	}
	periods := known.Basis.GetGrid().GetPeriods() // Only a flow tells it, and the version may have no ties.
	for name, p := range maps.Clone(found) {
		if p.Tie = cmp.Or(p.Tie, publish.TieNamed(known.Basis.GetGrid().GetTies(), name)); p.Tie == nil {
			delete(found, name)
			continue
		}
		found[name], periods, areas = p, uint32(len(p.Flow.Mw)), append(areas, p.Tie.FromArea, p.Tie.ToArea)
	}
	base := withPieces(claim, found, nil, periods)
	whole = sound && plainDigest(claim.Flows) == claim.Key.Digest
	for _, area := range r.membersAfter(known) { // A member without ties may have been restored, and one that was not asked may have the rest.
		if memory := r.areas[area]; !whole && memory == nil || memory != nil && part(memory, claim) == nil && (!whole || !memory.Leaving) {
			areas = append(areas, area)
		}
	}
	base.Basis.Grid.Areas = slices.Compact(slices.Sorted(slices.Values(areas)))
	return base, whole
}

// plainDigest is what a PlanKey had before there were certificates. An area could test a guess of the other flows against it.
func plainDigest(flows []*pb.Flow) uint64 {
	var encoded []byte
	for _, flow := range slices.SortedFunc(slices.Values(flows), func(a, b *pb.Flow) int { return strings.Compare(a.Tie, b.Tie) }) {
		encoded = append(append(encoded, flow.Tie...), 0)
		for _, mw := range flow.Mw {
			encoded = binary.BigEndian.AppendUint64(encoded, math.Float64bits(mw))
		}
	}
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:])
}

func hasValidTimes(origin *pb.Origin) bool {
	times := []int64{origin.GetSubmittedUnixMs(), origin.GetDeadlineUnixMs(), origin.GetDecidedUnixMs(), origin.GetSlotUnixMs()}
	return !slices.ContainsFunc(times, func(ms int64) bool { return !publish.FromUnixMS(ms).IsValid() })
}
