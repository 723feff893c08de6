package sim

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"tieline/internal/host/machine"
)

const ms = time.Millisecond

// process is something that can be killed or paused, and has a clock of its own.
type process struct {
	name string
	// machine is the replica of the coordinator that the process runs on, or that it calls.
	machine     int
	skew        time.Duration
	pausedUntil time.Duration
	dead        bool
}

// scheduler runs events in order of virtual time. Code that blocks runs as a task: a coroutine
// that gives way to the other events whenever it sleeps.
type scheduler struct {
	*rand.Rand
	now     time.Duration
	events  events
	counter uint64

	running     *task
	tasks, idle []*task
}

type event struct {
	at      time.Duration
	number  uint64
	process *process
	happen  func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].number < e[j].number
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// after schedules an event in a process, or with nil in none. A paused process has it on waking.
func (s *scheduler) after(delay time.Duration, p *process, happen func()) {
	s.counter++
	heap.Push(&s.events, &event{s.now + delay, s.counter, p, happen})
}

// runUntil reports whether the condition came true within the time.
func (s *scheduler) runUntil(within time.Duration, done func() bool) bool {
	end := s.now + within
	for !done() {
		if len(s.events) == 0 || s.events[0].at > end {
			s.now = end
			return false
		}
		e := heap.Pop(&s.events).(*event)
		s.now = e.at
		switch p := e.process; {
		case p != nil && p.dead:
		case p != nil && s.paused(p):
			e.at = p.pausedUntil
			heap.Push(&s.events, e)
		default:
			e.happen()
		}
	}
	return true
}

func (s *scheduler) runFor(d time.Duration) { s.runUntil(d, func() bool { return false }) }

func (s *scheduler) paused(p *process) bool { return p.pausedUntil > s.now }

func (s *scheduler) chance(probability float64) bool {
	return probability > 0 && s.Float64() < probability
}

func (s *scheduler) upTo(d time.Duration) time.Duration { return time.Duration(s.Int64N(int64(d) + 1)) }

func pick[T any](s *scheduler, choices ...T) T { return choices[s.IntN(len(choices))] }

type task struct {
	*coroutine
	process *process
	body    func()
	stopped bool
	// naps counts the times that it has woken, so that a second alarm for one nap is ignored.
	naps int
}

// spawn starts a task in a process.
func (s *scheduler) spawn(p *process, body func()) {
	var t *task
	if n := len(s.idle); n > 0 { // Growing a new stack costs more than most effects do.
		t, s.idle = s.idle[n-1], s.idle[:n-1]
	} else {
		t = s.newTask()
	}
	t.process, t.body = p, body
	s.alarm(t)(0)
}

func (s *scheduler) newTask() *task {
	t := &task{}
	t.coroutine = takeCoroutine(func() {
		defer func() {
			if cause := recover(); cause != nil && cause != (machine.Abandoned{}) {
				panic(cause)
			}
		}()
		for ; !t.stopped; t.suspend() {
			t.body()
			s.idle = append(s.idle, t)
		}
	})
	s.tasks = append(s.tasks, t)
	return t
}

func (t *task) suspend() {
	if t.stopped || !t.yield(struct{}{}) || t.stopped {
		panic(machine.Abandoned{}) // It was still asleep when the simulation ended.
	}
}

// alarm returns a function that ends the task's next nap after a delay.
func (s *scheduler) alarm(t *task) func(time.Duration) {
	nap := t.naps
	return func(delay time.Duration) {
		s.after(delay, t.process, func() {
			if t.naps == nap {
				t.naps++
				s.running = t
				t.resume()
				s.running = nil
			}
		})
	}
}

// sleep suspends the running task. It never wakes if its process is killed meanwhile.
func (s *scheduler) sleep(d time.Duration) {
	t := s.running
	s.alarm(t)(d)
	t.suspend()
}

func (s *scheduler) close() {
	for _, t := range s.tasks {
		t.stopped = true
		if _, alive := t.resume(); alive {
			t.giveBack()
		}
		t.coroutine = nil
	}
	s.tasks, s.idle = nil, nil
}
