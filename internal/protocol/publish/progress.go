package publish

import (
	"context"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// laterProgressKey has a run's progress since its checkpoint. It is for readers: a new leader resumes from the checkpoint's own.
func laterProgressKey(run string) string { return workPrefix(run) + "later-progress" }

// latestProgress reads where an undecided run stands, as part of a larger read.
func latestProgress(run string, into **pb.Progress) []store.Query {
	return []store.Query{store.One(progressKey(run), into), store.One(laterProgressKey(run), into)}
}

// Save stores a run's checkpoint and progress, with the next page of its trace if one is due.
func (l Ledger) Save(ctx context.Context, id string, checkpoint *records.Checkpoint, progress *pb.Progress, page []*pb.Progress_Sample) error {
	put := []store.Entry{store.Record(checkpointKey(id), checkpoint), store.Record(progressKey(id), progress)}
	if len(page) > 0 {
		put = append(put, pageEntry(id, page))
	}
	return l.saveInOrder(ctx, id, put, store.Key(laterProgressKey(id)))
}

// SaveProgress stores where a run stands between its checkpoints.
func (l Ledger) SaveProgress(ctx context.Context, id string, progress *pb.Progress) error {
	return l.saveInOrder(ctx, id, []store.Entry{store.Record(laterProgressKey(id), progress)})
}

// saveInOrder does nothing once the run is decided. The saves are counted, so that one which timed out cannot land after a
// later one and undo it.
func (l Ledger) saveInOrder(ctx context.Context, id string, put []store.Entry, drop ...store.Span) error {
	for savesKey := workPrefix(id) + "saves"; ; {
		var open bool
		var saves uint64
		if err := store.Read(ctx, l.Store, store.Has(OpenKey(id), &open), store.Count(savesKey, &saves)); err != nil || !open {
			return err
		}
		saved, err := l.Store.Write(ctx, store.Change{
			If:  []store.Condition{store.Exists(OpenKey(id)), store.CounterAt(savesKey, saves)},
			Put: append(put, store.Counter(savesKey, saves+1)), Delete: drop,
		})
		if saved || err != nil {
			return err
		}
	}
}
