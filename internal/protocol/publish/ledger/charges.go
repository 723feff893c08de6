package ledger

import (
	"cmp"
	"context"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// whatIfNotePrefix is the coordinator's. A note goes when its run is forgotten.
const whatIfNotePrefix = "what-if-note/"

// notingWhatIf returns nothing for another run.
func notingWhatIf(run *pb.Run) []store.Entry {
	if !run.Request.GetWhatIf() {
		return nil
	}
	note := &records.WhatIfNote{Run: run.Id, UnixMs: cmp.Or(run.Decided, run.Submitted).AsTime().UnixMilli(), OperatorOf: run.OperatorOf}
	if run.Progress.GetRound() == 0 {
		note.UnansweredBy = run.AreasAtFault
	}
	return []store.Entry{store.Record(whatIfNotePrefix+run.Id, note)}
}

// whatIfsOf lists those that an area may have answered.
func (l Ledger) whatIfsOf(ctx context.Context, area string) (whatIfs []*pb.Decisions_WhatIf, err error) {
	var notes []*records.WhatIfNote
	err = store.Read(ctx, l.Store, store.All(store.Under(whatIfNotePrefix), &notes))
	for _, note := range notes {
		if !slices.Contains(note.UnansweredBy, area) {
			whatIfs = append(whatIfs, &pb.Decisions_WhatIf{Run: note.Run, UnixMs: note.UnixMs, ForAnotherOperator: note.OperatorOf != "" && note.OperatorOf != area})
		}
	}
	return whatIfs, err
}

// QuotaPrefix has the quotas that are above zero, by area.
const QuotaPrefix = "quota/"
