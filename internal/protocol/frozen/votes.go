package frozen

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// VoteLasts is the number of versions for which a standing vote counts. A count needs no clock, and bounds the numbers
// that a restore must give up.
const VoteLasts = 96

// NewVote returns the standing vote that an area gives with a proposal. It has confirmed the horizon's periods from
// one on, and a tail of so many.
func NewVote(area string, key *pb.PlanKey, from, periods, tail uint32) *pb.StandingVote {
	vote := &pb.StandingVote{Area: area, Run: key.Run, Version: key.BaseVersion + 1, LastVersion: key.BaseVersion + 1 + VoteLasts, FromPeriod: from}
	startOf := func(period uint32) *timestamppb.Timestamp {
		return timestamppb.New(time.UnixMilli(key.StartUnixMs + int64(period)*key.PeriodMs))
	}
	if key.StartUnixMs != 0 {
		vote.Until = startOf(periods + tail)
	}
	if tail > 0 {
		vote.RolledStart = startOf(tail)
	}
	return vote
}

// CoverEve extends a vote with a tail to the roll that stops one period short of it.
func CoverEve(vote *pb.StandingVote, horizon Placed) {
	vote.EveStart = timestamppb.New(time.UnixMilli(vote.RolledStart.AsTime().UnixMilli() - horizon.GetPeriodMs()))
}

// IsEve reports whether a horizon is that of this roll.
func IsEve(vote *pb.StandingVote, horizon Placed) bool {
	return vote.GetEveStart() != nil && vote.EveStart.AsTime().UnixMilli() == horizon.GetStartUnixMs()
}

// Carried returns a vote as it stands once its horizon has moved. Only on the eve does it cover a further roll.
func Carried(vote *pb.StandingVote, from, to Placed) *pb.StandingVote {
	shift := ShiftBetween(from, to)
	if vote == nil || shift == 0 {
		return vote
	}
	carried := proto.CloneOf(vote)
	carried.EveStart, carried.FromPeriod = nil, uint32(max(int(vote.FromPeriod)-shift, 0))
	carried.UnfitOpenings = Moved(vote.UnfitOpenings, shift, math.MaxInt)
	if IsEve(vote, to) {
		carried.FromPeriod = max(carried.FromPeriod, 1)
	} else {
		carried.RolledStart = nil
	}
	return carried
}

// Ends reports whether a revocation, which may be nil, applies to a vote.
func Ends(revocation *records.Revocation, vote *pb.StandingVote) bool {
	return vote.Version <= revocation.GetThroughVersion() || slices.Contains(revocation.GetRuns(), vote.Run)
}

// Marked returns a copy of a vote, or of nil, that says whether it has been revoked, and lacks an eve that has.
func Marked(vote *pb.StandingVote, revocations ...*records.Revocation) *pb.StandingVote {
	if vote = proto.CloneOf(vote); vote != nil {
		vote.Revoked = vote.Revoked || slices.ContainsFunc(revocations, func(r *records.Revocation) bool { return Ends(r, vote) })
		if slices.ContainsFunc(revocations, func(r *records.Revocation) bool { return vote.Version <= r.GetEveThroughVersion() }) {
			vote.EveStart = nil
		}
	}
	return vote
}

// Joined returns a revocation that ends all that either of two does, and reports whether the second adds anything.
func Joined(known, more *records.Revocation) (joined *records.Revocation, adds bool) {
	joined = &records.Revocation{
		ThroughVersion:    max(known.GetThroughVersion(), more.GetThroughVersion()),
		EveThroughVersion: max(known.GetEveThroughVersion(), more.GetEveThroughVersion()),
		Runs:              slices.Compact(slices.Sorted(slices.Values(slices.Concat(known.GetRuns(), more.GetRuns())))),
	}
	return joined, joined.ThroughVersion > known.GetThroughVersion() || joined.EveThroughVersion > known.GetEveThroughVersion() ||
		len(joined.Runs) > len(known.GetRuns())
}
