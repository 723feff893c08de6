package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/acceptance"
)

// study is an operator's folder. `files` has the area's file under "", and its patches by scenario.
type study struct {
	name, loader string
	files        map[string]string
	limitMW      float64
}

func (f *study) request() *pb.LoadFolderRequest {
	tie := &pb.Tie{Name: "t", FromArea: "north", ToArea: "south", LimitMw: []float64{f.limitMW}, ReverseLimitMw: []float64{f.limitMW}}
	request := &pb.LoadFolderRequest{
		Folder: f.name, Loader: f.loader, AreaGzip: compress([]byte(f.files[""])), Scenarios: map[string]*pb.LoadFolderRequest_Scenario{},
		Grid: &pb.Grid{Periods: 1, PeriodMinutes: 60, Areas: []string{"north", "south"}, Ties: []*pb.Tie{tie}},
	}
	for name, patch := range f.files {
		if name != "" {
			request.Scenarios[name] = &pb.LoadFolderRequest_Scenario{AreaPatchGzip: compress([]byte(patch))}
		}
	}
	return request
}

func (f *study) load(s store.Store) error {
	request := f.request()
	report, err := LoadFolder(context.Background(), s, "north", request)
	for _, part := range report.GetParts() {
		request.Parts = append(request.Parts, part.Path)
	}
	if err == nil {
		_, err = LoadFolder(context.Background(), s, "north", request)
	}
	return err
}

