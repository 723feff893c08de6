package daemon_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

func TestOldVersionsLeaveTheStoreByDefaultAndReadAsBefore(t *testing.T) {
	t.Parallel()
	const versions, kept = 40, 32
	grid := toy.Grid("north", "south")
	var dataDirs []string
	var coordinators []replicatest.Member
	c := serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(m replicatest.Member) {
		if dataDirs = append(dataDirs, m.DataDir); m.Area == "" {
			coordinators = append(coordinators, m)
		}
	})
	room := dial(c, coordinators, identity.Dispatcher, api.NewControlRoomServiceClient)
	c.load(grid)
	first := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))
	read := func() (*pb.GetDetailResponse, *pb.Run) {
		request := &pb.GetDetailRequest{Of: &pb.GetDetailRequest_Version{Version: 1}}
		return must(call(t.Context(), room, api.ControlRoomServiceClient.GetDetail, request))(t), must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetRun, &pb.GetRunRequest{Run: first.Id}))(t).Run
	}
	detail, run := read()
	for version := 2; version <= versions; version++ {
		c.outcome(c.submit(&pb.SubmitRunRequest{Key: fmt.Sprint(version), Deadline: fiveMinutes}))
	}
	for _, dataDir := range dataDirs {
		last := filepath.Join(dataDir, "archive", "*", "version", fmt.Sprintf("%012d.gz", versions-kept))
		for deadline := time.Now().Add(2 * time.Minute); len(must(filepath.Glob(last))(t)) == 0; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("there is no ", last)
			}
		}
	}
	if archivedDetail, archivedRun := read(); !proto.Equal(archivedDetail, detail) || !proto.Equal(archivedRun, run) || len(detail.Prices) == 0 {
		t.Errorf("version 1 was %v of %v, and is now %v of %v", detail, run, archivedDetail, archivedRun)
	}
}
