package sim

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

const (
	confirmedFlows = "an absent area has a confirmed plan for exactly the committed flows on its disks"
	votesEnd       = "no standing vote counts once it has expired, or its revocation has been recorded"
	withinLimits   = "frozen flows fit their ties"
	ownFlows       = "an area is right about its own flows in force"
)

// absentAfter is the promised time, and a little for the ticks.
const absentAfter = 15*time.Second + 600*ms

// voter is what the checks remember of an area's standing votes.
type voter struct {
	// votedAt is when it first sent one for each proposal's digest, and inPerson the last version in which it took part.
	votedAt  map[uint64]time.Duration
	inPerson *pb.Version
	// A dispatcher has been told that those which it sent before calledAt are revoked.
	calledAt time.Duration
	// failedOn is the last file for which its worker found no plan. revoking has that for each of its own revocations, and
	// revokedFor for the last that the coordinator has recorded.
	failedOn, revokedFor string
	revoking             map[uint64]string
}

func decode[T any, M interface {
	*T
	proto.Message
}](value []byte) M {
	message := M(new(T))
	if err := proto.Unmarshal(value, message); err != nil {
		panic(err)
	}
	return message
}

// watchVotes checks each version at the instant when it reaches the coordinator's disk.
func (p *promises) watchVotes(g *group, change store.Change) {
	var version *pb.Version
	var basis *records.Basis
	for _, entry := range change.Put {
		switch kind, name, _ := strings.Cut(entry.Key, "/"); {
		case g.area != "" && kind == "revoked":
			g.revoking[decode[records.Counter](entry.Value).Value] = g.failedOn
		case g.area != "":
		case kind == "votes-revoked" && name != "":
			if area := p.world.area(name); strings.Contains(string(change.Put[2].Value), "the gateway of") {
				area.revokedFor = area.revoking[decode[records.Counter](entry.Value).Value]
			}
		case kind == "version":
			version = decode[pb.Version](entry.Value)
		case kind == "basis":
			basis = decode[records.Basis](entry.Value)
		}
	}
	if version == nil || basis == nil || g.has(store.RestoredKey) {
		return
	}
	for _, area := range p.world.areas {
		if slices.Contains(version.Key.GetAbsent(), area.area) {
			p.checkAbsence(area, version, basis.Grid)
		} else {
			area.inPerson = version
		}
	}
}

func (p *promises) checkAbsence(g *group, version *pb.Version, grid *pb.Grid) {
	p.absences++
	votedAt, voted := g.votedAt[g.inPerson.GetKey().GetDigest()]
	if !voted || votedAt < g.calledAt || version.Number > g.inPerson.Number+96 {
		p.broken(votesEnd, "version %d goes without %s, which last voted in %v at %v, and called at %v", version.Number, g.area, g.inPerson.GetKey(), votedAt, g.calledAt)
	}
	ties := publish.TiesOf(g.area, grid)
	flows := publish.FlowsOn(ties, version.Flows)
	for k, tie := range ties {
		for t := version.Origin.FromPeriod; t < grid.Periods; t++ {
			if mw := flows[k].Mw[t]; mw > tie.LimitMw[t]+0.01 || -mw > tie.ReverseLimitMw[t]+0.01 {
				p.broken(withinLimits, "version %d has %v on %v", version.Number, flows[k], tie)
			}
		}
	}
	plans := slices.DeleteFunc(p.standingPlans(g), func(plan toy.Plan) bool {
		return plan.StartUnixMS != version.Key.StartUnixMs || slices.ContainsFunc(flows, func(flow *pb.Flow) bool {
			return !slices.EqualFunc(plan.FlowsMW[flow.Tie], flow.Mw, func(a, b float64) bool { return math.Abs(a-b) <= 0.25 })
		})
	})
	current := func(plan toy.Plan) bool {
		return !g.files.older([]string{"area" + plan.Data}, []string{"area" + g.revokedFor})
	}
	switch {
	case amnesia(g):
	case len(plans) == 0:
		p.broken(confirmedFlows, "version %d has %v, and %s only %v", version.Number, flows, g.area, p.standingPlans(g))
	case !slices.ContainsFunc(plans, current):
		p.broken(votesEnd, "version %d counts on %v, although %s has revoked its votes for %s", version.Number, plans, g.area, g.revokedFor)
	}
}

// standingPlans returns the confirmed ones on an area's disk.
func (p *promises) standingPlans(g *group) (plans []toy.Plan) {
	for _, entry := range g.entries {
		if entry.Key != "standing/plan" && !strings.Contains(entry.Key, "/offer/") {
			continue
		}
		standing := decode[records.StandingPlan](entry.Value)
		for _, packed := range [][]byte{standing.PlanGzip, standing.RolledPlanGzip, standing.EvePlanGzip} {
			var plan toy.Plan
			if text := gunzip(packed); p.confirmed[g.area+text] && json.Unmarshal([]byte(text), &plan) == nil {
				plans = append(plans, plan)
			}
		}
	}
	return plans
}

