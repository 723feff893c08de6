package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

// What is promised of calls, besides that a name has one content.
const (
	ownAnswer  = "a call gets the answer to its own task"
	statesKept = "an area keeps the states that a run still needs"
	solvedOnce = "a failover repeats no finished solve"
)

func TestSchedulesWithSideBranches(t *testing.T) {
	simulateAll(t, *schedules/5, simulate, func(s *schedule) {
		sideBranches(s)
		seldomRestore(s)
	})
}

func TestSchedulesWithACrowdOfSideBranches(t *testing.T) {
	simulateAll(t, *schedules/50, simulate, func(s *schedule) {
		sideBranches(s)
		crowd(s)
	})
}

// sideBranches changes to a method that opens and withdraws them, and adds workers for them.
func sideBranches(s *schedule) {
	s.method, s.isADMM = toy.Branching{
		Rounds: 1 + s.IntN(4), SideRounds: s.IntN(4), Sides: 1 + s.IntN(4), WithdrawEvery: pick(&s.scheduler, 0, 3, 7),
		Patience: pick(&s.scheduler, 0, 100*ms), WaitsForSides: s.chance(0.5),
	}.Method(), false
	s.kill(s.coordinator.leader())
	for range s.IntN(8) {
		s.hire(pick(&s.scheduler, s.areas...), s.upTo(pick(&s.scheduler, 10*ms, 50*ms, 700*ms)))
	}
	s.alsoOnStep = newCallChecks(s.world).watch
}

// callChecks holds each answer against its order, and each stored result against the earlier ones.
type callChecks struct {
	world   *world
	orders  map[string]*pb.Order
	results map[string][]*records.Result
	// givers has the gateway's leader that first named each state.
	givers map[uint64]*leader
	onDisk map[uint64]bool
}

func newCallChecks(w *world) *callChecks {
	return &callChecks{w, map[string]*pb.Order{}, map[string][]*records.Result{}, map[uint64]*leader{}, map[uint64]bool{}}
}

func (c *callChecks) watch(at step) {
	if order := at.instruction.GetOrder(); order != nil {
		c.orders[fmt.Sprint(at.area, at.instruction.Epoch, at.instruction.Sequence)] = order
	}
	if slices.ContainsFunc(c.world.groups(), amnesia) {
		return
	}
	if order := c.orders[fmt.Sprint(at.area, at.report.GetEpoch(), at.report.GetSequence())]; order != nil {
		c.replied(at, order)
	}
	for _, entry := range at.change.Put {
		result := &records.Result{}
		if at.kind == endWrite && strings.Contains(entry.Key, "/result/") && proto.Unmarshal(entry.Value, result) == nil {
			c.stored(at.leader.group, entry.Key, result)
		}
	}
}

func (c *callChecks) replied(at step, order *pb.Order) {
	answer := at.report.GetAnswer()
	if targetsMW, _ := toy.Terms(order.GetTask()); answer.GetStatus() == pb.Answer_STATUS_SOLVED && !slices.Equal(targetsMW, answer.ExportsMw) {
		c.world.promises.broken(ownAnswer, "%v, for %v", at, order)
	}
	if state := answer.GetState(); c.givers[state] == nil {
		c.givers[state] = at.leader
	}
	// A what-if's state may have been only in the memory of another leader.
	from := order.GetTask().GetFromState()
	mayBeLost := order.Brief.WhatIf && from != 0 && c.givers[from] != at.leader && !c.onDisk[from]
	lost := answer.GetStatus() == pb.Answer_STATUS_STATE_LOST && !mayBeLost || at.report.GetVote() == pb.Vote_VOTE_PLAN_LOST
	if undecided := c.world.coordinator.has(ledger.OpenKey(order.Brief.Run)); lost && undecided {
		c.world.promises.broken(statesKept, "%v", at)
	}
}

func (c *callChecks) stored(g *group, key string, result *records.Result) {
	if !g.has(key) {
		return
	}
	c.onDisk[result.Answer.State] = true
	name := fmt.Sprint(g.area, result.Job, result.Branch)
	for _, earlier := range c.results[name] {
		sameCall := earlier.Epoch == result.Epoch && earlier.Round == result.Round
		reusable := earlier.Epoch < result.Epoch && earlier.Answer.Status == pb.Answer_STATUS_SOLVED
		if earlier.Answer.State != result.Answer.State && (sameCall || reusable) {
			c.world.promises.broken(solvedOnce, "%s had %v, and now has %v", g.area, earlier, result)
		}
	}
	c.results[name] = append(c.results[name], result)
}

