package gridrules

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// WithKeptLimits returns the grid that a version records. Its kept periods have the shared limits under which they were
// planned, like their shadow prices. A limit is infinite before it was added, and after it was removed. No run sees this grid.
func WithKeptLimits(grid *pb.Grid, from int, base publish.Base) *pb.Grid {
	shift, leadsIn := base.Shift(publish.HorizonOf(grid, grid.Start))
	if from == 0 || !leadsIn || len(grid.Limits)+len(base.Basis.GetShadowPrices()) == 0 {
		return grid
	}
	before, same := LimitsByName(base.Basis.GetGrid()), base.ShadowPricesIn(grid)
	recorded, join := proto.CloneOf(grid), Joint{shift, from, int(grid.Periods)}
	for i, limit := range grid.Limits {
		if same[limit.Name] == nil {
			delete(before, limit.Name)
		}
		recorded.Limits[i] = join.Limit(before[limit.Name], limit)
		delete(before, limit.Name)
	}
	for _, price := range base.Basis.GetShadowPrices() {
		bound := slices.ContainsFunc(publish.KeptPast(price.PerMwh, shift+from)[shift:], func(p float64) bool { return p > 0 })
		if removed := before[price.Limit]; removed != nil && bound {
			recorded.Limits = append(recorded.Limits, join.Limit(removed, &pb.Limit{Name: removed.Name}))
		}
	}
	if sortByName(recorded.Limits); versionBytes(recorded) > store.MaxChangeBytes {
		return grid // The schedule matters more, and the earlier version still has its own limits.
	}
	return recorded
}

func LimitsByName(grid *pb.Grid) map[string]*pb.Limit {
	limits := map[string]*pb.Limit{}
	for _, limit := range grid.GetLimits() {
		limits[limit.Name] = limit
	}
	return limits
}

// A Joint takes the periods before From out of a horizon that began Shift periods earlier.
type Joint struct{ Shift, From, Periods int }

func (j Joint) Limit(was, now *pb.Limit) *pb.Limit {
	return &pb.Limit{
		Name: now.Name, LimitMw: j.series(was.GetLimitMw(), now.LimitMw, math.Inf(1)),
		Ties: j.weights(was.GetTies(), now.Ties), NetExports: j.weights(was.GetNetExports(), now.NetExports),
	}
}

func (j Joint) weights(was, now []*pb.Limit_Weight) (joined []*pb.Limit_Weight) {
	before := map[string][]float64{}
	for _, weight := range was {
		before[weight.Name] = weight.Series
	}
	for _, weight := range now {
		joined = append(joined, &pb.Limit_Weight{Name: weight.Name, Series: j.series(before[weight.Name], weight.Series, 0)})
		delete(before, weight.Name)
	}
	for name, series := range before {
		if weight := (&pb.Limit_Weight{Name: name, Series: j.series(series, nil, 0)}); weighs(weight) {
			joined = append(joined, weight)
		}
	}
	sortByName(joined)
	return joined
}

// series returns `now` itself unless the kept periods differ. Either may be one number for all periods, or be missing.
func (j Joint) series(was, now []float64, missing float64) []float64 {
	joined, differs := make([]float64, j.Periods), len(now) == 0
	for t := range joined {
		if joined[t] = publish.ValueAt(now, t, missing); t < j.From {
			kept := publish.ValueAt(was, j.Shift+t, missing)
			joined[t], differs = kept, differs || kept != joined[t]
		}
	}
	if differs {
		return joined
	}
	return now
}

func IsRemoved(limit *pb.Limit) bool { return math.IsInf(limit.LimitMw[len(limit.LimitMw)-1], 1) }