// voted notes a standing vote as it is sent.
func (p *promises) voted(s step) {
	g := p.world.area(s.area)
	if key := s.instruction.GetOrder().GetPrepare().GetKey(); key != nil && g.givesVotes {
		p.ballots[[2]uint64{s.instruction.Epoch, s.instruction.Sequence}] = key
	}
	if vote := s.report.GetVote(); vote == pb.Vote_VOTE_STANDING || vote == pb.Vote_VOTE_STANDING_WITH_TAIL {
		key := p.ballots[[2]uint64{s.report.Epoch, s.report.Sequence}]
		if !g.givesVotes {
			p.broken(private, "%s has not opted in, but %v", s.area, s)
		} else if _, again := g.votedAt[key.GetDigest()]; !again {
			g.votedAt[key.GetDigest()] = p.world.now
		}
	}
}

// readInForce compares an area's flows in force with those of the newest version that anybody had seen before.
func (w *world) readInForce(g *group) error {
	newest := w.promises.newestSeen
	inForce, _, err := absence.InForce(ctx, w.gateway(g))
	if err != nil || inForce.Version >= newest {
		return err
	}
	seen, err := w.ledger().Schedule(ctx, newest)
	if err != nil {
		return nil
	}
	shift := int(seen.Start.AsTime().Sub(inForce.Start.AsTime()).Minutes() / seen.PeriodMinutes)
	for _, flow := range seen.Flows {
		i := slices.IndexFunc(inForce.Flows, func(own *pb.Flow) bool { return own.Tie == flow.Tie })
		if !strings.Contains(flow.Tie, g.area) {
			continue
		}
		if own := slices.Concat(inForce.Flows[i].Mw, inForce.Flows[i].TailMw); shift+len(flow.Mw) > len(own) || !slices.Equal(own[shift:][:len(flow.Mw)], flow.Mw) {
			w.promises.broken(ownFlows, "%s follows %v, but version %d has %v", g.area, inForce, newest, seen)
		}
	}
	return nil
}

// optIn has some areas load files that give standing votes.
func (w *world) optIn(groups ...*group) {
	for _, g := range groups {
		g.givesVotes, g.voter = true, voter{votedAt: map[uint64]time.Duration{}, revoking: map[uint64]string{}}
		w.do(func() { _ = w.loadArea(g) })
	}
}

// trip loads a file with which the area can meet any flows but frozen ones.
func (w *world) trip(g *group) error { return w.loadAreaWith(g, `, "`+toy.Tripped+`": true`) }

// telephone has a dispatcher revoke an area's vote.
func (w *world) telephone(g *group) error {
	calledAt := w.now
	err := w.ledger().RevokeFor(ctx, g.area)
	if err == nil {
		g.calledAt = max(g.calledAt, calledAt)
	}
	return err
}

// evening begins a horizon that the next roll moves by two of its three periods. Each later one moves it by three.
var evening = dawn.Add(22 * time.Hour)

func from(start time.Time, request *pb.SubmitRunRequest) *pb.SubmitRunRequest {
	request.Start = timestamppb.New(start)
	return request
}

// simulateAbsences has several storms. Before each, some areas have been cut off for about as long as makes them absent.
func simulateAbsences(seed uint64, twist func(*schedule), trace func(string, ...any)) *schedule {
	s := newSchedule(2*seed+1, trace) // It has three areas.
	defer s.close()
	s.optIn(slices.DeleteFunc(slices.Clone(s.areas), func(*group) bool { return s.chance(0.1) })...)
	first, timed := dayAhead(time.Minute), s.chance(0.6)
	if timed {
		first = from(evening, first)
	}
	s.await(s.track(first))
	const storms = 4
	twisted := s.IntN(storms)
	for n := range storms {
		for range pick(&s.scheduler, 0, 1, 1, 1, 2) {
			s.leave(pick(&s.scheduler, s.areas...))
		}
		s.sometime(absentAfter, s.changeAnArea)
		s.runFor(absentAfter - s.upTo(storm/2))
		s.planAbsences(timed)
		if n == twisted {
			s.planFaults(twist)
		} else {
			s.planFaults(func(*schedule) {})
		}
		s.runFor(storm + s.longer)
		s.weather, s.onStep = weather{}, nil
		s.runFor(s.upTo(2 * storm))
	}
	for _, g := range s.areas {
		s.cutOff(g, 0, 0)
	}
	s.runFor(max(s.aftermath-s.now, 0) + storm)
	s.finish()
	return s
}

func (s *schedule) track(request *pb.SubmitRunRequest) *submission {
	s.submissions = append(s.submissions, s.submit(request))
	return s.submissions[len(s.submissions)-1]
}

