package ledger

import (
	"cmp"
	"context"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// Clients see only the progress that a checkpoint has, so that no failover can take it back.
// The saves are counted, so that one which timed out cannot land after a later one and undo it.

func savesKey(run string) string { return workPrefix(run) + "saves" }

func isAhead(progress, other *pb.Progress) bool {
	for area, solves := range progress.GetSolves() {
		if solves > other.GetSolves()[area] {
			return true
		}
	}
	return progress.GetRound() > other.GetRound()
}

// Save stores where a run stands, with the next page of its trace if one is due, unless it has been decided.
func (l Ledger) Save(ctx context.Context, id string, checkpoint *records.Checkpoint, progress *pb.Progress, page []*pb.Progress_Sample) error {
	for {
		var open bool
		var saves uint64
		if err := store.Read(ctx, l.Store, store.Has(OpenKey(id), &open), store.Count(savesKey(id), &saves)); err != nil || !open {
			return err
		}
		change := store.Change{
			If:  []store.Condition{store.Exists(OpenKey(id)), store.CounterAt(savesKey(id), saves)},
			Put: []store.Entry{store.Record(checkpointKey(id), checkpoint), store.Record(progressKey(id), progress), store.Counter(savesKey(id), saves+1)},
		}
		if len(page) > 0 {
			change.Put = append(change.Put, pageEntry(id, page))
		}
		if saved, err := l.Store.Write(ctx, change); saved || err != nil {
			return err
		}
	}
}

// NoteUnsaved tells clients that a run's checkpoints are failing, until one is stored.
func (l Ledger) NoteUnsaved(ctx context.Context, id string) error {
	var saves uint64
	var progress *pb.Progress
	if err := store.Read(ctx, l.Store, store.Count(savesKey(id), &saves), store.One(progressKey(id), &progress)); err != nil {
		return err
	}
	progress = cmp.Or(progress, &pb.Progress{Stage: pb.Progress_STAGE_QUEUED})
	progress.CheckpointFailing = true
	_, err := l.Store.Write(ctx, store.Change{
		If:  []store.Condition{store.Exists(OpenKey(id)), store.CounterAt(savesKey(id), saves)},
		Put: []store.Entry{store.Record(progressKey(id), progress)},
	})
	return err
}
