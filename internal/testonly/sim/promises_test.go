package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// The five promises of docs/guarantees.md, and those that the protocols add.
const (
	allOrNone     = "a version commits for all areas or none, and survives"
	consistent    = "every version is consistent and confirmed"
	wholeVersions = "readers see whole versions, never going backwards"
	inTime        = "a late run is refused"
	private       = "only tie values leave an area"

	oneOutcome  = "a key has one run, and a run one outcome"
	oneRound    = "a round has one content, and a replaced leader is not obeyed"
	oneRevision = "a run keeps the files that it started with, unless another version overtakes it"
	bounded     = "nothing is left over from a run"
)

// secret is in every area's file.
const secret = "SECRET"

// promises watches what clients are told and what crosses the border, and lists what is broken.
type promises struct {
	world      *world
	violations []string

	// newestSeen is the highest version that any client has been shown.
	newestSeen uint64
	flows      map[versionTie][]float64
	starts     map[uint64]*timestamppb.Timestamp
	runOfKey   map[string]string
	outcomes   map[string]*pb.Run
	// deadlines and sealed are in true time: when a run is due, and when it was first on the
	// coordinator's disk that all areas had prepared.
	deadlines, sealed map[string]time.Time
	tasks             map[roundName]*pb.Task
	// obeyed is the highest epoch that each area has answered.
	obeyed    map[string]uint64
	revisions map[areaRun]string
	confirmed map[string]bool
	// runOfSlot and slotRuns are what has reached the coordinator's disk: starts, and outcomes.
	runOfSlot map[time.Time]string
	slotRuns  []*pb.Run
	// founders are the areas that the world began with, and left are those that have agreed to leave it.
	founders, left map[string]bool
	// ballots has the key of each Prepare by its epoch and sequence, and absences counts the standing votes that were used.
	ballots  map[[2]uint64]*pb.PlanKey
	absences int
	gates    gates
	// details has each version as it read just before a restore.
	details map[uint64]*pb.GetDetailResponse
}

type (
	versionTie struct {
		version uint64
		tie     string
	}
	areaRun   struct{ area, run string }
	roundName struct {
		areaRun
		epoch         uint64
		branch, round uint32
	}
)

func newPromises(w *world) promises {
	return promises{
		world: w, flows: map[versionTie][]float64{}, runOfKey: map[string]string{}, outcomes: map[string]*pb.Run{},
		deadlines: map[string]time.Time{}, sealed: map[string]time.Time{}, tasks: map[roundName]*pb.Task{},
		runOfSlot: map[time.Time]string{}, ballots: map[[2]uint64]*pb.PlanKey{}, gates: newGates(), starts: map[uint64]*timestamppb.Timestamp{},
		obeyed: map[string]uint64{}, revisions: map[areaRun]string{}, confirmed: map[string]bool{}, founders: map[string]bool{}, left: map[string]bool{},
	}
}

func (p *promises) broken(promise, format string, args ...any) {
	violation := fmt.Sprintf("BROKEN (%s): %s", promise, fmt.Sprintf(format, args...))
	p.world.logf("%s", violation)
	p.violations = append(p.violations, violation)
}

// amnesia reports whether a group was restored from a backup. That is more than a minority lost,
// so it may forget; it may still never contradict a version or take the number backwards.
func amnesia(g *group) bool { return g.life > 0 }

func (p *promises) stored(g *group, change store.Change) {
	if slices.ContainsFunc(p.world.areas, func(area *group) bool { return area.givesVotes }) {
		p.watchVotes(g, change)
	}
	for _, entry := range change.Put {
		if p.opened(entry); g.area == "" {
			p.watchGates(entry)
		}
		p.revised(g, entry)
		if run, found := strings.CutSuffix(entry.Key, "/proposal"); found && g.area == "" {
			if run = strings.TrimPrefix(run, "work/"); p.sealed[run].IsZero() {
				p.sealed[run] = dawn.Add(p.world.now)
			}
		}
	}
}

func (p *promises) crossed(s step) {
	p.voted(s)
	if report := s.report; report != nil && report.GetReceipt() == nil {
		if wire, _ := proto.Marshal(report); bytes.Contains(wire, []byte(secret)) {
			p.broken(private, "%v", s)
		}
		if report.GetRecollection() == nil && s.leader.current() && !amnesia(s.leader.group) {
			if report.Epoch < p.obeyed[s.area] {
				p.broken(oneRound, "%s answered epoch %d after epoch %d", s.area, report.Epoch, p.obeyed[s.area])
			}
			p.obeyed[s.area] = report.Epoch
		}
	}
	p.told(s.area, s.instruction.GetDecisions())
	order := s.instruction.GetOrder()
	for _, tie := range order.GetBrief().GetTies() {
		p.shown(s.area, tie.Name)
	}
	for _, flow := range order.GetPrepare().GetFlows() {
		p.shown(s.area, flow.Tie)
	}
	if task := order.GetTask(); task != nil {
		name := roundName{areaRun{s.area, order.Brief.Run}, s.instruction.Epoch, order.Branch, order.Round}
		if earlier := p.tasks[name]; earlier != nil && !proto.Equal(earlier, task) {
			p.broken(oneRound, "%v was %v and is now %v", name, earlier, task)
		}
		p.tasks[name] = task
	}
}

