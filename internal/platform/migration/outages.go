package migration

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway/areafiles"
)

// separateOutages is for an area's file of format 1. That format alone kept no log of its files.
func separateOutages(ctx context.Context, s store.Store) error {
	var isLater bool
	if err := store.Read(ctx, s, store.Has(formatKey, &isLater)); err != nil || isLater {
		return err
	}
	log, err := audit.List(ctx, s, &pb.ListAuditRequest{Limit: audit.MostListed})
	if err != nil || slices.ContainsFunc(log.Entries, func(entry *pb.AuditEntry) bool { return entry.Subject != pb.AuditEntry_SUBJECT_TRUST }) {
		return err
	}
	entries, err := areafiles.SeparateOutages(ctx, s)
	if err != nil {
		return err
	}
	return write(ctx, s, store.Change{Put: entries})
}
