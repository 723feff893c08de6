package frontend

import (
	"errors"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/ledger"
)

// A migration works out a patch from a whole grid, and so may write it in another way than the folder does.
func TestAPatchWithoutARecordGivesWayOnlyToOneOfTheSameEffect(t *testing.T) {
	d := Frontend{Ledger: ledger.Ledger{Store: storetest.Memory{}}}
	limits := []float64{100}
	tie := &pb.Tie{Name: "t", FromArea: "a", ToArea: "b", Kind: pb.Tie_KIND_AC, LimitMw: limits, ReverseLimitMw: limits}
	grid := &pb.Grid{Periods: 1, PeriodMinutes: 60, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}
	narrowed := func(mw float64, fields ...string) *pb.GridPatch {
		return &pb.GridPatch{Ties: []*pb.TiePatch{{Tie: &pb.Tie{Name: "t", LimitMw: []float64{mw}, ReverseLimitMw: []float64{mw}}, Fields: fields}}}
	}
	if err := d.LoadGrid(t.Context(), grid); err != nil {
		t.Fatal(err)
	}
	if err := d.LoadScenario(t.Context(), "s", narrowed(10, "limit_mw", "reverse_limit_mw")); err != nil {
		t.Fatal(err)
	}
	for mw, want := range map[float64]pb.LoadFolderResponse_Part_Verdict{
		10: pb.LoadFolderResponse_Part_VERDICT_REPLACE, 20: pb.LoadFolderResponse_Part_VERDICT_CONFLICT,
	} {
		report, err := d.LoadFolder(t.Context(), &pb.LoadFolderRequest{
			Folder: "study", Loader: "ann", Grid: grid, Scenarios: map[string]*pb.LoadFolderRequest_Scenario{"s": {GridPatch: narrowed(mw, "limit_mw")}},
		})
		if err != nil || report.Parts[1].Verdict != want {
			t.Errorf("a limit of %g gives %v and %v", mw, report, err)
		}
	}
}

func TestANewFolderDoesNotDropTheTieThatAnotherHasAdded(t *testing.T) {
	d := Frontend{Ledger: ledger.Ledger{Store: storetest.Memory{}}}
	load := func(folder string, limits map[string]float64, lineage ...string) error {
		grid := &pb.Grid{Periods: 1, PeriodMinutes: 60, Areas: []string{"a", "b"}}
		for name, mw := range limits {
			grid.Ties = append(grid.Ties, &pb.Tie{
				Name: name, FromArea: "a", ToArea: "b", Kind: pb.Tie_KIND_AC, LimitMw: []float64{mw}, ReverseLimitMw: []float64{mw},
			})
		}
		_, err := d.LoadFolder(t.Context(), &pb.LoadFolderRequest{
			Folder: folder, Loader: "party", Grid: grid, Parts: []string{"grid.json"}, Lineage: lineage, Id: folder,
		})
		return err
	}
	if err := errors.Join(load("first", map[string]float64{"t": 1}), load("ann", map[string]float64{"t": 1, "u": 1}, "first")); err != nil {
		t.Fatal(err)
	}
	if load("ben", map[string]float64{"t": 2}, "first") == nil {
		t.Error("a copy from before the tie was loaded")
	}
	if err := load("ben", map[string]float64{"t": 2, "u": 1}, "first", "ann"); err != nil {
		t.Error(err)
	}
}
