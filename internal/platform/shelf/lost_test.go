package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/participant"
)

func TestAnArchiveThatHasLostItsNewestVersionGoesOnAtAPersonsWord(t *testing.T) {
	folder := Folder(t.TempDir())
	own := archiveTwo(t, gateway(t, "ours", "north", folder), byService).Store
	a := withoutSpares(own, &config.Node{Area: "north", Archive: &config.Archive{Dir: string(folder)}})
	var packed []string
	walk := func() error {
		return a.Walk(t.Context(), func(key string, _ archive.File) error {
			if number, ok := strings.CutPrefix(key, "version/00000000000"); ok {
				packed = append(packed, number)
			}
			return nil
		})
	}
	_ = os.Remove(folder.path("version/000000000002"))
	_ = os.WriteFile(filepath.Join(string(folder), "lost-through-1"), nil, 0o600)
	for _, err := range []error{a.Check(t.Context()), moveAll(t, a, 1), walk()} {
		if !strings.Contains(fmt.Sprint(err), "lost-through-2") {
			t.Fatal(err)
		}
	}

	_ = os.WriteFile(filepath.Join(string(folder), "lost-through-2"), nil, 0o600)
	for _, err := range []error{a.Check(t.Context()), moveAll(t, a, 1), walk()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(packed, []string{"1", "3", "4"}) {
		t.Errorf("a backup has versions %v", packed)
	}
	if _, err := read(t, a, "version/000000000002"); err == nil {
		t.Error("the lost version passes for one that never existed")
	}
	if _ = os.Remove(folder.path("version/000000000003")); walk() == nil {
		t.Error("a later loss goes unnoticed")
	}
}

// withoutItsFirst has archived four versions, and given the first up.
func withoutItsFirst(t *testing.T) (storetest.Memory, *config.Node) {
	node := keeperOfOne(t, "north").node
	folder := Folder(node.Archive.Dir)
	a := archiveTwo(t, gateway(t, "live", "north", folder), byService)
	err := errors.Join(moveAll(t, a, 1), os.Remove(folder.path("version/000000000001")), os.Remove(folder.path("plan/000000000001")))
	if err := errors.Join(err, os.WriteFile(filepath.Join(string(folder), "lost-through-1"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	return a.Store.(storetest.Memory), node
}

func TestAnArchiveWithoutItsFirstVersionSurvivesTwoRestores(t *testing.T) {
	live, source := withoutItsFirst(t)
	k := keeperOfOne(t, "north")
	var backup bytes.Buffer
	err := Pack(t.Context(), Shared(live, source), &backup)
	files := io.NewSectionReader(bytes.NewReader(backup.Bytes()), 0, int64(backup.Len()))
	err = errors.Join(err, CheckPacked(files, k.node), Unpack(files, k.node), k.discard(t, live), k.moveAll(t, live))
	_, admitted := Folder(k.node.Archive.Dir).getAdmitted("plan/000000000003")
	if err := errors.Join(err, admitted, Pack(t.Context(), Shared(live, k.node), io.Discard)); err != nil {
		t.Error(err)
	}
}

func TestARestoreDeletesNoFileThatAnotherHasLeftWaiting(t *testing.T) {
	k := keeperOfOne(t, "north")
	for _, system := range []string{"live", "trial", "live", "trial"} {
		k.restore(t, system)
	}
	if kept, _ := filepath.Glob(k.node.Archive.Dir + "/set-aside-*/plan/000000000002.gz"); len(kept) != 3 {
		t.Errorf("it has kept %v", kept)
	}
}

func TestAFollowerPassesOverAVersionThatWasGivenUp(t *testing.T) {
	live, node := withoutItsFirst(t)
	area := participant.Area{Store: withoutSpares(live, node)}
	if next, err := archive.Next(t.Context(), area, 0); next.GetVersion() != 2 {
		t.Errorf("it gets %v: %v", next, err)
	}
	_ = os.Remove(Folder(node.Archive.Dir).path("version/000000000002"))
	if next, err := archive.Next(t.Context(), area, 0); err == nil {
		t.Errorf("it passes over a loss that nobody has accepted, to %v", next)
	}
}

func TestABackupOfAnArchiveThatHasLostEverythingKeepsTheMark(t *testing.T) {
	live, source := withoutItsFirst(t)
	dir, k := source.Archive.Dir, keeperOfOne(t, "north")
	var backup bytes.Buffer
	err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), Folder(dir).markLost(4), Pack(t.Context(), Shared(live, source), &backup))
	files := io.NewSectionReader(bytes.NewReader(backup.Bytes()), 0, int64(backup.Len()))
	err = errors.Join(err, CheckPacked(files, k.node), Unpack(files, k.node), k.moveAll(t, live), Pack(t.Context(), Shared(live, k.node), io.Discard))
	if err != nil {
		t.Error(err)
	}
}
