package shelf

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/publish/archive"
)

// These tests harm each file of a small archive in turn. Whatever any replica still has must read back, and
// neither a status nor a backup may succeed over a loss.

var harms = map[string]func(path string) error{"deleted": os.Remove, "cut short": func(path string) error { return os.Truncate(path, 30) }}

// group is three replicas, whose own folders have versions 1 to 3.
type group struct {
	t        *testing.T
	store    storetest.Memory
	area     string
	keepers  [3]*Keeper
	down     [3]bool
	archived []string
	original storetest.Memory
}

// member is one of them as its keeper sees it.
type member struct {
	storeOnly
	*group
	self int
}

func (m member) OwnCount(key string) (count uint64) {
	_ = store.Read(context.Background(), m.store, store.Count(key, &count))
	return count
}

func (member) Lineage() string { return "first" }

func (m member) Others() []string {
	return []string{fmt.Sprint((m.self + 1) % 3), fmt.Sprint((m.self + 2) % 3)}
}

func (m member) Ask(_ context.Context, other, _ string, details url.Values) ([]byte, error) {
	i, _ := strconv.Atoi(other)
	if m.down[i] {
		return nil, errors.New("it is down")
	}
	return m.keepers[i].serveFile(details)
}

func archivedGroup(t *testing.T, area string) *group {
	g := &group{t: t, store: committed(t, 0), area: area}
	if area != "" {
		g.store = gateway(t, "live", area, "").Store.(storetest.Memory)
	}
	g.original = maps.Clone(g.store)
	for i := range g.keepers {
		g.replaceDisk(i, "")
	}
	if err := errors.Join(moveAll(t, g.keepers[0].Behind(g.store), 2), g.status()); err != nil {
		t.Fatal(err)
	}
	g.archived, _ = g.ownFolder(2).keys()
	return g
}

func (g *group) ownFolder(i int) Folder { return ownFolder(g.keepers[i].node, "first") }

func (g *group) replaceDisk(i int, shared Folder) {
	g.keepers[i] = &Keeper{node: &config.Node{DataDir: filepath.Join(g.t.TempDir(), "data")}}
	g.start(i, shared)
}

func (g *group) start(i int, shared Folder) {
	node := &config.Node{
		Area: g.area, DataDir: g.keepers[i].node.DataDir, Members: make([]identity.Member, 3), Archive: &config.Archive{Dir: string(shared), Keep: 1},
	}
	g.keepers[i] = NewKeeper(member{storeOnly{Store: g.store}, g, i}, node, slog.New(slog.DiscardHandler))
}

// status is what `party status` says once each replica has checked every file, and fetched what it can.
func (g *group) status() (err error) {
	for range 3 {
		err = nil
		for _, k := range g.keepers {
			_ = k.look(g.t.Context())
			err = errors.Join(err, k.Incomplete())
		}
	}
	return err
}

// wantAllBut reads every record that has been archived.
func (g *group) wantAllBut(lost string, a archive.Archive) {
	g.t.Helper()
	for _, key := range g.archived {
		if value, err := read(g.t, a, key); key != lost && (err != nil || !bytes.Equal(value, g.original[key].Value)) {
			g.t.Errorf("%s reads as %q: %v", key, value, err)
		}
	}
}

// backUp returns the archives that a restore gives, with a shared folder and without.
func (g *group) backUp() ([]archive.Archive, error) {
	var backup bytes.Buffer
	if err := Pack(g.t.Context(), ForBackup(g.t.Context(), g.store, g.keepers[0].node, g.keepers[0].group), &backup); err != nil {
		return nil, err
	}
	files := io.NewSectionReader(bytes.NewReader(backup.Bytes()), 0, int64(backup.Len()))
	node := &config.Node{Area: g.area, DataDir: g.t.TempDir(), Archive: &config.Archive{Dir: g.t.TempDir()}}
	if err := errors.Join(Unpack(files, node), UnpackOwn(files, node, "second")); err != nil {
		g.t.Fatal(err)
	}
	own := ownFolder(node, "second")
	return []archive.Archive{Shared(g.store, node), {Store: g.store, Shelf: own, LostThrough: own.ownMark, Area: g.area}}, nil
}

