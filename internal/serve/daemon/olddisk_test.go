package daemon_test

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// loneGroups is a cluster of groups of one that has published two versions. One group's disk was copied after the first.
type loneGroups struct {
	*cluster
	members map[string]replicatest.Member // by area
	copied  string
}

func startLoneGroups(t *testing.T, copiedArea string) loneGroups {
	t.Parallel()
	grid, c := toy.Grid("north", "south"), loneGroups{members: map[string]replicatest.Member{}, copied: t.TempDir()}
	c.cluster = serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(m replicatest.Member) { c.members[m.Area] = m })
	c.load(grid)
	for _, key := range []string{"first", "second"} {
		run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: key, Deadline: fiveMinutes}))
		for _, gateway := range c.gateways {
			if seen := must(call(t.Context(), gateway, atGateway.GetSchedule, &pb.GetScheduleRequest{}))(t); seen.Schedule.Version != run.Version {
				t.Fatalf("after %v a gateway has %v", run, seen)
			}
		}
		if key == "first" {
			c.halt(copiedArea)
			must(0, os.CopyFS(c.copied, os.DirFS(c.members[copiedArea].DataDir)))(t)
			c.resume(copiedArea)
		}
	}
	return c
}

func (c loneGroups) halt(area string) { c.stop[[2]string{area, c.members[area].Name}]() }

func (c loneGroups) resume(area string) {
	c.serve([]replicatest.Member{c.members[area]}, coordinator.ADMM, func(replicatest.Member) {})
}

func (c loneGroups) rollBack(area string) {
	c.halt(area)
	must(0, os.RemoveAll(c.members[area].DataDir))(c)
	must(0, os.CopyFS(c.members[area].DataDir, os.DirFS(c.copied)))(c)
	c.resume(area)
}

func TestALoneGatewayOnAnOldDiskDoesNotServeAnOldVersionAsTheLatest(t *testing.T) {
	c := startLoneGroups(t, "north")
	north := c.gateways["north"]
	c.halt("")
	c.rollBack("north")
	must(call(t.Context(), north, atGateway.GetSchedule, &pb.GetScheduleRequest{Version: 1}))(t)
	if seen, err := north.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{}); err == nil {
		t.Fatalf("it serves version %d", seen.Schedule.Version)
	}
	c.resume("")
	if seen := must(call(t.Context(), north, atGateway.GetSchedule, &pb.GetScheduleRequest{}))(t); seen.Schedule.Version != 2 {
		t.Fatalf("it serves version %d", seen.Schedule.Version)
	}
	c.halt("") // It has asked once, and so it answers alone again.
	must(north.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{}))(t)
}

func TestALoneCoordinatorOnAnOldDiskDoesNotServeAnOldVersionAsTheLatest(t *testing.T) {
	c, getSchedule := startLoneGroups(t, ""), api.CoordinatorServiceClient.GetSchedule
	c.halt("south") // One area is enough to confirm a disk.
	c.halt("")
	c.resume("")
	if seen := must(call(t.Context(), c.coordinator, getSchedule, &pb.GetScheduleRequest{}))(t); seen.Schedule.Version != 2 {
		t.Fatalf("it serves version %d", seen.Schedule.Version)
	}

	c.rollBack("")
	must(call(t.Context(), c.coordinator, getSchedule, &pb.GetScheduleRequest{Version: 1}))(t)
	for _, version := range []uint64{0, 2} {
		seen, err := c.coordinator.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{Version: version})
		if err == nil || !strings.Contains(err.Error(), "older copy") {
			t.Errorf("asked for version %d, it gives %v and %v", version, seen, err)
		}
	}
}

