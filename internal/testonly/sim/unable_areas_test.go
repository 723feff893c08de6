package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

type trouble struct {
	name string
	set  func(s *story, on bool)
	// within is how soon the area is found absent. Without its vote the run is refused, for this reason.
	within  time.Duration
	refusal pb.Run_Refusal
	reason  string
}

var troubles = []trouble{
	{"a full store", func(s *story, on bool) { s.north.full = on }, time.Second, pb.Run_REFUSAL_DECLINED, "the store of north is full"},
	{"another protocol", func(s *story, on bool) {
		if s.north.otherProtocol = on; on {
			s.lose(s.north)
		} else {
			s.bringBack(s.north)
		}
	}, time.Second, pb.Run_REFUSAL_OTHER_PROTOCOL, "north must be upgraded"},
	{"workers of another protocol", func(s *story, on bool) { s.north.otherProtocol = on }, time.Second, pb.Run_REFUSAL_OTHER_PROTOCOL, "north must be upgraded"},
	// A leader sees slow syncs as effects that are all given up, while no single one lasts long enough to be reported as hung.
	{"a slow disk", func(s *story, on bool) {
		if s.north.downUntil = 0; on {
			s.north.downUntil = s.now + time.Hour
		}
	}, absentAfter + 7*time.Second, pb.Run_REFUSAL_DEADLINE, "waiting for north"},
}

func TestAnAreaThatCannotServeIsAbsentUntilItCan(t *testing.T) {
	for _, trouble := range troubles {
		t.Run(trouble.name, func(t *testing.T) {
			s := newWithAUnit(t, evening)
			trouble.set(s, true)
			defer trouble.set(s, false)
			for range 3 {
				s.wantAbsent(s.goOn(), trouble.within, "north")
			}
			trouble.set(s, false)
			s.runFor(5 * time.Second)
			s.wantAbsent(s.goOn(), time.Second)
		})
	}
}

func TestAnAreaThatCannotServeStopsARunThatNoVoteCovers(t *testing.T) {
	for _, trouble := range troubles {
		for name, begin := range map[string]func(*testing.T) (*story, *pb.SubmitRunRequest){
			"without --allow-hold": func(t *testing.T) (*story, *pb.SubmitRunRequest) { return newVoting(t), dayAhead(time.Minute) },
			"without a vote": func(t *testing.T) (*story, *pb.SubmitRunRequest) {
				return newStory(t, 1), mayHold(dayAhead(time.Minute))
			},
			"beyond its vote": func(t *testing.T) (*story, *pb.SubmitRunRequest) {
				return newVoting(t), mayHold(from(evening.Add(time.Hour), dayAhead(time.Minute)))
			},
		} {
			t.Run(trouble.name+" "+name, func(t *testing.T) {
				s, request := begin(t)
				trouble.set(s, true)
				run := s.await(s.submit(request))
				trouble.set(s, false)
				s.runFor(5 * time.Second)
				if trouble.refusal == pb.Run_REFUSAL_DEADLINE && run.GetOutcome() == pb.Run_OUTCOME_REFUSED && strings.Contains(run.Reason, "north") {
					return
				}
				if run.GetRefusal() != trouble.refusal || !strings.Contains(run.Reason, trouble.reason) || took(run) > trouble.within {
					t.Errorf("after %v it gave %v", took(run), run)
				}
			})
		}
	}
}

func TestAnAreaThatDeclinesOnPurposeStopsARunDespiteItsVote(t *testing.T) {
	s := newVoting(t)
	wider := toy.Grid(s.areaNames()...)
	for _, tie := range wider.Ties {
		tie.LimitMw = slices.Repeat([]float64{10 * tie.LimitMw[0]}, len(tie.LimitMw))
	}
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, wider) })
	if run := s.await(s.goOn()); run.GetRefusal() != pb.Run_REFUSAL_DECLINED || !strings.Contains(run.Reason, "so wide a limit") {
		t.Errorf("got %v", run)
	}
}
