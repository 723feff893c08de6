// Negotiate runs the coordinator's mathematics alone, for bench/rehearsal.py.
//
// It reads a Grid and then one event a line, as JSON, and writes the run's standing after each.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/acceptance"
)

// Protobuf messages travel in their binary form.
type start struct {
	Grid       []byte
	FromPeriod int
	Base       []*pb.Flow
	WarmStart  []byte
	// Settings has the defaults, except where the line gives others.
	Settings *method.Settings
	// After so many events, again and again, the run goes on from its checkpoint as under a new leader. With 0 it never does.
	FailoverEvents int
}

// An event is an answer, or without an area a tick of the clock.
type event struct {
	method.CallName
	Answer      []byte
	SecondsLeft float64
}

type call struct {
	method.CallName
	// These two come only the first time that the call is listed.
	Task    []byte
	Outside *pb.OutsideEquivalent
}

type standing struct {
	Calls     []call
	Progress  *pb.Progress
	Agreement *agreement
	Failure   *method.Failure
}

func main() {
	in := json.NewDecoder(os.Stdin)
	in.DisallowUnknownFields()
	if err := negotiate(in, json.NewEncoder(os.Stdout)); !errors.Is(err, io.EOF) {
		log.Fatal(err)
	}
}

// agreement has its prices as text, since JSON has no number for one that is not known.
type agreement struct {
	*method.Agreement
	Prices       map[string]tiePrices
	ShadowPrices map[string][]string
}

type tiePrices struct {
	From, To []string
	Agreed   []bool
}

func inJSON(agreed *method.Agreement) *agreement {
	if agreed == nil {
		return nil
	}
	texts := func(prices []float64) (texts []string) {
		for _, price := range prices {
			texts = append(texts, fmt.Sprint(price))
		}
		return texts
	}
	prices := map[string]tiePrices{}
	for tie, own := range agreed.Prices {
		prices[tie] = tiePrices{texts(own.From), texts(own.To), own.Agreed}
	}
	shadowPrices := map[string][]string{}
	for limit, own := range agreed.ShadowPrices {
		shadowPrices[limit] = texts(own)
	}
	return &agreement{agreed, prices, shadowPrices}
}

func negotiate(in *json.Decoder, out *json.Encoder) error {
	first, grid := start{Settings: method.DefaultSettings()}, &pb.Grid{}
	if err := errors.Join(in.Decode(&first), proto.Unmarshal(first.Grid, grid)); err != nil {
		return err
	}
	run := method.New(method.Problem{Grid: grid, FromPeriod: first.FromPeriod, Base: first.Base, WarmStart: first.WarmStart, Settings: first.Settings})
	listed, border := map[method.CallName]bool{}, gateways{}
	for events := 1; ; events++ {
		if first.FailoverEvents > 0 && events%first.FailoverEvents == 0 {
			var err error
			if run, err = method.Restore(run.Checkpoint()); err != nil {
				return err
			}
		}
		if err := border.answerRecalls(run); err != nil {
			return err
		}
		now := standing{Progress: run.Progress()}
		now.Progress.History = run.TakeTrace()
		agreed, failure := run.Outcome()
		now.Agreement, now.Failure = inJSON(agreed), failure
		for _, open := range run.Calls() {
			c := call{CallName: open.CallName}
			if !listed[c.CallName] {
				var err error
				c.Outside = run.Outside(open.Area)
				if c.Task, err = proto.Marshal(open.Task); err != nil {
					return err
				}
			}
			listed[c.CallName], now.Calls = true, append(now.Calls, c)
		}
		// The other side waits for this line, so nothing may be read if it cannot be written.
		if err := out.Encode(now); err != nil {
			return fmt.Errorf("writing the run's standing: %w", err)
		}
		var next event
		if err := in.Decode(&next); err != nil {
			return err
		}
		if err := border.apply(run, next); err != nil {
			return err
		}
	}
}

// gateways does what they do to the workers' answers. It has those whose prices were kept back, by state.
type gateways map[uint64]*pb.Answer

func (g gateways) answerRecalls(run *method.Run) (err error) {
	for _, open := range run.Calls() {
		if open.Task.GetAppraise().GetRecall() {
			err = errors.Join(err, run.Receive(open.CallName, acceptance.Recalled(g[open.Task.FromState]), run.Budget.Left))
		}
	}
	return err
}

func (g gateways) apply(run *method.Run, next event) error {
	left := time.Duration(next.SecondsLeft * float64(time.Second))
	if next.Area == "" {
		run.Tick(left)
		return nil
	}
	answer := &pb.Answer{}
	if err := proto.Unmarshal(next.Answer, answer); err != nil {
		return err
	}
	sent := answer
	for _, open := range run.Calls() {
		if open.CallName == next.CallName {
			sent = acceptance.Blurred(open.Task, answer)
		}
	}
	if sent.PricesKeptBack {
		g[answer.State] = answer
	}
	return run.Receive(next.CallName, sent, left)
}