func TestALoneCoordinatorOnAnOldDiskDoesNotListItsPastAsThePresent(t *testing.T) {
	c, ctx := startLoneGroups(t, ""), t.Context()
	runs := must(call(ctx, c.coordinator, api.CoordinatorServiceClient.ListRuns, &pb.ListRunsRequest{}))(t).Runs
	c.rollBack("")
	must(call(ctx, c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{Version: 1}))(t)
	client := c.coordinator.clients[0]
	room := dial(c.cluster, []replicatest.Member{c.members[""]}, identity.Dispatcher, api.NewControlRoomServiceClient).clients[0]
	detail := func(version uint64) error {
		_, err := room.GetDetail(ctx, &pb.GetDetailRequest{Of: &pb.GetDetailRequest_Version{Version: version}})
		return err
	}
	must(0, detail(1))(t)
	must(client.GetRun(ctx, &pb.GetRunRequest{Run: runs[1].Id}))(t)
	var asking sync.WaitGroup
	for name, ask := range map[string]func() error{
		"the latest detail": func() error { return detail(0) },
		"a later detail":    func() error { return detail(2) },
		"the changes":       func() error { _, err := room.GetChanges(ctx, &pb.GetChangesRequest{}); return err },
		"the overview":      func() error { _, err := room.GetOverview(ctx, &pb.GetOverviewRequest{}); return err },
		"the versions":      func() error { _, err := room.ListVersions(ctx, &pb.ListVersionsRequest{}); return err },
		"the runs":          func() error { _, err := client.ListRuns(ctx, &pb.ListRunsRequest{}); return err },
		"a later run":       func() error { _, err := client.GetRun(ctx, &pb.GetRunRequest{Run: runs[0].Id}); return err },
	} {
		asking.Go(func() {
			if err := ask(); err == nil || !strings.Contains(err.Error(), "older copy") {
				t.Errorf("asked for %s, it gives %v", name, err)
			}
		})
	}
	asking.Wait()
}

func TestARefusalOnAnOldDiskDoesNotNameAnOldVersionAsTheLatest(t *testing.T) {
	c := startLoneGroups(t, "")
	c.halt("north")
	c.halt("south")
	c.rollBack("")
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "third", Deadline: durationpb.New(time.Second)}))
	if run.Outcome != pb.Run_OUTCOME_REFUSED || !run.LatestVersionUnconfirmed {
		t.Errorf("it gives %v", run)
	}
}

func TestARefusalNamesItsVersionOnceAnAreaHasConfirmedTheDisk(t *testing.T) {
	c := startLoneGroups(t, "")
	c.halt("south")
	c.halt("")
	c.resume("")
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{}))(t)
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "third", Deadline: durationpb.New(time.Second)}))
	if run.Outcome != pb.Run_OUTCOME_REFUSED || run.LatestVersion != 2 || run.LatestVersionUnconfirmed {
		t.Errorf("it gives %v", run)
	}
}

func TestALoneCoordinatorNoticesADiskFromBeforeItsFirstStart(t *testing.T) {
	t.Parallel()
	grid, c := toy.Grid("north", "south"), loneGroups{members: map[string]replicatest.Member{}, copied: t.TempDir()}
	c.cluster = serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(m replicatest.Member) {
		if c.members[m.Area] = m; m.Area == "" {
			must(0, os.CopyFS(c.copied, os.DirFS(m.DataDir)))(t)
		}
	})
	c.load(grid)
	if run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes})); run.Version != 1 {
		t.Fatal(run)
	}
	c.rollBack("")
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetStatus, &pb.GetStatusRequest{}))(t)
	seen, err := c.coordinator.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{})
	if err == nil || !strings.Contains(err.Error(), "older copy") {
		t.Errorf("it gives %v and %v", seen, err)
	}
}

// publishOnce also returns a copy of each disk from before its first start.
func publishOnce(t *testing.T) (loneGroups, map[string]string) {
	t.Parallel()
	grid, c := toy.Grid("north", "south"), loneGroups{members: map[string]replicatest.Member{}}
	firstDisks := map[string]string{}
	c.cluster = serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(m replicatest.Member) {
		c.members[m.Area], firstDisks[m.Area] = m, t.TempDir()
		must(0, os.CopyFS(firstDisks[m.Area], os.DirFS(m.DataDir)))(t)
	})
	c.load(grid)
	if run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes})); run.Version != 1 {
		t.Fatal(run)
	}
	return c, firstDisks
}

