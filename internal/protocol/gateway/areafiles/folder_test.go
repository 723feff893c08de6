package areafiles

import (
	"context"
	"encoding/json"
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
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gzipped"
)

// study is an operator's folder. `files` has the area's file under "", and its patches by scenario.
type study struct {
	name, loader string
	files        map[string]string
	limitMW      float64
	lineage      []string
}

func (f *study) request() *pb.LoadFolderRequest {
	tie := &pb.Tie{Name: "t", FromArea: "north", ToArea: "south", LimitMw: []float64{f.limitMW}, ReverseLimitMw: []float64{f.limitMW}}
	request := &pb.LoadFolderRequest{
		Folder: f.name, Loader: f.loader, Lineage: f.lineage, AreaGzip: gzipped.CompressPlan([]byte(f.files[""])), Scenarios: map[string]*pb.LoadFolderRequest_Scenario{},
		Grid: &pb.Grid{Periods: 1, PeriodMinutes: 60, Areas: []string{"north", "south"}, Ties: []*pb.Tie{tie}},
	}
	for name, patch := range f.files {
		if name != "" {
			request.Scenarios[name] = &pb.LoadFolderRequest_Scenario{AreaPatchGzip: gzipped.CompressPlan([]byte(patch))}
		}
	}
	return request
}

func (f *study) load(s store.Store) error {
	request := f.request()
	request.Id = fmt.Sprint(rand.Uint64())
	f.lineage = append(slices.Clip(f.lineage), request.Id)
	return loadAll(s, request)
}

