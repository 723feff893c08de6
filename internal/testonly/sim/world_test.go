package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/testonly/toy"
)

var (
	ctx           = context.Background()
	dawn          = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	withoutPanics = slog.New(slog.NewTextHandler(panicLog{}, &slog.HandlerOptions{Level: slog.LevelError}))
)

// world is a coordinator, some areas and their workers.
type world struct {
	scheduler
	expelled    []string
	method      coordinator.Method
	limits      frontend.Limits
	coordinator *group
	areas       []*group
	workers     []*worker
	weather     weather
	wrongClock  wrongClock
	promises    promises
	// mesh is nil unless the groups have replicas, with links of their own.
	mesh *mesh
	// liar is nil unless one of the coordinator's replicas lies, and the gateways can ask for a majority's word.
	liar *liar
	// solver stands in for every area's.
	solver func(*pb.GetInputsResponse, *pb.Job) *pb.FinishJobRequest

	// operatorsTake is how long the operator of a restored group needs, at most, once it has been reconciled.
	operatorsTake time.Duration

	// onStep may kill or pause the process that takes the step.
	onStep func(step)
	// stall, if onStep sets it, holds up the write that is about to start, and nothing else.
	stall time.Duration
	// longSteps is the share of the publishing runs' steps that outlast their event.
	longSteps float64
	// unconfirmed makes the coordinator doubt its disk, as one of a single replica does after a start.
	unconfirmed bool
	trace       func(format string, args ...any)
}

// weather gives the probabilities of the small faults.
type weather struct {
	loss, duplication, delay, storeErrors, solverErrors float64
}

// step is a point at which a leader can be interrupted.
type step struct {
	leader *leader
	kind   stepKind
	change store.Change
	// area is the one that an instruction is for.
	area        string
	instruction *pb.Instruction
	report      *pb.Report
}

type stepKind string

const (
	readStore  stepKind = "has read"
	startWrite stepKind = "is about to write"
	endWrite   stepKind = "has written"
	readClock  stepKind = "has read the clock"
	startSend  stepKind = "is about to send"
	endSend    stepKind = "has sent"
)

func (s step) String() string {
	text := s.leader.name + " " + string(s.kind)
	for _, entry := range s.change.Put {
		text += " " + entry.Key
	}
	for _, span := range s.change.Delete {
		text += " -" + span.Key
	}
	if s.instruction != nil {
		text += fmt.Sprintf(" to %s: %v", s.area, s.instruction)
	} else if s.report != nil {
		text += fmt.Sprintf(": %v", s.report)
	}
	return text
}

func newWorld(seed uint64, method coordinator.Method, areas ...string) *world {
	w := &world{scheduler: scheduler{Rand: rand.New(rand.NewPCG(seed, 0))}, method: method, coordinator: &group{}}
	w.coordinator.found(fmt.Sprint("seed ", seed))
	w.promises, w.solver = newPromises(w), toy.Solve
	for _, area := range areas {
		w.areas = append(w.areas, &group{area: area})
		w.promises.founders[area] = true
	}
	for _, g := range w.groups() {
		w.elect(g, 0)
	}
	return w
}

// found gives the coordinator its secret, as its first leader's claim does.
func (g *group) found(secret string) {
	g.write(store.Change{Put: []store.Entry{{Key: store.IdentityKey, Value: []byte(secret)}}, Delete: []store.Span{store.Key(store.ServiceKey)}})
}

func (w *world) groups() []*group { return append([]*group{w.coordinator}, w.areas...) }

