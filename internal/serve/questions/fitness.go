package questions

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// fitnessPatience is well within the time that the coordinator gives an area.
	fitnessPatience = time.Second
	fitnessLook     = 20 * time.Millisecond
)

// Fitness is a worker's judgement of the area's file. Its texts stay in the area.
type Fitness struct {
	// Unfit has why the file would have each kind of upcoming run refused.
	Unfit            map[pb.UpcomingRun_Kind]string `json:"unfit"`
	NeedsOutside     bool                           `json:"needs_outside"`
	SharesEquivalent bool                           `json:"shares_equivalent"`
}

// lastFitness is the latest set of upcoming runs, with the latest judgement of any revision for them.
type lastFitness struct {
	mu       sync.Mutex
	upcoming string
	since    time.Time
	judged   *Fitness
}

// Fitness has a worker judge a revision of the area's file. It waits a little for runs that are new, and is nil until there is
// a judgement for them. For a revision that is new it returns the last at once, or the delay would betray every load.
func (s *Service) Fitness(ctx context.Context, revision uint64, forProgram bool, upcoming *pb.GridQuestion) *Fitness {
	upcoming = proto.CloneOf(upcoming)
	upcoming.KeptVersion = 0 // A new version alone calls for no new judgement.
	for _, run := range upcoming.Runs {
		run.OpensUnixMs = 0
	}
	packed, err := proto.MarshalOptions{Deterministic: true}.Marshal(upcoming)
	if err != nil {
		return nil
	}
	last, runs := &s.fitness, base64.StdEncoding.EncodeToString(packed)
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.upcoming != runs {
		last.upcoming, last.since, last.judged = runs, time.Now(), nil
	}
	for s.askFitness(revision, forProgram); last.judged == nil && ctx.Err() == nil && time.Since(last.since) < fitnessPatience; {
		time.Sleep(fitnessLook)
		s.askFitness(revision, forProgram)
	}
	return last.judged
}

// Revised has a new revision judged at once, so that the last judgement is not old when somebody next asks.
func (s *Service) Revised(revision uint64, forProgram bool) {
	s.fitness.mu.Lock()
	defer s.fitness.mu.Unlock()
	if !s.fitness.since.IsZero() {
		s.askFitness(revision, forProgram)
	}
}

// askFitness needs the lock.
func (s *Service) askFitness(revision uint64, forProgram bool) {
	q := question{topic: pb.Topic_TOPIC_FITNESS, files: fmt.Sprint(revision, forProgram, " ", s.fitness.upcoming)}
	s.desk.dropOthers(q)
	answer, _ := s.desk.ask(q, time.Now())
	if judged := new(Fitness); json.Unmarshal([]byte(answer.GetJson()), judged) == nil {
		s.fitness.judged = judged
	}
}

// takeFitness finds the runs in the question's name.
func (s *Service) takeFitness(ctx context.Context, q question) (*pb.TakeQuestionResponse, error) {
	taken := &pb.TakeQuestionResponse{Question: &pb.GetExplanationRequest{Topic: q.topic, Files: q.files}, Area: s.Area, Upcoming: &pb.GridQuestion{}}
	packed, err := base64.StdEncoding.DecodeString(q.files[strings.LastIndex(q.files, " ")+1:])
	if err == nil {
		err = proto.Unmarshal(packed, taken.Upcoming)
	}
	if err == nil {
		taken.File, err = s.Versions.GetArea(ctx, &pb.GetAreaRequest{})
	}
	return taken, err
}
