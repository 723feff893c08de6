package publish

import (
	"context"
	"fmt"
	"strings"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
)

// A backup cannot show which caps and quotas have been tightened since, nor how much of them has been used. They are in
// no file, so a load says nothing of them either. The write that ends a restore therefore closes them all, until a
// person sets them again. Its entry in the audit log says what the backup had.
const (
	// AcceptanceKey has all that an area's operator has agreed to, with its caps.
	AcceptanceKey = "acceptance"
	// QuotaPrefix has the quotas that are above zero, by area.
	QuotaPrefix = "quota/"
)

// writeRefusingWhatIfs makes the change that ends an area's reconciliation.
func writeRefusingWhatIfs(ctx context.Context, s store.Store, change store.Change) error {
	accepted := &pb.Acceptance{}
	if err := store.Read(ctx, s, store.One(AcceptanceKey, &accepted)); err != nil {
		return err
	}
	note := audit.Files("refused all what-ifs. The backup had %s on what-ifs, and %s on those of other operators",
		capInWords(accepted.WhatIfCap), capInWords(accepted.OperatorsCap))
	accepted.WhatIfCap, accepted.OperatorsCap = &pb.WhatIfCap{}, &pb.WhatIfCap{}
	change.Put = append(change.Put, store.Record(AcceptanceKey, accepted))
	return writeAsRestore(ctx, s, change, note)
}

func capInWords(limit *pb.WhatIfCap) string {
	if limit == nil {
		return "no cap"
	}
	return fmt.Sprintf("a cap of %d in %v", limit.Most, limit.Per.AsDuration())
}

// writeWithdrawingQuotas makes the change that ends the coordinator's.
func writeWithdrawingQuotas(ctx context.Context, s store.Store, change store.Change) error {
	var quotas []*pb.Quota
	if err := store.Read(ctx, s, store.All(store.Under(QuotaPrefix), &quotas)); err != nil {
		return err
	} else if len(quotas) == 0 {
		_, err = s.Write(ctx, change)
		return err
	}
	var had []string
	for _, quota := range quotas {
		had = append(had, fmt.Sprintf("%d in %v for %s", quota.Most, quota.Per.AsDuration(), quota.Area))
	}
	change.Delete = append(change.Delete, store.Under(QuotaPrefix))
	note := audit.Note{Subject: pb.AuditEntry_SUBJECT_WHAT_IFS, Text: "withdrew every quota. The backup had " + strings.Join(had, ", ")}
	return writeAsRestore(ctx, s, change, note)
}

func writeAsRestore(ctx context.Context, s store.Store, change store.Change, note audit.Note) error {
	var restored []byte
	if err := store.Read(ctx, s, store.Bytes(store.RestoredKey, &restored)); err != nil {
		return err
	}
	at, _ := time.Parse(time.RFC3339, string(restored)) // Without the key, the change's condition fails.
	_, err := audit.Write(audit.WithCaller(ctx, audit.Caller{Name: "a restore", At: at}), s, change, note)
	return err
}
