package daemon_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/testonly/toy"
)

type (
	atCoordinator = api.CoordinatorServiceClient
	atGateway     = api.GatewayServiceClient
)

func TestARunOutlivesTheLeadersOfBothGroups(t *testing.T) {
	const rounds = 300
	c, ctx := startCluster(t, toy.Method(rounds), 3, toy.Grid("north", "south")), t.Context()
	run := c.follow(c.submit(&pb.SubmitRunRequest{Key: "a", Deadline: fiveMinutes}), 5)

	c.stop[[2]string{"", must(call(ctx, c.coordinator, atCoordinator.GetStatus, &pb.GetStatusRequest{}))(t).Leader}]()
	c.stop[[2]string{"north", must(call(ctx, c.gateways["north"], atGateway.GetStatus, &pb.GetStatusRequest{}))(t).Leader}]()

	if run = c.outcome(run); run.Version != 1 || run.Progress.Solves["north"] != rounds+1 {
		t.Fatalf("got %v", run)
	}
	for area, gateway := range c.gateways {
		for first := range gateway.clients {
			gateway.preferred = first
			schedule := must(call(ctx, gateway, atGateway.GetSchedule, &pb.GetScheduleRequest{}))(t).Schedule
			if schedule.Version != 1 || !slices.Equal(schedule.Flows[0].Mw, run.Flows[0].Mw) {
				t.Errorf("%s has %v", area, schedule)
			}
		}
	}
}

func TestScenariosWhatIfsAndIntradayRuns(t *testing.T) {
	grid := toy.Grid("north", "south", "west")
	c, ctx := startCluster(t, toy.Method(2), 1, grid), t.Context()
	outage := &pb.GridPatch{Ties: []*pb.TiePatch{{Tie: &pb.Tie{Name: "south-west"}, Remove: true}}}
	must(call(ctx, c.coordinator, atCoordinator.LoadScenario, &pb.LoadScenarioRequest{Scenario: "outage", Patch: outage}))(t)
	must(call(ctx, c.gateways["west"], atGateway.LoadArea, &pb.LoadAreaRequest{Scenario: "outage", Json: []byte(`{"patch":2}`)}))(t)
	westPlan := func(request *pb.GetPlanRequest) (plan toy.Plan) {
		must(0, json.Unmarshal(must(call(ctx, c.gateways["west"], atGateway.GetPlan, request))(t).Json, &plan))(t)
		return plan
	}
	first := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))

	whatIf := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "what-if", Deadline: fiveMinutes, Scenario: "outage", WhatIf: true}))
	plan := westPlan(&pb.GetPlanRequest{Of: &pb.GetPlanRequest_WhatIfRun{WhatIfRun: whatIf.Id}})
	if whatIf.Outcome != pb.Run_OUTCOME_EVALUATED || whatIf.LatestVersion != 1 || len(whatIf.Flows) != 1 || plan.Data != `{"base":1}{"patch":2}` {
		t.Errorf("the what-if gave %v and %v", whatIf, plan)
	}

	// The tie that the scenario removes keeps its past.
	intraday := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "intraday", Deadline: fiveMinutes, Scenario: "outage", FromPeriod: 2}))
	want := []float64{first.Flows[1].Mw[0], first.Flows[1].Mw[1], 0}
	if plan := westPlan(&pb.GetPlanRequest{}); intraday.Version != 2 || !slices.Equal(intraday.Flows[1].Mw, want) || !slices.Equal(plan.FlowsMW["south-west"], want) {
		t.Errorf("want %v, got %v and %v", want, intraday, plan)
	}

	if again := c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes, WhatIf: true}); again.Id != first.Id || again.Version != 1 {
		t.Errorf("the same key gave %v", again)
	}
	if cancelled := must(call(ctx, c.coordinator, atCoordinator.CancelRun, &pb.CancelRunRequest{Run: first.Id}))(t).Run; cancelled.Version != 1 {
		t.Errorf("cancelling a committed run gave %v", cancelled)
	}
	runs := must(call(ctx, c.coordinator, atCoordinator.ListRuns, &pb.ListRunsRequest{Limit: 2}))(t).Runs
	if len(runs) != 2 || runs[0].Id != intraday.Id || runs[1].Id != whatIf.Id {
		t.Errorf("the newest two runs are not %v", runs)
	}
}

