package sim

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/ledger"
)

const readsAsBefore = "a rebuilt version reads as it did, but for the fields that it says are lost"

// noteDetails reads every version from the coordinator's disk, in no time.
func (p *promises) noteDetails() {
	disk := storetest.Memory{}
	for _, entry := range p.world.coordinator.entries {
		disk[entry.Key] = entry
	}
	if p.details == nil {
		p.details = map[uint64]*pb.GetDetailResponse{}
	}
	for number := uint64(1); number <= p.newestSeen; number++ {
		detail, err := ledger.Ledger{Store: disk}.VersionDetail(context.Background(), number)
		unpublished := func(flow *pb.Flow) bool { // A story may give the coordinator another service's disk.
			seen := p.flows[versionTie{number, flow.Tie}]
			return seen != nil && !slices.Equal(seen, flow.Mw)
		}
		if err == nil && p.details[number] == nil && !slices.ContainsFunc(detail.Flows, unpublished) {
			p.details[number] = detail
		}
	}
}

func (p *promises) auditDetails() {
	for _, number := range slices.Sorted(maps.Keys(p.details)) {
		after, err := p.world.ledger().VersionDetail(ctx, number)
		if err != nil { // It is void, which auditVersion judges.
			continue
		}
		was, is := leavesOf(p.details[number]), leavesOf(after)
		for _, path := range slices.Sorted(maps.Keys(is)) {
			if was[path] != is[path] && !slices.Contains([]string{"lost_fields", "limits_lost", "run.warnings", "run.no_gap_bound"}, strings.Split(path, "[")[0]) {
				p.broken(readsAsBefore, "version %d had %s = %q, and now has %q", number, path, was[path], is[path])
			}
		}
		for _, path := range slices.Sorted(maps.Keys(was)) {
			within := func(lost string) bool {
				return strings.HasPrefix(path+".", lost+".") || strings.HasPrefix(path, lost+"[")
			}
			if is[path] == "" && !slices.ContainsFunc(after.LostFields, within) {
				p.broken(readsAsBefore, "version %d has lost %s, and names only %q", number, path, after.LostFields)
			}
		}
	}
}

// leavesOf has each value that a detail states, by its path. A list's parts go by their ties, if they have any.
func leavesOf(detail *pb.GetDetailResponse) map[string]string {
	leaves := map[string]string{}
	var visit func(path string, value protoreflect.Value)
	visit = func(path string, value protoreflect.Value) {
		switch v := value.Interface().(type) {
		case protoreflect.Message:
			if v.Descriptor().Name() == "Timestamp" { // A certificate has milliseconds.
				fields := v.Descriptor().Fields()
				leaves[path] = fmt.Sprint(1000*v.Get(fields.Get(0)).Int() + v.Get(fields.Get(1)).Int()/1e6)
				return
			}
			for field, inner := range v.Range {
				if field.Name() != "tie" { // It is in the path.
					visit(strings.TrimPrefix(path+"."+string(field.Name()), "."), inner)
				}
			}
		case protoreflect.List:
			for i := range v.Len() {
				visit(path+nameOfPart(v.Get(i), i), v.Get(i))
			}
		case protoreflect.Map:
			for key, inner := range v.Range {
				visit(path+"."+key.String(), inner)
			}
		case float64:
			if !math.IsNaN(v) && !(path == "run.gap_bound" && math.IsInf(v, 1)) { // These stand for "not known".
				leaves[path] = fmt.Sprint(v)
			}
		case bool:
			if v {
				leaves[path] = "true"
			}
		default:
			leaves[path] = fmt.Sprint(v)
		}
	}
	visit("", protoreflect.ValueOfMessage(detail.ProtoReflect()))
	return leaves
}

func nameOfPart(part protoreflect.Value, place int) string {
	if message, is := part.Interface().(protoreflect.Message); is {
		switch named := message.Interface().(type) {
		case *pb.Tie:
			return "." + named.Name
		case interface{ GetTie() string }:
			return "." + named.GetTie()
		}
	}
	return fmt.Sprintf("[%d]", place)
}
