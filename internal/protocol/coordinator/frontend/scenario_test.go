package frontend

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/ledger"
)

func oneTie(name string, limitMW float64) *pb.Grid {
	tie := &pb.Tie{Name: name, FromArea: "a", ToArea: "b", Kind: pb.Tie_KIND_AC, LimitMw: []float64{limitMW}, ReverseLimitMw: []float64{limitMW}}
	return &pb.Grid{Periods: 1, PeriodMinutes: 60, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}
}

func TestTheLifeOfAScenario(t *testing.T) {
	ctx := t.Context()
	d := Frontend{Ledger: ledger.Ledger{Store: storetest.Memory{}}, Clock: clock.Alone(time.Now), Random: func() uint64 { return 1 }}
	request := &pb.SubmitRunRequest{Scenario: "gentle", Deadline: durationpb.New(time.Hour)}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	wantTurnedDown := func(words string) {
		t.Helper()
		if _, err := d.Submit(ctx, request); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, got %v", words, err)
		}
	}

	check(d.LoadGrid(ctx, oneTie("link", 210)))
	wantTurnedDown("has not been loaded")

	ramp := &pb.TiePatch{Tie: &pb.Tie{Name: "link", RampMw: []float64{7}}, Fields: []string{"ramp_mw"}}
	check(d.LoadScenario(ctx, "gentle", &pb.GridPatch{Ties: []*pb.TiePatch{ramp}}))
	check(d.LoadGrid(ctx, oneTie("link", 105)))
	run, err := d.Submit(ctx, request)
	check(err)
	work, err := d.Ledger.Resume(ctx, run.Id)
	check(err)
	if tie := work[0].Grid.Ties[0]; tie.LimitMw[0] != 105 || tie.RampMw[0] != 7 {
		t.Errorf("the run has %v", tie)
	}

	check(d.LoadGrid(ctx, oneTie("renamed", 105)))
	wantTurnedDown("scenarios/gentle/grid.json: does not fit the grid in force: ties.link")

	check(d.DeleteScenario(ctx, "gentle"))
	wantTurnedDown("is unknown")
	if run, _ = d.Ledger.Run(ctx, run.Id); run.Outcome != pb.Run_OUTCOME_REFUSED {
		t.Errorf("the deleted scenario's run is %v", run)
	}
}

func TestANewScenariosNameMustBeSafeAsAFolders(t *testing.T) {
	d := Frontend{Ledger: ledger.Ledger{Store: storetest.Memory{}}, Clock: clock.Alone(time.Now)}
	if err := d.LoadGrid(t.Context(), oneTie("link", 100)); err != nil {
		t.Fatal(err)
	}
	for name, safe := range map[string]bool{"kalt, -20 °C": true, "a..b": true, "../../up": false, "a/b": false, `a\b`: false, "..": false, "a\u202eb": false} {
		if err := d.LoadScenario(t.Context(), name, nil); (err == nil) != safe {
			t.Errorf("%q: %v", name, err)
		}
		if err := d.DeleteScenario(t.Context(), name); err != nil { // An earlier release may have stored it.
			t.Errorf("%q: %v", name, err)
		}
	}
}
