package gatewayserver

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

// replying is a coordinator that gives one reply, which it compresses.
type replying struct {
	api.UnimplementedBorderServiceHandler
	decisions *pb.Decisions
}

func (r replying) Inquire(context.Context, *pb.Inquiry) (*pb.Decisions, error) {
	return r.decisions, nil
}

func TestASmallMessageThatWouldSwellInMemoryIsNotDecoded(t *testing.T) {
	flows := func(count, periods int) *pb.Decisions {
		return &pb.Decisions{Versions: []*pb.Version{{Flows: slices.Repeat([]*pb.Flow{{Mw: make([]float64, periods)}}, count)}}}
	}
	for decisions, taken := range map[*pb.Decisions]bool{flows(32*50, 192): true, flows(1<<20, 0): false, flows(1, 3<<20): false} {
		_, handler := api.NewBorderServiceHandler(replying{decisions: decisions})
		server := httptest.NewServer(handler)
		_, err := newBorderClient(server.Client(), server.URL).Inquire(t.Context(), &pb.Inquiry{})
		if server.Close(); (err == nil) != taken {
			t.Errorf("%d flows: %v", len(decisions.Versions[0].Flows), err)
		}
	}
}

// groupOf returns a coordinator with a replica for each reply. One whose reply is nil is down.
func groupOf(t *testing.T, replies []*pb.Decisions) *coordinatorGroup {
	group := &coordinatorGroup{}
	for _, reply := range replies {
		_, handler := api.NewBorderServiceHandler(replying{decisions: reply})
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		if reply == nil {
			server.Close()
		}
		group.replicas = append(group.replicas, newBorderClient(server.Client(), server.URL))
	}
	return group
}

func TestOneReplicasWordInstallsNoVersionThatTheAreaHasNotVotedFor(t *testing.T) {
	version := func(mw float64) *pb.Decisions {
		flows := []*pb.Flow{{Tie: "t", Mw: []float64{mw}}}
		return &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{{Number: 1, Key: &pb.PlanKey{Run: "r"}, Flows: flows}}}
	}
	void := &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{{Number: 1, Void: true}}}
	for name, c := range map[string]struct {
		// The first replica answers first.
		replies   []*pb.Decisions
		installed uint64
	}{
		"invented":                {[]*pb.Decisions{version(666), {}, {}}, 0},
		"void":                    {[]*pb.Decisions{void, {}, nil}, 0},
		"altered":                 {[]*pb.Decisions{version(666), version(5), version(5)}, 0},
		"alone":                   {[]*pb.Decisions{version(666), nil, nil}, 0},
		"promised":                {[]*pb.Decisions{{LatestVersion: 9}, {}, {}}, 0},
		"true":                    {[]*pb.Decisions{version(5), nil, version(5)}, 1},
		"true, of a group of one": {[]*pb.Decisions{version(5)}, 1},
	} {
		group := groupOf(t, c.replies)
		inquiries, area := 0, publish.Area{Store: storetest.Memory{}, Poll: group.poll}
		area.Inquire = func(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
			if inquiries++; inquiries > 1 {
				t.Fatalf("%s: the area keeps asking", name)
			}
			return group.replicas[0].Inquire(ctx, inquiry)
		}
		_, err := area.Latest(t.Context())
		if installed, _ := area.Installed(t.Context()); installed != c.installed || (err == nil) != (installed == 1) {
			t.Errorf("%s: the area has %d versions (%v)", name, installed, err)
		}
	}
}

func TestOneReplicasWordDropsNoPreparedPlan(t *testing.T) {
	over := &pb.Decisions{Endings: []*pb.Decisions_Ending{{Run: "r"}}}
	open, committed := &pb.Decisions{OpenRuns: []string{"r"}}, &pb.Decisions{LatestVersion: 1, Endings: over.Endings}
	for name, c := range map[string]struct {
		replies []*pb.Decisions
		kept    int
	}{
		"open":      {[]*pb.Decisions{over, open, open}, 1},
		"committed": {[]*pb.Decisions{over, committed, nil}, 1},
		"refused":   {[]*pb.Decisions{over, nil, over}, 0},
	} {
		area := publish.Area{Store: storetest.Memory{}, Poll: groupOf(t, c.replies).poll}
		_, err := area.Store.Write(t.Context(), publish.Join("r"))
		err = errors.Join(err, area.Prepare(t.Context(), &pb.Brief{Run: "r"}, &pb.Prepare{Key: &pb.PlanKey{Run: "r"}}, []byte("plan")))
		_, applied := area.ApplyNews(t.Context(), over)
		held, recalled := area.Recall(t.Context(), 0)
		if err = errors.Join(err, applied, recalled); err != nil || len(held.Prepared) != c.kept {
			t.Errorf("%s: the area holds %v (%v)", name, held, err)
		}
	}
}
