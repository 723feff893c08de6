// Package gridrules checks a grid, and works out what it is for one run: its horizon, areas, outages, limits and open
// periods. The front end and the leader share it, and it reads no store.
package gridrules

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

const (
	MaxNameBytes = 200
	maxPeriods   = 10_000
	MaxAreas     = 1000
	// MaxTies bounds what a run holds: no process survives running out of memory.
	MaxTies = 1000
	// longestGateClosureMinutes is a week. A gate closure must also leave the horizon a period to plan.
	longestGateClosureMinutes = 7 * 24 * 60
	// largestNumber is the study files' limit too. Sums and squares of such numbers stay finite.
	largestNumber = 1e15
	// smallestReactance is the study files' limit too.
	smallestReactance = 1e-12
)

// CheckGrid returns an error that names the first field at fault, as grid.json calls it.
func CheckGrid(grid *pb.Grid) error {
	if n := grid.GetPeriods(); n < 1 || n > maxPeriods {
		return fmt.Errorf("periods: must be from 1 to %d, not %d", maxPeriods, n)
	}
	if m := grid.PeriodMinutes; !finite(m) || m <= 0 {
		return fmt.Errorf("period_minutes: must be positive, not %v", m)
	}
	if m, most := grid.GateClosureMinutes, min(float64(grid.Periods-1)*grid.PeriodMinutes, longestGateClosureMinutes); !(0 <= m && m <= most) {
		return fmt.Errorf("gate_closure_minutes: must be from 0 to %v, not %v", most, m)
	}
	if err := checkStart(grid, grid.Start); err != nil {
		return err
	}
	if n := len(grid.Areas); n < 1 || n > MaxAreas {
		return fmt.Errorf("areas: must be from 1 to %d, not %d", MaxAreas, n)
	}
	if n := len(grid.Ties); n > MaxTies {
		return fmt.Errorf("ties: must be at most %d, not %d", MaxTies, n)
	}
	if n := len(grid.Ties) * int(grid.Periods); n > MaxTiePeriods {
		return fmt.Errorf("ties: their number times the periods must be at most %d, not %d", MaxTiePeriods, n)
	}
	for i, area := range grid.Areas {
		if !ValidName(area) || slices.Contains(grid.Areas[:i], area) {
			return fmt.Errorf("areas[%d]: %q is repeated, or is not a usable name", i, area)
		}
	}
	for i, tie := range grid.Ties {
		if !ValidName(tie.Name) || i > 0 && grid.Ties[i-1].Name == tie.Name {
			return fmt.Errorf("ties: %q is repeated, or is not a usable name", tie.Name)
		}
		if err := checkTie(publish.WithUsualNumbers(grid, tie), grid); err != nil {
			return fmt.Errorf("ties.%s.%w", tie.Name, err)
		}
	}
	return checkLimits(grid)
}

func checkTie(tie *pb.Tie, grid *pb.Grid) error {
	switch {
	case !slices.Contains(grid.Areas, tie.FromArea):
		return fmt.Errorf("from: %q is not an area", tie.FromArea)
	case !slices.Contains(grid.Areas, tie.ToArea) || tie.ToArea == tie.FromArea:
		return fmt.Errorf("to: %q is not another area", tie.ToArea)
	case tie.Kind != pb.Tie_KIND_AC && tie.Kind != pb.Tie_KIND_HVDC:
		return errors.New("kind: must be AC or HVDC")
	case !finite(tie.GetFlowT0Mw()):
		return fmt.Errorf("flow_t0_mw: must be a finite number no larger than %g", largestNumber)
	case tie.Reactance != nil && tie.Kind != pb.Tie_KIND_AC:
		return errors.New("reactance: is only for AC ties")
	case tie.Reactance != nil && !(finite(*tie.Reactance) && math.Abs(*tie.Reactance) >= smallestReactance):
		return errors.New("reactance: must be a finite number, and not zero")
	case !(0 <= tie.LossFactor && tie.LossFactor <= publish.LargestLossFactor):
		return fmt.Errorf("loss_factor: must be from 0 to %g", publish.LargestLossFactor)
	case tie.LossFactor != 0 && tie.Reactance != nil:
		return errors.New("loss_factor: is only for ties without a reactance")
	case !(finite(tie.BaseMva) && tie.BaseMva >= 0):
		return errors.New("base_mva: must be a finite number, and not negative")
	case tie.Reactance != nil && slices.ContainsFunc(grid.Ties, func(other *pb.Tie) bool { return other.Reactance != nil && other.BaseMva != tie.BaseMva }):
		return errors.New("base_mva: must be the same on all ties with a reactance")
	case len(tie.ShiftDegrees) > 0 && (tie.Reactance == nil || tie.BaseMva == 0):
		return errors.New("shift_degrees: needs a reactance, and base_mva")
	}
	if err := checkSeries("limit_mw", tie.LimitMw, grid); err != nil {
		return err
	}
	if err := checkSeries("reverse_limit_mw", tie.ReverseLimitMw, grid); err != nil {
		return err
	}
	for period := range max(len(tie.LimitMw), len(tie.ReverseLimitMw)) {
		if tie.LimitMw[min(period, len(tie.LimitMw)-1)] < -tie.ReverseLimitMw[min(period, len(tie.ReverseLimitMw)-1)] {
			return fmt.Errorf("limit_mw[%d]: contradicts reverse_limit_mw, so that no flow is possible", period)
		}
	}
	for field, series := range publish.SeriesOf(tie) {
		isAmount := series == &tie.RampMw || series == &tie.EmergencyLimitMw
		if period := slices.IndexFunc(*series, func(mw float64) bool { return mw < 0 }); period >= 0 && isAmount {
			return fmt.Errorf("%s[%d]: must not be negative", field, period)
		}
		if err := checkSeries(field, *series, grid); err != nil {
			return err
		}
	}
	return nil
}

