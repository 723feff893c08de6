package publish

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A certificate is drafted with the proposal, and signed with the decision. Every area stores it with its own ties, so a
// restored coordinator can put the version together again, and can tell a true part from any other.

// Draft completes a proposal that would follow `latest` with its salts, its certificate and its key's digest. No other
// process may know the seed, and no two proposals may have the same key.
func (s Secret) Draft(proposal *records.Proposal, service string, latest *pb.Version, seed string) {
	grid, fresh := proposal.Basis.GetGrid(), fmt.Sprintf("%q %q ", seed, PreparedKey(proposal.Key))
	certificate := &pb.Certificate{
		Service: ServiceToken(service), Previous: Link(latest), Periods: grid.GetPeriods(),
		Scenario: proposal.Basis.GetScenario(), Nonce: hash("nonce", []byte(fresh)), Signer: s.Signer(),
	}
	ListAreas(certificate, grid.GetAreas())
	proposal.Salts = nil
	for _, flow := range proposal.Flows {
		salt := hash("salt", []byte(fresh+flow.Tie))
		proposal.Salts = append(proposal.Salts, salt)
		certificate.TieHashes = append(certificate.TieHashes, Piece{TieNamed(grid.GetTies(), flow.Tie), flow, salt}.hash())
	}
	slices.SortFunc(certificate.TieHashes, compareTokens)
	proposal.Certificate, proposal.Key.Digest = certificate, DigestOf(certificate)
}

func areaHash(certificate *pb.Certificate, area string) uint64 {
	return hash("area", append(Encode(certificate.GetNonce()), area...)).High
}

func ListAreas(certificate *pb.Certificate, areas []string) {
	for _, area := range areas {
		certificate.AreaHashes = append(certificate.AreaHashes, areaHash(certificate, area))
	}
	slices.Sort(certificate.AreaHashes)
}

// AreasIn returns those of some areas that a certificate lists, and how many others it has.
func AreasIn(certificate *pb.Certificate, candidates []string) (areas []string, others int) {
	areas = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(candidates))), func(area string) bool {
		return !slices.Contains(certificate.GetAreaHashes(), areaHash(certificate, area))
	})
	return areas, len(certificate.GetAreaHashes()) - len(areas)
}

// Certified returns the version that a run's proposal becomes. The run must have its time of decision.
func (s Secret) Certified(run *pb.Run, proposal *records.Proposal) Base {
	version := &pb.Version{Number: proposal.Key.BaseVersion + 1, Key: proposal.Key, Flows: proposal.Flows, Salts: proposal.Salts, Origin: OriginOf(run)}
	version.Sealed = s.Seal(s.Sign(version, proposal.Certificate), proposal)
	return Base{Version: version, Basis: proposal.Basis}
}

// Sign gives a version a signed copy of a certificate.
func (s Secret) Sign(version *pb.Version, certificate *pb.Certificate) *pb.Version {
	version.Certificate = &pb.Certificate{}
	proto.Merge(version.Certificate, certificate)
	version.Certificate.Signer = s.Signer()
	version.Certificate.Signature = toWords(ed25519.Sign(s.key(), signedText(version)))
	return version
}

// IsSigned reports whether a version is as the signer that its certificate names has signed it.
func IsSigned(version *pb.Version) bool {
	signer := fromWords(version.GetCertificate().GetSigner())
	return len(signer) == ed25519.PublicKeySize && ed25519.Verify(signer, signedText(version), fromWords(version.Certificate.Signature))
}

// DigestOf is what a PlanKey has of a certificate.
func DigestOf(certificate *pb.Certificate) uint64 {
	return hash("digest", Encode(unsigned(certificate))).High
}

// Link is what the next certificate has of a version.
func Link(version *pb.Version) *pb.Token { return hash("link", signedText(version)) }

func signedText(version *pb.Version) []byte {
	text := Heading(version)
	if version.Certificate != nil { // Without one, a restore may have lost the origin.
		text.Origin, text.Certificate = version.Origin, unsigned(version.Certificate)
	}
	return Encode(text)
}

func unsigned(certificate *pb.Certificate) *pb.Certificate {
	certificate = proto.CloneOf(certificate)
	certificate.Signature = nil
	return certificate
}

// Encode covers every field that a message has or will have. A test pins the encoding, on which old certificates depend.
func Encode(message proto.Message) []byte { return store.Record("", message).Value }

// Piece is all that a version has of one tie. Only the coordinator and the tie's two ends know it.
type Piece struct {
	Tie  *pb.Tie
	Flow *pb.Flow
	Salt *pb.Token
}

func (p Piece) hash() *pb.Token {
	return hash("tie", Encode(&pb.Version{Ties: []*pb.Tie{p.Tie}, Flows: []*pb.Flow{p.Flow}, Salts: []*pb.Token{p.Salt}}))
}

// PiecesOf returns those of an area's ties that a certificate proves, and whether the area has a part that is true throughout.
// Without a certificate, it has only to describe its ties.
func PiecesOf(part *pb.Holding, certificate *pb.Certificate) (pieces []Piece, sound bool) {
	version := part.GetVersion()
	ties := slices.Concat(version.GetTies(), part.GetTies())
	if certificate == nil {
		return nil, part != nil && len(ties) >= len(version.GetFlows())
	}
	for i, flow := range version.GetFlows()[:min(len(version.GetFlows()), len(version.GetSalts()), len(certificate.TieHashes))] {
		p := Piece{TieNamed(ties, flow.Tie), flow, version.Salts[i]}
		if _, found := slices.BinarySearchFunc(certificate.TieHashes, p.hash(), compareTokens); found {
			pieces = append(pieces, p)
		}
	}
	return pieces, part != nil && len(pieces) == len(version.GetFlows())
}

// PartFor returns a version as an area is told it: with its own ties only.
func (b Base) PartFor(area string) *pb.Version {
	version := Proven(b.Version)
	version.Unread, version.Absent = b.Version.Unread, !version.Void && !slices.Contains(b.Areas(), area)
	version.Ties, version.StandingThrough = TiesOf(area, b.Basis.GetGrid()), b.StandingVote(area).GetLastVersion()
	version.Flows, version.Salts = SaltedFlowsOn(version.Ties, b.Version.Flows, b.Version.Salts)
	version.Sealed = b.Version.Sealed
	return version
}

// SaltedFlowsOn is FlowsOn with the salts of those flows, if they have any.
func SaltedFlowsOn(ties []*pb.Tie, flows []*pb.Flow, salts []*pb.Token) (on []*pb.Flow, theirs []*pb.Token) {
	on = FlowsOn(ties, flows)
	for _, flow := range on {
		if i := slices.Index(flows, flow); i < len(salts) {
			theirs = append(theirs, salts[i])
		}
	}
	return on, theirs
}

func compareTokens(a, b *pb.Token) int {
	return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low))
}

func TieNamed(ties []*pb.Tie, name string) *pb.Tie {
	if i := slices.IndexFunc(ties, func(tie *pb.Tie) bool { return tie.Name == name }); i >= 0 {
		return ties[i]
	}
	return nil
}
