package daemon_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/method"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/frozen"
	"tieline/internal/testonly/toy"
)

// heavy gives a toy's versions the size of a continental study's.
type heavy struct {
	coordinator.Negotiation
	warmStart []byte
}

func (h heavy) Outcome() (*method.Agreement, *method.Failure) {
	agreement, failure := h.Negotiation.Outcome()
	if agreement != nil {
		agreement.WarmStart = h.warmStart
	}
	return agreement, failure
}

// BenchmarkReturnAfter96Versions times an absent area from the start of its gateways until it has voted again.
func BenchmarkReturnAfter96Versions(b *testing.B) {
	grid, limit := &pb.Grid{Periods: 192, PeriodMinutes: 15, Areas: []string{"north", "south", "west"}}, slices.Repeat([]float64{2000}, 192)
	for k := range 150 {
		far := map[bool]string{true: "north", false: "west"}[k < 5]
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: fmt.Sprintf("tie-%03d", k), FromArea: "south", ToArea: far, Kind: pb.Tie_KIND_AC, LimitMw: limit, ReverseLimitMw: limit,
		})
	}
	toys, warmStart := toy.Method(0), make([]byte, 4<<20)
	_, _ = rand.Read(warmStart)
	heavies := coordinator.Method{Restore: toys.Restore, New: func(p method.Problem) coordinator.Negotiation { return heavy{toys.New(p), warmStart} }}
	var north []replicatest.Member
	c := serveCluster(b, heavies, 3, grid.Areas, func(member replicatest.Member) {
		if member.Area == "north" {
			north = append(north, member)
		}
	})
	c.load(grid)
	must(call(b.Context(), c.gateways["north"], api.GatewayServiceClient.LoadArea, &pb.LoadAreaRequest{Json: []byte(`{"standing_vote":true}`)}))(b)
	run := func(allowHold bool) {
		if run := c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: durationpb.New(2 * time.Minute), AllowHold: allowHold})); run.Version == 0 {
			b.Fatal(run.Reason)
		}
	}
	run(false)
	for b.Loop() {
		b.StopTimer()
		for _, member := range north {
			c.stop[[2]string{member.Area, member.Name}]()
		}
		for range frozen.VoteLasts {
			run(true)
		}
		b.StartTimer()
		c.serve(north, heavies, func(replicatest.Member) {})
		run(false)
	}
}
