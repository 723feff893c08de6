package machine

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// beatsUntilStuck gives the process so much processor time in each beat.
func beatsUntilStuck(w *watchdog, used time.Duration, between func()) (beats int, stuck *Stuck) {
	for ; stuck == nil && beats < 1000; beats++ {
		between()
		stuck = w.beat(used, 1)
	}
	return beats, stuck
}

func TestWorkIsStuckOnlyOnceItHasHadItsTime(t *testing.T) {
	for name, c := range map[string]struct{ used, want time.Duration }{
		"it spins":                   {watchdogBeat, 15 * time.Second},
		"other threads are busy too": {30 * watchdogBeat, 15 * time.Second},
		"it has half of a processor": {watchdogBeat / 2, 30 * time.Second},
		"it waits":                   {0, time.Minute},
	} {
		var w watchdog
		w.begin("", 0)
		w.begin("run 7", 0)
		if beats, stuck := beatsUntilStuck(&w, c.used, func() {}); time.Duration(beats)*watchdogBeat != c.want || stuck.Subject != "run 7" {
			t.Errorf("%s: after %d beats: %v", name, beats, stuck)
		}
	}
}

func TestALongEventThatMakesProgressIsNotStuck(t *testing.T) {
	var w watchdog
	w.begin("", 0)
	if _, stuck := beatsUntilStuck(&w, watchdogBeat, func() { w.begin("one of many runs", 0)() }); stuck != nil {
		t.Fatal(stuck)
	}
	if _, stuck := beatsUntilStuck(&w, watchdogBeat, func() {}); stuck == nil || stuck.Subject != "" {
		t.Errorf("without progress: %v", stuck)
	}
}

func TestAnEffectIsStuckAlthoughEventsGoOn(t *testing.T) {
	var w watchdog
	w.begin("a what-if", 0)
	if _, stuck := beatsUntilStuck(&w, watchdogBeat, func() { w.begin("", 0)() }); stuck == nil || stuck.Subject != "a what-if" {
		t.Errorf("got %v", stuck)
	}
}

func TestWorkThatIsStarvedIsStuckOnlyOnceItHasHadItsProcessorTime(t *testing.T) {
	var w watchdog
	w.begin("", 0)
	w.begin("run 7", 0)
	const share = 0.02
	had, used := time.Duration(0), time.Duration(share*float64(watchdogBeat))
	for had += used; w.beat(used, share) == nil; {
		had += used
	}
	if had != stuckAfter {
		t.Errorf("it was given up after %v of processor time", had)
	}
}

func TestLargeWorkAndItsEventGetTheTimeThatItWasAllowed(t *testing.T) {
	var w watchdog
	w.begin("", 0)
	w.begin("run 7", time.Minute)
	if beats, stuck := beatsUntilStuck(&w, watchdogBeat, func() {}); time.Duration(beats)*watchdogBeat != 75*time.Second || stuck.Subject != "run 7" {
		t.Errorf("after %d beats: %v", beats, stuck)
	}
}

func TestWorkIsStuckAtOnceIfTheMemoryRunsAwayUnderIt(t *testing.T) {
	for grown, want := range map[memory]bool{{256 << 20, 256 << 20, 0}: true, {0, 3 << 30, 0}: true, {16 << 20, 1 << 30, 0}: false} {
		var w watchdog
		w.begin("", 0)
		w.begin("run 7", time.Minute)
		before := memory{2 << 20, 100 << 20, 300}
		w.noteMemory(before)
		w.beat(watchdogBeat, 1)
		w.noteMemory(memory{before.stacks + grown.stacks, before.total + grown.total, before.goroutines})
		if stuck := w.beat(watchdogBeat, 1); (stuck != nil) != want || want && stuck.Subject != "run 7" {
			t.Errorf("after %v more bytes: %v", grown, stuck)
		}
	}
}

// waitDeep waits with a stack as large as that of a handler of requests.
//
//go:noinline
func waitDeep(arrived *sync.WaitGroup, leave <-chan struct{}, i int) byte {
	var frame [20 << 10]byte
	frame[i] = 1
	arrived.Done()
	<-leave
	return frame[i/2]
}

