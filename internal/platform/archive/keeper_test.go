package archive

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

func TestAKeeperCompletesWhatAnEarlierReleaseLeftOnlyInTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, s := keeperOfOne(t, ""), storetest.Memory{}
		k.group = storeOnly{Store: s}
		earlierRelease := func(n uint64) {
			key := &pb.PlanKey{Run: fmt.Sprint("run-", n), BaseVersion: n - 1, StartUnixMs: 3_600_000, PeriodMs: 3_600_000}
			_, _ = s.Write(t.Context(), store.Change{Put: []store.Entry{
				store.Record(fmt.Sprintf("version/%012d", n), &pb.Version{Number: n, Key: key}),
				store.Record(fmt.Sprintf("basis/%012d", n), &records.Basis{Grid: &pb.Grid{Periods: 3, PeriodMinutes: 60}}),
				store.Record("run/"+key.Run, &records.Run{Run: &pb.Run{Version: n}}), store.Counter("latest", n),
			}})
		}
		lacks := func() bool {
			base, err := publish.Ledger{Store: s}.LatestBase(t.Context())
			return err != nil || base.LacksCarried()
		}
		earlierRelease(1)
		earlierRelease(2)
		err := k.moveAll(t, s)
		if earlierRelease(2); err != nil || s["version/000000000001"].Value != nil || !lacks() {
			t.Fatal("the store is not as an earlier release left it: ", err)
		}

		ctx, stop := context.WithTimeout(t.Context(), interval)
		defer stop()
		if k.Keep(ctx, s); lacks() {
			t.Error("the latest version still needs the archive")
		}
	})
}
