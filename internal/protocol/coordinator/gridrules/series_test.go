package gridrules

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// A horizon has four periods.
func TestARunGetsEachHoursOwnLimitOrIsRefused(t *testing.T) {
	rising, flat := []float64{1, 2, 3, 4}, []float64{7, 7, 7, 7}
	for name, c := range map[string]struct {
		periodHours float64
		start       *timestamppb.Timestamp
		stated      []float64
		listed      bool
		begins      float64
		from        uint32
		want        []float64
		wantRefusal string
	}{
		"a day from midnight":          {periodHours: 6, stated: rising, begins: 24, want: rising},
		"a day from noon":              {periodHours: 6, stated: rising, begins: 36, want: []float64{3, 4, 1, 2}},
		"two days from noon":           {periodHours: 12, stated: rising, begins: 36, want: []float64{2, 3, 4, 1}},
		"two days a day later":         {periodHours: 12, stated: rising, begins: 24, want: rising},
		"a few hours from midnight":    {periodHours: 1, stated: rising, begins: 48, want: rising},
		"a few hours, rolled":          {periodHours: 1, stated: rising, begins: 1, wantRefusal: "T04:00:00Z"},
		"a few hours, by their length": {periodHours: 1, stated: rising, begins: 4, wantRefusal: "T04:00:00Z"},
		"open from midnight":           {periodHours: 1, stated: rising, begins: 22, from: 2, want: []float64{1, 2}},
		"equal numbers without a date": {periodHours: 1, stated: flat, listed: true, begins: 9, want: flat},
		"one number":                   {periodHours: 1, start: hour(0), stated: flat, begins: 900, want: flat},
		"a dated list":                 {periodHours: 1, start: hour(0), stated: flat, listed: true, begins: 1, wantRefusal: "T04:00:00Z"},
		"beyond the end":               {periodHours: 1, start: hour(0), stated: rising, begins: 5, wantRefusal: "T05:00:00Z"},
		"before the beginning":         {periodHours: 1, start: hour(2), stated: rising, from: 1, wantRefusal: "T01:00:00Z"},
		"which the run keeps":          {periodHours: 1, start: hour(2), stated: rising, from: 2, want: []float64{1, 2}},
		"a longer list":                {periodHours: 1, start: hour(0), stated: []float64{1, 2, 3, 4, 5, 6}, begins: 2, want: []float64{3, 4, 5, 6}},
	} {
		for field := range 3 {
			tie := &pb.Tie{Name: "t", LimitMw: flat, ReverseLimitMw: flat, RampMw: flat}
			s := SeriesOf(tie)[field]
			*s.Mw = c.stated
			grid := &pb.Grid{Periods: 4, PeriodMinutes: 60 * c.periodHours, Start: c.start, Ties: []*pb.Tie{tie}}
			if c.listed {
				grid.ListedSeries = []*pb.TieSeries{{Tie: "t", Field: s.field}}
			}
			request := &pb.SubmitRunRequest{Start: hour(c.begins), FromPeriod: c.from}
			err := CheckCovered(grid, request.Start, request)
			if c.want == nil {
				if err == nil || !strings.Contains(err.Error(), "ties.t."+s.field) || !strings.Contains(err.Error(), c.wantRefusal+",") {
					t.Errorf("%s, %s: got %v", name, s.field, err)
				}
				continue
			}
			placed, placeErr := Place(grid, request, publish.Base{Version: &pb.Version{}})
			if err != nil || placeErr != nil || !slices.Equal((*SeriesOf(placed.Ties[0])[field].Mw)[c.from:], c.want) {
				t.Errorf("%s, %s: got %v, %v, %v", name, s.field, placed, err, placeErr)
			}
		}
	}
}

func TestTheTieOfAnAreaThatTheGridLacksIsNotHeldBeyondItsVersion(t *testing.T) {
	base := versionCarrying(0)
	then := base.Basis.Grid
	then.Areas, then.Ties[0].FromArea, then.Ties[0].ToArea, then.Ties[0].LimitMw[0] = []string{"a", "b"}, "a", "b", 10
	for begins, refused := range map[float64]bool{0: false, 2: true} {
		grid := &pb.Grid{Periods: 6, PeriodMinutes: 60, Start: hour(begins), Areas: []string{"a"}}
		if _, err := GridAfter(grid, 0, base); (err != nil) != refused {
			t.Errorf("from hour %g: got %v", begins, err)
		}
	}
}

func TestATiesOutageWithoutADateKeepsItsHours(t *testing.T) {
	for begins, want := range map[float64]string{0: "-xx---", 4: "xx----", 8: "x-----", 20: "------", 24: "------"} {
		grid := rampedGrid(hour(begins), &pb.TieOutage{FromPeriod: 1, UntilPeriod: 3})
		grid.PeriodMinutes = 240
		DateOutages(grid, hour(4).AsTime())
		if got := strings.ToLower(marks(WithOutages(grid, 0, publish.Base{Version: &pb.Version{}}).Ties[0])); got != want {
			t.Errorf("from hour %g the tie is %s", begins, got)
		}
	}
}