func forEachHarm(t *testing.T, test func(g *group, key string, harm func(string) error)) {
	for _, area := range []string{"", "north"} {
		for _, key := range archivedGroup(t, area).archived {
			for name, harm := range harms {
				t.Run(fmt.Sprintf("%s %s %s", area, key, name), func(t *testing.T) {
					t.Parallel()
					test(archivedGroup(t, area), key, harm)
				})
			}
		}
	}
}

func TestNoDiskIsReplacedWhileItHasTheLastCopy(t *testing.T) {
	for way, change := range map[string]struct{ shared, exists, restarted bool }{
		"own files": {}, "a sound folder": {true, true, true}, "a missing folder": {true, false, true}, "a folder on new disks": {true, true, false},
	} {
		t.Run(way, func(t *testing.T) {
			forEachHarm(t, func(g *group, key string, harm func(string) error) {
				var shared Folder
				if change.shared {
					shared = Folder(filepath.Join(g.t.TempDir(), "shared"))
				}
				if change.exists {
					_ = os.Mkdir(string(shared), 0o700)
				}
				if err := errors.Join(harm(g.ownFolder(0).path(key)), harm(g.ownFolder(2).path(key))); err != nil {
					g.t.Fatal(err)
				}
				for i := range g.keepers {
					if change.restarted {
						g.start(i, shared)
					}
				}
				for i := range g.keepers {
					if err := g.status(); err == nil {
						g.replaceDisk(i, shared)
					} else if change.shared == change.exists {
						g.t.Error(err)
					}
				}
				_ = g.status()
				g.wantAllBut("", g.keepers[0].Behind(g.store))
				if change.shared && !change.exists {
					_ = os.Mkdir(string(shared), 0o700)
				}
				restored, err := g.backUp()
				for _, a := range restored {
					g.wantAllBut("", a)
				}
				if err := errors.Join(err, g.status()); err != nil {
					g.t.Error(err)
				}
			})
		})
	}
}

func TestASharedFileIsMendedFromAReplicaThatKeptIt(t *testing.T) {
	forEachHarm(t, func(g *group, key string, harm func(string) error) {
		shared := Folder(g.t.TempDir())
		g.start(1, shared)
		g.replaceDisk(0, shared)
		if err := errors.Join(g.status(), harm(shared.path(key))); err != nil {
			g.t.Fatal(err)
		}
		g.wantAllBut("", g.keepers[1].Behind(g.store))
		if err := g.status(); err != nil {
			g.t.Error(err)
		}
		g.wantAllBut("", withoutSpares(g.store, g.keepers[0].node))
	})
}

func TestTheLossOfEveryCopyIsReportedAndCostsThatFileAlone(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		forEachHarm(t, func(g *group, key string, harm func(string) error) {
			folders := []Folder{g.ownFolder(0), g.ownFolder(1), g.ownFolder(2)}
			if isShared {
				folders = []Folder{Folder(g.t.TempDir())}
				for i := range g.keepers {
					g.replaceDisk(i, folders[0])
					_ = g.status()
				}
			}
			for _, folder := range folders {
				if err := harm(folder.path(key)); err != nil {
					g.t.Fatal(err)
				}
			}
			if _, err := g.backUp(); err == nil || g.status() == nil {
				g.t.Errorf("the backup gives %v, and the status %v", err, g.status())
			}
			_ = os.Remove(folders[0].path(key))
			if err := errors.Join(folders[0].markLost(3), g.status()); err != nil {
				g.t.Error(err)
			}
			for i := range g.keepers {
				if g.replaceDisk(i, sharedFolder(g.keepers[i].node)); g.status() != nil {
					g.t.Fatal(g.status())
				}
			}
			restored, err := g.backUp()
			if err != nil {
				g.t.Fatal(err)
			}
			if number, isVersion := strings.CutPrefix(key, "version/00000000000"); isVersion { // Only that file names the run, and has its flows.
				g.archived = slices.DeleteFunc(g.archived, func(key string) bool { return key == "run/run-"+number })
			}
			for _, a := range append(restored, g.keepers[0].Behind(g.store)) {
				g.wantAllBut(key, a)
			}
		})
	}
}

