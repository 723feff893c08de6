package coordinatorserver

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/coordinator/frontend"
)

// gridQuestion gathers the areas' verdicts on one grid.
type gridQuestion struct {
	awaited  map[string]*pb.GridQuestion
	reasons  map[string]string
	answered chan struct{}
}

// verdicts has the reason of each area that would decline a run, and the areas that did not say.
type verdicts struct {
	reasons map[string]string
	silent  []string
}

// addObjections asks the areas about a list's next grid. An operator learns which others would decline it, but not why.
func (s *Service) addObjections(ctx context.Context, listed *pb.ListTieOutagesResponse) (err error) {
	var found verdicts
	caller := identity.FromContext(ctx).Area
	if caller == "" {
		found, err = s.border.verdictsOn(ctx, listed.NextGrid)
	} else {
		found, err = s.operatorsVerdicts.get()
	}
	for _, area := range slices.Sorted(maps.Keys(found.reasons)) {
		reason := found.reasons[area]
		if caller != "" && caller != area {
			reason = area + " would decline a run"
		}
		listed.Objections = append(listed.Objections, reason)
	}
	listed.SilentAreas = slices.Clone(found.silent)
	return err
}

func (s *Service) verdictsOnNextGrid(ctx context.Context) (verdicts, error) {
	grid, err := s.frontend.NextGrid(ctx)
	if err != nil {
		return verdicts{}, err
	}
	return s.border.verdictsOn(ctx, grid)
}

// verdictsOn asks every area whether it would decline a run on a grid. Only the leader has the streams to ask on.
func (b *border) verdictsOn(ctx context.Context, grid *pb.Grid) (found verdicts, err error) {
	if len(grid.GetAreas()) == 0 {
		return found, nil
	}
	var asking *session
	id, q := rand.Uint64(), &gridQuestion{awaited: map[string]*pb.GridQuestion{}, reasons: map[string]string{}, answered: make(chan struct{})}
	b.ifLeading(func(s *session) {
		asking, s.questions[id] = s, q
		for _, area := range grid.Areas {
			q.awaited[area] = frontend.QuestionOn(grid, area)
			s.send(area, &pb.Instruction{Epoch: s.epoch, Sequence: id, Body: &pb.Instruction_GridQuestion{GridQuestion: q.awaited[area]}})
		}
	})
	if asking == nil {
		return found, errTermOver
	}
	select {
	case <-q.answered:
	case <-ctx.Done():
	case <-time.After(longestSilence):
	}
	err = errTermOver
	asking.loop.Do(func() {
		delete(asking.questions, id)
		found.reasons, err = q.reasons, nil
		found.silent = slices.DeleteFunc(slices.Clone(grid.Areas), func(area string) bool { return q.awaited[area] == nil })
	})
	return found, err
}

// noteVerdict reports whether a report is a verdict on a grid, which is none of the machine's concern.
func (s *session) noteVerdict(area string, report *pb.Report) bool {
	verdict := report.GetGridVerdict()
	if q := s.questions[report.Sequence]; verdict != nil && q != nil && q.awaited[area] != nil {
		if verdict.Decline != nil {
			q.reasons[area] = frontend.ReasonToDecline(area, q.awaited[area], verdict.Decline)
		}
		if delete(q.awaited, area); len(q.awaited) == 0 {
			close(q.answered)
		}
	}
	return verdict != nil
}