func loadAll(s store.Store, request *pb.LoadFolderRequest) error {
	report, err := LoadFolder(context.Background(), s, "north", request)
	request.FirstLoad = report.GetFirstLoad()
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
		err = errors.Join(err, ReadFiles(t.Context(), s, name, &inputs))
		if name == "" {
			inputs.PatchGzip = inputs.AreaGzip
		}
		if text, _ := gzipped.Decompress(inputs.PatchGzip); text != nil {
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

func TestAFolderForEachDayMustBeACopyOfTheLast(t *testing.T) {
	s, last := storetest.Memory{}, &study{}
	for day, loader := range []string{"alice", "alice", "bob", "alice"} {
		text := fmt.Sprintf(`{"demand":%d}`, day)
		f := &study{name: text, loader: loader, files: map[string]string{"": text, "cold": text}, limitMW: float64(100 - day)}
		if day > 0 && f.load(s) == nil {
			t.Errorf("day %d: a folder of unknown descent was loaded", day)
		}
		f.lineage, last = last.lineage, f
		if err := f.load(s); err != nil || !maps.Equal(filesOf(t, s), f.files) {
			t.Errorf("day %d: %s gets %v", day, loader, err)
		}
	}
	if accepted, _ := acceptance.Read(t.Context(), s); len(accepted.Files) != 1 || accepted.Files[0].Ties[0].LimitMw != 97 {
		t.Errorf("the area has accepted %v", accepted)
	}
}

func TestACopyWhoseLoadIsForgottenIsStoppedEvenAtTheFoldersOwnPath(t *testing.T) {
	s, f := storetest.Memory{}, &study{name: "work", loader: "party"}
	for demand := range 250 {
		f.files = map[string]string{"": fmt.Sprintf(`{"demand":[%d],"units":{"a":{"mw":1},"b":{"mw":1}}}`, demand)}
		if err := f.load(s); err != nil {
			t.Fatal(err)
		}
	}
	f.lineage, f.files[""] = f.lineage[:3], `{"demand":[2],"units":{"a":{"mw":1},"b":{"mw":2}}}`
	if err := f.load(s); err == nil || !strings.HasSuffix(err.Error(), "differs in demand, units.b.mw") {
		t.Errorf("the old copy gives %v", err)
	}
}

func TestACopyOfATemplateUndoesNoLoadFromItsPath(t *testing.T) {
	s, template := storetest.Memory{}, &study{name: "template", loader: "up", files: map[string]string{"": `{"demand":0}`}}
	copied := func(file string) *study {
		return &study{name: "work", loader: "ann", lineage: template.lineage, files: map[string]string{"": file}}
	}
	if err := template.load(s); err != nil {
		t.Fatal(err)
	}
	if err := copied(`{"demand":1}`).load(s); err != nil {
		t.Fatal(err)
	}
	if err := copied(`{"demand":0,"reserves":1}`).load(s); !strings.HasSuffix(fmt.Sprint(err), "differs in demand, reserves") {
		t.Errorf("the second copy gives %v", err)
	}
}

func TestAFetchedFileDescendsFromItsRevisionAndFromNoOther(t *testing.T) {
	const first, revised, edited = `{"demand":1}`, `{"demand":2}`, `{"demand":2,"reserves":1}`
	for name, c := range map[string]struct{ beforeNote, afterNote, loaded, want string }{
		"it is edited":                        {revised, revised, edited, edited},
		"the revision is undone":              {revised, first, revised, first},
		"it is undone, and the file edited":   {revised, first, edited, first},
		"it is undone before the note is due": {first, first, edited, first},
	} {
		s, f := storetest.Memory{}, &study{name: "work", loader: "ann", files: map[string]string{"": first}}
		err := f.load(s)
		loadAlone(t, s, "", revised)
		f.files[""] = revised
		loadAlone(t, s, "", c.beforeNote)
		note := f.request()
		note.Id, note.Fetched, f.lineage = "fetched", true, append(f.lineage, "fetched")
		if err = errors.Join(err, loadAll(s, note)); err != nil {
			t.Fatal(err)
		}
		loadAlone(t, s, "", c.afterNote)
		f.files[""] = c.loaded
		if err := f.load(s); filesOf(t, s)[""] != c.want {
			t.Errorf("%s: %s is in force: %v", name, filesOf(t, s)[""], err)
		}
	}
}

func TestARecordOfFormat6ServesOnlyThePersonWhoLoaded(t *testing.T) {
	s, path, text := storetest.Memory{}, "areas/north.json", `{"demand":1}`
	loadAlone(t, s, "", text)
	sum := folder.Sum([]byte(text))
	if _, err := s.Write(t.Context(), store.Change{Put: []store.Entry{
		store.Record(fmt.Sprintf("folder/%x", folder.Sum([]byte("work"))),
			&records.FolderLoads{Parts: map[string]*records.FolderLoads_Load{path: {Source: sum, Result: sum}}}),
		store.Record("latest-loads",
			&records.LatestLoads{Parts: map[string]*records.LatestLoads_Load{path: {Sources: [][]byte{sum}, Result: sum, Folder: "work", Loader: "alice"}}}),
	}}); err != nil {
		t.Fatal(err)
	}
	for _, loader := range []string{"bob", "alice"} {
		f := &study{name: "work", loader: loader, files: map[string]string{"": `{"demand":2}`}}
		if err := f.load(s); (err == nil) != (loader == "alice") {
			t.Errorf("%s gets %v", loader, err)
		}
	}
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

func TestAnOldCopyDoesNotDescendFromOutagesThatAnEqualFileHasKept(t *testing.T) {
	const plain, units = `{"thermal_generators":{"g":{},"h":{}}}`, `{"thermal_generators":{"g":{},"h":{}},`
	for _, loader := range []string{"colleague", "owner"} {
		s, owner := storetest.Memory{}, &study{name: "a", loader: "owner"}
		load := func(f *study, file string) error {
			f.files = map[string]string{"": file}
			return f.load(s)
		}
		err := load(owner, plain)
		old := &study{name: "b", loader: loader, lineage: owner.lineage}
		if err = errors.Join(err, load(owner, units+`"outages":{"g":[{"from":2}]}}`), load(owner, plain), load(old, plain), load(old, plain)); err != nil {
			t.Fatal(err)
		}
		other := units + `"outages":{"h":[{"from":3}]}}`
		if err := load(old, other); !strings.Contains(fmt.Sprint(err), "outages.g") {
			t.Errorf("the %s's old copy would end an outage that it never had, and gets: %v", loader, err)
		}
		if err := errors.Join(load(owner, plain), load(owner, other)); err != nil {
			t.Errorf("the folder that had the outage cannot end it: %v", err)
		}
	}
}

func TestACopyOfAColleaguesFileCanBeEditedAfterItHasDroppedItsOutages(t *testing.T) {
	const units = `{"thermal_generators":{"g":{}},`
	s, first := storetest.Memory{}, &study{name: "a", loader: "first"}
	load := func(f *study, fields string) error {
		f.files = map[string]string{"": units + fields + "}"}
		return f.load(s)
	}
	err := load(first, `"outages":{"g":[{"from":2}]}`)
	second := &study{name: "b", loader: "second", lineage: first.lineage}
	if err = errors.Join(err, load(first, `"demand":1`), load(second, `"demand":1`)); err != nil {
		t.Fatal(err)
	}
	for demand, f := range []*study{second, second, first, second} {
		before, after := fmt.Sprintf(`"demand":%d`, demand+1), fmt.Sprintf(`"demand":%d`, demand+2)
		if err := errors.Join(load(f, before), load(f, after)); err != nil {
			t.Fatalf("hand-over %d: %v", demand, err)
		}
		if file := filesOf(t, s)[""]; !strings.Contains(file, after+`,"outages":{"g":[{"from":2}]}`) {
			t.Fatalf("hand-over %d leaves %s", demand, file)
		}
	}
}

// Each outage is new. A load may end one only if its folder, or one that it was copied from, has had it.
func TestNoLoadEndsAnOutageThatItsFolderNeverHad(t *testing.T) {
	type file struct {
		Demand  int            `json:"demand"`
		Units   map[string]any `json:"thermal_generators"`
		Outages outagesByUnit  `json:"outages,omitempty"`
	}
	ended := 0
	for seed := range uint64(100) {
		random, s := rand.New(rand.NewPCG(seed, 0)), storetest.Memory{}
		studies, had := []*study{{name: "0", loader: "0"}, {name: "1", loader: "1"}}, map[*study][]string{}
		files := map[*study]file{studies[0]: {}, studies[1]: {}}
		for step := range 60 {
			f, other := studies[random.IntN(len(studies))], studies[random.IntN(len(studies))]
			next := files[f]
			switch random.IntN(9) {
			case 0:
				id := fmt.Sprint(len(studies))
				f = &study{name: id, loader: id, lineage: other.lineage}
				studies, next, had[f] = append(studies, f), files[other], slices.Clone(had[other])
			case 1, 2, 3:
				next = files[other]
			case 4:
				next.Outages = outagesByUnit{"g": {{"from": float64(step)}}}
			case 5, 6, 7:
				next.Demand, next.Outages = step, nil
			}
			next.Units = map[string]any{"g": struct{}{}}
			text, _ := json.Marshal(next)
			files[f], f.files = next, map[string]string{"": string(text)}
			for _, o := range next.Outages["g"] {
				had[f] = append(had[f], o.String())
			}
			before := outagesIn([]byte(filesOf(t, s)[""]), stated)
			_ = f.load(s) // It may meet a conflict.
			for _, o := range before["g"] {
				if outagesIn([]byte(filesOf(t, s)[""]), stated).has("g", o) {
					continue
				}
				if ended++; !slices.Contains(had[f], o.String()) {
					t.Fatalf("seed %d, step %d: folder %s has ended the outage %s", seed, step, f.name, o)
				}
			}
		}
	}
	if ended < 20 {
		t.Errorf("only %d outages were ended", ended)
	}
}

func TestAFolderThatHasKeptAColleaguesOutageCannotEndIt(t *testing.T) {
	const units = `{"thermal_generators":{"g":{},"h":{}},`
	s, first := storetest.Memory{}, &study{name: "a", loader: "first"}
	load := func(f *study, file string) error {
		f.files = map[string]string{"": file}
		return f.load(s)
	}
	err := load(first, units+`"demand":1}`)
	second := &study{name: "b", loader: "second", lineage: first.lineage}
	err = errors.Join(err, load(first, units+`"outages":{"g":[{"from":2}]}}`), load(first, units+`"demand":1}`))
	if err = errors.Join(err, load(second, units+`"demand":2}`), load(second, units+`"demand":2}`)); err != nil {
		t.Fatal(err)
	}
	report, err := LoadFolder(t.Context(), s, "north", second.request())
	for _, part := range report.GetParts() {
		if err != nil || part.Verdict != pb.LoadFolderResponse_Part_VERDICT_UNSPECIFIED || !part.Settled {
			t.Errorf("the folder is not up to date after its own load: %v, %v", part, err)
		}
	}
	for _, file := range []string{units + `"outages":{}}`, units + `"outages":{"h":[{"from":3}]}}`, `{"thermal_generators":{"h":{}}}`, `{"solver":"own"}`} {
		if err := load(second, file); !strings.Contains(fmt.Sprint(err), "outages") {
			t.Fatalf("%s would end an outage that the folder never had, and gets: %v", file, err)
		}
	}
}

// --replace keeps the outages in force, and must not pass for having had them.
func TestAReplacingLoadLetsAFolderEndOnlyTheOutagesThatItHasHad(t *testing.T) {
	const units, outage = `{"thermal_generators":{"g":{},"h":{}},`, `"outages":{"g":[{"from":2}]}}`
	for name, c := range map[string]struct {
		own, colleagues, revised string
		mayEnd                   bool
	}{
		"a colleague's, loaded":   {own: `"demand":1}`, colleagues: outage, revised: `"demand":2}`},
		"a colleague's, revised":  {own: `"demand":1}`, revised: outage},
		"another than its own":    {own: `"outages":{"h":[{"from":1}]}}`, revised: outage},
		"its own, and a forecast": {own: outage, revised: `"demand":2}`, mayEnd: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, f := storetest.Memory{}, &study{name: "a", loader: "first", files: map[string]string{"": units + c.own}}
			err := f.load(s)
			if c.colleagues != "" {
				err = errors.Join(err, (&study{name: "b", loader: "second", lineage: f.lineage, files: map[string]string{"": units + c.colleagues}}).load(s))
			}
			loadAlone(t, s, "", units+c.revised)
			err = errors.Join(err, f.load(s))
			f.files[""] = units + `"demand":3}`
			request := f.request()
			request.Id, request.Replace, f.lineage = "replacing", []string{"."}, append(slices.Clip(f.lineage), "replacing")
			err = errors.Join(err, loadAll(s, request), f.load(s))

			f.files[""] = units + `"demand":4}`
			report, reporting := LoadFolder(t.Context(), s, "north", f.request())
			for _, part := range report.GetParts() {
				if part.Foreign {
					t.Errorf("the folder's own load of %s passes for somebody else's", part.Path)
				}
			}
			if err := errors.Join(err, reporting, f.load(s)); err != nil {
				t.Fatal(err)
			}

			f.files[""] = units + `"outages":{}}`
			report, _ = LoadFolder(t.Context(), s, "north", f.request())
			if saved := slices.ContainsFunc(report.Parts, (*pb.LoadFolderResponse_Part).GetForeign); saved == c.mayEnd {
				t.Errorf("before the outage is ended, the file in force is saved: %t", saved)
			}
			if err := f.load(s); (err == nil) != c.mayEnd || strings.Contains(filesOf(t, s)[""], `"from":2`) == c.mayEnd {
				t.Errorf("to end the outage gives %v, and leaves %s", err, filesOf(t, s)[""])
			}
		})
	}
}

func TestAFoldersOwnMeasurementNeitherConflictsWithLaterOnesNorUndoesThem(t *testing.T) {
	file := func(demand int, measured string) string {
		return fmt.Sprintf(`{"demand":%d,"storage":{"lake":{"capacity_mwh":9,"measured":%s}}}`, demand, measured)
	}
	const own, corrected = `{"at":"2030-01-01T08:00Z","level_mwh":1}`, `{"at":"2030-01-01T08:00Z","level_mwh":2}`
	for later, want := range map[string]string{corrected: "8=1 8=2", "null": ""} {
		s, f := storetest.Memory{}, &study{name: "work", loader: "ann", files: map[string]string{"": file(1, own)}}
		err := f.load(s)
		loadAlone(t, s, "", file(1, later))
		for _, demand := range []int{1, 2, 2, 3} {
			f.files[""] = file(demand, own)
			err = errors.Join(err, f.load(s))
			given, all := givenToRun(t, s)
			if got := notWithdrawn(all.Stores["lake"]); err != nil || got != want || !strings.Contains(string(given), fmt.Sprint(`"demand":`, demand)) {
				t.Fatalf("after %s, the run is given %s: %v", later, given, err)
			}
		}
		loadAlone(t, s, "", file(4, later))
		if f.files[""] = file(5, own); f.load(s) == nil {
			t.Errorf("after %s, a load has undone a forecast", later)
		}
	}
}
