package areafiles

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store/storetest"
)

// The area's file, and two scenarios' patches.
var partNames = []string{"", "a", "b"}

// draft is one state of a file, and knows what it was edited from. The zero demand stands for no file.
type draft struct {
	demand, day int
	from        *draft
}

func (d *draft) text(name string) string {
	if name == "" {
		return fmt.Sprintf(`{"demand":%d,"start":"%d"}`, d.demand, d.day)
	}
	return fmt.Sprintf(`{"demand":%d}`, d.demand)
}

// confirmed is a change of a part, `by` a person's load or else by another command.
type confirmed struct {
	*draft
	by string
	at int
}

// truth is what has been confirmed. A restore takes it back together with the store.
type truth struct {
	store   storetest.Memory
	changes map[string][]confirmed
	loads   map[int]bool
	tripped bool
}

func (w truth) clone() truth {
	return truth{maps.Clone(w.store), maps.Clone(w.changes), maps.Clone(w.loads), w.tripped}
}

func (w truth) inForce(name string) confirmed {
	if all := w.changes[name]; len(all) > 0 {
		return all[len(all)-1]
	}
	return confirmed{draft: &draft{}}
}

// undoesNothing reports whether a draft was made in knowledge of what is in force, or takes back only one's own loads.
func (w truth) undoesNothing(name string, d *draft, who string) bool {
	all := w.changes[name]
	for i, change := range slices.Backward(all) {
		if d.demand != 0 && change.demand == d.demand {
			return !slices.ContainsFunc(all[i+1:], func(later confirmed) bool { return later.by != who })
		}
	}
	for ; d != nil; d = d.from {
		if d.demand == w.inForce(name).demand {
			return true
		}
		if d.demand != 0 && slices.ContainsFunc(all, func(change confirmed) bool { return change.demand == d.demand }) && w.inForce(name).demand == 0 {
			return false
		}
	}
	return len(all) == 0
}

// pastLoad is what a folder had when it was loaded. Only one that the folder has noted is known to its copies.
type pastLoad struct {
	id     int
	seat   string // Who loaded it, and from where.
	drafts map[string]*draft
	noted  bool
}

type workingCopy struct {
	path, owner string
	readOnly    bool
	// remade says that it has lost its lineage since it was last loaded.
	remade  bool
	drafts  map[string]*draft
	lineage []string
	past    []pastLoad
}

type history struct {
	*testing.T
	*rand.Rand
	truth
	serial int
	counts map[string]int
}

func (h *history) next() int {
	h.serial++
	return h.serial
}

func (h *history) confirm(name string, d *draft, by string) {
	h.changes[name] = append(slices.Clip(h.changes[name]), confirmed{d, by, h.serial})
}

func (h *history) edited(d *draft) *draft { return &draft{h.next(), d.day + h.IntN(4)/3, d} }

// mustLoad reports whether each of the folder's changes was made to what is in force, and the folder can show that.
func (h *history) mustLoad(f *workingCopy, who string) bool {
	for _, past := range slices.Backward(f.past) {
		if h.loads[past.id] {
			return (past.noted || past.seat == who+f.path) && !slices.ContainsFunc(partNames, func(name string) bool {
				was, inForce := past.drafts[name].demand, h.inForce(name)
				isOthers := inForce.by != who && len(h.changes[name]) > 0
				return f.drafts[name].demand != was &&
					(inForce.demand != was || was == 0 && inForce.at > past.id || !h.undoesNothing(name, f.drafts[name], who) || isOthers && !past.noted && f.remade)
			})
		}
	}
	return false
}

// load returns whether it was confirmed. A load that is `lost` is noted in the folder, but never arrives.
func (h *history) load(f *workingCopy, who string, replace, keep []string, lost bool) bool {
	id, sent := h.next(), &study{name: f.path, loader: who, files: map[string]string{}, lineage: f.lineage}
	for name, d := range f.drafts {
		if d.demand != 0 {
			sent.files[name] = d.text(name)
		}
	}
	if h.IntN(4) == 0 { // It was taken from the gateway during an outage.
		sent.files[""] = `{"recorded_outages":{"g":[{"from":"noon"}]},` + sent.files[""][1:]
	}
	request := sent.request()
	if request.Replace, request.Keep = replace, keep; !f.readOnly {
		request.Id = fmt.Sprint(id)
		f.lineage = append(slices.Clip(f.lineage), request.Id)
	}
	if lost {
		return false
	}
	err := loadAll(h.store, request)
	h.Logf("%s loads %s %v, which has %v, replacing %v and keeping %v: %v", who, f.path, f.lineage, sent.files, replace, keep, err)
	if err != nil {
		if h.counts["stopped"]++; !errors.As(err, &machine.InputError{}) || replace != nil || keep != nil || h.mustLoad(f, who) {
			h.Fatalf("%s cannot load %s: %v", who, f.path, err)
		}
		return false
	}
	after := h.read()
	for _, name := range partNames {
		d := f.drafts[name]
		switch {
		case after[name].Demand == h.inForce(name).demand:
			continue
		case replace == nil && !h.undoesNothing(name, d, who):
			h.Fatalf("%s has put %d over %d in %q from %s", who, d.demand, h.inForce(name).demand, name, f.path)
		}
		h.counts["loaded"]++
		h.confirm(name, d, who)
		if day := fmt.Sprint(f.drafts[""].day); name != "" && d.demand != 0 && after[""].Start != day && after[name].FormerStart != day {
			h.Fatalf("a patch for day %s is applied to day %s", day, after[""].Start)
		}
	}
	if h.mustLoad(f, who) && keep == nil {
		for name, d := range f.drafts {
			if d.demand != f.past[len(f.past)-1].drafts[name].demand && h.loads[f.past[len(f.past)-1].id] && after[name].Demand != d.demand {
				h.Fatalf("the edit of %q in %s was not loaded", name, f.path)
			}
		}
	}
	h.loads[id], f.past = true, append(slices.Clip(f.past), pastLoad{id, who + f.path, maps.Clone(f.drafts), !f.readOnly})
	return true
}

