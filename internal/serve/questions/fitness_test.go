package questions

import (
	"context"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestALoadShowsOnlyIfItChangesTheJudgement(t *testing.T) {
	s, upcoming := &Service{Versions: installed(0)}, &pb.GridQuestion{Periods: 4}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	judge := func(json string) {
		taken, _ := s.TakeQuestion(t.Context(), &pb.TakeQuestionRequest{Topic: pb.Topic_TOPIC_FITNESS})
		if taken.GetUpcoming().GetPeriods() != 4 {
			t.Fatalf("the worker was given %v", taken)
		}
		_, _ = s.AnswerQuestion(t.Context(), &pb.AnswerQuestionRequest{Question: taken.Question, Json: json})
	}
	if s.Fitness(impatient, 1, false, upcoming) != nil {
		t.Fatal("there is a judgement before any worker's")
	}
	judge(`{}`)
	first := s.Fitness(impatient, 1, false, upcoming)
	if first == nil || s.Fitness(impatient, 2, false, upcoming) != first {
		t.Fatal("a new revision shows before it is judged")
	}
	s.Revised(3, false)
	judge(`{"unfit": {"1": "too short"}}`)
	if got := s.Fitness(impatient, 3, false, upcoming).Unfit[pb.UpcomingRun_KIND_DAY_AHEAD]; got != "too short" {
		t.Errorf("the revision was not judged unasked: %q", got)
	}
}
