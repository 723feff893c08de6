package coordinatorserver

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/serve/rpc"
)

func order(sequence uint64, whatIf bool) *pb.Instruction {
	return &pb.Instruction{Sequence: sequence, Body: &pb.Instruction_Order{Order: &pb.Order{Brief: &pb.Brief{WhatIf: whatIf}}}}
}

func newStream(relay string) *stream {
	return &stream{outbox: rpc.NewOutbox[pb.Instruction](), relay: relay, end: func() {}}
}

// wantSent empties a stream's outbox.
func wantSent(t *testing.T, name string, s *stream, want ...uint64) {
	t.Helper()
	var got []uint64
	s.outbox.PostBehind(nil)
	_ = s.outbox.Drain(t.Context(), func(sent *pb.Instruction) error {
		if sent == nil {
			return context.Canceled
		}
		got = append(got, sent.Sequence)
		return nil
	})
	if !slices.Equal(got, want) {
		t.Errorf("the %s stream carried %v, want %v", name, got, want)
	}
}

func TestWhatIfsKeepOffTheMainStreamWhileTheyHaveTheirOwn(t *testing.T) {
	main, relayed, replaced, own := newStream(""), newStream("follower"), newStream(""), newStream("")
	s := &session{streams: map[string][]*stream{"north": {main, relayed}}, whatIfs: map[string]*whatIfStream{}}
	s.send("north", order(1, true))
	s.addForWhatIfs("north", replaced)
	s.addForWhatIfs("north", own)
	s.removeForWhatIfs("north", replaced)
	s.send("north", order(2, true))
	s.send("north", order(3, false))
	s.removeForWhatIfs("north", own)
	s.send("north", order(2, true))

	wantSent(t, "main", main, 3, 1, 2)
	wantSent(t, "relayed", relayed, 3, 1, 2, 2)
	wantSent(t, "what-ifs'", own, 2)
}

func TestAWhatIfsOrderIsRepeatedOnlyOnceItIsOverdue(t *testing.T) {
	w, began := &whatIfStream{newStream(""), map[uint64]time.Time{}}, time.Now()
	w.post(order(1, true), began)
	w.post(order(2, true), began.Add(time.Second))
	for _, after := range []time.Duration{2 * time.Second, repeatAfter} {
		w.post(order(1, true), began.Add(after))
		w.post(order(2, true), began.Add(after))
	}
	wantSent(t, "what-ifs'", w.stream, 1, 2, 1)
}