func checkSeries(field string, mw []float64, grid *pb.Grid) error {
	if len(mw) < int(grid.Periods) || len(mw) > int(grid.Periods) && grid.Start == nil {
		return fmt.Errorf("%s: has %d numbers for %d periods", field, len(mw), grid.Periods)
	}
	if len(mw) > maxPeriods {
		return fmt.Errorf("%s: must have at most %d numbers, not %d", field, maxPeriods, len(mw))
	}
	if period := slices.IndexFunc(mw, func(x float64) bool { return !finite(x) }); period >= 0 {
		return fmt.Errorf("%s[%d]: must be a finite number no larger than %g", field, period, largestNumber)
	}
	return nil
}

func finite(x float64) bool { return math.Abs(x) <= largestNumber }

func ValidName(name string) bool {
	return name != "" && len(name) <= MaxNameBytes && !strings.ContainsFunc(name, unicode.IsControl)
}

// SortTies also sorts the limits, and their weights.
func SortTies(grid *pb.Grid) {
	sortByName(grid.GetTies())
	sortByName(grid.GetLimits())
	for _, limit := range grid.GetLimits() {
		sortByName(limit.Ties)
		sortByName(limit.NetExports)
	}
}

func sortByName[T interface{ GetName() string }](items []T) {
	slices.SortFunc(items, func(a, b T) int { return strings.Compare(a.GetName(), b.GetName()) })
}

// ShapeOf returns the part of a grid that the first run fixes.
func ShapeOf(grid *pb.Grid) *pb.Grid {
	return &pb.Grid{Periods: grid.Periods, PeriodMinutes: grid.PeriodMinutes, Areas: slices.Sorted(slices.Values(grid.Areas))}
}

// GridAfter returns the grid for a run that keeps a version's periods before `from`, with its starting
// flows and its outages applied. A tie that carried power then, and that has since been removed, stays
// with no capacity: its past is kept.
func GridAfter(grid *pb.Grid, from int, base publish.Base) (*pb.Grid, error) {
	if err := checkBorrowedTies(grid, from, base); err != nil {
		return grid, err
	}
	grid = AreasAfter(grid, from, base)
	horizon := publish.HorizonOf(grid, grid.Start)
	if err := checkHorizon(horizon, from, base); err != nil {
		return grid, err
	}
	if err := checkOutagesKnown(grid, horizon, from); err != nil {
		return grid, err
	}
	grid = withStartingFlows(grid, base)
	freeFirstStep(grid, from, base)
	grid = WithOutages(grid, from, base)
	if grid.TiesBefore, grid.Day, grid.Rolled = nil, nil, nil; from == 0 { // They are no part of a version.
		return grid, nil
	}
	grid = proto.CloneOf(grid)
	shift, _ := base.Shift(horizon)
	for _, old := range base.Basis.GetGrid().GetTies() {
		past := publish.FlowsOn([]*pb.Tie{old}, base.Version.Flows)[0].Mw
		past = past[min(shift, len(past)):min(shift+from, len(past))]
		if !slices.ContainsFunc(past, func(mw float64) bool { return mw != 0 }) {
			continue
		}
		if gone := Without([]string{old.FromArea, old.ToArea}, grid.Areas); len(gone) > 0 {
			return nil, fmt.Errorf("from_period: %s has left, and the periods to be kept have flows on its tie %s: "+
				"run from period 0 or, if the study has a start time, start the horizon at the next period", gone[0], old.Name)
		}
		i := slices.IndexFunc(grid.Ties, func(tie *pb.Tie) bool { return tie.Name == old.Name })
		if i < 0 {
			none := make([]float64, grid.Periods)
			grid.Ties = append(grid.Ties, &pb.Tie{
				Name: old.Name, FromArea: old.FromArea, ToArea: old.ToArea, Kind: old.Kind, LimitMw: none, ReverseLimitMw: none,
			})
		} else if publish.Direction(old, grid.Ties[i]) != 1 {
			return nil, fmt.Errorf("grid.json: ties.%s: must connect the same areas as in version %d, because the run keeps that version's past periods", old.Name, base.Version.Number)
		}
	}
	SortTies(grid)
	return grid, nil
}

func TieNamed(grid *pb.Grid, name string) *pb.Tie {
	if i := slices.IndexFunc(grid.Ties, func(tie *pb.Tie) bool { return tie.Name == name }); i >= 0 {
		return grid.Ties[i]
	}
	return nil
}
