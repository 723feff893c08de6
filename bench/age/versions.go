package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/protocol/publish/ledger"
)

// content is a version's, made from its number alone. Its flows and prices are random, so that no compression helps.
type content struct {
	grid      *pb.Grid
	flows     []*pb.Flow
	prices    []*pb.Price
	warmStart []byte
}

func contentOf(number uint64) content {
	random := rand.New(rand.NewPCG(number, 0))
	series := func(scale float64) []float64 {
		values := make([]float64, *periods)
		for t := range values {
			values[t] = scale * random.Float64()
		}
		return values
	}
	c := content{grid: &pb.Grid{Periods: uint32(*periods), PeriodMinutes: 15, Areas: []string{"a", "b"}}}
	for k := range *ties {
		name, limit := fmt.Sprint("t", k), slices.Repeat([]float64{float64(1000 + k)}, *periods)
		price := &pb.Price{Tie: name, FromPerMwh: series(80), ToPerMwh: series(80), Agreed: make([]bool, *periods)}
		for t, from := range price.FromPerMwh {
			price.PerMwh, price.SpreadPerMwh = append(price.PerMwh, (from+price.ToPerMwh[t])/2), append(price.SpreadPerMwh, price.ToPerMwh[t]-from)
		}
		ends := &pb.EndPrices{FromPerMwh: price.FromPerMwh, ToPerMwh: price.ToPerMwh, Agreed: price.Agreed}
		c.grid.Ties = append(c.grid.Ties, &pb.Tie{Name: name, FromArea: "a", ToArea: "b", LimitMw: limit, ReverseLimitMw: limit})
		c.flows, c.prices = append(c.flows, &pb.Flow{Tie: name, Mw: series(1000), Prices: ends}), append(c.prices, price)
	}
	const warmBytes = 40 // for a tie and a period, as at sixty areas
	c.warmStart = make([]byte, warmBytes**ties**periods)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(c.warmStart) // It never fails.
	return c
}

func keyOf(number uint64) string { return fmt.Sprint("version-", number) }

// commitNext takes up the run that an earlier leader has left open, if there is one.
func commitNext(ctx context.Context, book ledger.Ledger) (uint64, error) {
	latest, err := book.LatestBase(ctx)
	if err != nil {
		return 0, err
	}
	number, now := latest.Version.Number+1, time.Now()
	c := contentOf(number)
	run := &pb.Run{Request: &pb.SubmitRunRequest{Key: keyOf(number)}, Submitted: timestamppb.New(now), Deadline: timestamppb.New(now.AddDate(0, 0, 1))}
	if run.Id, err = book.NewRunID(ctx, now, rand.Uint32()); err == nil {
		run, err = book.Accept(ctx, &ledger.Work{Run: run, Grid: c.grid})
	}
	if err != nil {
		return 0, err
	}
	proposal := &records.Proposal{
		Key: &pb.PlanKey{Run: run.Id, BaseVersion: number - 1}, Flows: c.flows, Basis: &records.Basis{Grid: c.grid, Prices: c.prices, WarmStart: c.warmStart},
	}
	book.Secret.Draft(proposal, book.Service, latest.Version, run.Id)
	decided, err := book.Publish(ctx, run, proposal, time.Time{}, clock.Alone(time.Now))
	return decided.GetRun().GetVersion(), err
}

var errWrong = errors.New("it is not what was committed")

// checkVersion reads it in each way that a client can: by its number, in detail, and by its run's key.
func checkVersion(ctx context.Context, book ledger.Ledger, number uint64) error {
	schedule, scheduleErr := book.Schedule(ctx, number)
	detail, detailErr := book.VersionDetail(ctx, number)
	run, runErr := book.Submitted(ctx, &pb.SubmitRunRequest{Key: keyOf(number)})
	if err := errors.Join(scheduleErr, detailErr, runErr); err != nil {
		return err
	}
	c := contentOf(number)
	if !same(schedule.Flows, c.flows) || !same(run.Flows, c.flows) || !same(detail.Prices, c.prices) || !proto.Equal(detail.Grid, c.grid) ||
		run.Version != number || detail.Run.Id != run.Id {
		return errWrong
	}
	return nil
}

func same[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(a, b M) bool { return proto.Equal(a, b) })
}
