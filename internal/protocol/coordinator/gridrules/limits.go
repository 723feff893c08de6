package gridrules

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// These bound what a run holds and works through. They are the study files' limits too.
const (
	maxLimits          = 2000
	maxLimitTiePeriods = 20_000_000
)

func checkLimits(grid *pb.Grid) error {
	if n := len(grid.Limits); n > maxLimits {
		return fmt.Errorf("limits: must be at most %d, not %d", maxLimits, n)
	}
	if n := len(grid.Limits) * len(grid.Ties) * int(grid.Periods); n > maxLimitTiePeriods {
		return fmt.Errorf("limits: their number times the ties and the periods must be at most %d, not %d", maxLimitTiePeriods, n)
	}
	if over := versionBytes(grid) - store.MaxChangeBytes; over > 0 && len(grid.Limits) == 0 {
		return fmt.Errorf("ties: have about %d numbers more than a version can store", over/8+1)
	} else if over > 0 {
		return fmt.Errorf("limits: have about %d numbers more than a version can store", over/8+1)
	}
	ties, areas := map[string]bool{}, map[string]bool{}
	for _, tie := range grid.Ties {
		ties[tie.Name] = true
	}
	for _, area := range grid.Areas {
		areas[area] = true
	}
	for i, limit := range grid.Limits {
		if !ValidName(limit.Name) || i > 0 && grid.Limits[i-1].Name == limit.Name {
			return fmt.Errorf("limits: %.200q is repeated, or is not a usable name", limit.Name)
		}
		if err := checkLimit(limit, grid, ties, areas); err != nil {
			return fmt.Errorf("limits.%s.%w", limit.Name, err)
		}
	}
	return nil
}

func checkLimit(limit *pb.Limit, grid *pb.Grid, ties, areas map[string]bool) error {
	if len(limit.Ties)+len(limit.NetExports) == 0 {
		return errors.New("ties: or net_exports must have a weight")
	}
	if name, found := stranger(limit.Ties, ties); found {
		return fmt.Errorf("ties: %.200q is repeated, or is not a tie", name)
	}
	if name, found := stranger(limit.NetExports, areas); found {
		return fmt.Errorf("net_exports: %.200q is repeated, or is not an area", name)
	}
	for _, s := range SeriesOfLimit(limit) {
		if len(*s.Mw) == 1 && finite((*s.Mw)[0]) {
			continue
		}
		if err := checkSeries(s.field, *s.Mw, grid); err != nil {
			return err
		}
	}
	return nil
}

func stranger(sorted []*pb.Limit_Weight, known map[string]bool) (name string, found bool) {
	for i, weight := range sorted {
		if !known[weight.Name] || i > 0 && sorted[i-1].Name == weight.Name {
			return weight.Name, true
		}
	}
	return "", false
}

// limitBytes is what the limits add to a version. Their shadow prices are stored twice.
func limitBytes(grid *pb.Grid) int {
	return proto.Size(&pb.Grid{Limits: grid.Limits}) + 2*len(grid.Limits)*(8*int(grid.Periods)+MaxNameBytes)
}
