package recovery

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// Recollections has every area's reply to one Recall. Any field of any reply may be false, or missing.
type Recollections map[string]*pb.Recollection

func (t Recollections) areas() []string { return slices.Sorted(maps.Keys(t)) }

// that returns the areas whose replies pass a test.
func (t Recollections) that(test func(*pb.Recollection) bool) []string {
	return slices.DeleteFunc(t.areas(), func(area string) bool { return !test(t[area]) })
}

func (t Recollections) anyHas(number uint64) bool {
	return len(t.that(func(memory *pb.Recollection) bool { return memory.InstalledVersion >= number })) > 0
}

// reach returns the last number for which the replies are whole.
func (t Recollections) reach(after uint64) uint64 {
	reach := after + publish.VersionsPerMessage
	for _, memory := range t {
		if listed := after + uint64(len(memory.Installed)); listed < memory.InstalledVersion {
			reach = min(reach, max(listed, after+1))
		}
	}
	return reach
}

// shown returns the versions that an area has sent with their content or their certificates, oldest first.
func shown(memory *pb.Recollection) (versions []*pb.Version) {
	for _, holding := range memory.GetInstalled() {
		versions = append(versions, holding.Version)
	}
	return slices.DeleteFunc(append(versions, memory.GetLast()), func(version *pb.Version) bool { return version == nil || version.Unread })
}

// installed returns an area's copy of a version, or nil.
func installed(memory *pb.Recollection, number uint64) *pb.Version {
	versions := shown(memory)
	if i := slices.IndexFunc(versions, func(version *pb.Version) bool { return version.Number == number }); i >= 0 {
		return versions[i]
	}
	return nil
}

// part returns what an area has of a version's ties: with the version, or with the plan for it if it has yet to hear the decision.
func part(memory *pb.Recollection, version *pb.Version) *pb.Holding {
	for _, holding := range slices.Concat(memory.GetInstalled(), memory.GetPrepared()) {
		if own := holding.Version; own.GetKey() != nil && proto.Equal(own.Key, version.Key) && own.Repeats == 0 {
			return holding
		}
	}
	return nil
}

// mayHaveVoted reports whether an area has a blank plan, which stands for a vote that it may have forgotten: see reconcile.
func mayHaveVoted(memory *pb.Recollection) bool {
	return slices.ContainsFunc(memory.GetPrepared(), func(plan *pb.Holding) bool { return plan.Version == nil })
}

// intact reports whether an area would know of every vote that it has given, and no version could commit without one.
func intact(memory *pb.Recollection) bool {
	return memory != nil && !memory.Restored && !memory.Leaving
}

// denies reports whether an intact area, whose vote a version needed, has neither its number nor a plan for it.
func (t Recollections) denies(area string, version *pb.Version) bool {
	memory := t[area]
	return intact(memory) && !publish.WentWithout(version, area) && memory.InstalledVersion < version.Number && part(memory, version) == nil && !mayHaveVoted(memory)
}

// allowed returns the highest number that an intact area's votes can have let commit.
func allowed(memory *pb.Recollection) uint64 {
	highest := max(memory.InstalledVersion, memory.StandingThrough)
	for _, plan := range memory.Prepared {
		highest = max(highest, memory.InstalledVersion+1, plan.Version.GetStandingThrough())
	}
	if mayHaveVoted(memory) {
		return max(highest, memory.InstalledVersion+1+frozen.VoteLasts)
	}
	return highest
}

// ceiling returns the highest number that the lost coordinator may have used, given the newest that any area has installed.
//
// Every version needs the vote of each intact member, in person or standing. But one that denies its vote may be hiding it,
// so it takes two to rule a number out, if there are two.
func (t Recollections) ceiling(newest uint64, members []string) uint64 {
	var bounds []uint64
	for _, area := range t.witnesses(members) {
		bounds = append(bounds, allowed(t[area]))
	}
	bound := newest
	if slices.Sort(bounds); len(bounds) > 0 {
		bound = bounds[min(1, len(bounds)-1)]
	} else { // A person has named the last number that was published. A later one may have been decided unseen.
		for area, memory := range t {
			if memory.InstalledVersion == newest && len(memory.Prepared) > 0 {
				bound = max(bound, newest+1)
			}
			if memory.KnowsVotes && slices.Contains(members, area) {
				bound = max(bound, allowed(memory))
			}
		}
	}
	return min(max(bound, newest), newest+1+frozen.VoteLasts)
}

// witnesses returns the members without whose knowledge, or standing vote, no version can have committed.
func (t Recollections) witnesses(members []string) []string {
	return slices.DeleteFunc(slices.Clone(members), func(area string) bool { return !intact(t[area]) })
}
