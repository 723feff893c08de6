package acceptance

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gridpatch"
)

// Folder is what loading a folder does to the accepted ties.
type Folder struct {
	// Change is empty if they stay as they are.
	Change  store.Change
	Note    string
	Results map[string]folder.Digest
}

// ConsiderFolder has a load consider the area's ties in each of the folder's public files.
func ConsiderFolder(ctx context.Context, s store.Store, area string, load *folder.Load, request *pb.LoadFolderRequest) (Folder, error) {
	f, before := Folder{Results: map[string]folder.Digest{}}, &pb.Acceptance{}
	var edits uint64
	if err := store.Read(ctx, s, store.One(acceptanceKey, &before), store.Count(editsKey, &edits)); err != nil {
		return f, err
	}
	sources, err := limitsInFolder(area, request)
	if err != nil {
		return f, err
	}
	after := proto.CloneOf(before)
	// Or these would go on accepting the limits that grid.json had.
	after.Files = slices.DeleteFunc(after.Files, func(file *pb.TieLimits) bool { return addsNothing(file, newest(before.Files, "")) })
	inForce := slices.Clone(after.Files)
	var names []string
	for _, file := range inForce {
		names = append(names, file.Scenario)
	}
	grid := folder.SumOf(request.Grid)
	for _, name := range load.Scenarios(request.Scenarios, append(names, "")) {
		path, source, current := PathOf(name), sources[name], newest(inForce, name)
		due, err := load.Consider(folder.Part{
			Path: path, Source: folder.SumOf(source), InForce: folder.SumOf(current), Documents: folder.DocumentsOf(source, current),
			Origin: folder.Sum(slices.Concat(grid, folder.SumOf(request.Scenarios[name].GetGridPatch()))),
		})
		if err != nil {
			return f, err
		}
		if due {
			f.Results[path], current = folder.SumOf(source), source
		}
		if load.Concerns(path) {
			after.Files = replaced(after.Files, name, current, request.KeepEarlier)
		}
	}
	if len(f.Results) > 0 || len(after.Files) != len(inForce) {
		f.Change.Put = []store.Entry{store.Record(acceptanceKey, after), store.Counter(editsKey, edits+1)}
		f.Note = acceptanceNote(&pb.Acceptance{Files: inForce}, after).Text
	}
	return f, nil
}

// limitsInFolder returns the limits by scenario, except for the scenarios that leave the area's ties as they are.
func limitsInFolder(area string, request *pb.LoadFolderRequest) (map[string]*pb.TieLimits, error) {
	usual, err := limitsIn(request.Grid, area, "")
	if err != nil {
		return nil, err
	}
	all := map[string]*pb.TieLimits{"": usual}
	for name, files := range request.Scenarios {
		if name == "" || len(name) > MaxNameBytes {
			return nil, machine.InputErrorf("scenario: %.200q is not a usable name", name)
		}
		if len(files.GetGridPatch().GetTies()) == 0 {
			continue
		}
		grid, err := gridpatch.Apply(request.Grid, files.GridPatch)
		if err != nil {
			return nil, machine.InputErrorf("%s: %w", gridFile(name), err)
		}
		limits, err := limitsIn(grid, area, name)
		if err != nil {
			return nil, err
		}
		if !addsNothing(limits, usual) {
			all[name] = limits
		}
	}
	return all, nil
}

// addsNothing reports whether a scenario has the same limits as grid.json.
func addsNothing(file, usual *pb.TieLimits) bool {
	return file.Scenario != "" && proto.Equal(&pb.TieLimits{Periods: file.Periods, PeriodMs: file.PeriodMs, Ties: file.Ties}, usual)
}

// PathOf returns the part of a folder that has a scenario's ties, or with "" those of grid.json.
func PathOf(scenario string) string {
	if scenario == "" {
		return folder.Grid
	}
	return folder.Scenario(scenario)
}

// newest returns the last of the files that were accepted under a name, or nil.
func newest(files []*pb.TieLimits, scenario string) *pb.TieLimits {
	for _, file := range slices.Backward(files) {
		if file.Scenario == scenario {
			return file
		}
	}
	return nil
}

// replaced makes `next`, which may be nil, the newest file under its name.
func replaced(files []*pb.TieLimits, scenario string, next *pb.TieLimits, keepEarlier bool) []*pb.TieLimits {
	files = slices.DeleteFunc(files, func(file *pb.TieLimits) bool {
		return file.Scenario == scenario && (!keepEarlier || next == nil || proto.Equal(file, next))
	})
	if next != nil {
		files = append(files, next)
	}
	slices.SortStableFunc(files, byScenario)
	return files
}
