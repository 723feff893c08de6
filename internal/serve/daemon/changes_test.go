package daemon_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/testonly/toy"
)

type (
	coordinatorAPI = api.CoordinatorServiceClient
	gatewayAPI     = api.GatewayServiceClient
	folderGroup    = group[api.FolderServiceClient]
)

// withoutTicket says why each call that is no read and has no ticket needs none.
var withoutTicket = map[string]string{
	"SubmitRun":      "a run has its key, and a rejected submission its id",
	"CancelRun":      "a run has one outcome, and its id is never used again",
	"CreateLogin":    "a secret makes one login",
	"ExchangeTrust":  "only a file with a higher serial is taken",
	"ExchangeCards":  "only a card with a higher serial is taken",
	"Attend":         "orders and answers are fenced by epochs",
	"Relay":          "as Attend",
	"Locate":         "it stores nothing",
	"Review":         "it stores nothing",
	"Inquire":        "it repeats what the gateway has stored for good",
	"TakeJob":        "a job is given out again until it is finished",
	"KeepJob":        "it stores nothing",
	"FinishJob":      "a job is finished once, and its id is never used again",
	"TakeQuestion":   "it stores nothing",
	"AnswerQuestion": "it stores nothing",
	"Probe":          "it stores nothing",
}

// changer sends the same request, with any ticket or none.
type changer struct {
	call string
	send func(*pb.Ticket) error
}

func sending[Client any, Request proto.Message, Response any](
	c *cluster, g *group[Client], method func(Client, context.Context, Request) (Response, error), request Request,
) changer {
	name := strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
	return changer{name, func(ticket *pb.Ticket) error {
		sent := proto.CloneOf(request)
		if message := sent.ProtoReflect(); ticket != nil {
			message.Set(message.Descriptor().Fields().ByName("ticket"), protoreflect.ValueOfMessage(ticket.ProtoReflect()))
		}
		_, err := call(c.Context(), g, method, sent)
		return err
	}}
}

// changeable is a group, and pairs of requests of which each undoes the other.
type changeable struct {
	service string
	pairs   [][2]changer
	// lasting are the requests that nothing undoes.
	lasting []changer
	mark    func() string
	// changes counts the entries of the audit log.
	changes func() int
}

func timedGrid(limitMW float64) *pb.Grid {
	grid := toy.Grid("north", "south")
	grid.Start, grid.PeriodMinutes = timestamppb.New(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)), 24*60/float64(grid.Periods)
	grid.Ties[0].LimitMw = slices.Repeat([]float64{limitMW}, int(grid.Periods))
	return grid
}

// folderChanges returns a group's, with two loads that replace its grid or its accepted ties whatever is in force.
func folderChanges(c *cluster, group changeable, caller identity.Identity) changeable {
	client := api.NewFolderServiceClient(stamping{c.authorities.Credentials(caller).HTTPClient(caller.Area)}, "https://"+c.addresses[caller.Area])
	load := func(limitMW float64) changer {
		return sending(c, &folderGroup{clients: []api.FolderServiceClient{client}}, api.FolderServiceClient.LoadFolder, &pb.LoadFolderRequest{
			Folder: fmt.Sprint(limitMW), Loader: "ann", Grid: timedGrid(limitMW), Parts: []string{"grid.json"}, Replace: []string{"."},
		})
	}
	return changeable{service: "FolderService", pairs: [][2]changer{{load(3), load(4)}}, mark: group.mark, changes: group.changes}
}

func coordinatorChanges(c *cluster) changeable {
	g, grid := c.coordinator, timedGrid(1)
	outage := []*pb.TieOutage{{Tie: grid.Ties[0].Name, From: grid.Start}}
	timetable := &pb.Timetable{IntradayEvery: durationpb.New(24 * time.Hour)}
	return changeable{
		service: "CoordinatorService",
		pairs: [][2]changer{
			{sending(c, g, coordinatorAPI.LoadGrid, &pb.LoadGridRequest{Grid: grid}), sending(c, g, coordinatorAPI.LoadGrid, &pb.LoadGridRequest{Grid: timedGrid(2)})},
			{
				sending(c, g, coordinatorAPI.LoadScenario, &pb.LoadScenarioRequest{Scenario: "gale"}),
				sending(c, g, coordinatorAPI.DeleteScenario, &pb.DeleteScenarioRequest{Scenario: "gale"}),
			},
			{
				sending(c, g, coordinatorAPI.ChangeTieOutages, &pb.ChangeTieOutagesRequest{Add: outage}),
				sending(c, g, coordinatorAPI.ChangeTieOutages, &pb.ChangeTieOutagesRequest{Remove: outage}),
			},
			{
				sending(c, g, coordinatorAPI.SetQuota, &pb.SetQuotaRequest{Quota: &pb.Quota{Area: "north", Most: 1, Per: durationpb.New(time.Hour)}}),
				sending(c, g, coordinatorAPI.SetQuota, &pb.SetQuotaRequest{Quota: &pb.Quota{Area: "north"}}),
			},
			{sending(c, g, coordinatorAPI.SetTimetable, &pb.SetTimetableRequest{Timetable: timetable}), sending(c, g, coordinatorAPI.SetTimetable, &pb.SetTimetableRequest{})},
		},
		lasting: []changer{
			sending(c, g, coordinatorAPI.ConfirmFiles, &pb.ConfirmFilesRequest{}),
			sending(c, g, coordinatorAPI.RevokeStandingVote, &pb.RevokeStandingVoteRequest{Area: "north"}),
		},
		mark: func() string {
			return must(call(c.Context(), g, coordinatorAPI.ListScenarios, &pb.ListScenariosRequest{}))(c).Mark
		},
		changes: func() int {
			return len(must(call(c.Context(), g, coordinatorAPI.ListAudit, &pb.ListAuditRequest{Limit: 1000}))(c).Entries)
		},
	}
}

