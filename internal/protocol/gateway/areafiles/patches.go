package areafiles

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/folder"
)

const (
	// patchPrefix has each scenario's compressed patch, or else the key under which that was staged.
	patchPrefix  = "patch/"
	stagedPrefix = "staged-patch/"
	// revisedPrefix marks the patches that an operator has loaded by themselves, and not as part of a study.
	revisedPrefix = "revised-patch/"

	// A load's one write has room for so much of its patches, beside the area's file and the load's records.
	maxUnstagedBytes = 1 << 20
)

var errPatchReplaced = errors.New("a scenario's patch was replaced while it was being read")

func isStaged(value []byte) bool { return bytes.HasPrefix(value, []byte(stagedPrefix)) }

// ReadFiles reads the area's file and its patch for a scenario, all as of one instant with some other things.
func ReadFiles(ctx context.Context, s store.Store, scenario string, into *records.Inputs, also ...store.Query) error {
	var mark, events, firstStart, dates []byte
	err := store.Read(ctx, s, append(also, store.Bytes(EventsKey, &events), store.Bytes(firstStartKey, &firstStart), store.Bytes(patchDatesPrefix+scenario, &dates),
		store.Bytes(AreaKey, &into.AreaGzip), store.Bytes(patchPrefix+scenario, &into.PatchGzip), store.Bytes(folder.FormerStartKey(scenario), &mark))...)
	if err == nil {
		into.AreaGzip, err = withEvents(into.AreaGzip, events, firstStart)
	}
	if err == nil {
		into.PatchGzip, err = resolve(ctx, s, into.PatchGzip)
	}
	if err == nil {
		into.PatchGzip, err = withDates(into.PatchGzip, into.AreaGzip, dates, firstStart)
	}
	if err == nil {
		into.PatchGzip, err = withFormerStart(into.PatchGzip, mark)
	}
	return err
}

// resolve returns the patch that a value under patchPrefix stands for. What is staged under a key never changes.
func resolve(ctx context.Context, s store.Store, value []byte) (patch []byte, err error) {
	if !isStaged(value) {
		return value, nil
	}
	if err = store.Read(ctx, s, store.Bytes(string(value), &patch)); err == nil && patch == nil {
		err = errPatchReplaced
	}
	return patch, err
}

// readPatches reads every compressed patch, by its scenario.
func readPatches(ctx context.Context, s store.Store) (map[string][]byte, error) {
	found, err := s.Read(ctx, []store.Span{store.Under(patchPrefix)})
	if err != nil {
		return nil, err
	}
	patches := map[string][]byte{}
	for _, entry := range found[0] {
		if patches[strings.TrimPrefix(entry.Key, patchPrefix)], err = resolve(ctx, s, entry.Value); err != nil {
			return nil, err
		}
	}
	return patches, nil
}

// stagePatches adds some patches to a change, and the deletion of those that are nil. It stores beforehand those for
// which one write has no room. No run sees them until the change is made. `start` is nil if they are for the file
// that is then in force, and otherwise the one that they count from.
func stagePatches(ctx context.Context, s store.Store, patches map[string][]byte, start []byte, change *store.Change) error {
	if len(patches) == 0 {
		return nil
	}
	found, err := s.Read(ctx, []store.Span{store.Under(patchPrefix), {Key: stagedPrefix, Prefix: true, KeysOnly: true}})
	if err != nil {
		return err
	}
	staged, needed := map[string]bool{}, map[string]bool{}
	for _, entry := range found[1] {
		staged[entry.Key] = true
	}
	for _, entry := range found[0] {
		if _, replaced := patches[strings.TrimPrefix(entry.Key, patchPrefix)]; !replaced && isStaged(entry.Value) {
			needed[string(entry.Value)] = true
		}
	}
	room := maxUnstagedBytes
	for _, scenario := range slices.Sorted(maps.Keys(patches)) {
		value := patches[scenario]
		mark := folder.FormerStartKey(scenario) // The same change may move the file's start, but this patch is for the new one.
		change.Put = slices.DeleteFunc(change.Put, func(entry store.Entry) bool { return entry.Key == mark })
		change.Delete = append(change.Delete, store.Key(revisedPrefix+scenario))
		if value != nil && start != nil {
			change.Put = append(change.Put, store.Entry{Key: mark, Value: start})
		} else {
			change.Delete = append(change.Delete, store.Key(mark))
		}
		if value == nil {
			change.Delete = append(change.Delete, store.Key(patchPrefix+scenario))
			continue
		}
		if room -= len(value); room < 0 {
			key := stagedPrefix + hex.EncodeToString(folder.Sum(value))
			if !staged[key] {
				if _, err := s.Write(ctx, store.Change{Put: []store.Entry{{Key: key, Value: value}}}); err != nil {
					return err
				}
			}
			needed[key], value = true, []byte(key)
			change.If = append(change.If, store.Exists(key))
		}
		change.Put = append(change.Put, store.Entry{Key: patchPrefix + scenario, Value: value})
	}
	for _, entry := range found[1] {
		if !needed[entry.Key] { // It has been replaced, or was left by an interrupted load.
			change.Delete = append(change.Delete, store.Key(entry.Key))
		}
	}
	return nil
}

// setPatch stores or deletes one patch, and in the same write whether it is a revised one.
func setPatch(ctx context.Context, s store.Store, file string, request *pb.LoadAreaRequest) (err error) {
	key, revisedKey := patchPrefix+request.Scenario, revisedPrefix+request.Scenario
	var next []byte
	change, note := store.Change{Delete: []store.Span{store.Key(key)}}, audit.Files("deleted %s", file)
	if len(request.Json) > 0 {
		if next, err = pack(file, request.Json); err != nil {
			return err
		}
		change, note = store.Change{Put: []store.Entry{{Key: key, Value: next}}}, audit.Files("loaded %s", file)
	}
	mark := folder.FormerStartKey(request.Scenario)
	change.Delete = append(change.Delete, store.Key(mark))
	revised := request.Revised && next != nil
	if revised {
		change.Put = append(change.Put, store.Entry{Key: revisedKey})
	} else {
		change.Delete = append(change.Delete, store.Key(revisedKey))
	}
	err = datePatch(ctx, s, request.Scenario, request.Json, nil, &change)
	for done := false; !done && err == nil; {
		var current []byte
		var wasRevised, marked bool
		queries := []store.Query{store.Bytes(key, &current), store.Has(revisedKey, &wasRevised), store.Has(mark, &marked)}
		if err := store.Read(ctx, s, queries...); err != nil {
			return err
		}
		change.If = []store.Condition{{Key: key, Exists: current != nil, Value: current}}
		switch {
		case !bytes.Equal(current, next) || marked:
			done, err = audit.Write(ctx, s, change, note)
		case revised != wasRevised: // No run will differ, so the log has nothing to say.
			done, err = once.Write(ctx, s, change)
		default:
			return nil
		}
	}
	return err
}

// Scenarios lists those for which the area has a patch.
func Scenarios(ctx context.Context, s store.Store) (*pb.ListScenariosResponse, error) {
	listed := &pb.ListScenariosResponse{}
	err := store.Read(ctx, s, store.Names(patchPrefix, &listed.Scenarios), store.Names(revisedPrefix, &listed.Revised))
	slices.Sort(listed.Scenarios)
	slices.Sort(listed.Revised)
	return listed, err
}