func TestRequestsThatWaitForALongStepAreNotItsMemory(t *testing.T) {
	var w watchdog
	w.begin("run 7", 0)
	w.noteMemory(memoryInUse())
	w.beat(watchdogBeat, 1)
	var arrived sync.WaitGroup
	for i := range 4000 {
		arrived.Add(1)
		go waitDeep(&arrived, t.Context().Done(), i)
	}
	arrived.Wait()
	w.noteMemory(memoryInUse())
	if stuck := w.beat(watchdogBeat, 1); stuck != nil {
		t.Error(stuck)
	}
}

func TestGarbageBesideALargeHeapIsNotMemoryThatRunsAway(t *testing.T) {
	if (memory{total: 6 << 30}).hasRunAwayFrom(memory{total: 3 << 30}) {
		t.Error("a heap may double between two collections")
	}
}

func TestMemoryThatRunsAwayIsNotBlamedOnEitherOfTwoWorks(t *testing.T) {
	for range 50 { // The works are in a map.
		var w watchdog
		for _, subject := range []string{"a long step", "a what-if"} {
			w.begin(subject, 0)
			w.noteMemory(memory{})
			w.beat(watchdogBeat, 1)
		}
		w.noteMemory(memory{total: 3 << 30})
		if stuck := w.beat(watchdogBeat, 1); stuck == nil || stuck.Subject != "" || !slices.Equal(stuck.Suspects, []string{"a long step", "a what-if"}) {
			t.Fatalf("got %v", stuck)
		}
	}
}

// A recursion with large frames overflows its stack in less than two beats.
func TestWorkThatRunsAwayAloneIsStuckBeforeTheNextBeat(t *testing.T) {
	var w watchdog
	w.begin("", 0)
	w.begin("run 7", 0)
	grown := func() memory { return memory{stacks: 128 << 20} }
	w.glance(func() memory { return memory{} })
	done := w.begin("another run", 0)
	if stuck := w.glance(grown); stuck != nil {
		t.Fatalf("with two to choose from: %v", stuck)
	}
	done()
	if stuck := w.glance(grown); stuck == nil || stuck.Subject != "run 7" {
		t.Fatalf("got %v", stuck)
	}
}

// recurse waits at the bottom of so many frames of 8 kB.
//
//go:noinline
func recurse(frames int, leave <-chan struct{}) byte {
	var frame [8 << 10]byte
	if frames > 0 {
		frame[frames%len(frame)] = recurse(frames-1, leave)
	}
	<-leave
	return frame[frames/2%len(frame)]
}

func TestARecursionIsCaughtWithinATickWhoeverElseIsAtWork(t *testing.T) {
	defer runtime.GC() // New goroutines start with the average stack of the last collection.
	for _, subjects := range [][]string{{"runaway"}, {"sound", "runaway"}, {"runaway", "sound"}} {
		runtime.GC() // It frees the last case's stack.
		synctest.Test(t, func(t *testing.T) {
			var w watchdog
			var stuck *Stuck
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			ended, start := make(chan error, 1), make(chan struct{})
			go func() { ended <- w.keepWatch(ctx) }()
			for _, subject := range subjects {
				go func() {
					defer w.begin(subject, 0)()
					<-start
					recurse(map[string]int{"runaway": 20_000, "sound": 200}[subject], ctx.Done())
				}()
				time.Sleep(watchdogBeat)
				synctest.Wait()
			}
			close(start)
			time.Sleep(TickInterval)
			synctest.Wait()
			cancel()
			if err := <-ended; !errors.As(err, &stuck) || stuck.Subject != "runaway" {
				t.Errorf("of %v: %v", subjects, err)
			}
		})
	}
}

func TestTheTracesOfAllGoroutinesAreNotWrittenOutAnewAtEachTick(t *testing.T) {
	for grown, glancesBefore := range map[memory]int{{total: 3 << 30}: 0, {stacks: 128 << 20}: 1} {
		var w watchdog
		w.begin("run 7", 0)
		w.begin("a what-if", 0)
		w.glance(func() memory { return memory{} })
		for range glancesBefore {
			w.glance(func() memory { return grown })
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w.glance(func() memory { return grown })
		runtime.ReadMemStats(&after)
		if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 1<<20 {
			t.Errorf("with %v, a glance took %d bytes", grown, bytes)
		}
	}
}
