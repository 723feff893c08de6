package ledger

import (
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

// These versions have no record of the period before their horizon, as after an upgrade or a restore. Version n
// carries 10n MW in its first period, and 1 MW more in each of the three others.
func TestTheStartingFlowIsFoundInTheVersionsBefore(t *testing.T) {
	type version struct {
		hour, backTo, recordedBackTo uint64
		lacksTie, void               bool
	}
	const none = -1
	tie := &pb.Tie{Name: "link", FromArea: "a", ToArea: "b"}
	for name, c := range map[string]struct {
		versions []version
		wantMW   float64
	}{
		"the first horizon":                {[]version{{hour: 0}, {hour: 0}}, none},
		"a roll":                           {[]version{{hour: 0}, {hour: 0}, {hour: 2}, {hour: 2}}, 21},
		"a gap":                            {[]version{{hour: 0}, {hour: 5}, {hour: 5}}, none},
		"a tie that returns":               {[]version{{hour: 0, lacksTie: true}, {hour: 4}}, 0},
		"a tie that was left out since":    {[]version{{hour: 0}, {hour: 4, lacksTie: true}, {hour: 4}}, 13},
		"a version without ties":           {[]version{{hour: 0}, {hour: 4, lacksTie: true}}, 13},
		"a void version":                   {[]version{{hour: 0}, {void: true}, {hour: 4}}, 13},
		"going back":                       {[]version{{hour: 0}, {hour: 0}, {hour: 4}, {hour: 2, backTo: 1}}, 11},
		"going back in an earlier build":   {[]version{{hour: 0}, {hour: 0}, {hour: 4}, {hour: 2, recordedBackTo: 1}}, 11},
		"going back with no record at all": {[]version{{hour: 0}, {hour: 1}, {hour: 4}, {hour: 1}}, 10},
	} {
		ledger, h := Ledger{Store: storetest.Memory{}}, publish.Horizon{}
		for i, v := range c.versions {
			number, start := uint64(i+1), time.Date(2030, 1, 1, int(v.hour), 0, 0, 0, time.UTC)
			grid := &pb.Grid{Periods: 4, PeriodMinutes: 60}
			key := &pb.PlanKey{Run: publish.Numbered("run", number), BaseVersion: number - 1, BackToVersion: v.backTo, StartUnixMs: start.UnixMilli()}
			base := publish.Base{Version: &pb.Version{Number: number, Key: key}, Basis: &records.Basis{Grid: grid}}
			if mw := 10 * float64(number); v.void {
				base = publish.Base{Version: &pb.Version{Number: number, Void: true}, Basis: &records.Basis{}}
			} else if v.lacksTie {
				grid.Periods = 0 // as when it is rebuilt
			} else {
				grid.Ties, base.Version.Flows = []*pb.Tie{tie}, []*pb.Flow{{Tie: "link", Mw: []float64{mw, mw + 1, mw + 2, mw + 3}}}
			}
			change, run := Appending(base), &pb.Run{Request: &pb.SubmitRunRequest{BackToVersion: v.recordedBackTo}}
			change.Put = append(change.Put, store.Record(publish.RunPrefix+key.Run, &records.Run{Run: run}))
			if err := ledger.Append(t.Context(), change); err != nil {
				t.Fatal(err)
			}
			h = publish.Horizon{Start: start, Period: time.Hour, Periods: 4}
		}
		latest, err := ledger.Continuable(t.Context(), uint64(len(c.versions)))
		swapped, moved := &pb.Tie{Name: "link", FromArea: "b", ToArea: "a"}, &pb.Tie{Name: "link", FromArea: "a", ToArea: "c"}
		flows := latest.StartingFlows([]*pb.Tie{tie, swapped, moved}, h, 0)
		if err != nil || (flows == nil) != (c.wantMW == none) ||
			flows != nil && (flows[0].Mw[0] != c.wantMW || flows[1].Mw[0] != -c.wantMW || flows[2].Mw[0] != 0) {
			t.Errorf("%s: got %v, %v, want %v MW", name, flows, err, c.wantMW)
		}
	}
}
