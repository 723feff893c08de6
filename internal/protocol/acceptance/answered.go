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

// List returns the newest entries, newest first.
func List(ctx context.Context, s store.Store, limit uint32) (runs []*pb.AnsweredRun, err error) {
	newest := store.Span{Key: answeredPrefix, Prefix: true, Last: int(cmp.Or(limit, runsListed))}
	err = store.Read(ctx, s, store.All(newest, &runs))
	slices.SortFunc(runs, func(a, b *pb.AnsweredRun) int { return cmp.Compare(b.Number, a.Number) })
	return runs, err
}
