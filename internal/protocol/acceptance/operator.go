package acceptance

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

const (
	acceptanceKey = participant.AcceptanceKey
	editsKey      = acceptanceKey + "-edits"
)

// Read returns all that the area's operator has agreed to.
func Read(ctx context.Context, s store.Store) (*pb.Acceptance, error) {
	accepted := &pb.Acceptance{}
	err := store.Read(ctx, s, store.One(acceptanceKey, &accepted))
	return accepted, err
}

// AcceptTies accepts the area's own ties in some public files, all in one write.
func AcceptTies(ctx context.Context, s store.Store, area string, request *pb.AcceptTiesRequest) (*pb.Acceptance, error) {
	var files []*pb.TieLimits
	for _, scenario := range slices.Sorted(maps.Keys(request.Grids)) {
		grid := request.Grids[scenario]
		if scenario != "" && proto.Size(grid) == 0 {
			continue
		}
		file, err := limitsIn(grid, area, scenario)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	_, replacesAll := request.Grids[""]
	return update(ctx, s, acceptanceNote, func(accepted *pb.Acceptance) {
		kept := slices.DeleteFunc(accepted.Files, func(old *pb.TieLimits) bool {
			_, named := request.Grids[old.Scenario]
			repeated := slices.ContainsFunc(files, func(file *pb.TieLimits) bool { return proto.Equal(file, old) })
			return repeated || !request.KeepEarlier && (named || replacesAll)
		})
		accepted.Files = append(kept, files...)
		// Or the same ties in another order would count as a change.
		slices.SortStableFunc(accepted.Files, byScenario)
	})
}

func byScenario(a, b *pb.TieLimits) int { return cmp.Compare(a.Scenario, b.Scenario) }

// acceptanceNote describes what has changed, which includes the scenarios that a request withdraws by not naming them.
func acceptanceNote(before, after *pb.Acceptance) audit.Note {
	var changes []string
	describe := func(verb string, files, others []*pb.TieLimits) {
		for _, file := range files {
			if !slices.ContainsFunc(others, func(other *pb.TieLimits) bool { return proto.Equal(file, other) }) {
				changes = append(changes, verb+" in "+gridFile(file.Scenario))
			}
		}
	}
	describe("withdrew the earlier ties", before.Files, after.Files)
	describe("accepted the ties", after.Files, before.Files)
	return audit.Files("%s", cmp.Or(strings.Join(changes, "; "), "accepted the same ties again"))
}

func gridFile(scenario string) string {
	if scenario == "" {
		return "grid.json"
	}
	return path.Join("scenarios", scenario, "grid.json")
}

// limitsIn returns the widest limits of an area's own ties in a grid.
func limitsIn(grid *pb.Grid, area, scenario string) (*pb.TieLimits, error) {
	file := gridFile(scenario)
	if !slices.Contains(grid.GetAreas(), area) {
		return nil, machine.InputErrorf("%s: areas: does not list %q", file, area)
	}
	limits := &pb.TieLimits{Scenario: scenario, Periods: grid.Periods, PeriodMs: publish.HorizonOf(grid, nil).Period.Milliseconds()}
	for _, tie := range publish.TiesOf(area, grid) {
		if tie = evened(publish.WithUsualNumbers(grid, tie), int(grid.Periods)); !wellFormed(tie, max(int(grid.Periods), len(tie.LimitMw))) {
			return nil, machine.InputErrorf("%s: ties.%s: must have a range of flows, in finite numbers, for each period", file, tie.Name)
		}
		limits.Ties = append(limits.Ties, widest(tie, 0))
	}
	slices.SortFunc(limits.Ties, byName)
	return limits, nil
}

// evened returns a tie whose series are all as long as its longest, unless they lack part of the horizon. A scenario
// may give a longer list for one of them, where the grid has a single number for the others.
func evened(tie *pb.Tie, periods int) *pb.Tie {
	tie = proto.CloneOf(tie)
	longest := 0
	for _, mw := range publish.SeriesOf(tie) {
		longest = max(longest, len(*mw))
	}
	for _, mw := range publish.SeriesOf(tie) {
		if n := len(*mw); n >= max(periods, 1) {
			*mw = append(*mw, slices.Repeat((*mw)[n-1:], longest-n)...)
		}
	}
	return tie
}

// CapWhatIfs sets the cap on all what-ifs, or with nil lifts it.
func CapWhatIfs(ctx context.Context, s store.Store, limit *pb.WhatIfCap) (*pb.Acceptance, error) {
	return setCap(ctx, s, "what-ifs", limit, func(accepted *pb.Acceptance) { accepted.WhatIfCap = limit })
}

// CapOperators does the same for the what-ifs of other areas' operators.
func CapOperators(ctx context.Context, s store.Store, limit *pb.WhatIfCap) (*pb.Acceptance, error) {
	return setCap(ctx, s, "other operators' what-ifs", limit, func(accepted *pb.Acceptance) { accepted.OperatorsCap = limit })
}

func setCap(ctx context.Context, s store.Store, kind string, limit *pb.WhatIfCap, edit func(*pb.Acceptance)) (*pb.Acceptance, error) {
	if err := CheckLimit(limit); err != nil {
		return nil, err
	}
	note := audit.Files("lifted the cap on %s", kind)
	if limit != nil {
		note = audit.Files("capped %s at %d in %v", kind, limit.Most, limit.Per.AsDuration())
	}
	return update(ctx, s, func(_, _ *pb.Acceptance) audit.Note { return note }, edit)
}

// update edits the acceptance, and tries again if someone else has done so meanwhile.
func update(ctx context.Context, s store.Store, describe func(before, after *pb.Acceptance) audit.Note, edit func(*pb.Acceptance)) (*pb.Acceptance, error) {
	for {
		var edits uint64
		before := &pb.Acceptance{}
		if err := store.Read(ctx, s, store.One(acceptanceKey, &before), store.Count(editsKey, &edits)); err != nil {
			return nil, err
		}
		after := proto.CloneOf(before)
		edit(after)
		if once.Show(ctx, after); proto.Equal(before, after) {
			return after, nil
		}
		done, err := audit.Write(ctx, s, store.Change{
			If:  []store.Condition{store.CounterAt(editsKey, edits)},
			Put: []store.Entry{store.Record(acceptanceKey, after), store.Counter(editsKey, edits+1)},
		}, describe(before, after))
		if err != nil || done {
			return after, err
		}
	}
}