// newBranchingPools is newPools with a method that has side branches.
func newBranchingPools(t *testing.T, b toy.Branching, workers int, solveTime time.Duration) *story {
	s := newPools(t, 0, workers, solveTime)
	s.method, s.onStep = b.Method(), newCallChecks(s.world).watch
	s.limit(frontend.Limits{})
	return s
}

// jobsOf lists the jobs that a worker has begun in one branch.
func jobsOf(k *worker, branch int) []*pb.Job {
	return slices.DeleteFunc(slices.Clone(k.started), func(job *pb.Job) bool { return !strings.HasSuffix(job.Id, fmt.Sprint("/", branch)) })
}

func TestEachBranchKeepsToAWorkerOfItsOwn(t *testing.T) {
	s := newBranchingPools(t, toy.Branching{Rounds: 20, SideRounds: 20, Sides: 3, WaitsForSides: true}, 6, time.Second)
	s.wantWithin(25*time.Second, s.submit(dayAhead(time.Hour)))

	var shares []int
	for _, k := range s.workersOf(s.north) {
		for branch := range 4 {
			if jobs := len(jobsOf(k, branch)); jobs > 0 && jobs == len(k.started) {
				shares = append(shares, jobs)
			}
		}
	}
	if !slices.Equal(shares, []int{21, 21, 21, 21}) {
		t.Errorf("want four workers with one whole branch each, got %v", shares)
	}
}

func TestAMainBranchDoesNotNoticeSideBranches(t *testing.T) {
	for _, workers := range []int{1, 2, 3, 6} {
		t.Run(fmt.Sprint(workers, " workers"), func(t *testing.T) {
			var times [2][2]time.Duration
			for i, sides := range []int{0, 8} {
				s := newBranchingPools(t, toy.Branching{Rounds: 10, SideRounds: 100, Sides: sides}, workers, 900*ms)
				for _, k := range s.workersOf(s.west) {
					k.solveTime = 2500 * ms // The other areas' workers are lent meanwhile.
				}
				first := s.submit(dayAhead(time.Hour))
				s.runFor(9 * time.Second)
				times[i] = [2]time.Duration{took(s.await(s.submit(dayAhead(time.Minute)))), took(s.await(first))}
			}
			// The slack is mostly for the clocks of the two replicas that time a run.
			if slack := 600 * ms; times[1][0] > times[0][0]+slack || times[1][1] > times[0][1]+slack {
				t.Errorf("two runs took %v without side branches, and %v with them", times[0], times[1])
			}
		})
	}
}

func TestSideBranchesGoAheadOfWhatIfsButDoNotStarveThem(t *testing.T) {
	for _, workers := range []int{2, 4} {
		t.Run(fmt.Sprint(workers, " workers"), func(t *testing.T) {
			s := newBranchingPools(t, toy.Branching{Rounds: 1000, SideRounds: 1000, Sides: 5}, workers, 500*ms)
			publishing, evaluating := s.submit(dayAhead(90*time.Second)), s.submit(whatIf(90*time.Second))
			s.runFor(80 * time.Second)

			count := func(run *submission, branch int) (jobs int) {
				for _, k := range s.workersOf(s.north) {
					jobs += len(slices.DeleteFunc(jobsOf(k, branch), func(job *pb.Job) bool { return job.Run != run.run.Id }))
				}
				return jobs
			}
			side, main, last := count(publishing, 5), count(evaluating, 0), count(evaluating, 1)
			if side < 2*main || main < 5 || last > main/2 {
				t.Errorf("a publishing run's side branch had %d jobs, a what-if %d, and its side branch %d", side, main, last)
			}
		})
	}
}

func TestWhatIfsWithOnlySideBranchesLeftStillEnd(t *testing.T) {
	s := newBranchingPools(t, toy.Branching{Rounds: 2, SideRounds: 10, Sides: 2, WaitsForSides: true}, 1, 100*ms)
	s.wantEvaluated(s.submitWhatIfs(3 * seats)...)
}

