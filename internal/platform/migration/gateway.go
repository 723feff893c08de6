package migration

import (
	"context"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/participant"
)

func migrateGateway(ctx context.Context, s store.Store) error {
	if err := separateOutages(ctx, s); err != nil {
		return err
	}
	if err := dropStaleMarks(ctx, s); err != nil {
		return err
	}
	if err := renameSources(ctx, s); err != nil {
		return err
	}
	unused := []store.Span{store.Under("study-patch/"), store.Under("named-plan/"), store.Key("named-version")}
	return write(ctx, s, store.Change{Delete: unused})
}

// planBeforeRoll copies the area's plan from before the last roll into the store, and records up to which version
// the plans may need it. See publish.Area.RolledFromPlan.
func planBeforeRoll(ctx context.Context, a archive.Archive) ([]store.Entry, error) {
	var installed uint64
	if err := store.Read(ctx, a, store.Count("installed", &installed)); err != nil || installed == 0 {
		return nil, err
	}
	entries := []store.Entry{store.Counter(participant.LastOldPlanKey, installed+1)} // That one may be prepared.
	number, err := beforeRoll(ctx, a, installed)
	var plan *records.Prepared
	if err == nil && number > 0 {
		err = store.Read(ctx, a, store.One(numbered("plan", number), &plan))
	}
	if plan != nil {
		entries = append(entries, store.Record(participant.RolledFromKey(number), &records.Prepared{PlanGzip: plan.PlanGzip}))
	}
	return entries, err
}

// beforeRoll returns the last version that begins earlier than the given one, of those that it continues, or 0.
func beforeRoll(ctx context.Context, s store.Store, number uint64) (uint64, error) {
	var startMS int64
	for ; number > 0; number-- {
		var version *pb.Version
		if err := store.Read(ctx, s, store.One(numbered("version", number), &version)); err != nil {
			return 0, err
		}
		key := version.GetKey()
		switch {
		case key == nil:
		case key.StartUnixMs == 0:
			return 0, nil
		case startMS == 0:
			startMS = key.StartUnixMs
		case key.StartUnixMs < startMS:
			return number, nil
		}
		if back := key.GetBackToVersion(); back != 0 && back < number && key.StartUnixMs == startMS {
			number = back + 1
		}
	}
	return 0, nil
}

// dropStaleMarks deletes the marks of revised patches that a build which knew no marks has deleted.
func dropStaleMarks(ctx context.Context, s store.Store) error {
	const markPrefix = "revised-patch/"
	var patches, marks []string
	err := store.Read(ctx, s, store.Names("patch/", &patches), store.Names(markPrefix, &marks))
	for _, name := range marks {
		if err == nil && !slices.Contains(patches, name) {
			err = write(ctx, s, store.Change{Delete: []store.Span{store.Key(markPrefix + name)}})
		}
	}
	return err
}

// renameSources keeps the brief and the files of a plan that may have been committed, but is yet to be installed.
// Format 1 had one of each for a run.
func renameSources(ctx context.Context, s store.Store) error {
	var prepared []string
	if err := store.Read(ctx, s, store.Names("prepared/", &prepared)); err != nil {
		return err
	}
	for _, name := range prepared {
		run, _, _ := strings.Cut(name, "/")
		var brief *pb.Brief
		var inputs []byte
		err := store.Read(ctx, s, store.One(participant.Scratch(run)+"brief", &brief), store.Bytes(participant.Scratch(run)+"inputs", &inputs))
		if err == nil && brief != nil && inputs != nil {
			err = write(ctx, s, store.Change{Put: []store.Entry{
				store.Record(participant.Scratch(run)+"brief/prepared/"+name, brief), {Key: participant.InputsKey(brief), Value: inputs},
			}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