func TestALoneCoordinatorOnItsFirstDiskDoesNotBelieveAnAreaThatHasLostItsOwn(t *testing.T) {
	c, firstDisks := publishOnce(t)
	c.halt("north")
	for _, area := range []string{"", "south"} {
		c.copied = firstDisks[area]
		c.rollBack(area)
	}
	ctx := t.Context()
	claimsNothing := func(when string) {
		for must(call(ctx, c.coordinator, api.CoordinatorServiceClient.GetStatus, &pb.GetStatusRequest{}))(t).AttendingAreas == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if seen, err := c.coordinator.clients[0].GetSchedule(ctx, &pb.GetScheduleRequest{}); err == nil || !strings.Contains(err.Error(), "older copy") {
			t.Errorf("%s the coordinator gives %v and %v", when, seen, err)
		}
		if seen, err := c.gateways["south"].clients[0].GetSchedule(ctx, &pb.GetScheduleRequest{}); err == nil {
			t.Errorf("%s the area gives %v", when, seen)
		}
	}
	claimsNothing("at first")

	// Nor does the area become a witness by taking part in a run.
	delete(c.gateways, "north")
	c.load(toy.Grid("north", "south"))
	id := c.submit(&pb.SubmitRunRequest{Key: "second", Deadline: fiveMinutes}).Id
	for must(call(ctx, c.coordinator, api.CoordinatorServiceClient.GetRun, &pb.GetRunRequest{Run: id}))(t).Run.Progress.GetSolves()["south"] == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	must(call(ctx, c.coordinator, api.CoordinatorServiceClient.CancelRun, &pb.CancelRunRequest{Run: id}))(t)
	claimsNothing("after a run")
}

func TestANewLoneCoordinatorKnowsThatItHasNoVersionThoughAnAreaHasSinceGone(t *testing.T) {
	t.Parallel()
	grid, c := toy.Grid("north", "south"), loneGroups{members: map[string]replicatest.Member{}}
	c.cluster = serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(m replicatest.Member) { c.members[m.Area] = m })
	c.load(grid)
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{}))(t)
	c.halt("north")
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: durationpb.New(time.Second)}))
	if run.Outcome != pb.Run_OUTCOME_REFUSED || run.LatestVersionUnconfirmed {
		t.Errorf("it gives %v", run)
	}
	must(call(t.Context(), c.gateways["south"], atGateway.GetSchedule, &pb.GetScheduleRequest{}))(t)
}

// startWithout founds groups of one for two areas, and starts all but those of some.
func startWithout(t *testing.T, absent ...string) loneGroups {
	t.Parallel()
	grid, c := toy.Grid("north", "south"), loneGroups{members: map[string]replicatest.Member{}}
	c.cluster = serveSome(t, coordinator.ADMM, 1, grid.Areas, absent, func(m replicatest.Member) { c.members[m.Area] = m })
	c.load(grid)
	return c
}

// A new disk looks like a copy from before version 1, which only the absent area might have.
func TestANewLoneCoordinatorSaysThatItHasNoVersionOnceEveryAreaHasReplied(t *testing.T) {
	c := startWithout(t, "north")
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: durationpb.New(time.Second)}))
	if run.Outcome != pb.Run_OUTCOME_REFUSED || !run.LatestVersionUnconfirmed {
		t.Errorf("it gives %v", run)
	}
	c.serve(replicatest.Gateway(t, c.authorities, 1, "north", []replicatest.Member{c.members[""]}), coordinator.ADMM, func(replicatest.Member) {})
	if seen := must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{}))(t); seen.Schedule.Version != 0 {
		t.Errorf("it gives %v", seen)
	}
}

// Each case leaves a store that has never been led, and no note of its group. Only an absent area has version 1.
func TestALoneCoordinatorThatOnlyLooksNewDoesNotSayThatThereIsNoVersion(t *testing.T) {
	for name, how := range map[string]struct{ keepsNote, foundedAgain, blankArea bool }{
		"all its disks are from before its first start": {blankArea: true},
		"it is founded again on its machine":            {keepsNote: true, foundedAgain: true, blankArea: true},
		"it is founded again on a new machine":          {foundedAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, firstDisks := publishOnce(t)
			for area := range c.members {
				c.halt(area)
			}
			node := c.members[""].Node
			must(0, os.RemoveAll(node.DataDir))(t)
			if !how.keepsNote {
				must(0, os.Remove(node.TLS.Trust+".group"))(t)
			}
			if how.foundedAgain {
				must(0, replica.Found(node))(t)
			} else {
				must(0, os.CopyFS(node.DataDir, os.DirFS(firstDisks[""])))(t)
			}
			c.resume("")
			if how.blankArea {
				c.copied = firstDisks["south"]
				c.rollBack("south")
				c.awaitAnArea()
			}
			must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetStatus, &pb.GetStatusRequest{}))(t)
			if seen, err := c.coordinator.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{}); err == nil || !strings.Contains(err.Error(), "older copy") {
				t.Errorf("it gives %v and %v", seen, err)
			}
		})
	}
}

