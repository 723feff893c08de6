package controlroom

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAnAreaSeesOnlyTheShadowPricesThatItsOwnEndPricesImply(t *testing.T) {
	on := func(name string) []*pb.Limit_Weight { return []*pb.Limit_Weight{{Name: name}} }
	ties := []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}, {Name: "bc", FromArea: "b", ToArea: "c"}, {Name: "cd", FromArea: "c", ToArea: "d"}}
	grid := &pb.Grid{Ties: ties, Limits: []*pb.Limit{{Name: "1", Ties: on("ab")}, {Name: "2", NetExports: on("c")}, {Name: "3", Ties: on("cd")}}}
	run := func() *pb.Run {
		return &pb.Run{ShadowPrices: []*pb.ShadowPrice{{Limit: "1"}, {Limit: "2"}, {Limit: "3"}}}
	}
	// With the third price, d would know the second, and so the difference between b and c.
	for area, want := range map[string]string{"a": "1", "b": "", "c": "23", "d": ""} {
		detail, cancelled, got := &pb.GetDetailResponse{Grid: grid, Run: run()}, &pb.CancelRunResponse{Run: run()}, ""
		Redact(area, detail)
		Redact(area, cancelled)
		for _, price := range append(detail.Run.ShadowPrices, cancelled.Run.ShadowPrices...) {
			got += price.Limit
		}
		if got != want {
			t.Errorf("%s sees %q, want %q", area, got, want)
		}
	}
}
