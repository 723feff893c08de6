package questions

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// wantedFor outlasts the minute for which a browser may leave a hidden page asleep.
	wantedFor = 90 * time.Second
	// lease is how long a worker may be silent before its question goes to another.
	lease = 10 * time.Second
	// failureKept is how soon a question is tried again.
	failureKept = time.Minute

	mostOpen, mostAnswers, mostAnswerBytes = 16, 32, 64 << 20
)

var errBusy = errors.New("too many questions are waiting for a worker")

type question struct {
	topic          pb.Topic
	version, since uint64
	files          string
}

type entry struct {
	question
	// asked is when it was last asked, and heard when its worker last called.
	asked, heard  time.Time
	worker        string
	json, failure string
}

func (e *entry) isOpen() bool { return e.json == "" && e.failure == "" }

func (e *entry) needsWorker(now time.Time) bool { return e.isOpen() && now.Sub(e.heard) > lease }

// desk holds the open questions and the latest answers. Neither a version nor named files ever change, so no answer is ever out of date.
type desk struct {
	mu sync.Mutex
	// entries begins with the one that was asked last.
	entries []*entry
	// quiet ends when the next question comes.
	quiet    context.Context
	announce context.CancelFunc
}

func (d *desk) untilNext() context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.quiet == nil || d.quiet.Err() != nil {
		d.quiet, d.announce = context.WithCancel(context.Background())
	}
	return d.quiet
}

func (d *desk) ask(q question, now time.Time) (*pb.GetExplanationResponse, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	open, e := d.tidy(now), &entry{question: q}
	if i := d.index(q); i >= 0 {
		e = d.entries[i]
		d.entries = slices.Delete(d.entries, i, i+1)
	} else if open >= mostOpen {
		return nil, errBusy
	} else if d.announce != nil {
		d.announce()
	}
	e.asked, d.entries = now, slices.Insert(d.entries, 0, e)
	return &pb.GetExplanationResponse{Working: e.isOpen() && !e.needsWorker(now), Json: e.json, Failure: e.failure}, nil
}

func (d *desk) needsWorker(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tidy(now)
	return slices.ContainsFunc(d.entries, func(e *entry) bool { return e.needsWorker(now) })
}

func (d *desk) take(topic pb.Topic, worker string, now time.Time) (question, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tidy(now)
	for _, e := range d.entries {
		if e.topic == topic && e.needsWorker(now) {
			e.worker, e.heard = worker, now
			return e.question, true
		}
	}
	return question{}, false
}

// answer renews a worker's lease, and records its answer if it has one.
func (d *desk) answer(q question, worker, json, failure string, now time.Time) (wanted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tidy(now)
	i := d.index(q)
	if i < 0 || !d.entries[i].isOpen() || d.entries[i].worker != worker {
		return false
	}
	e := d.entries[i]
	e.heard, e.json, e.failure = now, json, failure
	return true
}

func (d *desk) index(q question) int {
	return slices.IndexFunc(d.entries, func(e *entry) bool { return e.question == q })
}

// tidy forgets what is not wanted or has no room, and counts the open questions.
func (d *desk) tidy(now time.Time) (open int) {
	var kept []*entry
	var answers, bytes int
	for _, e := range d.entries {
		switch {
		case e.isOpen() && now.Sub(e.asked) > wantedFor, e.failure != "" && now.Sub(e.heard) > failureKept:
		case e.isOpen():
			open, kept = open+1, append(kept, e)
		case answers < mostAnswers && bytes < mostAnswerBytes:
			answers, bytes, kept = answers+1, bytes+len(e.json)+len(e.failure), append(kept, e)
		}
	}
	d.entries = kept
	return open
}

// dropOthers forgets the questions on a topic that a newer one replaces, so that they cannot fill the desk.
func (d *desk) dropOthers(newer question) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.entries = slices.DeleteFunc(d.entries, func(e *entry) bool { return e.topic == newer.topic && e.question != newer })
}
