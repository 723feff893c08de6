package gridpatch

import (
	"maps"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

// patchLimits changes the limits in place, and returns them sorted.
func patchLimits(old []*pb.Limit, changes []*pb.LimitPatch) []*pb.Limit {
	limits := byName(old)
	for _, change := range changes {
		name := change.Limit.GetName()
		if change.Remove {
			delete(limits, name)
			continue
		}
		if limits[name] == nil {
			limits[name] = &pb.Limit{Name: name}
		}
		limit := limits[name]
		limit.Ties = patchWeights(limit.Ties, change.Limit.GetTies(), change.RemoveTies)
		limit.NetExports = patchWeights(limit.NetExports, change.Limit.GetNetExports(), change.RemoveNetExports)
		if mw := change.Limit.GetLimitMw(); len(mw) > 0 {
			limit.LimitMw = mw
		}
	}
	return sorted(limits)
}

func patchWeights(old, changes []*pb.Limit_Weight, removeOld bool) []*pb.Limit_Weight {
	if removeOld {
		old = nil
	}
	return slices.DeleteFunc(sorted(byName(slices.Concat(old, changes))), func(weight *pb.Limit_Weight) bool { return len(weight.Series) == 0 })
}

// setsLimit is Sets for a series of a limit.
func setsLimit(change *pb.LimitPatch, series *pb.TieSeries) bool {
	kind, name, _ := strings.Cut(series.Field, ".")
	weights := map[string][]*pb.Limit_Weight{"ties": change.Limit.GetTies(), "net_exports": change.Limit.GetNetExports()}
	return change.Limit.GetName() == series.Limit && (byName(weights[kind])[name] != nil || kind == "limit_mw" && len(change.Limit.GetLimitMw()) > 0)
}

type named interface{ GetName() string }

func byName[T named](items []T) map[string]T {
	found := map[string]T{}
	for _, item := range items {
		found[item.GetName()] = item
	}
	return found
}

func sorted[T named](items map[string]T) []T {
	return slices.SortedFunc(maps.Values(items), func(a, b T) int { return strings.Compare(a.GetName(), b.GetName()) })
}
