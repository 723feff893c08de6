package daemon_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/daemon"
	"tieline/internal/testonly/toy"
)

// cluster is real daemons, with etcd and TLS, and toy workers, all in one process.
type cluster struct {
	testing.TB
	authorities *identitytest.Authorities
	coordinator *group[api.CoordinatorServiceClient]
	gateways    map[string]*group[api.GatewayServiceClient]
	// addresses has the API of one replica of each group, by area.
	addresses map[string]string
	// stop stops a replica or the "worker", by its group's area and its name.
	stop map[[2]string]func()
	// clocksAhead has a time.Duration, under the same key, for each replica whose clock is wrong.
	clocksAhead sync.Map
	// restarts counts the replicas that started again because they were stuck. Each may do so allowedRestarts times.
	restarts, allowedRestarts atomic.Int32
}

// group has a client for each replica.
type group[Client any] struct {
	clients []Client
	// preferred answered last.
	preferred int
}

func startCluster(t testing.TB, method coordinator.Method, replicas int, grid *pb.Grid) *cluster {
	c := serveCluster(t, method, replicas, grid.Areas, func(replicatest.Member) {})
	c.load(grid)
	return c
}

// load gives every group its files.
func (c *cluster) load(grid *pb.Grid) {
	t := c.TB
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.LoadGrid, &pb.LoadGridRequest{Grid: grid}))(t)
	for _, gateway := range c.gateways {
		must(call(t.Context(), gateway, api.GatewayServiceClient.LoadArea, &pb.LoadAreaRequest{Json: []byte(`{"base":1}`)}))(t)
		must(call(t.Context(), gateway, api.GatewayServiceClient.AcceptTies, &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid}}))(t)
	}
}

// serveCluster loads nothing. It calls `prepare` for each replica before that starts.
func serveCluster(t testing.TB, method coordinator.Method, replicas int, areas []string, prepare func(replicatest.Member)) *cluster {
	return serveSome(t, method, replicas, areas, nil, prepare)
}

// serveSome admits all the areas, and does not start those that are absent.
func serveSome(t testing.TB, method coordinator.Method, replicas int, areas, absent []string, prepare func(replicatest.Member)) *cluster {
	c := &cluster{
		TB: t, authorities: identitytest.New(t, areas...), addresses: map[string]string{},
		gateways: map[string]*group[api.GatewayServiceClient]{}, stop: map[[2]string]func(){},
	}
	coordinators := replicatest.Coordinator(t, c.authorities, replicas)
	c.serve(coordinators, method, prepare)
	c.coordinator = dial(c, coordinators, identity.Dispatcher, api.NewCoordinatorServiceClient)
	for _, area := range areas {
		if slices.Contains(absent, area) {
			continue
		}
		members := replicatest.Gateway(t, c.authorities, replicas, area, coordinators)
		c.serve(members, method, prepare)
		c.gateways[area] = dial(c, members, identity.Operator, api.NewGatewayServiceClient)
		workers := dial(c, members, identity.Worker, api.NewWorkerServiceClient)
		c.stop[[2]string{area, "worker"}] = c.background(func(ctx context.Context) { work(ctx, workers) })
	}
	return c
}

