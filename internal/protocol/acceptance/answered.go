package acceptance

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

const (
	// RunsKept bounds the list of answered runs. It is 200 days of a run every quarter of an hour.
	RunsKept = 20_000

	runsListed = 100

	// The entries are stored under their numbers, which the gateway gives. Were they stored under the
	// runs' names, the coordinator could choose which entry is the oldest.
	answeredPrefix = "answered/"
	countKey       = "answered-count"
)

func answeredKey(number uint64) string { return fmt.Sprintf("%s%012d", answeredPrefix, number) }

// Entry encodes a run's entry. The gateway adds it to the writes that it makes for answers anyway.
func Entry(run *pb.AnsweredRun) store.Entry { return store.Record(answeredKey(run.Number), run) }

// WithAnswer returns a run's entry after one more answer.
func WithAnswer(before *pb.AnsweredRun, answer *pb.Answer) *pb.AnsweredRun {
	run := proto.CloneOf(before)
	run.Calls++
	run.NoSchedule = run.NoSchedule || answer.GetStatus() == pb.Answer_STATUS_INFEASIBLE
	for column, short := range answer.GetShortfall() {
		if period := run.FromPeriod + uint32(column); short && period < run.Limits.GetPeriods() {
			run.ShortPeriods = append(run.ShortPeriods, period)
		}
	}
	slices.Sort(run.ShortPeriods)
	run.ShortPeriods = slices.Compact(run.ShortPeriods)
	return run
}

// AddsNews reports whether an answer changes more of a run's entry than its count of calls.
func AddsNews(before *pb.AnsweredRun, answer *pb.Answer) bool {
	after := WithAnswer(before, answer)
	return after.NoSchedule != before.NoSchedule || !slices.Equal(after.ShortPeriods, before.ShortPeriods)
}

// Settle gives back the calls that were counted in advance, other than those that a run's final entry still has.
func Settle(ctx context.Context, s store.Store, final *pb.AnsweredRun) error {
	key := answeredKey(final.Number)
	found, err := s.Read(ctx, []store.Span{store.Key(key)})
	if err != nil || len(found[0]) == 0 {
		return err
	}
	stored, run := found[0][0].Value, &pb.AnsweredRun{}
	if err := proto.Unmarshal(stored, run); err != nil || run.CallsInAdvance <= final.CallsInAdvance {
		return err
	}
	answered := max(run.Calls-run.CallsInAdvance, final.Calls-final.CallsInAdvance)
	run.Calls, run.CallsInAdvance = answered+final.CallsInAdvance, final.CallsInAdvance
	_, err = s.Write(ctx, store.Change{If: []store.Condition{{Key: key, Exists: true, Value: stored}}, Put: []store.Entry{Entry(run)}})
	return err
}

// List returns the newest entries, newest first.
func List(ctx context.Context, s store.Store, limit uint32) (runs []*pb.AnsweredRun, err error) {
	newest := store.Span{Key: answeredPrefix, Prefix: true, Last: int(cmp.Or(limit, runsListed))}
	err = store.Read(ctx, s, store.All(newest, &runs))
	slices.SortFunc(runs, func(a, b *pb.AnsweredRun) int { return cmp.Compare(b.Number, a.Number) })
	return runs, err
}
