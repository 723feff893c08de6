package load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// measure puts a measurement into one file in three, and takes the last one out of some others, which must change nothing.
// It is of a store, or of the unit that also has the outages, and is for the beginning of this period or of the next.
func (l *Load) measure(random *rand.Rand, file map[string]any) (m record.Measurement) {
	period := 2 * l.day.Length / time.Duration(l.periods)
	m.Name = smallestRunningUnit(file)
	item := file["thermal_generators"].(map[string]any)[m.Name].(map[string]any)
	stores, _ := file["storage"].(map[string]any)
	isStore := len(stores) > 0 && random.IntN(2) == 0
	if isStore {
		m.Name = Pick(random, slices.Sorted(maps.Keys(stores)))
		item = stores[m.Name].(map[string]any)
	}
	if draw := random.IntN(3); draw > 0 {
		if draw == 1 {
			delete(item, "measured")
		}
		return record.Measurement{}
	}
	ahead := record.Now().Add(Between(random, 0, period)).UnixNano()
	m.At = time.Unix(0, ahead-ahead%int64(period)).UTC()
	if isStore {
		m.Value = random.Float64() * item["capacity_mwh"].(float64)
		item["measured"] = map[string]any{"at": m.At, "level_mwh": m.Value}
		return m
	}
	m.Since = m.At.Add(-period * Pick(random, []time.Duration{2, 100}))
	on := 0
	if m.On = random.IntN(4) > 0; m.On {
		least, most := item["power_output_minimum"].(float64), item["power_output_maximum"].(float64)
		on, m.Value = 1, least+random.Float64()*(most-least)
	}
	item["measured"] = map[string]any{"at": m.At, "on": on, "mw": m.Value, "since": m.Since}
	return m
}

// adopt asks one replica after another to adopt the plan for the newest file, until it has an answer or the time is up.
// It then reads the plan that the operator is to follow.
func (l *Load) adopt(area string, until time.Time) {
	request := &pb.AdoptPlanRequest{Ticket: &pb.Ticket{Id: fmt.Sprintf("%032x", rand.Uint64())}}
	file := l.atAny(area, record.Call{Op: record.ReadMark}, func(ctx context.Context, node *testbed.Node, call *record.Call) error {
		reply, err := node.Gateway.GetArea(ctx, &pb.GetAreaRequest{})
		request.Ticket.Mark, call.Revision = reply.GetMark(), reply.GetRevision()
		return err
	})
	var last record.Call
	for members := l.cluster.Members(area); last.Op == "" || !last.Definite() && record.Now().Before(until) && l.working(); {
		node := members[rand.IntN(len(members))]
		call := record.Call{Op: record.Adopt, Node: node.Name, Revision: file.Revision}
		last = l.perform(call, runTimeout, func(ctx context.Context, call *record.Call) error {
			reply, err := node.Gateway.AdoptPlan(ctx, request)
			if err == nil {
				call.Version, call.Adopted = reply.Version, record.Span{Start: reply.From.AsTime(), End: reply.Until.AsTime()}
			}
			return err
		})
		if last.Code == "" {
			l.readPlanInForce(node, file.Revision)
		}
		Sleep(l.ctx, retryPause)
	}
}

func (l *Load) readPlanInForce(node *testbed.Node, revision uint64) {
	call := record.Call{Op: record.ReadPlanInForce, Node: node.Name, Revision: revision}
	l.perform(call, runTimeout, func(ctx context.Context, call *record.Call) error {
		reply, err := node.Gateway.GetPlan(ctx, &pb.GetPlanRequest{InForce: true})
		if err == nil {
			call.Version, call.Body = reply.Version, l.log.Keep(reply.Json)
		}
		if len(reply.GetRolledJson()) > 0 {
			call.Rolled = l.log.Keep(reply.RolledJson)
		}
		return err
	})
}