func (p *promises) told(area string, decisions *pb.Decisions) {
	for _, version := range decisions.GetVersions() {
		for _, flow := range version.Flows {
			p.shown(area, flow.Tie)
		}
	}
}

func (p *promises) shown(area, tie string) {
	if !strings.Contains(tie, area) {
		p.broken(private, "%s was shown tie %s", area, tie)
	}
}

func (p *promises) solved(inputs *pb.GetInputsResponse, job *pb.Job, result *pb.FinishJobRequest) {
	for _, beside := range [][]byte{result.EvePlanJson, result.PreparedPlanJson} {
		if len(beside) > 0 {
			p.confirmed[inputs.Area+string(beside)] = true
		}
	}
	if p.confirmed[inputs.Area+string(result.PlanJson)] = true; inputs.Brief.Run == "standing" {
		if result.PlanJson == nil {
			g := p.world.area(inputs.Area)
			g.failedOn = string(inputs.AreaJson)
		}
		return
	}
	name := areaRun{inputs.Area, inputs.Brief.Run}
	if !inputs.Brief.WhatIf {
		name.run += fmt.Sprint(" on version ", inputs.Brief.BaseVersion)
	}
	if earlier, found := p.revisions[name]; found && earlier != string(inputs.AreaJson) && !amnesia(p.world.area(inputs.Area)) {
		p.broken(oneRevision, "%v had %s and now has %s", name, earlier, inputs.AreaJson)
	}
	p.revisions[name] = string(inputs.AreaJson)
}

// reported notes a run as its own client sees it, whose replica's clock has the given skew.
func (p *promises) reported(run *pb.Run, skew time.Duration) {
	if earlier := p.runOfKey[run.Request.Key]; earlier != "" && earlier != run.Id && !amnesia(p.world.coordinator) {
		p.broken(oneOutcome, "one key started both %s and %s", earlier, run.Id)
	}
	p.stamped(run)
	p.runOfKey[run.Request.Key], p.deadlines[run.Id] = run.Id, run.Deadline.AsTime().Add(-skew)
	if run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
		p.decided(run)
	}
}

func (p *promises) decided(run *pb.Run) {
	p.world.logf("a client hears %v", run)
	if earlier := p.outcomes[run.Id]; earlier == nil {
		p.outcomes[run.Id] = run
	} else if !proto.Equal(earlier, run) && !amnesia(p.world.coordinator) {
		p.broken(oneOutcome, "%v, and then %v", earlier, run)
	}
	p.newestSeen = max(p.newestSeen, run.LatestVersion)
	p.stamped(run)
	if run.Outcome == pb.Run_OUTCOME_REFUSED {
		return
	}
	if sealed := p.sealed[run.Id]; sealed.IsZero() || !sealed.Before(p.deadlines[run.Id]) {
		p.broken(inTime, "%s was due at %v, and all areas had prepared at %v", run.Id, p.deadlines[run.Id], sealed)
	}
	if run.Outcome == pb.Run_OUTCOME_COMMITTED {
		p.read("", 0, &pb.Schedule{Version: run.Version, Flows: run.Flows})
	}
}

// read notes a schedule from a read that began when version `atLeast` had been seen.
func (p *promises) read(area string, atLeast uint64, schedule *pb.Schedule) {
	if schedule.Version < atLeast {
		p.broken(wholeVersions, "%q gave version %d after version %d had been seen", area, schedule.Version, atLeast)
	}
	p.newestSeen = max(p.newestSeen, schedule.Version)
	p.starts[schedule.Version] = cmp.Or(schedule.Start, p.starts[schedule.Version])
	for _, flow := range schedule.Flows {
		name := versionTie{schedule.Version, flow.Tie}
		if earlier := p.flows[name]; earlier != nil && !slices.Equal(earlier, flow.Mw) {
			p.broken(wholeVersions, "%v was %v, but %q gives %v", name, earlier, area, flow.Mw)
		}
		p.flows[name] = flow.Mw
	}
}

// audit reads every version and plan back from a world in which all runs have ended.
func (p *promises) audit(submissions []*submission) {
	w := p.world
	for _, g := range w.groups() {
		if _, err := w.read(g); err != nil {
			p.broken("liveness", "%q does not know the latest version: %v", g.area, err)
		}
	}
	p.auditFiles()
	p.auditDetails()
	members := maps.Clone(p.founders)
	for version := uint64(1); version <= p.newestSeen; version++ {
		p.auditVersion(version, members)
	}
	for _, s := range submissions {
		switch run := s.run; {
		case s.err != nil:
		case run.GetOutcome() == pb.Run_OUTCOME_COMMITTED:
			p.auditPast(run)
		case run.GetOutcome() == pb.Run_OUTCOME_EVALUATED:
			for _, g := range w.areas {
				if (!p.founders[g.area] || p.left[g.area]) && !tiedIn(g.area, run.Flows) { // It had yet to join, or had left.
					continue
				}
				if slices.Contains(run.Absent, g.area) { // It never hears of the run.
					continue
				}
				of := &pb.GetPlanRequest_WhatIfRun{WhatIfRun: run.Id}
				p.auditPlan(g, &pb.GetPlanRequest{Of: of}, run.Flows, run.Unscheduled, amnesia(g) || amnesia(w.coordinator))
			}
		}
	}
}

