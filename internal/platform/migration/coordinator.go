package migration

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

const (
	// gridKey has the grid in force. Format 1 kept each scenario's whole grid under it too.
	gridKey        = "grid/"
	scenarioPrefix = "scenario/"
)

func numbered(kind string, number uint64) string { return fmt.Sprintf("%s/%012d", kind, number) }

func migrateCoordinator(ctx context.Context, s store.Store, now clock.Source, log *slog.Logger) error {
	if err := copiesToPatches(ctx, s, log); err != nil { // This must see when the grid was last written.
		return err
	}
	if err := joinMarks(ctx, s); err != nil {
		return err
	}
	return refuseOpenRuns(ctx, s, now)
}

// flowsBeforeHorizon completes the latest version's basis, if it does not say where the ties' ramps start.
func flowsBeforeHorizon(ctx context.Context, a archive.Archive) ([]store.Entry, error) {
	ledger := ledger.Ledger{Store: a}
	base, err := ledger.LatestBase(ctx)
	if err != nil || !base.LacksCarried() {
		return nil, err
	}
	if base, err = ledger.Continuable(ctx, base.Version.Number); err != nil {
		return nil, err
	}
	return []store.Entry{store.Record(numbered("basis", base.Version.Number), base.Basis)}, nil
}

// copiesToPatches gives each scenario of format 1 the patch that makes its grid of the one in force. A copy that is
// older than that grid would undo the grid's changes, so its scenario has to be loaded again.
func copiesToPatches(ctx context.Context, s store.Store, log *slog.Logger) error {
	var grid *pb.Grid
	written := map[string]int64{}
	if err := store.Read(ctx, s, store.One(gridKey, &grid), store.Revisions(gridKey, written)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(written)) {
		if name == "" {
			continue
		}
		var copied *pb.Grid
		var patched bool
		if err := store.Read(ctx, s, store.One(gridKey+name, &copied), store.Has(scenarioPrefix+name, &patched)); err != nil {
			return err
		}
		change := store.Change{Delete: []store.Span{store.Key(gridKey + name)}}
		// If it has a patch too, that was loaded before an upgrade was undone, and the copy is the newer.
		if written[name] > written[""] {
			change.Put = []store.Entry{store.Record(scenarioPrefix+name, patchBetween(grid, copied))}
		} else if !patched {
			log.Warn("a scenario was stored as a copy of a grid that has been replaced since: load it again", "scenario", name)
		}
		if err := write(ctx, s, change); err != nil {
			return err
		}
	}
	return nil
}

func patchBetween(grid, wanted *pb.Grid) *pb.GridPatch {
	patch, ties := &pb.GridPatch{}, map[string]*pb.Tie{}
	for _, tie := range grid.GetTies() {
		ties[tie.Name] = tie
	}
	for _, tie := range wanted.Ties {
		if fields := differences(ties[tie.Name], tie); len(fields) > 0 {
			patch.Ties = append(patch.Ties, &pb.TiePatch{Tie: tie, Fields: fields})
		}
		delete(ties, tie.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(ties)) {
		patch.Ties = append(patch.Ties, &pb.TiePatch{Tie: &pb.Tie{Name: name}, Remove: true})
	}
	return patch
}

// differences names the fields in which a tie differs from another, which may be nil.
func differences(was, tie *pb.Tie) (names []string) {
	before, after := was.ProtoReflect(), tie.ProtoReflect()
	for i, fields := 0, after.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		differs := before.Has(field) != after.Has(field) || !before.Get(field).Equal(after.Get(field))
		followsLimit := field.Name() == "reverse_limit_mw" && !slices.Equal(was.GetLimitMw(), tie.LimitMw) // unless it is stated
		if field.Name() != "name" && (differs || followsLimit) {
			names = append(names, string(field.Name()))
		}
	}
	return names
}

// joinMarks puts into each outage whether it was booked, which format 4 kept in a list of its own.
func joinMarks(ctx context.Context, s store.Store) error {
	var grid *pb.Grid
	if err := store.Read(ctx, s, store.One(gridKey, &grid)); err != nil || len(grid.GetMarkedOutages()) == 0 {
		return err
	}
	for _, marked := range grid.MarkedOutages {
		bare := proto.CloneOf(marked)
		bare.Booked = nil
		if i := slices.IndexFunc(grid.Outages, func(outage *pb.TieOutage) bool { return proto.Equal(outage, bare) }); i >= 0 {
			grid.Outages[i] = marked
		}
	}
	grid.MarkedOutages = nil
	return write(ctx, s, store.Change{Put: []store.Entry{store.Record(gridKey, grid)}})
}

// refuseOpenRuns ends the runs whose inputs, checkpoints and proposals follow an earlier release's rules. A backup's
// open runs may have committed since, so they are left to the recovery, which refuses the others.
func refuseOpenRuns(ctx context.Context, s store.Store, now clock.Source) error {
	var restored bool
	if err := store.Read(ctx, s, store.Has(store.RestoredKey, &restored)); err != nil || restored {
		return err
	}
	refusal := ledger.Refusal{Kind: pb.Run_REFUSAL_OTHER_PROTOCOL, Reason: "the run was open when the coordinator was upgraded: submit it again with a new key"}
	return ledger.Ledger{Store: s}.RefuseOpenRuns(ctx, func(*pb.Run) bool { return true }, refusal, now)
}
