package frontend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gridpatch"
)

// scenarioPrefix has each scenario's patch on the grid.
const scenarioPrefix = "scenario/"

// LoadScenario stores a scenario's patch, which must fit the grid in force.
func (d Frontend) LoadScenario(ctx context.Context, name string, patch *pb.GridPatch) error {
	if err := CheckNewScenarioName(name); err != nil {
		return err
	}
	grid, err := d.Grid(ctx)
	if err != nil {
		return err
	}
	if grid == nil {
		return machine.InputErrorf("grid.json: must be loaded before its scenarios")
	}
	if _, err := patched(grid, name, patch); err != nil {
		return err
	}
	return d.setScenario(ctx, name, cmp.Or(patch, &pb.GridPatch{}), audit.Files("loaded scenario %s", name))
}

// setScenario stores a patch, or with nil deletes it.
func (d Frontend) setScenario(ctx context.Context, name string, patch *pb.GridPatch, note audit.Note) error {
	for {
		s := scenario{name: name}
		if err := store.Read(ctx, d.Ledger.Store, s.queries()...); err != nil || s.formerStart == nil && proto.Equal(s.patch, patch) {
			return err
		}
		key := scenarioPrefix + name
		change := store.Change{
			If:     []store.Condition{{Key: key, Exists: s.patch != nil}},
			Delete: []store.Span{store.Key(folder.FormerStartKey(name))},
		}
		if s.patch != nil {
			change.If[0].Value = store.Record(key, s.patch).Value
		}
		if patch != nil {
			change.Put = []store.Entry{store.Record(key, patch)}
		} else {
			change.Delete = append(change.Delete, store.Key(key))
		}
		if done, err := audit.Write(ctx, d.Ledger.Store, change, note); err != nil || done {
			return err
		}
	}
}

// DeleteScenario makes a scenario unknown, and refuses its open runs. The areas delete their patches
// next, so an area that such a run has yet to reach would plan without its part of the scenario.
func (d Frontend) DeleteScenario(ctx context.Context, name string) error {
	if err := checkScenarioName(name); err != nil {
		return err
	}
	if err := d.setScenario(ctx, name, nil, audit.Files("deleted scenario %s", name)); err != nil {
		return err
	}
	// This call may be held up while the scenario is loaded again. Its new runs must go on, so only
	// those are refused that were open before the scenario was seen to be absent.
	agenda, err := d.Ledger.Agenda(ctx)
	var known bool
	if err == nil {
		err = store.Read(ctx, d.Ledger.Store, store.Has(scenarioPrefix+name, &known))
	}
	if err != nil || known {
		return err
	}
	orphaned := func(run *pb.Run) bool {
		return run.Request.Scenario == name && !run.PrivateScenario && slices.Contains(agenda.OpenRuns, run.Id)
	}
	return d.Ledger.RefuseOpenRuns(ctx, orphaned, cancellation(ctx, "the run's scenario was deleted"), d.Clock)
}

// Scenarios lists the scenarios.
func (d Frontend) Scenarios(ctx context.Context) (*pb.ListScenariosResponse, error) {
	var names []string
	err := store.Read(ctx, d.Ledger.Store, store.Names(scenarioPrefix, &names))
	slices.Sort(names)
	return &pb.ListScenariosResponse{Scenarios: names}, err
}

// Patch reads a scenario's patch, or nil if there is no such scenario.
func (d Frontend) Patch(ctx context.Context, name string) (patch *pb.GridPatch, err error) {
	err = store.Read(ctx, d.Ledger.Store, store.One(scenarioPrefix+name, &patch))
	return patch, err
}

// CheckNewScenarioName is for a scenario that a group is to store. Its name becomes that of a folder in a study.
func CheckNewScenarioName(name string) error {
	unsafe := func(r rune) bool { return r == '/' || r == '\\' || !unicode.IsPrint(r) }
	if gridrules.ValidName(name) && (strings.HasPrefix(name, ".") || strings.ContainsFunc(name, unsafe)) {
		return machine.InputErrorf("scenario: %q is not safe as a folder's name", name)
	}
	return checkScenarioName(name)
}

// checkScenarioName lets a request refer to any name that an earlier release may have stored.
func checkScenarioName(name string) error {
	if !gridrules.ValidName(name) {
		return machine.InputErrorf("scenario: %q is not a usable name", name)
	}
	return nil
}

// scenario gathers what is stored under a scenario's name, as part of a larger read. The empty name
// stands for no scenario.
type scenario struct {
	name  string
	patch *pb.GridPatch
	// formerStart is that of the grid on which the patch was loaded, if it has changed since.
	formerStart []byte
}

func (s *scenario) queries() []store.Query {
	return []store.Query{store.One(scenarioPrefix+s.name, &s.patch), store.Bytes(folder.FormerStartKey(s.name), &s.formerStart)}
}

func (s *scenario) applyTo(grid *pb.Grid) (*pb.Grid, error) {
	switch {
	case s.formerStart != nil && s.patch.GetStart() == nil && string(s.formerStart) != gridrules.StartText(grid.Start) && hasLists(s.patch):
		return nil, machine.InputErrorf("scenarios/%s/grid.json: start: is missing, and the patch was loaded when that of grid.json was %s: "+
			"load one for the grid's present start, and state that in it", s.name, s.formerStart)
	case s.name == "" || s.patch != nil:
		return patched(grid, s.name, s.patch)
	}
	return nil, unknownScenario(s.name)
}

func unknownScenario(name string) error {
	return machine.InputErrorf("scenario: %q is unknown: scenarios/%[1]s has not been loaded", name)
}

// patched returns the grid as a scenario has it, or an error that names the field at fault.
func patched(grid *pb.Grid, name string, patch *pb.GridPatch) (*pb.Grid, error) {
	grid, err := gridpatch.Apply(grid, patch)
	if err == nil && patch.GetStart() != nil && !proto.Equal(patch.Start, grid.Start) {
		err = fmt.Errorf("start: is %s, and the grid's is %s", gridrules.StartText(patch.Start), gridrules.StartText(grid.Start))
	}
	if err == nil {
		err = gridrules.CheckGrid(grid)
	}
	if err != nil {
		return nil, machine.InputErrorf("scenarios/%s/grid.json: does not fit the grid in force: %w", name, err)
	}
	return grid, nil
}