type heldPart struct {
	Demand      int
	Start       string
	FormerStart string         `json:"x-former_start"`
	Recorded    map[string]any `json:"recorded_outages"`
}

func (h *history) read() map[string]heldPart {
	parts := map[string]heldPart{}
	for name, text := range filesOf(h.T, h.store) {
		var part heldPart
		if err := json.Unmarshal([]byte(text), &part); err != nil {
			h.Fatal(err)
		}
		parts[name] = part
	}
	return parts
}

func (h *history) toggleOutage() {
	held, err := ReadArea(h.Context(), h.store)
	file := h.inForce("").text("")
	if h.tripped = !h.tripped; h.tripped {
		file = `{"recorded_outages":{"g":[{"from":"noon"}]},` + file[1:]
	}
	if err == nil {
		_, err = LoadArea(h.Context(), h.store, "north", &pb.LoadAreaRequest{Json: []byte(file), Replaces: held.Revision, OutageChanges: "g"})
	}
	if err != nil {
		h.Fatal(err)
	}
}

func (h *history) copyOf(f *workingCopy, owner string) *workingCopy {
	c := &workingCopy{path: fmt.Sprint("folder ", h.next()), owner: owner, readOnly: h.IntN(5) == 0, drafts: maps.Clone(f.drafts)}
	if h.IntN(4) > 0 {
		c.lineage = f.lineage
		c.past = slices.DeleteFunc(slices.Clone(f.past), func(past pastLoad) bool { return !past.noted })
	}
	return c
}

func (h *history) run(steps int) {
	people := []string{"ann", "bob", "cy"}[:1+h.IntN(3)]
	first := &workingCopy{path: "study", owner: "ann", drafts: map[string]*draft{"": {demand: h.next()}, "a": {}, "b": {}}}
	folders := []*workingCopy{first, h.copyOf(first, people[len(people)-1])}
	first.drafts[""] = h.edited(first.drafts[""])
	h.load(first, "ann", nil, nil, false)
	backup := h.clone()
	for range steps {
		k, name, who := h.IntN(len(folders)), partNames[h.IntN(len(partNames))], people[h.IntN(len(people))]
		f := folders[k]
		switch h.IntN(30) {
		case 0, 1:
			folders = append(folders, h.copyOf(f, who))
		case 2: // A newcomer unpacks a copy where another folder was.
			folders[k] = h.copyOf(folders[h.IntN(len(folders))], fmt.Sprint("newcomer ", h.next()))
			folders[k].path, folders[k].readOnly = f.path, true
		case 3:
			f.lineage, f.remade, f.past = nil, true, slices.Clone(f.past)
			for i := range f.past {
				f.past[i].noted = false
			}
		case 4:
			if name != "" {
				f.drafts[name] = &draft{from: f.drafts[name]}
			}
		case 5: // A revision, which may roll the file on to the next day.
			d := h.edited(h.inForce(name).draft)
			loadAlone(h.T, h.store, name, d.text(name))
			h.confirm(name, d, "")
		case 6:
			h.toggleOutage()
		case 7:
			if h.IntN(2) == 0 {
				backup = h.clone()
			} else {
				h.truth = backup.clone()
			}
		case 8: // A file that was once loaded is put into the folder.
			if all := slices.DeleteFunc(slices.Clone(h.changes[name]), func(c confirmed) bool { return c.by == "" || c.demand == 0 }); len(all) > 0 {
				was, old := f.drafts[name], all[h.IntN(len(all))]
				if f.drafts[name] = (&draft{old.demand, old.day, was}); !h.load(f, f.owner, nil, nil, false) {
					f.drafts[name] = was
				}
			}
		case 9, 10:
			h.load(f, f.owner, []string{"."}, nil, false)
		case 11:
			h.load(f, f.owner, nil, []string{"."}, false)
		case 12:
			h.load(f, f.owner, nil, nil, true)
		case 13:
			if !f.readOnly && !f.remade {
				h.load(f, who, nil, nil, false)
			}
		case 14, 15, 16, 17, 18, 19, 20, 21:
			f.drafts[name] = h.edited(f.drafts[name])
		default:
			h.load(f, f.owner, nil, nil, false)
		}
		held := h.read()
		for _, name := range partNames {
			if held[name].Demand != h.inForce(name).demand {
				h.Fatalf("%q has %d, but %d was confirmed", name, held[name].Demand, h.inForce(name).demand)
			}
		}
		if (len(held[""].Recorded) > 0) != h.tripped {
			h.Fatalf("the recorded outages are %v", held[""].Recorded)
		}
	}
}

// Every draft knows what it was really made from, which the group cannot see. No confirmed change may disappear
// without `replace`, and a folder that descends from what is in force must load.
func TestRandomHistoriesOfFoldersLoseNothingAndStopNothingSafe(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			empty := truth{store: storetest.Memory{}, changes: map[string][]confirmed{}, loads: map[int]bool{}}
			(&history{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), truth: empty, counts: counts}).run(60)
		})
	}
	if counts["loaded"] < 300 || counts["stopped"] < 300 {
		t.Errorf("too few cases were met: %v", counts)
	}
}
