package frontend

import (
	"cmp"
	"context"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/protocol/publish"
)

// Limits bound the open runs, and with them the memory of every process. Zero means the default.
type Limits struct {
	// RunningWhatIfs are negotiated at once, and QueuedWhatIfs more may wait their turn.
	RunningWhatIfs, QueuedWhatIfs int
	// PublishingRuns are counted apart, so that no number of what-ifs can shut one out.
	PublishingRuns int
	// ImproveForS is the Improvement's most_time for runs that name none. If it is nil, the method chooses.
	ImproveForS *float64
}

// OrDefaults fills in the defaults. An area keeps the plans of as many what-ifs as these let in.
func (l Limits) OrDefaults() Limits {
	return Limits{cmp.Or(l.RunningWhatIfs, 40), cmp.Or(l.QueuedWhatIfs, 160), cmp.Or(l.PublishingRuns, 32), l.ImproveForS}
}

// Beyond a limit there are a few places for dispatchers who have less than a fiftieth of it, so that one cannot shut the
// others out. They are not taken from within the limit, all of which one dispatcher's batch may need.
const sparePlaces, spareShares = 16, 50

// checkRoom turns a request away if its kind of run is at its limit. Requests that are under way at
// the same moment do not see one another, so each can exceed the limit by one.
func (d Frontend) checkRoom(ctx context.Context, request *pb.SubmitRunRequest) error {
	limits := d.Limits.OrDefaults()
	limit, kind := limits.PublishingRuns, "publishing runs are open"
	if request.WhatIf {
		limit, kind = limits.RunningWhatIfs+limits.QueuedWhatIfs, "what-ifs are running or queued"
	}
	agenda, err := d.Ledger.Agenda(ctx)
	if err != nil || len(agenda.OpenRuns) < limit {
		return err
	}
	runs, err := d.Ledger.Undecided(ctx, agenda.OpenRuns)
	open, own, caller := 0, 0, audit.CallerOf(ctx).Name
	for _, other := range runs {
		if other.Request.WhatIf == request.WhatIf {
			open++
			if other.SubmittedBy == caller && other.OperatorOf == "" {
				own++
			}
		}
	}
	hasSpare := d.operator == "" && own*spareShares < limit && open < limit+sparePlaces
	if err == nil && open >= limit && !hasSpare {
		err = fmt.Errorf("%w: %d %s, and the limit is %d. Submit again when one has ended, or cancel one",
			publish.ErrNoRoom, open, kind, limit)
	}
	return err
}
