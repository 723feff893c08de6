package gatewayserver

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/placement"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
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
	var replicas []api.BorderServiceClient
	for _, reply := range replies {
		_, handler := api.NewBorderServiceHandler(replying{decisions: reply})
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		if reply == nil {
			server.Close()
		}
		replicas = append(replicas, newBorderClient(server.Client(), server.URL))
	}
	return groupWith(replicas)
}

func groupWith(replicas []api.BorderServiceClient) *coordinatorGroup {
	group := &coordinatorGroup{replicas: replicas, node: &config.Node{}}
	group.node.Coordinator = make([]string, len(replicas))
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
		inquiries, area := 0, participant.Area{Store: storetest.Memory{}, Poll: group.poll}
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
		area := participant.Area{Store: storetest.Memory{}, Poll: groupOf(t, c.replies).poll}
		_, err := area.Store.Write(t.Context(), participant.Join("r"))
		err = errors.Join(err, area.Prepare(t.Context(), &pb.Brief{Run: "r"}, &pb.Prepare{Key: &pb.PlanKey{Run: "r"}}, []byte("plan"), nil))
		_, applied := area.ApplyNews(t.Context(), over)
		held, recalled := area.Recall(t.Context(), 0)
		if err = errors.Join(err, applied, recalled); err != nil || len(held.Prepared) != c.kept {
			t.Errorf("%s: the area holds %v (%v)", name, held, err)
		}
	}
}

// prepare has an area vote for a version 1 of run r, which it returns.
func prepare(t *testing.T, area participant.Area) *pb.Version {
	grid := &pb.Grid{Ties: []*pb.Tie{{Name: "t"}}}
	proposal := &records.Proposal{Key: &pb.PlanKey{Run: "r"}, Flows: []*pb.Flow{{Tie: "t", Mw: []float64{5}}}, Basis: &records.Basis{Grid: grid}}
	secret := publish.Secret("the service's")
	secret.Draft(proposal, secret.Service(), &pb.Version{}, "the leader's")
	version := secret.Certified(&pb.Run{}, proposal).Version
	version.Ties = grid.Ties
	order := &pb.Prepare{Key: version.Key, Flows: version.Flows}
	_, err := area.Store.Write(t.Context(), participant.Join("r"))
	if err = errors.Join(err, area.Prepare(t.Context(), &pb.Brief{Run: "r"}, order, []byte("plan"), nil)); err != nil {
		t.Fatal(err)
	}
	return version
}

// hearingFirst returns an area to which the first replica always replies first.
func hearingFirst(group *coordinatorGroup) participant.Area {
	return participant.Area{Store: storetest.Memory{}, Inquire: group.replicas[0].Inquire, Poll: group.poll, Unconfirmed: group.noteUnconfirmed}
}

func upTo(versions ...*pb.Version) *pb.Decisions {
	return &pb.Decisions{LatestVersion: uint64(len(versions)), Versions: versions}
}

func TestOneReplicaCannotPassOffAVotedVersionAsArchived(t *testing.T) {
	committed := upTo(prepare(t, participant.Area{Store: storetest.Memory{}}))
	group := groupOf(t, []*pb.Decisions{upTo(&pb.Version{Number: 1, Unread: true}), committed, committed})
	area := hearingFirst(group)
	prepare(t, area)
	_, _ = area.Latest(t.Context())
	area.Inquire = group.replicas[1].Inquire
	if _, plan, err := area.Plan(t.Context(), 1); string(plan) != "plan" {
		t.Errorf("the plan is lost: %v", err)
	}
}

func TestOneReplicaCannotCommitAVotedVersionWithoutItsCertificate(t *testing.T) {
	area := participant.Area{Store: storetest.Memory{}}
	version := prepare(t, area)
	guess := proto.CloneOf(version)
	guess.Certificate = nil
	for i, news := range []*pb.Version{guess, version} {
		if installed, err := area.ApplyNews(t.Context(), upTo(news)); installed != uint64(i) || err != nil {
			t.Errorf("%d versions are installed with the certificate %v (%v)", installed, news.Certificate, err)
		}
	}
}

// archiving is a replica whose first version is in the archive. Without that version, the archive is out of its reach.
type archiving struct {
	api.BorderServiceClient
	first *pb.Version
}

func (r archiving) Inquire(_ context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	versions := []*pb.Version{r.first, {Number: 2, Absent: true}}
	if r.first == nil || inquiry.Archived == pb.Inquiry_ARCHIVED_SKIP_ALL {
		versions[0] = &pb.Version{Number: 1, Unread: true, Absent: true}
	}
	return &pb.Decisions{LatestVersion: 2, Versions: versions[inquiry.InstalledVersion:]}, nil
}