// leave cuts an area off until about the next storm, unless no other is left.
func (s *schedule) leave(g *group) {
	lasts := absentAfter + s.upTo(pick(&s.scheduler, storm, 2*storm, 2*storm, 20*storm))
	if slices.ContainsFunc(s.areas, func(other *group) bool { return other != g && other.muteUntil < s.now }) {
		s.cutOff(g, pick(&s.scheduler, lasts, lasts, 0), lasts)
	}
}

func (s *schedule) changeAnArea() {
	g := pick(&s.scheduler, s.areas...)
	if _ = pick(&s.scheduler, s.loadArea, s.loadArea, s.trip, s.telephone)(g); s.chance(0.5) {
		_, _, _ = s.adoptAt(g, &pb.AdoptPlanRequest{FromPeriod: pick(&s.scheduler, nil, nil, proto.Uint32(2))})
	}
}

func (s *schedule) planAbsences(timed bool) {
	afterVoting := pick(&s.scheduler, 0, 0, 0.1)
	s.alsoOnStep = func(at step) {
		if at.kind == endSend && at.report.GetVote() != 0 && s.chance(afterVoting) {
			s.leave(at.leader.group)
		}
		if absent := at.instruction.GetOrder().GetPrepare().GetKey().GetAbsent(); len(absent) > 0 && s.chance(0.03) {
			s.sometime(30*ms, func() { _ = s.telephone(s.area(absent[0])) })
		}
		if absent := decidedWithout(at); len(absent) > 0 && s.chance(0.25) { // A revocation overtakes the deciding write.
			s.stall = 200 * ms
			s.sometime(30*ms, func() { _ = s.telephone(s.area(absent[0])) })
		}
	}
	for range 2 + s.IntN(4) {
		s.sometime(storm, func() {
			request := pick(&s.scheduler, dayAhead, dayAhead, intraday, whatIf)(pick(&s.scheduler, time.Second, 5*time.Second, 20*time.Second))
			if latest, err := s.ledger().Schedule(ctx, 0); err == nil && timed && request.FromPeriod == 0 && s.chance(0.25) {
				start := latest.Start.AsTime()
				request = from(pick(&s.scheduler, start.Add(time.Hour), start.Add(3*time.Hour).Truncate(3*time.Hour), start.Add(3*time.Hour).Truncate(3*time.Hour)), request)
			}
			request.AllowHold = s.chance(0.9)
			s.track(request)
		})
	}
	for range 6 {
		s.sometime(2*storm, func() { _, _ = s.read(pick(&s.scheduler, s.groups()...)) })
		s.sometime(2*storm, func() { _ = s.readInForce(pick(&s.scheduler, s.areas...)) })
	}
	for range s.IntN(3) {
		s.sometime(storm, s.changeAnArea)
	}
	if s.chance(0.15) {
		outage := []*pb.TieOutage{{Tie: "north-south", FromPeriod: 2}}
		if timed {
			outage = []*pb.TieOutage{{Tie: "north-south", From: timestamppb.New(evening.Add(time.Duration(2+s.IntN(4)) * time.Hour))}}
		}
		s.sometime(storm, func() { _ = s.frontend(&process{}).ChangeTieOutages(ctx, &pb.ChangeTieOutagesRequest{Add: outage}) })
	}
}

// decidedWithout returns the absent areas of the version that a step is about to write, if any.
func decidedWithout(at step) []string {
	for _, entry := range at.change.Put {
		if at.kind == startWrite && at.leader.group.area == "" && strings.HasPrefix(entry.Key, "version/") {
			return decode[pb.Version](entry.Value).Key.GetAbsent()
		}
	}
	return nil
}

func TestSchedulesWithAbsences(t *testing.T) {
	simulateAll(t, *schedules/25, simulateAbsences, func(s *schedule) {
		pick(&s.scheduler, func(*schedule) {}, func(*schedule) {}, lyingReplica, solversDown)(s)
	})
}

// The coordinator is lost in the middle of a storm, perhaps with an area, and their backups are from before it.
func TestSchedulesWithAbsencesAndRestores(t *testing.T) {
	simulateAll(t, *schedules/25, simulateAbsences, func(s *schedule) {
		lost := pick(&s.scheduler, s.areas...)
		coordinator, area := s.backUp(s.coordinator), s.backUp(lost)
		if s.chance(0.3) { // Only the area that will be lost hears of the next versions.
			for _, g := range s.areas {
				lasts := map[bool]time.Duration{false: absentAfter + 4*storm}[g == lost]
				s.cutOff(g, lasts, lasts)
			}
			s.runFor(absentAfter)
			for range s.IntN(4) {
				s.await(s.track(mayHold(dayAhead(storm))))
			}
		}
		s.after(storm/2+s.upTo(storm), nil, pick(&s.scheduler, coordinator, area, func() { coordinator(); area() }, func() { coordinator(); area() }))
	})
}
