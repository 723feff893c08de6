package participant

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
)

func TestAnAreaListsEachAbandonedHorizonOrSaysThatItCannot(t *testing.T) {
	on := func(startMS int64, backTo uint64) *pb.Version {
		return &pb.Version{Key: &pb.PlanKey{StartUnixMs: startMS, BackToVersion: backTo}}
	}
	repeat := on(1000, 1)
	repeat.Repeats = 3
	for name, c := range map[string]struct {
		versions []*pb.Version
		startsMS []int64
		unlisted uint64
	}{
		"it went back":    {[]*pb.Version{on(1000, 0), on(9000, 0), on(1000, 1)}, []int64{9000}, 0},
		"and is repeated": {[]*pb.Version{on(1000, 0), on(9000, 0), on(1000, 1), {Void: true}, repeat}, []int64{9000}, 0},
		"behind a void":   {[]*pb.Version{on(1000, 0), on(9000, 0), {Void: true}, on(1000, 1)}, nil, 3},
		"after unread":    {[]*pb.Version{{Unread: true}, {Unread: true}, on(9000, 0), on(1000, 1)}, []int64{9000}, 2},
	} {
		area := Area{Name: "a", Store: storetest.Memory{}}
		for i, version := range c.versions {
			version.Number = uint64(i + 1)
		}
		if _, err := area.Apply(t.Context(), &pb.Decisions{Versions: c.versions, LatestVersion: uint64(len(c.versions))}); err != nil {
			t.Fatal(name, err)
		}
		horizons, unlisted, err := area.AbandonedHorizons(t.Context())
		same := func(left *pb.AbandonedHorizon, ms int64) bool { return left.Start.AsTime().UnixMilli() == ms }
		if err != nil || unlisted != c.unlisted || !slices.EqualFunc(horizons, c.startsMS, same) {
			t.Errorf("%s: it lists %v, and may lack any through %d: %v", name, horizons, unlisted, err)
		}
	}
}