func having(mw float64) archiving {
	return archiving{first: &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "r"}, Flows: []*pb.Flow{{Tie: "t", Mw: []float64{mw}}}}}
}

// paused is a replica that never replies.
type paused struct{ api.BorderServiceClient }

func (paused) Inquire(ctx context.Context, _ *pb.Inquiry) (*pb.Decisions, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnArchivedVersionIsInstalledAsAMajorityHasItOrElseUnread(t *testing.T) {
	const unread = -1
	for name, c := range map[string]struct {
		replicas []api.BorderServiceClient
		// mw is what the area then has in its own store. It is 0 if it has not caught up.
		mw float64
	}{
		"true":                     {[]api.BorderServiceClient{having(5), paused{}, having(5)}, 5},
		"forged":                   {[]api.BorderServiceClient{having(777), having(5), having(5)}, 0},
		"forged, with no archives": {[]api.BorderServiceClient{having(777), archiving{}, archiving{}}, unread},
		"one archive works":        {[]api.BorderServiceClient{having(5), archiving{}, paused{}}, unread},
		"the first archive fails":  {[]api.BorderServiceClient{archiving{}, having(5), paused{}}, unread},
	} {
		area := hearingFirst(groupWith(c.replicas))
		mw := 0.0
		if _, err := area.Latest(t.Context()); err == nil {
			area.Inquire, area.Poll = having(unread).Inquire, nil
			schedule, _ := area.Schedule(t.Context(), 1)
			mw = schedule.Flows[0].Mw[0]
		}
		if mw != c.mw {
			t.Errorf("%s: the area has %v", name, mw)
		}
	}
}

// beforeWrites is a store in which something else happens first.
type beforeWrites struct {
	store.Store
	meanwhile func()
}

func (s beforeWrites) Write(ctx context.Context, change store.Change) (bool, error) {
	s.meanwhile()
	return s.Store.Write(ctx, change)
}

func TestOneReplicasWordDropsNoPlanThatIsPreparedMeanwhile(t *testing.T) {
	open := &pb.Decisions{OpenRuns: []string{"r"}}
	for _, runs := range [][]*pb.Decisions_Ending{{{Run: "r"}}, {{Run: "other"}, {Run: "r"}}} {
		area := hearingFirst(groupOf(t, []*pb.Decisions{open, open, open}))
		_, _ = area.Store.Write(t.Context(), participant.Join("r"))
		_, _ = area.Store.Write(t.Context(), participant.Join("other"))
		slow := area
		slow.Store = beforeWrites{area.Store, sync.OnceFunc(func() { prepare(t, area) })}
		_, err := slow.ApplyNews(t.Context(), &pb.Decisions{Endings: runs})
		if held, _ := area.Recall(t.Context(), 0); err != nil || len(held.Prepared) != 1 {
			t.Errorf("after the news of %v the area holds %v (%v)", runs, held, err)
		}
	}
}

func TestAMajorityIsOfTheReplicasThatTheCoordinatorNowHas(t *testing.T) {
	recovered := upTo(&pb.Version{Number: 1, Void: true}, &pb.Version{Number: 2, Absent: true})
	for size, replies := range map[int][]*pb.Decisions{1: {recovered, nil, nil}, 3: {recovered, nil, recovered, nil, nil}} {
		group := groupOf(t, replies)
		group.node.Coordinator = make([]string, size)
		if latest, err := hearingFirst(group).Latest(t.Context()); latest != 2 {
			t.Errorf("restored with %d of its %d replicas: %v", size, len(replies), err)
		}
	}
}

func TestALeaderThatReachesTooFewReplicasToCatchUpGivesWay(t *testing.T) {
	group := groupOf(t, []*pb.Decisions{upTo(&pb.Version{Number: 1, Absent: true}), nil, nil})
	one, two := []placement.Route{{}, {Distance: placement.Cut}, {Distance: placement.Cut}}, []placement.Route{{}, {}, {Distance: placement.Cut}}
	if group.distance(one).IsCut() {
		t.Error("one relay is not enough for a leader that has nothing to catch up with")
	}
	if _, err := hearingFirst(group).Latest(t.Context()); err == nil || !group.distance(one).IsCut() || group.distance(two).IsCut() {
		t.Errorf("after %v, it is %v away by one route and %v by two", err, group.distance(one), group.distance(two))
	}
}

func TestOneReplicaCannotPassOffAnOldVersionAsTheLatest(t *testing.T) {
	committed := upTo(prepare(t, participant.Area{Store: storetest.Memory{}}))
	for name, c := range map[string]struct {
		replies []*pb.Decisions
		known   bool
	}{
		"one hides it":             {[]*pb.Decisions{{}, committed, nil}, true},
		"one hides it, alone":      {[]*pb.Decisions{{}, nil, nil}, false},
		"one shows it, with proof": {[]*pb.Decisions{committed, nil, nil}, true},
	} {
		area := hearingFirst(groupOf(t, c.replies))
		prepare(t, area)
		if latest, err := area.Latest(t.Context()); (err == nil) != c.known || c.known && latest != 1 {
			t.Errorf("%s: the latest version is %d (%v)", name, latest, err)
		}
		area.Store = storetest.Memory{}
		prepare(t, area)
		if _, err := area.Schedule(t.Context(), 1); errors.Is(err, publish.ErrNotFound) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// It may have forgotten its vote for run s, and must not answer alone while that is open.
func TestOneReplicaCannotHideAnOpenRunFromAGatewayThatHasGoneBack(t *testing.T) {
	for _, restored := range []bool{false, true} {
		area := participant.Area{Store: storetest.Memory{}}
		_, err := area.ApplyNews(t.Context(), upTo(prepare(t, area)))
		group := groupOf(t, []*pb.Decisions{{LatestVersion: 1}, {LatestVersion: 1, OpenRuns: []string{"s"}}, nil})
		area.Inquire, area.Poll = group.replicas[0].Inquire, group.poll
		if restored {
			_, _ = area.Store.Write(t.Context(), store.Change{Put: []store.Entry{{Key: store.RestoredKey}}})
		} else {
			area.Doubt = &participant.Doubt{}
		}
		if err = errors.Join(err, area.Follow(t.Context(), &pb.Agenda{LatestVersion: 1})); err != nil {
			t.Fatal(err)
		}
		area.Inquire = groupOf(t, []*pb.Decisions{nil}).inquire
		if _, err := area.Latest(t.Context()); err == nil {
			t.Errorf("it answers alone (restored: %v)", restored)
		}
	}
}

func TestOneReplicaCannotForgeTheFlowsOfAVersionThatIsInstalledUnread(t *testing.T) {
	for _, mw := range []float64{5, 777} {
		area := hearingFirst(groupWith([]api.BorderServiceClient{having(mw), having(5), having(5)}))
		_, _ = area.Apply(t.Context(), upTo(&pb.Version{Number: 1, Unread: true, Absent: true}))
		if schedule, err := area.Schedule(t.Context(), 1); (err == nil) != (mw == 5) {
			t.Errorf("told of %v MW, it gives %v (%v)", mw, schedule, err)
		}
	}
}

func TestOneReplicaCannotTellANewStoreThatItHasAgreedToLeave(t *testing.T) {
	for _, second := range []*pb.Decisions{{}, {Leaving: true}} {
		area := hearingFirst(groupOf(t, []*pb.Decisions{{Leaving: true}, second, {}}))
		_, _ = area.Latest(t.Context())
		var leaving bool
		if err := store.Read(t.Context(), area.Store, store.Has("leaving", &leaving)); err != nil || leaving != second.Leaving {
			t.Errorf("with a second reply of %v, it is leaving: %v (%v)", second, leaving, err)
		}
	}
}

func TestOneReplicasWordDropsNoPlanOfAWhatIf(t *testing.T) {
	earlier, last := &pb.PlanKey{Run: "r", Epoch: 1}, &pb.PlanKey{Run: "r", Epoch: 2}
	ended := func(evaluated *pb.PlanKey) *pb.Decisions {
		return &pb.Decisions{Endings: []*pb.Decisions_Ending{{Run: "r", Evaluated: evaluated}}}
	}
	one, two, truth := []*pb.PlanKey{last}, []*pb.PlanKey{earlier, last}, ended(last)
	for name, c := range map[string]struct {
		votes   []*pb.PlanKey
		replies []*pb.Decisions
		// served is set if the first replica's reply is enough to read the plan.
		served bool
	}{
		"refused":                {one, []*pb.Decisions{ended(nil), truth, truth}, false},
		"refused, while open":    {one, []*pb.Decisions{ended(nil), {OpenRuns: []string{"r"}}, nil}, false},
		"with an unknown plan":   {one, []*pb.Decisions{ended(earlier), truth, truth}, false},
		"with an earlier plan":   {two, []*pb.Decisions{ended(earlier), truth, truth}, false},
		"true, of its only plan": {one, []*pb.Decisions{truth, nil, nil}, true},
		"true, of two plans":     {two, []*pb.Decisions{truth, nil, truth}, true},
	} {
		area := hearingFirst(groupOf(t, c.replies))
		_, err := area.Store.Write(t.Context(), participant.Join("r"))
		for _, key := range c.votes {
			err = errors.Join(err, area.Prepare(t.Context(), &pb.Brief{Run: "r", WhatIf: true}, &pb.Prepare{Key: key}, []byte{byte(key.Epoch)}, nil))
		}
		if _, applied := area.ApplyNews(t.Context(), c.replies[0]); err != nil || applied != nil {
			t.Fatal(err, applied)
		}
		if _, err := area.WhatIfPlan(t.Context(), "r"); (err == nil) != c.served || errors.Is(err, publish.ErrNotFound) {
			t.Errorf("%s: the first read gave %v", name, err)
		}
		plan, err := participant.Area{Store: area.Store, Inquire: replying{decisions: truth}.Inquire}.WhatIfPlan(t.Context(), "r")
		if !slices.Equal(plan, []byte{2}) {
			t.Errorf("%s: the area has the plan %v (%v)", name, plan, err)
		}
	}
}

func TestOneReplicasWordThatTheAreaIsLeavingDoesNotHoldUpItsFirstVote(t *testing.T) {
	yes, no := &pb.Decisions{Leaving: true}, &pb.Decisions{}
	for name, c := range map[string]struct {
		replies        []*pb.Decisions
		votes, leaving bool
	}{
		"outvoted":  {[]*pb.Decisions{yes, no, no}, true, false},
		"confirmed": {[]*pb.Decisions{yes, yes, nil}, true, true},
		"undecided": {[]*pb.Decisions{yes, no, nil}, false, false},
	} {
		group, stored := groupOf(t, c.replies), storetest.Memory{}
		err := participant.Area{Store: stored, Inquire: group.replicas[0].Inquire, Poll: group.poll}.AskWhetherLeaving(t.Context())
		if _, leaving := stored["leaving"]; (err == nil) != c.votes || leaving != c.leaving {
			t.Errorf("%s: leaving is %v (%v)", name, leaving, err)
		}
	}
}

// silent is a replica that never replies.
type silent struct{ api.BorderServiceClient }

func (silent) Inquire(ctx context.Context, _ *pb.Inquiry) (*pb.Decisions, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAReplicaThatSaysLeavingAndFallsSilentDoesNotHoldUpTheFirstVote(t *testing.T) {
	honest, stored := groupOf(t, []*pb.Decisions{{}, {}}), storetest.Memory{}
	group := groupWith(append(honest.replicas, silent{}))
	lie := replying{decisions: &pb.Decisions{Leaving: true}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := (participant.Area{Store: stored, Inquire: lie.Inquire, Poll: group.poll}).AskWhetherLeaving(ctx); err != nil || len(stored) > 0 {
		t.Errorf("it has stored %v (%v)", stored, err)
	}
}

func TestAMajorityDecidesWhetherANewStoreIsLeaving(t *testing.T) {
	for _, leaving := range []bool{false, true} {
		liar, honest, stored := saying{leaving: !leaving}, saying{leaving: leaving}, storetest.Memory{}
		group := groupWith([]api.BorderServiceClient{honest, honest, liar})
		area := participant.Area{Store: stored, Inquire: liar.Inquire, Poll: group.poll}
		err := area.Follow(t.Context(), &pb.Agenda{LatestVersion: 1})
		if _, left := stored["leaving"]; err != nil || left != leaving {
			t.Errorf("leaving is %v, and it has stored %v (%v)", leaving, left, err)
		}
		if latest, err := area.Latest(t.Context()); err != nil || latest != 1 {
			t.Errorf("leaving is %v, and it gives version %d (%v)", leaving, latest, err)
		}
	}
}

// saying is a replica that has one version, and says whether the area is leaving only if it is asked.
type saying struct {
	api.BorderServiceClient
	leaving bool
}

func (s saying) Inquire(_ context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	return &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{{Number: 1, Absent: true}}, Leaving: s.leaving && inquiry.Forgetful}, nil
}

// A restore has left three of five replicas. The two that are gone can no more confirm it than those that dissent.
func TestReplicasThatAreGoneDoNotLetASilentOneHoldUpAPoll(t *testing.T) {
	group := groupWith(append(groupOf(t, []*pb.Decisions{{}, {}, nil, nil}).replicas, silent{}))
	group.node.Coordinator = group.node.Coordinator[:3]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := group.poll(ctx, &pb.Inquiry{}, (*pb.Decisions).GetLeaving); err == nil || ctx.Err() != nil {
		t.Errorf("the poll gave %v, and its caller's time: %v", err, ctx.Err())
	}
}