func TestAMarkGivesUpNoFileWhoseHolderIsDown(t *testing.T) {
	g := archivedGroup(t, "north")
	g.replaceDisk(1, "")
	g.replaceDisk(2, "")
	g.down[0] = true
	if _, err := g.keepers[1].disk.writable(); errors.Join(err, g.ownFolder(1).markLost(3)) != nil {
		t.Fatal(err)
	}
	if g.status() == nil {
		t.Error("two empty disks count as complete")
	}
	if err := Pack(t.Context(), ForBackup(t.Context(), g.store, g.keepers[1].node, g.keepers[1].group), io.Discard); err == nil {
		t.Error("their backup passes for whole")
	}
	if _, err := read(t, g.keepers[1].Behind(g.store), "version/000000000002"); err == nil || errors.Is(err, archive.ErrGivenUp) {
		t.Errorf("a version that only the silent replica has gives %v", err)
	}
	g.down[0] = false
	err := g.status()
	if has, _ := g.ownFolder(2).keys(); err != nil || !slices.Equal(has, g.archived) {
		t.Errorf("of %v a replica has %v: %v", g.archived, has, err)
	}
}

func TestAnOldMarkDoesNotMakeARestartNeedEveryReplica(t *testing.T) {
	g := archivedGroup(t, "north")
	for i := range g.keepers {
		if err := errors.Join(os.Remove(g.ownFolder(i).path("plan/000000000002")), g.ownFolder(i).markLost(2)); err != nil {
			t.Fatal(err)
		}
	}
	if err := g.status(); err != nil {
		t.Fatal(err)
	}
	g.down[2] = true
	g.start(0, "")
	g.start(1, "")
	status := g.status()
	if _, err := g.backUp(); errors.Join(status, err) != nil {
		t.Error(status, err)
	}
}

// asBeforeFormat8 rewrites the files without their lists.
func (g *group) asBeforeFormat8(folder Folder) {
	for _, key := range g.archived {
		var packed bytes.Buffer
		file, err := folder.Get(key)
		writer := gzip.NewWriter(&packed)
		writer.Name, writer.Comment = key, "serial "+strconv.Quote(file.Owner)
		_, _ = writer.Write(file.Value)
		if err := errors.Join(err, writer.Close(), os.WriteFile(folder.path(key), packed.Bytes(), 0o600)); err != nil {
			g.t.Fatal(err)
		}
	}
}

func TestABackupFailsWithoutAPlanThatAnEarlierReleaseArchived(t *testing.T) {
	g, shared := archivedGroup(t, "north"), Folder(t.TempDir())
	for i := range g.keepers {
		g.replaceDisk(i, shared)
		_ = g.status()
	}
	g.asBeforeFormat8(shared)
	restored, err := g.backUp()
	if err != nil {
		t.Fatal(err)
	}
	const plan = "plan/000000000002"
	for _, a := range restored {
		if version, err := a.Shelf.Get("version/000000000002"); !slices.Equal(version.With, []string{plan}) {
			t.Errorf("the restored version lists %v: %v", version.With, err)
		}
	}
	_ = os.Remove(shared.path(plan))
	if _, err := g.backUp(); !strings.Contains(fmt.Sprint(err), plan) || !strings.Contains(fmt.Sprint(err), "lost-through-2") {
		t.Errorf("the backup gives %v", err)
	}
	_ = shared.markLost(2)
	if _, err := g.backUp(); err != nil {
		t.Error(err)
	}
}
