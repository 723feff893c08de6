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

// lastFitness spares the callers a second wait for a worker that has not answered in the first.
type lastFitness struct {
	mu    sync.Mutex
	q     question
	since time.Time
}

func (l *lastFitness) deadline(q question) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.q != q {
		l.q, l.since = q, time.Now()
	}
	return l.since.Add(fitnessPatience)
}

// Fitness has a worker judge a revision of the area's file, once for each set of upcoming runs. It is nil until one has.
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
	q := question{topic: pb.Topic_TOPIC_FITNESS, files: fmt.Sprint(revision, forProgram, " ", base64.StdEncoding.EncodeToString(packed))}
	s.desk.dropOpen(q)
	for deadline := s.fitness.deadline(q); ; time.Sleep(fitnessLook) {
		answer, err := s.desk.ask(q, time.Now())
		if fitness := new(Fitness); json.Unmarshal([]byte(answer.GetJson()), fitness) == nil {
			return fitness
		}
		if err != nil || answer.Failure != "" || ctx.Err() != nil || time.Now().After(deadline) {
			return nil
		}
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
