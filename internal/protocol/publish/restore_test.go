package publish

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
)

func TestARunThatWentBackToASlotsVersionIsAlignedThoughTheBackupHadNoTimetable(t *testing.T) {
	l := Ledger{Store: storetest.Memory{}}
	version := func(number, backTo uint64, aligned bool) Base {
		key := &pb.PlanKey{StartUnixMs: 23 * 3_600_000, BackToVersion: backTo}
		grid := &pb.Grid{Start: StartOf(key), Periods: 24, PeriodMinutes: 60, AlignedToDay: aligned}
		return Base{Version: &pb.Version{Number: number, Key: key}, Basis: &records.Basis{Grid: grid}}
	}
	if err := l.append(t.Context(), appending(version(1, 0, true))); err != nil {
		t.Fatal(err)
	}
	if aligned, err := l.wasAlignedToDay(t.Context(), version(3, 1, false), version(2, 0, false)); !aligned {
		t.Error("its series would be shifted: ", err)
	}
}
