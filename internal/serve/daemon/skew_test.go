package daemon_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/daemon"
	"tieline/internal/testonly/toy"
)

func TestABuildOfAnotherProtocolIsTurnedAwayAndToldWhy(t *testing.T) {
	t.Parallel()
	authorities := identitytest.New(t, "north")
	node := replicatest.Coordinator(t, authorities, 1)[0].Node
	served := make(chan error)
	go func() { served <- daemon.Serve(t.Context(), node, coordinator.ADMM, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { <-served })

	for url, caller := range map[string]identity.Identity{
		node.Self().API + api.BorderServiceInquireProcedure:        {Area: "north", Role: identity.Gateway, Name: "g"},
		node.Self().API + api.CoordinatorServiceGetStatusProcedure: {Role: identity.Reader, Name: "r"},
		node.Self().Peer + "/tieline/report":                       node.Credentials.Self,
	} {
		client := authorities.Credentials(caller).HTTPClient("")
		answer := func(protocol ...string) string {
			for range 600 {
				request, _ := http.NewRequest(http.MethodPost, "https://"+url, strings.NewReader("{}"))
				request.Header = http.Header{release.Header: protocol, "Content-Type": {"application/json"}}
				if response, err := client.Do(request); err == nil {
					defer response.Body.Close()
					body, _ := io.ReadAll(response.Body)
					return string(body)
				}
				time.Sleep(100 * time.Millisecond)
			}
			t.Fatal("the replica never answered")
			return ""
		}
		ours, apart := release.Protocol, 1
		if caller.Is(identity.Gateway) {
			ours = release.Border
		}
		if caller.Is(identity.Reader) {
			ours, apart = release.API, 2
		}
		if got := answer(fmt.Sprint(ours)); strings.Contains(got, "upgraded") {
			t.Errorf("%s turns its own number away: %s", url, got)
		}
		for _, got := range []string{answer(), answer(fmt.Sprint(ours - apart))} {
			if !strings.Contains(got, caller.Name+" must be upgraded") {
				t.Errorf("%s tells an old caller %s", url, got)
			}
		}
		if got := answer(fmt.Sprint(ours + apart)); !strings.Contains(got, fmt.Sprint("must be upgraded: it has protocol ", ours)) {
			t.Errorf("%s tells a new caller %s", url, got)
		}
	}
}

func TestARunIsRefusedAndSaysWhoMustUpgrade(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, toy.Method(1), 1, toy.Grid("north", "south")), t.Context()
	// keepCalling stands for a node of another build, which calls again whenever it is turned away.
	keepCalling := func(role identity.Role, area, procedure string, protocol ...string) (stop func()) {
		client := c.authorities.Credentials(identity.Identity{Area: "north", Role: role, Name: "other"}).HTTPClient(area)
		return c.background(func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.addresses[area]+procedure, strings.NewReader("{}"))
				request.Header = http.Header{release.Header: protocol, "Content-Type": {"application/json"}}
				if response, err := client.Do(request); err == nil {
					_ = response.Body.Close()
				}
			}
		})
	}
	wantRefusal := func(reason string) {
		t.Helper()
		run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: reason, Deadline: fiveMinutes}))
		if run.Refusal != pb.Run_REFUSAL_OTHER_PROTOCOL || run.LatestVersion != 1 || !strings.HasPrefix(run.Reason, reason) {
			t.Errorf("want %q, got %v", reason, run)
		}
	}

	// A stray node of an old build does no harm while the area has others.
	keepCalling(identity.Worker, "north", api.WorkerServiceTakeJobProcedure, fmt.Sprint(release.Protocol-1))
	if run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes})); run.Version != 1 {
		t.Fatalf("got %v", run)
	}
	c.stop[[2]string{"north", "worker"}]()
	wantRefusal("north's workers must be upgraded")
	if status := must(call(ctx, c.gateways["north"], atGateway.GetStatus, &pb.GetStatusRequest{}))(t); len(status.Mismatches) != 1 {
		t.Errorf("the gateway's status is %v", status)
	}

	c.stop[[2]string{"north", "gateway-0"}]()
	keepCalling(identity.Gateway, "", api.BorderServiceInquireProcedure, fmt.Sprint(release.Border+1))
	for !strings.Contains(must(call(ctx, c.coordinator, atCoordinator.GetStatus, &pb.GetStatusRequest{}))(t).String(), "must be upgraded") {
		time.Sleep(50 * time.Millisecond)
	}
	wantRefusal("the coordinator must be upgraded")
}