// background runs a function until the test ends, or until it is stopped.
func (c *cluster) background(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func (c *cluster) serve(members []replicatest.Member, method coordinator.Method, prepare func(replicatest.Member)) {
	for _, member := range members {
		prepare(member)
		c.addresses[member.Area] = member.Self().API
		key := [2]string{member.Area, member.Name}
		clock := replica.WithClock(func() time.Time {
			ahead, _ := c.clocksAhead.LoadOrStore(key, time.Duration(0))
			return time.Now().Add(ahead.(time.Duration))
		})
		c.stop[key] = c.background(func(ctx context.Context) {
			serve := func() error {
				log := &panicLog{}
				err := daemon.Serve(ctx, member.Node, method, log.logger(), clock)
				if line := log.first.Load(); line != nil {
					c.Errorf("%s survived a panic: %s", member.Name, *line)
				}
				return err
			}
			err := serve()
			for n := int32(0); errors.As(err, new(*machine.Stuck)) && n < c.allowedRestarts.Load(); n++ {
				c.restarts.Add(1)
				err = serve()
			}
			if err != nil {
				c.Error(err)
			}
		})
	}
}

// survivedPanic matches what a leader logs when a panic has cost it a run, an instruction or its term.
var survivedPanic = regexp.MustCompile(`a run panicked|caused a panic|msg="leading failed".* cause="panic: `)

// panicLog keeps the first such line. It cannot fail the test itself, since work that is stuck may outlive that.
type panicLog struct{ first atomic.Pointer[string] }

func (p *panicLog) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func (p *panicLog) Write(line []byte) (int, error) {
	if survivedPanic.Match(line) {
		p.first.CompareAndSwap(nil, new(string(line)))
	}
	return len(line), nil
}

func dial[Client any](
	c *cluster, members []replicatest.Member, role identity.Role, newClient func(connect.HTTPClient, string, ...connect.ClientOption) Client,
) *group[Client] {
	area, g := members[0].Area, &group[Client]{}
	credentials := c.authorities.Credentials(identity.Identity{Area: area, Role: role, Name: "test"})
	for _, member := range members {
		g.clients = append(g.clients, newClient(stamping{credentials.HTTPClient(area)}, "https://"+member.Self().API, connect.WithGRPC()))
	}
	return g
}

// stamping names this build's protocol in each call.
type stamping struct{ *http.Client }

func (s stamping) Do(request *http.Request) (*http.Response, error) {
	return s.Client.Do(release.Stamped(request, request.URL.Host))
}

// call goes round the replicas until one gives an answer that is final.
func call[Client, Request, Response any](
	ctx context.Context, g *group[Client], method func(Client, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for ; ; g.preferred = (g.preferred + 1) % len(g.clients) {
		response, err := method(g.clients[g.preferred], ctx, request)
		final := []connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodePermissionDenied}
		if err == nil || ctx.Err() != nil || slices.Contains(final, connect.CodeOf(err)) {
			return response, err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func work(ctx context.Context, gateway *group[api.WorkerServiceClient]) {
	second := *gateway
	go workInLane(ctx, &second, true)
	workInLane(ctx, gateway, false)
}

func workInLane(ctx context.Context, gateway *group[api.WorkerServiceClient], whatIf bool) {
	inputs := map[string]*pb.GetInputsResponse{}
	for ctx.Err() == nil {
		taken, _ := call(ctx, gateway, api.WorkerServiceClient.TakeJob, &pb.TakeJobRequest{WhatIf: whatIf, KnowsOfWhatIfs: true})
		job := taken.GetJob()
		if job != nil && inputs[job.Inputs] == nil {
			inputs[job.Inputs], _ = call(ctx, gateway, api.WorkerServiceClient.GetInputs, &pb.GetInputsRequest{Run: job.Run, Inputs: job.Inputs})
		}
		if known := inputs[job.GetInputs()]; known != nil {
			result := toy.Solve(known, job)
			result.WhatIf = whatIf
			_, _ = call(ctx, gateway, api.WorkerServiceClient.FinishJob, result) // Or else it is given out again.
		}
	}
}

var fiveMinutes = durationpb.New(5 * time.Minute)

func (c *cluster) submit(request *pb.SubmitRunRequest) *pb.Run {
	c.Helper()
	return must(call(c.Context(), c.coordinator, api.CoordinatorServiceClient.SubmitRun, request))(c).Run
}

// follow reads a run until it has an outcome or has passed a round.
func (c *cluster) follow(run *pb.Run, round uint32) *pb.Run {
	c.Helper()
	for run.Outcome == pb.Run_OUTCOME_UNSPECIFIED && run.Progress.Round <= round {
		request := &pb.GetRunRequest{Run: run.Id, Wait: durationpb.New(100 * time.Millisecond)}
		run = must(call(c.Context(), c.coordinator, api.CoordinatorServiceClient.GetRun, request))(c).Run
	}
	return run
}

func (c *cluster) outcome(run *pb.Run) *pb.Run { return c.follow(run, 1<<31) }