func gatewayChanges(c *cluster) changeable {
	g := c.gateways["north"]
	load := func(scenario, json string) changer {
		return sending(c, g, gatewayAPI.LoadArea, &pb.LoadAreaRequest{Scenario: scenario, Json: []byte(json)})
	}
	accept := func(scenario string, limitMW float64) changer {
		return sending(c, g, gatewayAPI.AcceptTies, &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{scenario: timedGrid(limitMW)}})
	}
	return changeable{
		service: "GatewayService",
		pairs: [][2]changer{
			{load("", `{"base":2}`), load("", `{"base":3}`)},
			{load("gale", `{"base":4}`), load("gale", "")},
			{accept("", 1), accept("", 2)},
			{accept("gale", 1), accept("", 2)},
			{sending(c, g, gatewayAPI.CapWhatIfs, &pb.CapWhatIfsRequest{Cap: &pb.WhatIfCap{}}), sending(c, g, gatewayAPI.CapWhatIfs, &pb.CapWhatIfsRequest{})},
		},
		lasting: []changer{
			sending(c, g, gatewayAPI.ConfirmFiles, &pb.ConfirmFilesRequest{}), sending(c, g, gatewayAPI.Leave, &pb.LeaveRequest{}),
			sending(c, g, gatewayAPI.ForgetEpoch, &pb.ForgetEpochRequest{Epoch: 1 << 60}),
		},
		mark: func() string { return must(call(c.Context(), g, gatewayAPI.GetArea, &pb.GetAreaRequest{}))(c).Mark },
		changes: func() int {
			return len(must(call(c.Context(), g, gatewayAPI.ListAudit, &pb.ListAuditRequest{Limit: 1000}))(c).Entries)
		},
	}
}

// adoption needs a standing vote, which the other changes would end.
func adoption(c *cluster) changeable {
	group := gatewayChanges(c)
	group.pairs, group.lasting = nil, []changer{sending(c, c.gateways["north"], gatewayAPI.AdoptPlan, &pb.AdoptPlanRequest{})}
	return group
}

func TestEveryChangeTakesEffectAtMostOnceAndNeverAfterALaterOne(t *testing.T) {
	c := startCluster(t, toy.Method(2), 1, timedGrid(5))
	must(call(c.Context(), c.gateways["north"], gatewayAPI.LoadArea, &pb.LoadAreaRequest{Json: []byte(`{"standing_vote":true}`)}))(c)
	c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)})) // Only an area of a version has votes to revoke.
	tried, drawn := map[string]bool{}, 0
	for _, group := range []changeable{
		adoption(c),
		coordinatorChanges(c), folderChanges(c, coordinatorChanges(c), identity.Identity{Role: identity.Dispatcher, Name: "d"}),
		gatewayChanges(c), folderChanges(c, gatewayChanges(c), identity.Identity{Area: "north", Role: identity.Operator, Name: "o"}),
	} {
		ticket := func() *pb.Ticket {
			drawn++
			return &pb.Ticket{Mark: group.mark(), Id: fmt.Sprint(drawn)}
		}
		do := func(request changer, ticket *pb.Ticket) {
			t.Helper()
			if err := request.send(ticket); err != nil {
				t.Fatalf("%s: %v", request.call, err)
			}
		}
		arrivesLate := func(story string, request changer, ticket *pb.Ticket, succeeds bool) {
			t.Helper()
			before := group.changes()
			err := request.send(ticket)
			if group.changes() != before || (err == nil) != succeeds || err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%s, %s: it made %d changes and returned %v", request.call, story, group.changes()-before, err)
			}
			tried[group.service+"."+request.call] = true
		}
		for _, pair := range group.pairs {
			for _, order := range [][2]changer{pair, {pair[1], pair[0]}} {
				late, other := order[0], order[1]
				do(other, nil)
				stored := ticket()
				do(late, stored)
				idle := ticket()
				do(late, idle)
				do(other, ticket())
				arrivesLate("a copy of a stored change", late, stored, true)
				arrivesLate("a copy of a request that changed nothing", late, idle, true)

				held := ticket()
				do(late, ticket())
				do(other, ticket())
				arrivesLate("after a change and its reversal", late, held, false)
				held = ticket()
				do(other, nil)
				arrivesLate("after an older client's request that changed nothing", late, held, false)
			}
		}
		for _, request := range group.lasting {
			arrivesLate("from before a restore", request, &pb.Ticket{Mark: "0.earlier", Id: "1"}, false)
			do(request, ticket())
		}
	}

	protoregistry.GlobalFiles.RangeFilesByPackage("tieline.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				name := string(service.Methods().Get(j).Name())
				reads := slices.ContainsFunc([]string{"Get", "List", "Check"}, func(verb string) bool { return strings.HasPrefix(name, verb) })
				if !reads && withoutTicket[name] == "" && !tried[string(service.Name())+"."+name] {
					t.Errorf("%s.%s needs a ticket, once.Do and a case in this test, or else a reason in withoutTicket", service.Name(), name)
				}
			}
		}
		return true
	})
}
