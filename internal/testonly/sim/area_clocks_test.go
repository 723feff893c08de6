package sim

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
)

// Only the difference between the clocks counts, so it is the areas' that are set here.
func TestASlotCommitsUnlessMostPartiesSayThatItIsNotTime(t *testing.T) {
	for name, c := range map[string]struct {
		skews  [3]time.Duration
		reason string
	}{
		"the coordinator is ahead":  {[3]time.Duration{-time.Hour, -time.Hour, -time.Hour}, "ahead of those of 3 areas"},
		"the coordinator is behind": {[3]time.Duration{time.Hour, time.Hour, time.Hour}, "behind those of 3 areas"},
		"it is a little ahead":      {[3]time.Duration{-period / 2, -period / 2, -period / 2}, ""},
		"two parties of four":       {[3]time.Duration{-time.Hour, -time.Hour, 0}, ""},
		"the areas do not agree":    {[3]time.Duration{-time.Hour, -time.Hour, time.Hour}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.startTimetable()
			s.runTo(2*period - time.Second)
			for i, g := range s.areas {
				g.leader().skew = c.skews[i]
			}
			s.runTo(3*period - time.Second)
			for _, g := range s.areas {
				g.leader().skew = 0
			}
			if s.runTo(3*period + storm); c.reason == "" {
				s.wantSlots("CCC")
			} else if slot := s.wantSlots("CRC")[1]; !strings.Contains(slot.Reason, c.reason) {
				t.Errorf("the slot is %v", slot)
			}
		})
	}
}

func TestSlotsThatOpenedEarlyAreTakenBackIfMostPartiesSaySo(t *testing.T) {
	const missed, refused = pb.Slot_STATE_MISSED, pb.Slot_STATE_REFUSED
	for name, c := range map[string]struct {
		skews [3]time.Duration
		// Those of the slots that open after 40 and 41 periods.
		states [2]pb.Slot_State
		next   time.Duration
	}{
		"the clocks were ahead":           {[3]time.Duration{}, [2]pb.Slot_State{missed, refused}, 4 * period},
		"one area's still is":             {[3]time.Duration{time.Hour}, [2]pb.Slot_State{missed, refused}, 4 * period},
		"the coordinator's may be behind": {[3]time.Duration{time.Hour, time.Hour}, [2]pb.Slot_State{missed, refused}, 42 * period},
		"one has published":               {[3]time.Duration{}, [2]pb.Slot_State{pb.Slot_STATE_COMMITTED, refused}, 41 * period},
		"one may still publish":           {[3]time.Duration{}, [2]pb.Slot_State{missed, pb.Slot_STATE_RUNNING}, 42 * period},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.startTimetable()
			s.runTo(period + 2*time.Second)
			for i, g := range s.areas {
				g.leader().skew = c.skews[i]
			}
			s.runFor(time.Second)
			s.do(func() {
				for i, state := range c.states {
					read, _ := s.ledger().Timetable(ctx)
					early := &pb.Slot{Opens: timestamppb.New(dawn.Add(time.Duration(40+i) * period)), State: state}
					_, _ = s.ledger().Follow(ctx, read, []*pb.Slot{early}, nil)
				}
			})
			s.runTo(4*period - 100*ms)
			s.do(func() {
				listed, _ := s.frontend(&process{}).Timetable(ctx, &pb.GetTimetableRequest{})
				next, last := listed.Next.Opens.AsTime().Sub(dawn), listed.Slots[0].Opens.AsTime().Sub(dawn)
				if next != c.next || last != c.next-period {
					t.Errorf("the last slot opened after %v, and the next opens after %v", last, next)
				}
				s.setTimetable(nil)
			})
			s.runFor(period)
			for _, run := range s.promises.slotRuns {
				s.promises.decided(run)
			}
		})
	}
}
