package daemon_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/config"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

func TestAVersionLeavesTheStoreOnlyForAFolderThatTheReplicasShare(t *testing.T) {
	t.Parallel()
	grid, shared := toy.Grid("north", "south"), t.TempDir()
	var mounts []string
	c := serveCluster(t, coordinator.ADMM, 3, grid.Areas, func(member replicatest.Member) {
		if member.Area == "" {
			mounts = append(mounts, filepath.Join(t.TempDir(), "mount"))
			member.Archive = &config.Archive{Dir: mounts[len(mounts)-1], Keep: 1}
			must(0, os.Mkdir(member.Archive.Dir, 0o700))(t)
		}
	})
	c.load(grid)
	for i := range 2 {
		c.outcome(c.submit(&pb.SubmitRunRequest{Key: fmt.Sprint(i), Deadline: fiveMinutes}))
	}
	troubled := func() bool {
		return slices.ContainsFunc(c.coordinator.clients, func(client api.CoordinatorServiceClient) bool {
			status, _ := client.GetStatus(t.Context(), &pb.GetStatusRequest{})
			return status.GetStore().GetArchiveTrouble() != ""
		})
	}
	await := func(what string, happened func() bool) {
		for deadline := time.Now().Add(2 * time.Minute); !happened(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("still waiting until ", what)
			}
		}
	}
	await("the status warns of the archive", troubled)

	// Whatever went to the leader's own disk is lost, and the shared folder is mounted.
	for _, mount := range mounts {
		must(0, os.Rename(mount, mount+".lost"))(t)
		must(0, os.Symlink(shared, mount))(t)
	}
	await("version 1 is archived", func() bool {
		_, err := os.Stat(filepath.Join(shared, "version", "000000000001.gz"))
		return err == nil && !troubled()
	})
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{Version: 1}))(t)
}
