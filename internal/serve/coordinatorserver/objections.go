package coordinatorserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
)

// gridQuestion gathers the areas' verdicts on one grid.
type gridQuestion struct {
	awaited  map[string]*pb.GridQuestion
	objected []string
	answered chan struct{}
}

// objections asks every area whether it would decline a run on a grid. It returns the reasons of those that would, and
// the areas that did not say. Only the leader has the streams to ask on.
func (b *border) objections(ctx context.Context, grid *pb.Grid) (reasons, silent []string, err error) {
	if len(grid.GetAreas()) == 0 {
		return nil, nil, nil
	}
	var asking *session
	id, q := rand.Uint64(), &gridQuestion{awaited: map[string]*pb.GridQuestion{}, answered: make(chan struct{})}
	b.ifLeading(func(s *session) {
		asking, s.questions[id] = s, q
		for _, area := range grid.Areas {
			q.awaited[area] = coordinator.QuestionOn(grid, area)
			s.send(area, &pb.Instruction{Epoch: s.epoch, Sequence: id, Body: &pb.Instruction_GridQuestion{GridQuestion: q.awaited[area]}})
		}
	})
	if asking == nil {
		return nil, nil, errTermOver
	}
	select {
	case <-q.answered:
	case <-ctx.Done():
	case <-time.After(longestSilence):
	}
	err = errTermOver
	asking.loop.Do(func() {
		delete(asking.questions, id)
		reasons, err = slices.Sorted(slices.Values(q.objected)), nil
		silent = slices.DeleteFunc(slices.Clone(grid.Areas), func(area string) bool { return q.awaited[area] == nil })
	})
	return reasons, silent, err
}

// noteVerdict reports whether a report is a verdict on a grid, which is none of the machine's concern.
func (s *session) noteVerdict(area string, report *pb.Report) bool {
	verdict := report.GetGridVerdict()
	if q := s.questions[report.Sequence]; verdict != nil && q != nil && q.awaited[area] != nil {
		if verdict.Decline != nil {
			q.objected = append(q.objected, coordinator.ReasonToDecline(area, q.awaited[area], verdict.Decline))
		}
		if delete(q.awaited, area); len(q.awaited) == 0 {
			close(q.answered)
		}
	}
	return verdict != nil
}
