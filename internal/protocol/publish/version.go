package publish

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
)

const (
	// VersionsPerMessage keeps a message small when one side is far behind the other.
	VersionsPerMessage = 32
	// VersionBytesPerMessage ends a message sooner if the horizon is long. It is a quarter of what a gateway takes.
	VersionBytesPerMessage = 4 << 20
)

// NextVersions counts the versions after one and up to another that go in one message.
func NextVersions(after, latest uint64) uint64 {
	return min(max(latest, after)-after, VersionsPerMessage)
}

// Base is a version as a later run builds on it. Version 0 has neither flows nor a basis.
type Base struct {
	Version *pb.Version
	Basis   *records.Basis
}

// Areas returns those that took part in the version.
func (b Base) Areas() []string { return b.Basis.GetGrid().GetAreas() }

// ScheduleOf presents a version that has been read at the coordinator or in an area. A version is one record that
// never changes, so no reader can see a mix of two. `asked` is its number, or 0 if it was read as the latest.
func ScheduleOf(asked, number uint64, version *pb.Version) (*pb.Schedule, error) {
	switch {
	case number == 0, asked == 0 && RepeatsNothing(version):
		return &pb.Schedule{}, nil
	case version == nil:
		return nil, fmt.Errorf("version %d: %w", number, ErrNotFound)
	case version.Void, RepeatsNothing(version):
		return nil, fmt.Errorf("version %d: %w", number, ErrVoid)
	}
	return &pb.Schedule{
		Version: number, Flows: WithoutTails(version.Flows), Start: StartOf(version.Key), PeriodMinutes: PeriodMinutes(version.Key),
		Absent: version.Absent, Held: version.Key.GetHeld(), AbsentAreas: version.Key.GetAbsent(), Unscheduled: Unscheduled(version.Key),
	}, nil
}

// Differ reports whether two records of one number cannot be of the same history.
func Differ(a, b *pb.Version) bool {
	known := func(version *pb.Version) bool { return version != nil && !version.Void && !version.Unread }
	return known(a) && known(b) && !proto.Equal(Heading(a), Heading(b))
}

var ErrVoid = fmt.Errorf("%w: its number was given up when the coordinator was restored", ErrNotFound)

// SameVersion overlooks what a restore may have lost of a version without a certificate, and the ties, which it may have added.
func SameVersion(a, b *pb.Version) bool {
	return proto.Equal(Heading(a), Heading(b)) && a.Absent == b.Absent && SameFlows(a.Flows, b.Flows)
}

// Proven returns the fields of a version that its signature covers.
func Proven(version *pb.Version) *pb.Version {
	signed := Heading(version)
	signed.Origin, signed.Certificate = version.Origin, version.Certificate
	return signed
}

// Heading is what names a version, whichever release committed it.
func Heading(version *pb.Version) *pb.Version {
	return &pb.Version{Number: version.Number, Key: version.Key, Void: version.Void, Repeats: version.Repeats}
}

// ByVote tells a version that a run committed from one that a recovery made.
func ByVote(version *pb.Version) bool {
	return !version.Void && version.Key != nil && version.Repeats == 0
}

// RepeatsNothing tells the repeat of a restore that knew no version. It only carries the count on, and is no schedule.
func RepeatsNothing(version *pb.Version) bool {
	return version.GetCertificate() != nil && version.Key == nil && !version.Void && !version.Unread
}

// WentWithout reports whether a run committed a version on an area's standing vote.
func WentWithout(version *pb.Version, area string) bool {
	return ByVote(version) && slices.Contains(version.Key.Absent, area)
}

// StandingVote returns the one that the version lists for an area, or nil. It may have been revoked since.
func (b Base) StandingVote(area string) *pb.StandingVote {
	votes := b.Basis.GetStandingVotes()
	if i := slices.IndexFunc(votes, func(vote *pb.StandingVote) bool { return vote.Area == area }); i >= 0 && ByVote(b.Version) {
		return votes[i]
	}
	return nil
}

// ConfirmedBy returns what an area has confirmed for the version, as the coordinator knows it.
func (b Base) ConfirmedBy(area string, revocations ...*records.Revocation) frozen.Confirmed {
	ties := TiesOf(area, b.Basis.GetGrid())
	return frozen.Confirmed{
		Version: b.Version.GetNumber(), Horizon: b.Version.GetKey(), Ties: ties, Flows: FlowsOn(ties, b.Version.GetFlows()),
		Vote: frozen.Marked(b.StandingVote(area), revocations...),
	}
}
