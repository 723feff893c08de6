package recovery

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// Blank reports whether no area that has replied shows a sign of any version.
func (areas Recollections) Blank() bool {
	for _, reply := range areas {
		if reply.Restored || reply.InstalledVersion > 0 || len(reply.Prepared) > 0 {
			return false
		}
	}
	return true
}

// SignedLater reports whether some area can prove a version after `latest`. Any area that confirms that one has then gone back too.
func SignedLater(s publish.Secret, latest uint64, areas Recollections) bool {
	proves := func(version *pb.Version) bool {
		return version.Number > latest && slices.Equal(version.Certificate.GetSigner(), s.Signer()) && publish.IsSigned(version)
	}
	return len(areas.that(func(memory *pb.Recollection) bool { return slices.ContainsFunc(shown(memory), proves) })) > 0
}

// KnowsVotesOf reports whether the ledger has every run for which some of these areas have voted to follow `latest`.
// One that it lacks may have committed on a later disk.
func KnowsVotesOf(ctx context.Context, l ledger.Ledger, areas Recollections, latest uint64, witnesses []string) bool {
	known := map[string]bool{}
	for _, area := range witnesses {
		for _, plan := range areas[area].GetPrepared() {
			if key := plan.Version.GetKey(); key != nil && key.BaseVersion >= latest && !known[key.Run] {
				if _, err := l.Run(ctx, key.Run); err != nil {
					return false
				}
				known[key.Run] = true
			}
		}
	}
	return true
}

// KnowNoLater reports whether some of these areas have replied, and none has installed a version after `latest`.
// Unlike Confirm it is no proof, since versions may have committed on their standing votes.
func (areas Recollections) KnowNoLater(latest uint64, witnesses []string) bool {
	return slices.ContainsFunc(witnesses, func(area string) bool { return areas[area] != nil && !areas[area].Restored }) &&
		!slices.ContainsFunc(witnesses, func(area string) bool { return areas[area].GetInstalledVersion() > latest })
}

// Confirm reports whether the areas' replies show that no client has been told of a version after `latest`, whose
// areas are `members`. The next would need a vote from each of them, and is told only once some area has installed it.
// A new store says that it may be leaving, so before the first run every area must reply.
func (areas Recollections) Confirm(latest uint64, members []string) bool {
	all := true
	for _, member := range members {
		reply := areas[member]
		knowsNoLater := reply != nil && !reply.Restored && reply.InstalledVersion <= latest
		if knowsNoLater && !reply.Leaving && reply.InstalledVersion == latest && allowed(reply) == latest {
			return true
		}
		all = all && knowsNoLater
	}
	return all
}
