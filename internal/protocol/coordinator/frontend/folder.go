package frontend

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gridpatch"
)

// LoadFolder says what loading a dispatcher's folder would do, or loads one of its parts.
func (d Frontend) LoadFolder(ctx context.Context, request *pb.LoadFolderRequest) (*pb.LoadFolderResponse, error) {
	if len(request.Parts) > 1 {
		return nil, machine.InputErrorf("parts: the coordinator loads one in each call")
	}
	return folder.Serve(ctx, d.Ledger.Store, request, func(ctx context.Context, load *folder.Load) (func() error, error) {
		change, err := d.considerFolder(ctx, load, request)
		return func() error {
			results := map[string]folder.Digest{}
			if change != nil {
				results[request.Parts[0]] = change.result
			}
			s := &recording{Store: d.Ledger.Store, record: load.Record(ctx, results)}
			if change != nil {
				recorded := d
				recorded.Ledger.Store = s
				if err := change.make(recorded); err != nil {
					return err
				}
			}
			return s.finish(ctx)
		}, err
	})
}

// partChange makes one part as the folder has it.
type partChange struct {
	result folder.Digest
	make   func(Frontend) error
}

// considerFolder returns the last of the changes that are due, if there is any.
func (d Frontend) considerFolder(ctx context.Context, load *folder.Load, request *pb.LoadFolderRequest) (change *partChange, err error) {
	grid, err := d.Grid(ctx)
	if err != nil {
		return nil, err
	}
	if load.Concerns(folder.Grid) {
		if request.Grid == nil {
			return nil, machine.InputErrorf("grid.json: is missing")
		}
		source, inForce := asLoaded(request.Grid), asLoaded(grid)
		due, err := load.Consider(folder.Part{
			Path: folder.Grid, Source: folder.SumOf(source), InForce: folder.SumOf(inForce), Alike: proto.Equal(gistOf(source), gistOf(inForce)),
			Documents: folder.DocumentsOf(source, inForce),
		})
		if err != nil {
			return nil, err
		}
		if due {
			grid, change = source, &partChange{folder.SumOf(source), func(d Frontend) error { return d.LoadGrid(ctx, proto.CloneOf(source), request.FencedAreas...) }}
		}
	}
	listed, err := d.Scenarios(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range load.Scenarios(request.Scenarios, listed.Scenarios) {
		if !load.Concerns(folder.Scenario(name)) {
			continue
		}
		next, err := d.considerScenario(ctx, load, name, request, grid)
		if err != nil {
			return nil, err
		}
		change = cmp.Or(next, change)
	}
	return change, nil
}

func (d Frontend) considerScenario(
	ctx context.Context, load *folder.Load, name string, request *pb.LoadFolderRequest, grid *pb.Grid,
) (*partChange, error) {
	var source, inForce *pb.GridPatch
	if files := request.Scenarios[name]; files != nil {
		source = cmp.Or(files.GridPatch, &pb.GridPatch{})
	}
	if err := store.Read(ctx, d.Ledger.Store, store.One(scenarioPrefix+name, &inForce)); err != nil {
		return nil, err
	}
	part := folder.Part{Path: folder.Scenario(name), Source: folder.SumOf(source), InForce: folder.SumOf(inForce), Documents: folder.DocumentsOf(source, inForce)}
	part.Alike = !bytes.Equal(part.Source, part.InForce) && sameEffect(grid, source, inForce)
	due, err := load.Consider(part)
	if err != nil || !due {
		return nil, err
	}
	if source == nil {
		return &partChange{nil, func(d Frontend) error { return d.DeleteScenario(ctx, name) }}, nil
	}
	if err = CheckNewScenarioName(name); err == nil && grid != nil {
		_, err = patched(grid, name, source)
		err = cmp.Or(checkSameDay(name, source, request.Grid, grid), err)
	}
	return &partChange{part.Source, func(d Frontend) error { return d.LoadScenario(ctx, name, source) }}, err
}

// checkSameDay rejects a patch whose lists count from the start of its folder's grid, if the one in force has another.
func checkSameDay(name string, patch *pb.GridPatch, inFolder, inForce *pb.Grid) error {
	if inFolder == nil || patch.Start != nil || !hasLists(patch) || proto.Equal(inFolder.Start, inForce.Start) {
		return nil
	}
	return machine.InputErrorf("scenarios/%s/grid.json: start: is %s in the folder's grid.json, but %s in the grid in force, "+
		"so the patch is for another day: bring both files up to date", name, gridrules.StartText(inFolder.Start), gridrules.StartText(inForce.Start))
}

// sameEffect reports whether there are two patches, and they make the same of a grid.
func sameEffect(grid *pb.Grid, a, b *pb.GridPatch) bool {
	if grid == nil || a == nil || b == nil {
		return false
	}
	withA, errA := gridpatch.Apply(grid, a)
	withB, errB := gridpatch.Apply(grid, b)
	return errA == nil && errB == nil && proto.Equal(gistOf(withA), gistOf(withB))
}

// asLoaded returns a grid without what the coordinator adds to grid.json.
func asLoaded(grid *pb.Grid) *pb.Grid {
	if grid = proto.CloneOf(grid); grid != nil {
		grid.Outages, grid.ForgottenOutages, grid.MarkedOutages, grid.LeavingAreas, grid.FormerAreas = nil, nil, nil, nil, nil
		gridrules.SortTies(grid)
	}
	return grid
}

// gistOf returns a grid's numbers and names, without the notes on how its file wrote them.
func gistOf(grid *pb.Grid) *pb.Grid {
	return &pb.Grid{Periods: grid.GetPeriods(), PeriodMinutes: grid.GetPeriodMinutes(), Areas: grid.GetAreas(), Ties: grid.GetTies(), Limits: grid.GetLimits(), Start: grid.GetStart(),
		GateClosureMinutes: grid.GetGateClosureMinutes()}
}

// recording adds a load's record to the first write that succeeds, which is that of the change.
type recording struct {
	store.Store
	record store.Change
}

func (r *recording) Write(ctx context.Context, change store.Change) (bool, error) {
	change.Put, change.Delete = slices.Concat(change.Put, r.record.Put), slices.Concat(change.Delete, r.record.Delete)
	done, err := r.Store.Write(ctx, change)
	if done {
		r.record = store.Change{}
	}
	return done, err
}

// finish stores the record by itself if there was no change.
func (r *recording) finish(ctx context.Context) (err error) {
	if len(r.record.Put) > 0 {
		_, err = once.Write(ctx, r.Store, r.record)
	}
	return err
}
