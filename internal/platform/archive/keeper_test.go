package archive

import (
	"context"
	"fmt"
	"strings"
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

func archiveVersions(t *testing.T, k *Keeper, s storetest.Memory, versions [][2]uint64) {
	for i, version := range versions {
		n := uint64(i + 1)
		key := &pb.PlanKey{Run: fmt.Sprint("run-", n), BaseVersion: n - 1, BackToVersion: version[1], StartUnixMs: int64(version[0]) * 3_600_000, PeriodMs: 3_600_000}
		_, _ = s.Write(t.Context(), store.Change{Put: []store.Entry{
			store.Record(fmt.Sprintf("version/%012d", n), &pb.Version{Number: n, Key: key}),
			store.Record(fmt.Sprintf("plan/%012d", n), &records.Prepared{PlanGzip: fmt.Append(nil, "plan ", n)}), store.Counter("installed", n),
		}})
	}
	if err := k.moveAll(t, s); err != nil {
		t.Fatal(err)
	}
}

// keptAfter archives a gateway's versions, each given by its hour and the version that its key says it went back to.
// It returns the plan that a run then gets for version 1.
func keptAfter(t *testing.T, versions ...[2]uint64) (plan []byte) {
	synctest.Test(t, func(t *testing.T) {
		k, s := keeperOfOne(t, "north"), storetest.Memory{}
		archiveVersions(t, k, s, versions)
		var err error
		ctx, stop := context.WithTimeout(t.Context(), interval)
		defer stop()
		k.Keep(ctx, s)
		if plan, err = (publish.Area{Store: s}).RolledFromPlan(t.Context(), &pb.Brief{RolledFromVersion: 1}); err != nil {
			t.Fatal(err)
		}
	})
	return plan
}

func TestAKeeperFollowsARunThatWentBackToThePlanFromBeforeTheRoll(t *testing.T) {
	for name, versions := range map[string][][2]uint64{
		"the roll went back":                {{1, 0}, {1, 0}, {2, 1}, {2, 0}},
		"a run went back over another roll": {{1, 0}, {2, 0}, {2, 0}, {3, 0}, {3, 0}, {2, 2}},
		"a run went back to an older roll":  {{1, 0}, {3, 0}, {2, 1}, {3, 0}, {3, 2}},
	} {
		if plan := keptAfter(t, versions...); string(plan) != "plan 1" {
			t.Errorf("%s: a run gets %q", name, plan)
		}
	}
}

// Version 3 went back to version 1, but the keys of earlier releases do not say so. A brief does.
func TestAKeeperCopiesThePlanThatABriefNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, s := keeperOfOne(t, "north"), storetest.Memory{}
		area := publish.Area{Store: s}
		archiveVersions(t, k, s, [][2]uint64{{1, 0}, {1, 0}, {2, 0}, {2, 0}})
		for i, step := range []struct {
			named  uint64
			whatIf bool
			want   string
		}{{1, false, "plan 1,plan 2,"}, {3, true, "plan 1,plan 2,"}, {3, false, ",plan 2,plan 3"}} {
			brief := &pb.Brief{Run: fmt.Sprint("next-", i), BaseVersion: 4, RolledFromVersion: step.named, WhatIf: step.whatIf}
			_, _ = s.Write(t.Context(), publish.Join(brief.Run))
			if err := area.Prepare(t.Context(), 1, brief, &pb.Prepare{Key: &pb.PlanKey{Run: brief.Run, BaseVersion: 4}}, nil); err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithTimeout(t.Context(), interval)
			k.Keep(ctx, s)
			stop()
			var plans []string
			for n := range uint64(3) {
				plan, err := area.RolledFromPlan(t.Context(), &pb.Brief{RolledFromVersion: n + 1})
				if err != nil {
					t.Fatal(err)
				}
				plans = append(plans, string(plan))
			}
			if got := strings.Join(plans, ","); got != step.want {
				t.Errorf("after %+v, runs get %q", step, got)
			}
		}
	})
}

// Version 3 went back to version 1, but the keys of earlier releases do not say so, and no brief has named it yet.
func TestAKeeperFindsThePlanToWhichAnEarlierReleasesRollWentBack(t *testing.T) {
	if keptAfter(t, [][2]uint64{{1, 0}, {1, 0}, {2, 0}, {2, 0}}...) != nil {
		t.Fatal("known issue W1 is gone: make this an ordinary test")
	}
	t.Skip("known issue W1: a gateway cannot tell that an earlier release's roll went back, and copies another plan")
}

func TestABriefThatNamesNoRealVersionGetsNoOtherVersionsPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, s := keeperOfOne(t, "north"), storetest.Memory{}
		area := publish.Area{Store: s}
		archiveVersions(t, k, s, [][2]uint64{{1, 0}, {1, 0}, {2, 0}, {2, 0}})
		for _, named := range []uint64{1, 5, 1e12 + 1, 1<<64 - 1} {
			brief := &pb.Brief{Run: fmt.Sprint("next-", named), BaseVersion: 4, RolledFromVersion: named}
			_, _ = s.Write(t.Context(), publish.Join(brief.Run))
			if err := area.Prepare(t.Context(), 1, brief, &pb.Prepare{Key: &pb.PlanKey{Run: brief.Run, BaseVersion: 4}}, nil); err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithTimeout(t.Context(), 3*interval)
			k.Keep(ctx, s)
			stop()
			plan, err := area.RolledFromPlan(t.Context(), brief)
			first, _ := area.RolledFromPlan(t.Context(), &pb.Brief{RolledFromVersion: 1})
			if err != nil || (plan != nil) != (named == 1) || string(first) != "plan 1" {
				t.Errorf("a brief that names %d gets %q and %v, and leaves %q for version 1", named, plan, err, first)
			}
		}
	})
}