func (w *world) area(name string) *group {
	return w.areas[slices.IndexFunc(w.areas, func(g *group) bool { return g.area == name })]
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		w.trace("%9.3f %s", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) step(s step) {
	if s.leader == nil {
		return
	}
	if w.trace != nil && (s.kind == endWrite || s.kind == endSend || s.kind == readClock) {
		w.logf("%v", s)
	}
	if w.onStep != nil {
		w.onStep(s)
	}
}

// clock is a right clock, as a process reads it.
func (w *world) clock(p *process) time.Time { return dawn.Add(w.now + p.skew) }

// newProcess sets the clock so that any two are as far apart as the service allows, at worst.
func (w *world) newProcess(name string) process {
	machine := w.IntN(groupSize)
	return process{name: name, machine: machine, skew: time.Duration(machine-1) * ledger.SkewAllowance / 2}
}

func (w *world) latency() time.Duration {
	if w.chance(w.weather.delay) {
		return w.upTo(400 * ms)
	}
	return ms + w.upTo(4*ms)
}

// elect starts a new term after a delay. An earlier leader that is alive takes a while to notice.
func (w *world) elect(g *group, delay time.Duration) {
	w.after(delay, nil, func() {
		if w.now < g.downUntil {
			w.elect(g, g.downUntil-w.now)
			return
		}
		g.leaders = slices.DeleteFunc(g.leaders, func(l *leader) bool { return l.dead })
		for _, old := range g.leaders {
			w.after(max(0, old.pausedUntil-w.now)+100*ms+w.upTo(time.Second), &old.process, func() { old.dead = true })
		}
		g.epoch++
		name := fmt.Sprintf("%s/%d", cmp.Or(g.area, "coordinator"), g.epoch)
		l := &leader{process: w.newProcess(name), world: w, group: g, epoch: g.epoch, site: g.site}
		g.leaders = append(g.leaders, l)
		w.logf("%s is elected", name)
		w.spawn(&l.process, func() { w.start(l) })
	})
}

// start does what the two server packages do when a term begins.
func (w *world) start(l *leader) {
	fenced := replica{w, l.group, l.group.life, l}
	var tick func()
	var err error
	if l.group == w.coordinator {
		var started coordinator.Machine
		if started, err = coordinator.Start(ctx, w.coordinatorTerm(l, fenced)); err == nil {
			l.coordinator, tick = started, started.Tick
		}
	} else {
		var started *gateway.Leader
		if started, err = gateway.NewLeader(ctx, w.gatewayTerm(l, fenced)); err == nil {
			l.gateway, tick = started, started.Tick
		}
	}
	if err != nil {
		w.kill(l)
		return
	}
	var ticker func()
	ticker = func() {
		tick()
		w.after(machine.TickInterval, &l.process, ticker)
	}
	w.after(0, &l.process, ticker)
	for _, area := range w.areas {
		if l.group == w.coordinator || l.group == area {
			w.toCoordinator(w.latency(), func(m coordinator.Machine) { m.Attend(area.area) })
		}
	}
}

func (w *world) coordinatorTerm(l *leader, fenced replica) coordinator.Term {
	return coordinator.Term{
		Epoch: l.epoch, Host: l, Clock: w.clocks(&l.process, l).Now, Ledger: ledger.Ledger{Store: l.group.archived(fenced)}, Method: w.method, Limits: w.limits, Random: w.Uint64, Log: withoutPanics,
		Send: func(area string, instruction *pb.Instruction) {
			w.send(step{leader: l, area: area, instruction: instruction})
		},
		Mismatch: func(area string) error {
			if slices.ContainsFunc(w.areas, func(g *group) bool { return g.area == area && g.otherProtocol }) {
				return fmt.Errorf("%s must be upgraded", area)
			}
			return nil
		},
		Briefly: func(calculate func()) func() {
			if w.longSteps > 0 && w.chance(w.longSteps) {
				return func() { w.sleep(w.upTo(200 * ms)); calculate() }
			}
			calculate()
			return nil
		},
		Secret: fmt.Sprint(l.name, " in life ", l.group.life),
		TrustedAreas: func() []string {
			return slices.DeleteFunc(w.areaNames(), func(area string) bool { return slices.Contains(w.expelled, area) })
		},
		Resign: func() { w.kill(l) }, Unconfirmed: func() bool { return w.unconfirmed },
		RaiseEpoch: func(_ context.Context, above uint64) error {
			err := fenced.reach()
			if err == nil {
				l.group.epoch = max(l.epoch, above)
				w.elect(l.group, 0)
			}
			return err
		},
	}
}

func (w *world) gatewayTerm(l *leader, fenced replica) gateway.Term {
	return gateway.Term{
		Name: l.group.area, Host: l, Area: participant.Area{Store: l.group.archived(fenced), Inquire: w.inquirer(l.group), Poll: w.poller(l.group)}, Random: w.Uint64, Log: withoutPanics,
		Send: func(report *pb.Report) { w.send(step{leader: l, area: l.group.area, report: report}) },
		Hung: func() error {
			if w.now < l.group.hungUntil {
				return store.ErrUnavailable
			}
			return nil
		},
		TimeOfDay: func() clock.Interval {
			now := w.clock(&l.process)
			return clock.Interval{Earliest: now.Add(min(l.group.otherClock, 0)), Latest: now.Add(max(l.group.otherClock, 0))}
		},
	}
}

func (w *world) areaNames() (names []string) {
	for _, g := range w.areas {
		names = append(names, g.area)
	}
	return names
}

// send takes a message across the border, to every process there that believes it leads.
func (w *world) send(s step) {
	s.kind = startSend
	if w.step(s); s.leader.dead {
		return
	}
	if w.paused(&s.leader.process) {
		w.after(0, &s.leader.process, func() { w.transmit(s) })
	} else {
		w.transmit(s)
	}
}

func (w *world) transmit(s step) {
	w.promises.crossed(s)
	area := w.area(s.area)
	cutUntil := area.deafUntil
	if s.report != nil {
		cutUntil = area.muteUntil
	}
	for again := w.now >= cutUntil && !w.chance(w.weather.loss); again; again = w.chance(w.weather.duplication) {
		if w.mesh != nil {
			w.mesh.transmit(s)
			continue
		}
		if s.report != nil {
			w.toCoordinator(w.latency(), func(m coordinator.Machine) { m.Receive(s.area, s.report) })
			continue
		}
		for _, l := range area.leaders {
			if l.gateway != nil {
				w.after(w.latency(), &l.process, func() { l.gateway.Receive(s.instruction) })
			}
		}
	}
	s.kind = endSend
	w.step(s)
}

func (w *world) toCoordinator(delay time.Duration, event func(coordinator.Machine)) {
	w.after(delay, nil, func() {
		for _, l := range w.coordinator.leaders {
			if l.coordinator != nil {
				w.after(0, &l.process, func() { event(l.coordinator) })
			}
		}
	})
}

// anyReplica is a group's store as its clients see it.
func (w *world) anyReplica(g *group) store.Store {
	if len(g.read(store.Key(store.RestoredKey))) == 0 {
		return g.archived(replica{w, g, g.life, nil}) // The check has passed, and is not repeated.
	}
	return g.archived(store.Reconciled(replica{w, g, g.life, nil}))
}

func (w *world) ledger() ledger.Ledger { return ledger.Ledger{Store: w.anyReplica(w.coordinator)} }

func (w *world) gateway(g *group) participant.Area {
	return participant.Area{Name: g.area, Store: w.anyReplica(g), Inquire: w.inquirer(g), Poll: w.poller(g)}
}

func (w *world) inquirer(g *group) func(context.Context, *pb.Inquiry) (*pb.Decisions, error) {
	return func(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
		decisions, err := w.askCoordinator(ctx, g, inquiry)
		if w.liar != nil {
			decisions = w.liar.first(g, inquiry, decisions)
		}
		return decisions, err
	}
}

func (w *world) askCoordinator(ctx context.Context, g *group, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	if w.sleep(w.latency()); w.now < max(g.deafUntil, g.muteUntil) || g.cannotInquire || !w.mesh.reachesCoordinator(g) || w.chance(w.weather.loss) {
		return nil, errors.New("no reply")
	}
	g.inquiries++
	decisions, err := frontend.Frontend{Ledger: w.ledger()}.Inquire(ctx, g.area, inquiry)
	w.promises.told(g.area, decisions)
	if w.now < g.misledUntil {
		decisions = &pb.Decisions{}
	}
	w.sleep(w.latency())
	return decisions, err
}

// panicLog is a leader's log. A leader survives a panic, but a simulation must not, unless a story has planted it.
type panicLog struct{}

const plantedPanic = "a planted bug"

func (panicLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("panic")) && !bytes.Contains(line, []byte(plantedPanic)) {
		panic(string(line))
	}
	return len(line), nil
}