func TestBadInputNamesItsFieldAndChangesNothing(t *testing.T) {
	c, ctx := startCluster(t, toy.Method(1), 1, toy.Grid("north", "south")), t.Context()
	wantInvalid := func(field string, err error) {
		t.Helper()
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), field) {
			t.Errorf("want an invalid %s, got %v", field, err)
		}
	}
	submit := func(request *pb.SubmitRunRequest) error {
		_, err := call(ctx, c.coordinator, atCoordinator.SubmitRun, request)
		return err
	}
	wantInvalid("from_period: no version", submit(&pb.SubmitRunRequest{Deadline: fiveMinutes, FromPeriod: 1}))
	c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))
	wantInvalid("deadline", submit(&pb.SubmitRunRequest{}))
	wantInvalid("deadline", submit(&pb.SubmitRunRequest{Deadline: durationpb.New(-1)}))
	wantInvalid("scenario", submit(&pb.SubmitRunRequest{Deadline: fiveMinutes, Scenario: "unheard-of"}))
	wantInvalid("from_period", submit(&pb.SubmitRunRequest{Deadline: fiveMinutes, FromPeriod: 3}))

	for field, spoil := range map[string]func(*pb.Grid){
		"grid.json: periods":                func(g *pb.Grid) { g.Periods = 0 },
		"period_minutes: must be":           func(g *pb.Grid) { g.PeriodMinutes = math.NaN() },
		"areas[2]":                          func(g *pb.Grid) { g.Areas = append(g.Areas, "north") },
		`areas: ["south"] must stay`:        func(g *pb.Grid) { g.Areas, g.Ties = g.Areas[:1], nil },
		"period_minutes: must stay":         func(g *pb.Grid) { g.PeriodMinutes /= 2 },
		`ties: "north-south" is repeated`:   func(g *pb.Grid) { g.Ties = append(g.Ties, g.Ties[0]) },
		"ties.north-south.from":             func(g *pb.Grid) { g.Ties[0].FromArea = "nowhere" },
		"ties.north-south.to":               func(g *pb.Grid) { g.Ties[0].ToArea = "north" },
		"ties.north-south.kind":             func(g *pb.Grid) { g.Ties[0].Kind = 7 },
		"ties.north-south.limit_mw[1]":      func(g *pb.Grid) { g.Ties[0].LimitMw = []float64{1, math.Inf(1), 1} },
		"ties.north-south.limit_mw[2]":      func(g *pb.Grid) { g.Ties[0].LimitMw = []float64{1, 1, -3000} },
		"north-south.reverse_limit_mw: has": func(g *pb.Grid) { g.Ties[0].ReverseLimitMw = nil },
		"ties.north-south.ramp_mw[0]":       func(g *pb.Grid) { g.Ties[0].RampMw = []float64{-1, 1, 1} },
	} {
		grid := toy.Grid("north", "south")
		spoil(grid)
		_, err := call(ctx, c.coordinator, atCoordinator.LoadGrid, &pb.LoadGridRequest{Grid: grid})
		wantInvalid(field, err)
	}
	_, err := call(ctx, c.coordinator, atCoordinator.LoadGrid, &pb.LoadGridRequest{})
	wantInvalid("periods", err)
	_, err = call(ctx, c.gateways["north"], atGateway.LoadArea, &pb.LoadAreaRequest{Json: []byte(`{"truncated": `)})
	wantInvalid("areas/north.json", err)

	if run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "next", Deadline: fiveMinutes})); run.Version != 2 {
		t.Errorf("the next run gave %v", run)
	}
}

// BenchmarkRound times a round whose solves take no time, which is the service's own share. All 39
// replicas share this process, and one disk.
func BenchmarkRound(b *testing.B) {
	var areas []string
	for i := range 12 {
		areas = append(areas, fmt.Sprint("area", i))
	}
	grid := toy.Grid(areas...)
	grid.Periods, grid.Ties = 48, nil
	limit := slices.Repeat([]float64{2000}, int(grid.Periods))
	for i := range 30 {
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: fmt.Sprint("tie", i), FromArea: areas[i%12], ToArea: areas[(i+1+i/12)%12],
			Kind: pb.Tie_KIND_AC, LimitMw: limit, ReverseLimitMw: limit,
		})
	}
	const rounds = 200
	c := startCluster(b, toy.Method(rounds-1), 3, grid)
	for b.Loop() {
		if run := c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: fiveMinutes})); run.Version == 0 {
			b.Fatal(run)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*rounds), "ms/round")
}
