package recovery

import (
	"context"
	"fmt"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// writeWithdrawingQuotas makes the change that ends the coordinator's.
func writeWithdrawingQuotas(ctx context.Context, s store.Store, change store.Change) error {
	var quotas []*pb.Quota
	if err := store.Read(ctx, s, store.All(store.Under(ledger.QuotaPrefix), &quotas)); err != nil {
		return err
	} else if len(quotas) == 0 {
		_, err = s.Write(ctx, change)
		return err
	}
	var had []string
	for _, quota := range quotas {
		had = append(had, fmt.Sprintf("%d in %v for %s", quota.Most, quota.Per.AsDuration(), quota.Area))
	}
	change.Delete = append(change.Delete, store.Under(ledger.QuotaPrefix))
	note := audit.Note{Subject: pb.AuditEntry_SUBJECT_WHAT_IFS, Text: "withdrew every quota. The backup had " + strings.Join(had, ", ")}
	return publish.WriteAsRestore(ctx, s, change, note)
}
