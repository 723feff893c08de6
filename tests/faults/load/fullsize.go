package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tieline/tests/faults/record"
)

// FullSize is the load for a study whose runs take many seconds and whose plans are large. One run is timed
// after another, beside what-ifs, readers and revisions.
type FullSize struct {
	// OverlapEvery is how many runs are timed before each spell in which several publishing runs overlap.
	OverlapEvery int
	// SlowCall is the time that each call of the slow area takes.
	SlowCall time.Duration
}

const (
	fullSizeReadPause = 2 * time.Second
	revisionPause     = 40 * time.Second
	// revisionMW is enough that a plan for one forecast fails the validator under the other.
	revisionMW = 20
)

// patienceFor gives a commit the time of two runs, because one may just have begun.
func (f *FullSize) patienceFor(duty record.Duty) time.Duration {
	if duty == record.MustCommit {
		return 2 * min(record.Patient, patience+15*f.SlowCall)
	}
	return patience
}

// beginFullSize starts the forecasters and the watch on the duties, and returns the dispatchers.
func (l *Load) beginFullSize() []dispatcher {
	for i, area := range l.cluster.Groups()[1:] {
		var file map[string]any
		if l.readArea(area, &file); i < 2 {
			l.dispatches.Go(func() { l.keepAlternating(area, file, Random(l.seed, "forecaster of "+area)) })
		}
	}
	l.readers.Go(func() {
		for l.working() {
			_ = l.AwaitServing(record.MustServeLatest, l.cluster.Replicas()...) // The checker judges the windows.
			l.rest(10 * time.Second)
		}
	})
	whatIf := dispatcherNamed("what-if")
	whatIf.rest = 30*time.Second + 10*l.fullSize.SlowCall
	timed := 0
	return []dispatcher{whatIf, {record.Timed, time.Millisecond, func(l *Load, random *rand.Rand, r record.Request) {
		l.dispatch(r)
		if timed++; timed%l.fullSize.OverlapEvery == 0 && l.working() {
			l.overlap(random)
		}
	}}}
}

func dispatcherNamed(name string) dispatcher {
	return dispatchers[slices.IndexFunc(dispatchers, func(d dispatcher) bool { return d.name == name })]
}

// overlap makes one run of each kind that might publish, all within a few calls of the slow area.
func (l *Load) overlap(random *rand.Rand) {
	tight := dispatcher{name: "tight", dispatch: func(l *Load, random *rand.Rand, r record.Request) {
		r.Deadline = Between(random, time.Second, 5*time.Second+6*l.fullSize.SlowCall)
		l.dispatch(r)
	}}
	var runs sync.WaitGroup
	for _, d := range []dispatcher{dispatcherNamed("steady"), dispatcherNamed("twins"), dispatcherNamed("fickle"), tight} {
		r, own := l.draw(d.name, random.IntN(len(l.scenarios)), random), rand.New(rand.NewPCG(random.Uint64(), 0))
		runs.Go(func() {
			Sleep(l.ctx, Between(own, 0, time.Second+2*l.fullSize.SlowCall))
			d.dispatch(l, own, r)
		})
	}
	runs.Wait()
}

// keepAlternating loads two forecasts in turn, so that the same problem is solved many times and the bounds
// can be compared. A note tells the revisions apart.
func (l *Load) keepAlternating(area string, file map[string]any, random *rand.Rand) {
	first := slices.Clone(file["demand"].([]any))
	for turn := 1; ; turn++ {
		if l.rest(Between(random, 0, revisionPause)); !l.working() {
			return
		}
		revision := l.readArea(area, &file).Revision
		for period, mw := range first {
			file["demand"].([]any)[period] = mw.(float64) + float64(turn%2*revisionMW)
		}
		file["x-turn"] = turn
		l.revise(area, file, revision, record.Measurement{})
	}
}
