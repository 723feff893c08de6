package coordinatorserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/serve/monitor"
	"tieline/internal/serve/rpc"
)

// readinessLasts bounds how often pages, gateways and metrics make every area answer.
const readinessLasts = 2 * time.Second

// lookout keeps the latest answer to "will the next runs work?".
type lookout struct {
	assess *sharedRead[*pb.GetReadinessResponse]
	last   atomic.Pointer[assessment]
	// ofLeader asks the other replicas, while this one does not lead.
	ofLeader func(ctx context.Context, fresh bool) (*pb.GetReadinessResponse, error)
	leads    func() bool
}

type assessment struct {
	*pb.GetReadinessResponse
	began time.Time
}

func (s *Service) newLookout() *lookout {
	l := &lookout{ofLeader: s.readinessOfLeader}
	l.leads = func() (leads bool) {
		s.border.ifLeading(func(*session) { leads = true })
		return leads
	}
	l.assess = share(func(ctx context.Context) (*pb.GetReadinessResponse, error) {
		began := time.Now()
		readiness, err := s.frontend.Readiness(ctx)
		if err == nil {
			err = s.border.askAreas(ctx, readiness)
		}
		if err == nil {
			l.last.Store(&assessment{readiness.GetReadinessResponse, began})
		}
		return readiness.GetReadinessResponse, err
	})
	return l
}

func (l *lookout) get(ctx context.Context, fresh bool) (*pb.GetReadinessResponse, error) {
	if !l.leads() {
		if identity.FromContext(ctx).Role == identity.Coordinator {
			return nil, errTermOver
		}
		return l.ofLeader(ctx, fresh)
	}
	if last := l.last.Load(); !fresh && last != nil && time.Since(last.began) < readinessLasts {
		return last.GetReadinessResponse, nil
	}
	return l.assess.get()
}

// readinessOfLeader returns the first answer of any other replica, since only the leader gives one.
func (s *Service) readinessOfLeader(ctx context.Context, fresh bool) (*pb.GetReadinessResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, longestSharedRead)
	defer cancel()
	answers := make(chan *pb.GetReadinessResponse, len(s.border.peers))
	for _, peer := range s.border.peers {
		go func() {
			answer, _ := api.NewControlRoomServiceClient(peer, rpc.GroupURL).GetReadiness(ctx, &pb.GetReadinessRequest{Fresh: fresh})
			answers <- answer
		}()
	}
	for range s.border.peers {
		if answer := <-answers; answer != nil {
			return answer, nil
		}
	}
	return nil, errTermOver
}

// gridQuestion gathers the areas' verdicts.
type gridQuestion struct {
	awaited  map[string]bool
	verdicts map[string]*pb.GridVerdict
	answered chan struct{}
}

// askAreas adds the verdict of every area that the leader hears.
func (b *border) askAreas(ctx context.Context, readiness frontend.Readiness) error {
	questions := map[string]*pb.GridQuestion{}
	for _, area := range readiness.Grid.GetAreas() {
		questions[area] = readiness.Question(area)
	}
	var asking *session
	id, q := rand.Uint64(), &gridQuestion{awaited: map[string]bool{}, verdicts: map[string]*pb.GridVerdict{}, answered: make(chan struct{})}
	b.ifLeading(func(s *session) {
		asking, s.questions[id] = s, q
		for area, question := range questions {
			if s.hears(area) {
				q.awaited[area] = true
				s.send(area, &pb.Instruction{Epoch: s.epoch, Sequence: id, Body: &pb.Instruction_GridQuestion{GridQuestion: question}})
			}
		}
		if len(q.awaited) == 0 {
			close(q.answered)
		}
	})
	if asking == nil {
		return errTermOver
	}
	select {
	case <-q.answered:
	case <-ctx.Done():
	case <-time.After(longestSilence):
	}
	away, err := slices.Clone(readiness.Grid.GetAreas()), error(errTermOver)
	asking.loop.Do(func() {
		delete(asking.questions, id)
		away, err = slices.DeleteFunc(away, func(area string) bool { return asking.state(area) == pb.GetHealthResponse_Area_STATE_ATTENDING }), nil
	})
	if err == nil {
		readiness.AddVerdicts(q.verdicts, away)
	}
	return err
}

// noteVerdict reports whether a report is a verdict on a grid, which is none of the machine's concern.
func (s *session) noteVerdict(area string, report *pb.Report) bool {
	verdict := report.GetGridVerdict()
	if q := s.questions[report.Sequence]; verdict != nil && q != nil && q.awaited[area] {
		q.verdicts[area] = verdict
		if delete(q.awaited, area); len(q.awaited) == 0 {
			close(q.answered)
		}
	}
	return verdict != nil
}

// addObjections gives a list of outages the areas' part of the answer for a run now.
func (s *Service) addObjections(ctx context.Context, listed *pb.ListTieOutagesResponse) error {
	readiness, err := s.border.lookout.get(ctx, true)
	findings := readiness.GetFindings()
	if area := identity.FromContext(ctx).Area; area != "" {
		findings = frontend.FindingsFor(area, findings)
	}
	for _, finding := range findings {
		switch obstacle := finding.Obstacle; {
		case obstacle.Area == "" || obstacle.Cause == pb.Obstacle_CAUSE_UNCHECKED || obstacle.Run.GetKind() != pb.UpcomingRun_KIND_UNSPECIFIED:
		case obstacle.Cause == pb.Obstacle_CAUSE_AWAY || obstacle.Cause == pb.Obstacle_CAUSE_SILENT:
			listed.SilentAreas = append(listed.SilentAreas, obstacle.Area)
		default:
			listed.Objections = append(listed.Objections, finding.Reason)
		}
	}
	return err
}

// readinessGauges has no gauge for an answer that cannot be had.
func (s *Service) readinessGauges(gauge monitor.Gauge) {
	readiness, err := s.border.lookout.get(context.Background(), false)
	if err != nil {
		return
	}
	obstacles := map[string]float64{"now": 0, "slot": 0}
	for _, finding := range readiness.Findings {
		if finding.Obstacle.Run.GetKind() == pb.UpcomingRun_KIND_UNSPECIFIED {
			obstacles["now"]++
		} else {
			obstacles["slot"]++
		}
	}
	for run, count := range obstacles {
		gauge("run_obstacles", "How many things stand in the way of a run now, and how many more in that of the next slots.", count, "run", run)
	}
}