func TestALoneCoordinatorWithoutAVersionListsItsRunsThoughAnAreaHasNeverStarted(t *testing.T) {
	c := startWithout(t, "north")
	c.halt("")
	c.resume("")
	c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: durationpb.New(time.Second)}))
	runs := must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.ListRuns, &pb.ListRunsRequest{}))(t).Runs
	if len(runs) != 1 || !runs[0].LatestVersionUnconfirmed {
		t.Errorf("it lists %v", runs)
	}
}

// moveDisk gives the stopped coordinator a copy of its disk in another folder, and returns the one that it leaves.
func (c loneGroups) moveDisk(folder string) (left string) {
	node := c.members[""].Node
	must(0, os.CopyFS(folder, os.DirFS(node.DataDir)))(c)
	left, node.DataDir = node.DataDir, folder
	return left
}

// leaveAndPublish commits version 1 from another folder. Then the coordinator stops, and south loses its disk while north is away.
func leaveAndPublish(t *testing.T) (c loneGroups, left string) {
	elsewhere, copied := t.TempDir(), t.TempDir()
	c = startWithout(t)
	c.halt("")
	c.halt("south")
	left, c.copied = c.moveDisk(elsewhere), copied
	must(0, os.CopyFS(c.copied, os.DirFS(c.members["south"].DataDir)))(t)
	c.resume("")
	c.resume("south")
	if run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes})); run.Version != 1 {
		t.Fatal(run)
	}
	c.halt("north")
	c.halt("")
	c.rollBack("south")
	return c, left
}

func TestALoneCoordinatorThatReturnsToItsFirstMachineDoesNotSayThatThereIsNoVersion(t *testing.T) {
	c, left := leaveAndPublish(t)
	c.members[""].DataDir = left
	c.resume("")
	c.awaitAnArea()
	if seen, err := c.coordinator.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{}); err == nil || !strings.Contains(err.Error(), "older copy") {
		t.Errorf("it gives %v and %v", seen, err)
	}
}

func (c loneGroups) awaitAnArea() {
	for must(call(c.Context(), c.coordinator, api.CoordinatorServiceClient.GetStatus, &pb.GetStatusRequest{}))(c).AttendingAreas == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// startVoting has both areas give standing votes with version 1, after which the coordinator's disk is copied.
func startVoting(t *testing.T) loneGroups {
	copied := t.TempDir()
	c := startWithout(t)
	for _, gateway := range c.gateways {
		must(call(t.Context(), gateway, atGateway.LoadArea, &pb.LoadAreaRequest{Json: []byte(`{"standing_vote":true}`)}))(t)
	}
	c.goOn("north", "south")
	c.halt("")
	c.copied = copied
	must(0, os.CopyFS(c.copied, os.DirFS(c.members[""].DataDir)))(t)
	c.resume("")
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{}))(t)
	return c
}

// goOn commits a version, and waits until the areas that are present have it.
func (c loneGroups) goOn(present ...string) uint64 {
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: fiveMinutes, AllowHold: true}))
	if run.Version == 0 {
		c.Fatal(run)
	}
	for _, area := range present {
		must(call(c.Context(), c.gateways[area], atGateway.GetSchedule, &pb.GetScheduleRequest{Version: run.Version}))(c)
	}
	return run.Version
}

func TestALoneCoordinatorThatRestartsDuringAnAbsenceGoesOn(t *testing.T) {
	c := startVoting(t)
	c.halt("south")
	c.halt("")
	c.resume("")
	c.awaitAnArea()
	seen, err := c.coordinator.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{})
	if err != nil && strings.Contains(err.Error(), "older copy") {
		t.Skip("known issue H37: A coordinator of one replica that restarts while an area is absent commits nothing until that area returns.")
	}
	if seen.GetSchedule().GetVersion() != 1 || c.goOn("north") != 2 {
		t.Fatalf("it gives %v and %v", seen, err)
	}
	t.Error("known issue H37 is gone")
}

func TestALoneCoordinatorOnAnOldDiskDoesNotReuseANumberThatOnlyAnAbsentAreaKnows(t *testing.T) {
	c := startVoting(t)
	c.halt("south")
	c.goOn("north")
	c.halt("north")
	c.rollBack("")
	c.resume("south")
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: fiveMinutes, AllowHold: true}))
	if run.Version != 0 || !strings.Contains(run.Reason, "versions that its disk lacks") {
		t.Errorf("north has version 2, and the run gives version %d: %s", run.Version, run.Reason)
	}
}
