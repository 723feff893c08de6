package gridrules

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// A grid's series begin at its start. Without one they begin at midnight UTC, and again at the first midnight at or after
// their end. A single number always holds, and a list says nothing of any other time. study/placing.py has the same rule.

// Series is one of a tie's series, or of a limit's.
type Series struct {
	field string
	Mw    *[]float64
}

func (s Series) Varies() bool { return slices.Min(*s.Mw) != slices.Max(*s.Mw) }

func SeriesOf(tie *pb.Tie) (all []Series) {
	for field, mw := range publish.SeriesOf(tie) {
		all = append(all, Series{field, mw})
	}
	return all
}

func SeriesOfLimit(limit *pb.Limit) []Series {
	all := []Series{{"limit_mw", &limit.LimitMw}}
	for _, tie := range limit.Ties {
		all = append(all, Series{"ties." + tie.Name, &tie.Series})
	}
	for _, area := range limit.NetExports {
		all = append(all, Series{"net_exports." + area.Name, &area.Series})
	}
	return all
}

// A list is a series that ends.
type list struct {
	Series
	Name *pb.TieSeries
}

func (l list) String() string {
	if l.Name.Limit != "" {
		return "limits." + l.Name.Limit + "." + l.field
	}
	return "ties." + l.Name.Tie + "." + l.field
}

// ListsOf leaves out a reverse limit that only mirrors the other.
func ListsOf(grid *pb.Grid) (lists []list) {
	for _, tie := range grid.Ties {
		for _, s := range SeriesOf(tie) {
			mirrors := s.Mw == &tie.ReverseLimitMw && slices.Equal(tie.LimitMw, tie.ReverseLimitMw) && !isListed(grid, tie.Name, s)
			if isList(grid, tie, s) && !mirrors {
				lists = append(lists, list{s, &pb.TieSeries{Tie: tie.Name, Field: s.field}})
			}
		}
	}
	for _, limit := range grid.Limits {
		for _, s := range SeriesOfLimit(limit) {
			if len(*s.Mw) > 1 && (grid.Start != nil || s.Varies()) {
				lists = append(lists, list{s, &pb.TieSeries{Limit: limit.Name, Field: s.field}})
			}
		}
	}
	return lists
}

// isList reports whether a series is more than a single number that has been written out. A list of equal numbers
// is that too if it is dated, since the next day's may differ. One that has a usual number does not end.
func isList(grid *pb.Grid, tie *pb.Tie, s Series) bool {
	return publish.UsualNumber(grid, tie, s.field) == nil && (s.Varies() || grid.Start != nil && isListed(grid, tie.Name, s))
}

func isListed(grid *pb.Grid, tie string, s Series) bool {
	return slices.ContainsFunc(grid.ListedSeries, func(listed *pb.TieSeries) bool { return listed.Tie == tie && listed.Field == s.field })
}

func StartText(start *timestamppb.Timestamp) string {
	if start == nil {
		return "missing"
	}
	return start.AsTime().Format(time.RFC3339Nano)
}

func DayOf(grid *pb.Grid) time.Duration { return cmp.Or(grid.Day.AsDuration(), 24*time.Hour) }

// locate says which number of a grid's series belongs to a period of the horizon that begins at `start`. If the
// series has none for it, the index is that of the nearest.
func locate(grid *pb.Grid, length int, start time.Time, period int) (index int, found bool) {
	h, day := publish.HorizonOf(grid, grid.Start), DayOf(grid)
	if h.Timed() {
		index = h.PeriodAt(start) + period
		return min(max(index, 0), length-1), 0 <= index && index < length
	}
	days := (time.Duration(length)*h.Period + day - 1) / day
	after := (time.Duration(start.UnixNano())%day + time.Duration(period)*h.Period) % (days * day)
	index = int(after / h.Period)
	return min(index, length-1), after%h.Period == 0 && index < length
}

// tieOver returns a tie of a grid over some periods. The numbers that its series lack only fill the periods that a run keeps.
func tieOver(grid *pb.Grid, tie *pb.Tie, start time.Time, periods int) *pb.Tie {
	placed := proto.CloneOf(tie)
	for _, s := range SeriesOf(placed) {
		s.place(grid, start, periods, publish.UsualNumber(grid, tie, s.field))
	}
	return placed
}

// place replaces a series by its numbers for some periods. `usual` may be nil.
func (s Series) place(grid *pb.Grid, start time.Time, periods int, usual *float64) {
	stated := *s.Mw
	*s.Mw = make([]float64, periods)
	for period := range periods {
		index, found := locate(grid, len(stated), start, period)
		if (*s.Mw)[period] = stated[index]; !found && usual != nil {
			(*s.Mw)[period] = *usual
		}
	}
}

// gap returns the first of some periods for which a list has no number, or -1.
func (s Series) gap(grid *pb.Grid, start time.Time, from, end int) int {
	for period := from; period < end; period++ {
		if _, found := locate(grid, len(*s.Mw), start, period); !found {
			return period
		}
	}
	return -1
}

// firstGap returns the first of some periods for which one of a tie's lists has no number, and that list. It is nil if there is none.
func firstGap(grid *pb.Grid, tie *pb.Tie, start time.Time, from, end int) (*Series, int) {
	for _, s := range SeriesOf(tie) {
		if period := s.gap(grid, start, from, end); period >= 0 && isList(grid, tie, s) {
			return &s, period
		}
	}
	return nil, 0
}

// CheckCovered checks that a grid, which has yet to be placed, has numbers for all the periods that a run may change.
func CheckCovered(grid *pb.Grid, start *timestamppb.Timestamp, request *pb.SubmitRunRequest) error {
	if start == nil {
		return nil
	}
	h, file := publish.HorizonOf(grid, start), "grid.json"
	if request.Scenario != "" {
		file = fmt.Sprintf("grid.json with scenarios/%s/grid.json", request.Scenario)
	}
	for _, s := range ListsOf(grid) {
		period := s.gap(grid, h.Start, int(request.FromPeriod), h.Periods)
		if period < 0 {
			continue
		}
		begin := "midnight UTC, since the file has no start"
		if grid.Start != nil {
			begin = StartText(grid.Start)
		}
		return fmt.Errorf("%s: %s: has no number for %s, as its %d periods begin at %s: load a grid whose series cover the run",
			file, s, h.Start.Add(time.Duration(period)*h.Period).Format(time.RFC3339), len(*s.Mw), begin)
	}
	return nil
}