func filesOf(t *testing.T, s store.Store) map[string]string {
	listed, err := Scenarios(t.Context(), s)
	files := map[string]string{}
	for _, name := range append(listed.Scenarios, "") {
		var inputs records.Inputs
		err = errors.Join(err, readFiles(t.Context(), s, name, &inputs))
		if name == "" {
			inputs.PatchGzip = inputs.AreaGzip
		}
		if text, _ := decompress(inputs.PatchGzip); text != nil {
			files[name] = string(text)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func loadAlone(t *testing.T, s store.Store, scenario, text string) {
	if _, err := LoadArea(t.Context(), s, "north", &pb.LoadAreaRequest{Scenario: scenario, Json: []byte(text), Revised: true}); err != nil {
		t.Fatal(err)
	}
}

// Each edit is new, and remembers what it was made from. No load may put in force a file that does not descend from the one in force.
func TestNoLoadUndoesAChange(t *testing.T) {
	loaded, stopped := 0, 0
	for seed := range uint64(300) {
		random, s, parent := rand.New(rand.NewPCG(seed, 0)), storetest.Memory{}, map[string]string{}
		edit := func(from string) string {
			text := fmt.Sprintf(`{"demand":%d}`, len(parent))
			parent[text] = from
			return text
		}
		descends := func(text, from string) bool {
			for text != from && text != "" {
				text = parent[text]
			}
			return text == from
		}
		studies := []*study{{name: "0", loader: "0", files: map[string]string{"": edit("")}}}
		seen := map[*study][]string{} // All that each folder has ever had.
		if err := studies[0].load(s); err != nil {
			t.Fatal(err)
		}
		for range 40 {
			f, name, before := studies[random.IntN(len(studies))], []string{"", "a", "b"}[random.IntN(3)], filesOf(t, s)
			seen[f] = slices.AppendSeq(seen[f], maps.Values(f.files))
			switch random.IntN(12) {
			case 0:
				id := fmt.Sprint(len(studies))
				studies = append(studies, &study{name: id, loader: id, files: maps.Clone(f.files)})
			case 1, 2, 3:
				f.files[name] = edit(f.files[name])
			case 4:
				if name != "" {
					delete(f.files, name)
				}
			case 5:
				loadAlone(t, s, name, edit(before[name]))
			default:
				err := f.load(s)
				after := filesOf(t, s)
				if err != nil {
					if stopped++; !maps.Equal(before, after) {
						t.Fatalf("seed %d: a load that was stopped has changed %v to %v", seed, before, after)
					}
					continue
				}
				for name, old := range before {
					if after[name] != old && !descends(after[name], old) && !slices.Contains(seen[f], old) {
						t.Fatalf("seed %d: folder %s has replaced %s, which it never had, by %q", seed, f.name, old, after[name])
					}
				}
				for name, text := range f.files {
					if _, ever := parent[before[name]]; !ever && len(studies) == 1 && after[name] != text {
						t.Fatalf("seed %d: %q was not loaded", seed, name)
					}
				}
				if !maps.Equal(before, after) {
					loaded++
				}
			}
		}
	}
	if loaded < 300 || stopped < 300 {
		t.Errorf("only %d loads changed anything, and %d were stopped", loaded, stopped)
	}
}

func TestAStoreWithoutRecordsGivesUpNothingUnasked(t *testing.T) {
	s := storetest.Memory{}
	loadAlone(t, s, "", `{"demand": 1, "recorded_outages": {"g": {"from": 0}}}`)
	loadAlone(t, s, "own", `{"demand": 2}`)
	before := filesOf(t, s)
	f := &study{name: "study", loader: "alice", files: map[string]string{"": `{"demand": 3}`}}
	if f.load(s) == nil {
		t.Error("a file was replaced that may have been a revision")
	}
	f.files[""] = `{ "demand": 1.0 }`
	if err := f.load(s); err != nil || !maps.Equal(filesOf(t, s), before) {
		t.Errorf("the same file gives %v and %v", err, filesOf(t, s))
	}
	f.files[""] = `{"demand": 3}`
	err := f.load(s)
	if after := filesOf(t, s); err != nil || !strings.Contains(after[""], `"demand":3,"recorded_outages"`) || after["own"] == "" {
		t.Errorf("a later edit gives %v and %v", err, after)
	}
}

func TestANewFolderSucceedsOnlyItsOwnLoadersLast(t *testing.T) {
	s := storetest.Memory{}
	for day, loader := range []string{"alice", "alice", "alice", "bob"} {
		text := fmt.Sprintf(`{"demand":%d}`, day)
		f := &study{name: text, loader: loader, files: map[string]string{"": text, "cold": text}, limitMW: float64(100 - day)}
		if err := f.load(s); (err == nil) != (loader == "alice") || err == nil && !maps.Equal(filesOf(t, s), f.files) {
			t.Errorf("day %d: %s gets %v", day, loader, err)
		}
	}
	if accepted, _ := acceptance.Read(t.Context(), s); len(accepted.Files) != 1 || accepted.Files[0].Ties[0].LimitMw != 98 {
		t.Errorf("the area has accepted %v", accepted)
	}
}

// Colleagues may share a machine and its credentials, so only the contents can show that a folder is an old copy.
func TestAnOldCopyIsStoppedWhateverElseWasEditedInIt(t *testing.T) {
	s := storetest.Memory{}
	file := func(demand, a, b int) map[string]string {
		return map[string]string{"": fmt.Sprintf(`{"demand":[%d],"units":{"a":{"mw":%d},"b":{"mw":%d}}}`, demand, a, b)}
	}
	fresh := 0
	load := func(name string, files map[string]string, loads bool) {
		t.Helper()
		if fresh++; name == "" {
			name = fmt.Sprint(fresh)
		}
		err := (&study{name: name, loader: "party", files: files}).load(s)
		if (err == nil) != loads || maps.Equal(filesOf(t, s), files) != loads {
			t.Errorf("%v gives %v and %v", files, err, filesOf(t, s))
		}
	}
	for demand := range 150 { // More than the group remembers whole.
		load("forecasts", file(demand, 1, 1), true)
	}
	load("", file(0, 1, 1), false)
	load("", file(148, 1, 2), false)
	load("forecasts", file(149, 2, 1), true)
	load("", file(149, 1, 2), false)
	load("", file(149, 2, 2), true)
	// On another day a unit may be as it once was.
	load("", file(200, 3, 2), true)
	load("", file(201, 2, 2), true)
}

func TestAFileFromBeforeTheRecordsMayHaveOlderCopies(t *testing.T) {
	s := storetest.Memory{}
	loadAlone(t, s, "", `{"demand":2}`)
	current := &study{name: "current", loader: "alice", files: map[string]string{"": `{"demand":2}`}}
	if err := current.load(s); err != nil {
		t.Fatal(err)
	}
	stale := &study{name: "stale", loader: "bob", files: map[string]string{"": `{"demand":1}`}}
	if err := stale.load(s); err == nil || !maps.Equal(filesOf(t, s), current.files) {
		t.Errorf("an older copy gives %v and %v", err, filesOf(t, s))
	}
}

// watched has no room for a whole folder in one write, calls back after each, and fails once it has made `left`.
type watched struct {
	store.Store
	left    int
	written func()
}

func (w *watched) Write(ctx context.Context, change store.Change) (bool, error) {
	size := 0
	for _, entry := range change.Put {
		size += len(entry.Value)
	}
	if w.left--; w.left < 0 || size > 2*maxUnstagedBytes {
		return false, errors.New("not written")
	}
	defer w.written()
	return w.Store.Write(ctx, change)
}

func TestAFileAndItsPatchesChangeTogetherHoweverLarge(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	version := func() *study {
		f := &study{name: "study", loader: "alice", files: map[string]string{}}
		for _, name := range []string{"", "a", "b", "c", "d", "e"} {
			noise := make([]byte, 600<<10)
			_, _ = random.Read(noise)
			f.files[name] = fmt.Sprintf(`{"x-noise":"%x"}`, noise)
		}
		return f
	}
	s, old, next := storetest.Memory{}, version(), version()
	if err := old.load(s); err != nil {
		t.Fatal(err)
	}
	check := func() {
		if files := filesOf(t, s); !maps.Equal(files, old.files) && !maps.Equal(files, next.files) {
			t.Fatal("a run could meet a mixture of the two")
		}
	}
	if version().load(&watched{s, 2, check}) == nil {
		t.Fatal("the load was not interrupted")
	}
	if err := next.load(&watched{s, 10, check}); err != nil || !maps.Equal(filesOf(t, s), next.files) {
		t.Fatalf("the next load gives %v", err)
	}
	var staged []string
	if err := store.Read(t.Context(), s, store.Names(stagedPrefix, &staged)); err != nil || len(staged) != 4 {
		t.Errorf("%d patches are staged, and not 4: %v", len(staged), err)
	}
}
