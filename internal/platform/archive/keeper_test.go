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

func TestAKeeperGivesRunsThePlanFromBeforeTheRollThoughItIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, s := keeperOfOne(t, "north"), storetest.Memory{}
		planned := func(n uint64) []byte {
			plan, err := publish.Area{Store: s}.RolledFromPlan(t.Context(), &pb.Brief{RolledFromVersion: n})
			if err != nil {
				t.Fatal(err)
			}
			return plan
		}
		install := func(n uint64, hour int64) {
			key := &pb.PlanKey{Run: fmt.Sprint("run-", n), BaseVersion: n - 1, StartUnixMs: hour * 3_600_000, PeriodMs: 3_600_000}
			_, _ = s.Write(t.Context(), store.Change{Put: []store.Entry{
				store.Record(fmt.Sprintf("version/%012d", n), &pb.Version{Number: n, Key: key}),
				store.Record(fmt.Sprintf("plan/%012d", n), &records.Prepared{PlanGzip: fmt.Append(nil, "plan ", n)}), store.Counter("installed", n),
			}})
			if err := k.moveAll(t, s); err != nil {
				t.Fatal(err)
			}
		}
		term := func() {
			ctx, stop := context.WithTimeout(t.Context(), interval)
			defer stop()
			k.Keep(ctx, s)
		}
		for n, hour := range []int64{1, 1, 2, 2} {
			install(uint64(n+1), hour)
		}
		if planned(2) != nil {
			t.Fatal("the plan has not left the store")
		}
		if term(); string(planned(2)) != "plan 2" || planned(1) != nil {
			t.Errorf("a run gets %q for version 2, and %q for version 1", planned(2), planned(1))
		}
		install(5, 3)
		if term(); string(planned(4)) != "plan 4" || planned(2) != nil {
			t.Errorf("after another roll a run gets %q for version 4, and %q for version 2", planned(4), planned(2))
		}
	})
}
