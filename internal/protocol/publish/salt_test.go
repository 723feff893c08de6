package publish

import (
	"errors"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestOnlyFlowsThatCouldBeGuessedGetADigestThatAnEarlierReleaseCannotCheck(t *testing.T) {
	const periods = 96
	wide := slices.Repeat([]float64{1000}, periods)
	grid := &pb.Grid{Areas: []string{"a", "b", "c"}, Ties: []*pb.Tie{
		{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: wide, ReverseLimitMw: wide},
		{Name: "bc", FromArea: "b", ToArea: "c", LimitMw: wide, ReverseLimitMw: wide, RampMw: slices.Repeat([]float64{7}, periods)},
	}}
	series := func(mw func(t float64) float64) (flowsMW []float64) {
		for period := range periods {
			flowsMW = append(flowsMW, mw(float64(period)))
		}
		return flowsMW
	}
	for name, far := range map[string]func(float64) float64{
		"free":    math.Sin,
		"full":    func(t float64) float64 { return math.Copysign(1000, math.Sin(t)) },
		"steady":  func(float64) float64 { return 50 },
		"ramping": func(t float64) float64 { return 7 * t },
	} {
		flows := Salted([]*pb.Flow{{Tie: "ab", Mw: series(math.Cos)}, {Tie: "bc", Mw: series(far)}}, "secret", "run")
		if plain := DigestToShow(flows, grid) == Digest(flows); plain != (name == "free") {
			t.Errorf("%s: the digest is without salts: %v", name, plain)
		}
	}
}

func TestOneEndsSaltIsEnoughToRecoverAVersion(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "tie"}}, Salted([]*pb.Flow{{Tie: "tie", Mw: []float64{7}}}, "secret", "run")
	version := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "run", Digest: saltedDigest(flows)}, Flows: flows}
	has := func(flows []*pb.Flow) *pb.Recollection {
		own := &pb.Version{Number: 1, Key: version.Key, Flows: flows}
		return &pb.Recollection{InstalledVersion: 1, Installed: []*pb.Holding{{Version: own, Ties: ties}}}
	}
	recovered := func(a []*pb.Flow) (Base, error) {
		return Recollections{"a": has(a), "b": has(flows)}.version(1, Base{Version: &pb.Version{}}, []string{"a", "b"}, nil)
	}
	if got, err := recovered(Unsalted(flows)); err != nil || !proto.Equal(got.Version, version) {
		t.Errorf("got %v, %v", got.Version, err)
	}
	if _, err := recovered(Salted(flows, "another secret", "run")); !errors.Is(err, ErrContradiction) {
		t.Errorf("a false salt: got %v", err)
	}
}
