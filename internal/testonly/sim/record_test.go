package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
)

// North's operator keeps its own book of what its unit does in each minute: what was published, unless it has adopted
// something else. Every version must continue that book, whatever the operator has merely loaded or read.

// An adoption is one that the gateway has acknowledged, with the output of the file that was loaded then.
type adoption struct {
	*pb.AdoptPlanResponse
	at     time.Duration
	output int
	// served has the outputs by minute that the operator was given just afterwards, or is nil if a version came first.
	served map[int]int
}

type operator struct {
	*story
	output    int
	adoptions []adoption
}

func minuteOf(unixMS int64) int { return int(time.UnixMilli(unixMS).Sub(dawn) / time.Minute) }

// byMinute has a plan's outputs as the area has followed it.
func byMinute(planJSON []byte) map[int]int {
	var plan unitPlan
	_ = json.Unmarshal(planJSON, &plan)
	copy(plan.Output, plan.Followed.Output)
	outputs := map[int]int{}
	for period, mw := range plan.Output {
		outputs[minuteOf(plan.StartUnixMS)+period] = mw
	}
	return outputs
}

func (o *operator) load() {
	o.output++
	o.must(func() error { return o.loadAreaWith(o.north, fmt.Sprint(`, "Output": `, o.output)) })
}

func (o *operator) tryToAdopt() {
	o.do(func() {
		began := o.now
		response, served, err := o.adoptAt(o.north, &pb.AdoptPlanRequest{})
		if err != nil || !response.Changed {
			return
		}
		done := adoption{AdoptPlanResponse: response, at: began, output: o.output}
		if served.GetVersion() == response.Version {
			done.served = byMinute(served.Json)
			maps.Copy(done.served, byMinute(served.RolledJson))
		}
		o.adoptions = append(o.adoptions, done)
	})
}

// run keeps the periods that have begun. Its horizon is the latest version's, the next roll's, or one that has the present.
func (o *operator) run() *submission {
	now := dawn.Add(o.now).Truncate(time.Minute)
	request := &pb.SubmitRunRequest{Deadline: durationpb.New(25 * time.Second), AllowHold: o.chance(0.8)}
	if latest, err := o.latest(o.coordinator); err == nil {
		start := latest.Start.AsTime()
		request = from(pick(&o.scheduler, start, start, start.Add(3*time.Minute), now, now.Add(-time.Minute)), request)
	}
	return o.submit(request)
}

func (o *operator) act() {
	pick(&o.scheduler,
		o.load, o.load, o.tryToAdopt, o.tryToAdopt,
		func() { o.load(); o.tryToAdopt() },
		func() { o.await(o.run()) },
		func() { o.await(o.run()) },
		func() { o.run(); o.runFor(o.upTo(200 * ms)); o.tryToAdopt() },
		func() { o.do(func() { _ = o.readInForce(o.north) }) },
		func() { o.lose(o.north) },
		func() { o.bringBack(o.north) },
		func() { o.runFor(o.upTo(3 * time.Minute)) },
		func() { o.failOver(pick(&o.scheduler, o.north, o.north, o.coordinator)) },
		o.restore,
	)()
	o.runFor(o.upTo(10 * time.Second))
}

func (o *operator) failOver(g *group) {
	if l := g.leader(); l != nil {
		o.kill(l)
	}
}

// restore loses nothing, since the backup is taken just before.
func (o *operator) restore() {
	if o.chance(0.7) {
		return
	}
	o.bringBack(o.north)
	for _, submitted := range o.submissions {
		o.await(submitted)
	}
	o.runFor(5 * time.Second)
	o.backUp(pick(&o.scheduler, o.north, o.coordinator))()
	o.awaitOperators()
	o.runFor(5 * time.Second)
}

// enter writes an adoption into the book. It may change only what had not begun, and must be for the newest file.
func (o *operator) enter(book map[int]int, done adoption) {
	first := minuteOf(done.From.AsTime().UnixMilli())
	if time.Duration(first)*time.Minute < done.at-500*ms { // A gateway hears the coordinator's time a message late.
		o.t.Errorf("%v, at %v, begins in the past", done.AdoptPlanResponse, done.at)
	}
	for minute := range minuteOf(done.Until.AsTime().UnixMilli()) {
		if served, ok := done.served[minute]; minute >= first {
			book[minute] = done.output
		} else if _, written := book[minute]; !written && ok { // The tail is adopted whole.
			book[minute] = served
		}
	}
	for minute, served := range done.served {
		if served != book[minute] {
			o.t.Errorf("after %v, the operator was served %v, and its book has %v", done.AdoptPlanResponse, done.served, book)
			return
		}
	}
}

// compare goes through the versions and the adoptions in order, and counts the kept periods in which those mattered.
func (o *operator) compare() (departures int) {
	book, latest := map[int]int{}, o.promises.newestSeen
	for number := uint64(1); number <= latest; number++ {
		var version *pb.Version
		o.must(func() error { base, err := o.ledger().Base(ctx, number); version = base.Version; return err })
		if version.GetKey() != nil && version.Number == number && version.Repeats == 0 {
			departures += o.compareVersion(book, version)
		}
		for _, done := range o.adoptions {
			if done.Version == number {
				o.enter(book, done)
			}
		}
	}
	return departures
}

func (o *operator) compareVersion(book map[int]int, version *pb.Version) (departures int) {
	planJSON, first := o.readPlan(ofVersion(version.Number)).Json, minuteOf(version.Key.StartUnixMs)
	plan, opens := byMinute(planJSON), first+int(version.Origin.GetFromPeriod())
	onVote := slices.Contains(slices.Concat(version.Key.Absent, version.Key.Held), "north")
	for minute := first; minute < first+len(plan); minute++ {
		want, written := book[minute]
		switch {
		case !written && onVote: // It publishes the vote's tail.
			book[minute] = plan[minute]
		case minute < opens, minute == opens && slices.Contains(version.Key.Absent, "north"):
			if want = cmp.Or(map[bool]int{false: unscheduled}[written], want); plan[minute] != want {
				o.t.Errorf("version %d has %v from minute %d on, and the book has %v", version.Number, plan, opens, book)
				return 0
			}
		case !slices.Contains(version.Key.Absent, "north"):
			book[minute] = plan[minute]
		}
	}
	if !slices.Contains(version.Key.Absent, "north") { // It takes the place of any adopted tail.
		maps.DeleteFunc(book, func(minute, _ int) bool { return minute >= first+len(plan) })
	}
	return len(o.planOf(version.Number).Followed.Output)
}

func TestEachVersionContinuesExactlyWhatWasAdopted(t *testing.T) {
	var adoptions, departures int
	for seed := range uint64(max(*schedules/100, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o := &operator{story: byTheClock(newSeededStory(t, seed, 1))}
			for range 30 {
				o.act()
			}
			o.bringBack(o.north)
			o.await(o.submit(from(dawn.Add(o.now).Truncate(time.Minute), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)})))
			o.runFor(time.Minute)
			o.latest(o.coordinator)
			adoptions, departures = adoptions+len(o.adoptions), departures+o.compare()
		})
	}
	if t.Logf("%d adoptions, and %d kept periods that were followed otherwise than published", adoptions, departures); adoptions == 0 || departures == 0 {
		t.Error("the schedules have tried nothing")
	}
}
