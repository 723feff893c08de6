package migration

import (
	"context"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
)

// Up to format 6 an area repeated its consent to leave for ever, even once it had left and returned.

// stopRepeatingConsent keeps only the mark that the area must not answer alone. A consent that has yet to be used
// stands at the coordinator, since `tieline leave` succeeded only once that had stored it.
func stopRepeatingConsent(ctx context.Context, s store.Store) error {
	const key, repeated, given = "leaving", 1, 2
	var consent uint64
	if err := store.Read(ctx, s, store.Count(key, &consent)); err != nil || consent != repeated {
		return err
	}
	return write(ctx, s, store.Change{Put: []store.Entry{store.Counter(key, given)}})
}

// dropRepeatedConsents goes by the audit log. A consent was recorded a second time only if the area had left and returned.
func dropRepeatedConsents(ctx context.Context, s store.Store) error {
	var grid *pb.Grid
	if err := store.Read(ctx, s, store.One(gridKey, &grid)); err != nil || len(grid.GetLeavingAreas()) == 0 {
		return err
	}
	recorded := map[string]int{}
	for request := (&pb.ListAuditRequest{Limit: audit.MostListed}); request.Before != 1; {
		page, err := audit.List(ctx, s, request)
		if err != nil {
			return err
		}
		request.Before = 1
		for _, entry := range page.Entries {
			_, change, _ := strings.Cut(entry.Text, " of the grid: ")
			recorded[change]++
			request.Before = entry.Number
		}
	}
	before := len(grid.LeavingAreas)
	grid.LeavingAreas = slices.DeleteFunc(grid.LeavingAreas, func(area string) bool { return recorded[area+" is ready to leave"] > 1 })
	if len(grid.LeavingAreas) == before {
		return nil
	}
	return write(ctx, s, store.Change{Put: []store.Entry{store.Record(gridKey, grid)}})
}