func (p *promises) auditVersion(version uint64, members map[string]bool) {
	w := p.world
	whole, err := w.schedule(w.coordinator, version)
	void := errors.Is(err, publish.ErrNotFound) && amnesia(w.coordinator)
	for _, g := range w.groups() {
		schedule, err := w.schedule(g, version)
		if void != (err != nil) {
			p.broken(allOrNone, "version %d at %q: %v", version, g.area, err)
		}
		if err != nil || whole == nil {
			continue
		}
		p.read(g.area, version, schedule)
		if g == w.coordinator {
			continue
		}
		if !tiedIn(g.area, whole.Flows) { // It had yet to join, or had left.
			if !schedule.Absent || members[g.area] && !p.left[g.area] {
				p.broken(allOrNone, "version %d leaves %s out, which has %v", version, g.area, schedule)
			}
			continue
		}
		members[g.area] = true
		plan := p.auditPlan(g, ofVersion(version), whole.Flows, whole.Unscheduled, amnesia(g))
		if plan == nil {
			continue
		}
		if len(schedule.Flows) != len(plan.FlowsMW) {
			p.broken(wholeVersions, "version %d at %s has %v", version, g.area, schedule.Flows)
		}
		if !slices.Equal(schedule.Held, whole.Held) || !slices.Equal(schedule.AbsentAreas, whole.AbsentAreas) {
			p.broken(wholeVersions, "version %d holds %q, but %q at %s", version, whole.Held, schedule.Held, g.area)
		}
		if slices.Contains(whole.Held, g.area) {
			p.auditHeld(g, version, plan)
		}
		if frozen := slices.Concat(whole.Held, whole.AbsentAreas); slices.Contains(frozen, g.area) {
			p.auditPermissionToHold(version, frozen)
			continue
		}
		run := p.outcomes[plan.Run]
		if run.GetOutcome() == pb.Run_OUTCOME_REFUSED || run.GetVersion() != version && !amnesia(w.coordinator) {
			p.broken(inTime, "version %d has the plan of %v", version, run)
		}
	}
}

func tiedIn(area string, flows []*pb.Flow) bool {
	return slices.ContainsFunc(flows, func(flow *pb.Flow) bool { return strings.Contains(flow.Tie, area) })
}

func (p *promises) auditPlan(g *group, request *pb.GetPlanRequest, agreed []*pb.Flow, unscheduled []uint32, mayBeLost bool) *toy.Plan {
	var plan toy.Plan
	response, err := gateway.ReadPlan(ctx, p.world.gateway(g), g.area, request)
	if err != nil {
		if !mayBeLost {
			p.broken(allOrNone, "%s has no plan for %v: %v", g.area, request, err)
		}
		return nil
	}
	if !p.wasConfirmed(g.area, response.Json) || json.Unmarshal(response.Json, &plan) != nil {
		p.broken(consistent, "no worker of %s confirmed %s", g.area, response.Json)
	}
	near := func(a, b float64) bool { return math.Abs(a-b) <= 0.25 }
	for _, flow := range agreed {
		if strings.Contains(flow.Tie, g.area) && !slices.EqualFunc(scheduled(plan.FlowsMW[flow.Tie], unscheduled), scheduled(flow.Mw, unscheduled), near) {
			p.broken(consistent, "%v: %s plans %v, not %v", request, g.area, plan.FlowsMW, flow)
		}
	}
	return &plan
}

func (p *promises) auditPast(run *pb.Run) {
	from := run.Request.FromPeriod
	past := cmp.Or(run.Request.BackToVersion, run.Version-1)
	shift := periodsAfter(p.starts[past], run)
	for _, flow := range run.Flows {
		before := p.flows[versionTie{past, flow.Tie}]
		if from > 0 && (before == nil || !slices.Equal(scheduled(before[min(shift, len(before)):min(shift+int(from), len(before))], run.Unscheduled), scheduled(flow.Mw[:from], run.Unscheduled))) {
			p.broken(consistent, "version %d changed the past from %v to %v", run.Version, before, flow)
		}
	}
	p.auditLapse(run, past, shift)
}

// leftOver returns a key that should have gone with its run, or "".
func (w *world) leftOver() string {
	for _, g := range w.groups() {
		for _, prefix := range []string{"open/", "work/", "joined/", "scratch/", "prepared/", store.RestoredKey} {
			if from, to := g.find(store.Under(prefix)); from < to {
				return g.area + " " + g.entries[from].Key
			}
		}
	}
	return ""
}