func TestAWithdrawnCallStopsUsingItsWorker(t *testing.T) {
	// Each returns how long the withdrawal may take.
	for name, fault := range map[string]func(*story) time.Duration{
		"no fault":              func(*story) time.Duration { return 500 * ms },
		"the agenda is lost":    func(s *story) time.Duration { s.cutOff(s.north, 2*time.Second, 0); return 2500 * ms },
		"the gateway fails":     func(s *story) time.Duration { s.kill(s.north.leader()); return 3 * time.Second },
		"the coordinator fails": func(s *story) time.Duration { s.kill(s.coordinator.leader()); return 3 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBranchingPools(t, toy.Branching{Rounds: 1, SideRounds: 5, Sides: 1, WithdrawEvery: 2}, 3, time.Hour)
			submitted := s.submit(dayAhead(time.Minute))
			for _, k := range s.workersOf(s.west) {
				k.solveTime = 2 * time.Second // Its two answers end the side branch.
			}
			solvesIn := func(branch string) bool {
				return slices.ContainsFunc(s.workersOf(s.north), func(k *worker) bool { return strings.HasSuffix(k.solving, "/"+branch) })
			}
			if s.runFor(1500 * ms); !solvesIn("0") || !solvesIn("1") {
				t.Fatal("both branches should be under way")
			}
			s.until(func(at step) bool { return at.report.GetAnswer() != nil }, carryOn)
			s.runFor(fault(s))
			if !solvesIn("0") || solvesIn("1") {
				t.Errorf("the main branch is being solved: %v, and the side branch: %v", solvesIn("0"), solvesIn("1"))
			}
			s.wantRefused(submitted, pb.Run_REFUSAL_DEADLINE, 0)
		})
	}
}

func TestTheTaskThatReplacesALongCallStartsAtOnceOnAnIdleWorker(t *testing.T) {
	s := newBranchingPools(t, toy.Branching{Rounds: 1, Patience: 2500 * ms}, 2, 10*ms)
	for _, k := range s.workersOf(s.north) {
		k.solveTime, k.restartTime = 4*time.Second, 5*time.Second
	}
	submitted := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(2), carryOn)
	s.runFor(100 * ms)
	if a, b := s.workersOf(s.north)[0].started, s.workersOf(s.north)[1].started; len(a) != 1 || len(b) != 1 || a[0].Id == b[0].Id {
		t.Errorf("want one task at each worker, got %v and %v", a, b)
	}
	s.wantCommitted(submitted, 1)
}

func TestLongSolvesInSeveralBranchesOutliveBothLeaders(t *testing.T) {
	s := newBranchingPools(t, toy.Branching{Rounds: 2, SideRounds: 2, Sides: 2, WaitsForSides: true}, 4, 2500*ms)
	run := s.submit(dayAhead(15 * time.Minute))
	s.runFor(3 * time.Second)
	s.kill(s.coordinator.leader())
	s.runFor(3 * time.Second)
	s.kill(s.north.leader())

	s.wantSolves(s.north, int(s.wantCommitted(run, 1).Progress.Solves["north"]))
}

func TestAnEarlyAgreementOutlivesHundredsOfLaterPlans(t *testing.T) {
	s := newBranchingPools(t, toy.Branching{Rounds: 400, Sides: 1}, 3, 10*ms)
	run := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(200), func(*leader) { s.kill(s.north.leader()) })
	s.until(ordersPrepare, carryOn)

	if results := len(s.north.read(store.Under("scratch/" + run.run.Id + "/result/"))); results < 300 || results > 305 {
		t.Errorf("north holds %d results, of 200 in the main branch and 100 plans in the side branch", results)
	}
	s.wantCommitted(run, 1)
}

func TestAHostileCoordinatorCannotOpenUnlimitedCalls(t *testing.T) {
	s := newPools(t, 1, 1, time.Hour)
	submitted := s.submit(dayAhead(5 * time.Second))
	var honest *pb.Instruction
	s.until(func(at step) bool { honest = at.instruction; return at.area == "north" && ordersRound(1)(at) }, carryOn)
	s.runFor(time.Second)
	s.cutOff(s.north, 2*time.Second, 2*time.Second)
	s.runFor(100 * ms)

	north := s.north.leader().gateway
	forge := func(number uint32, change func(*pb.Order)) {
		forged := proto.CloneOf(honest)
		forged.Sequence += 1000 + uint64(number)
		change(forged.GetOrder())
		north.Receive(forged)
	}
	for number := range uint32(2000) {
		forge(number, func(order *pb.Order) { order.Branch = 1 + number })
		forge(number, func(order *pb.Order) { order.Brief.Run = fmt.Sprint(number) })
	}
	if stats := north.Stats(); stats.WaitingJobs != 15 || stats.Runs != 1000 {
		t.Errorf("north has %+v", stats)
	}
	s.kill(s.north.leader())
	s.wantRefused(submitted, pb.Run_REFUSAL_DEADLINE, 0)
}
