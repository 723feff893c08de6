package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// That an area is out of reach is a guess, on which no promise depends.
const (
	// absentAfter is well beyond the longest failover of a gateway that has been seen, which took 9.2 s.
	absentAfter = 15 * time.Second
	// stillAbsentAfter is how long a new leader listens for an area that was already silent, or absent from the latest version.
	stillAbsentAfter = 2 * time.Second
	// longestTick is how much of a pause between two ticks counts as silence. The leader itself may have been paused.
	longestTick = time.Second

	// silencesKey has for how long areas with standing votes have been silent, in steps of silenceStep.
	silencesKey = "silences"
	silenceStep = 3 * time.Second
)

// attendance is what a leader knows of who is in reach.
type attendance struct {
	// listened is how long the leader has been ticking, and heardAfter how long it had when each area last showed that it
	// can take part.
	listened   time.Duration
	tickedAt   time.Time
	heardAfter map[string]time.Duration
	// lagging has the last receipt of each area that lacks the latest version.
	lagging map[string]lag
	clocks  map[string]areaClock
	// earlierSilences are those that the last leader stored.
	earlierSilences, storedSilences map[string]int64
	storingSilences                 machine.Periodic
}

type lag struct {
	installed uint64
	listened  time.Duration
}

func newAttendance(stored *records.Silences) attendance {
	return attendance{
		heardAfter: map[string]time.Duration{}, lagging: map[string]lag{}, earlierSilences: stored.GetMs(), storedSilences: stored.GetMs(),
		clocks: map[string]areaClock{},
	}
}

func (a *attendance) listen(now time.Time) {
	if !a.tickedAt.IsZero() {
		a.listened += min(max(now.Sub(a.tickedAt), 0), longestTick)
	}
	a.tickedAt = now
}

// hear counts a report as a sign of life. An area that cannot catch up cannot take part either, so if it has a standing
// vote, its receipts count only on its return, and while it gains versions.
func (l *Leader) hear(area string, report *pb.Report) {
	receipt := report.GetReceipt()
	if receipt != nil && receipt.InstalledVersion < l.latest.Version.GetNumber() && l.latest.StandingVote(area) != nil {
		last, lagged := l.lagging[area]
		l.lagging[area] = lag{max(receipt.InstalledVersion, last.installed), l.listened}
		if lagged && receipt.InstalledVersion <= last.installed && l.listened-last.listened < absentAfter {
			return
		}
	} else if receipt != nil {
		delete(l.lagging, area)
	}
	l.heardAfter[area] = l.listened
}

func (a *attendance) silence(area string) time.Duration {
	after, heard := a.heardAfter[area]
	if !heard && a.listened >= stillAbsentAfter {
		return a.listened + time.Duration(a.earlierSilences[area])*time.Millisecond
	}
	return a.listened - after
}

func (l *Leader) isOutOfReach(area string) bool {
	_, heard := l.heardAfter[area]
	return l.silence(area) >= absentAfter || !heard && l.listened >= stillAbsentAfter && slices.Contains(l.latest.Version.Key.GetAbsent(), area)
}

// storeSilences lets the next leader go on counting. If no area is heard, it may be this leader that is cut off.
func (l *Leader) storeSilences() {
	if l.listened < stillAbsentAfter || !slices.ContainsFunc(l.latest.Areas(), func(area string) bool { return l.silence(area) < stillAbsentAfter }) {
		return
	}
	silences := map[string]int64{}
	for _, vote := range l.latest.Basis.GetStandingVotes() {
		if silence := min(l.silence(vote.Area), absentAfter).Truncate(silenceStep); silence > 0 {
			silences[vote.Area] = silence.Milliseconds()
		}
	}
	if maps.Equal(silences, l.storedSilences) {
		return
	}
	l.storingSilences.Start(l.Host, 0, func(ctx context.Context) func() {
		_, err := l.Ledger.Store.Write(ctx, store.Change{Put: []store.Entry{store.Record(silencesKey, &records.Silences{Ms: silences})}})
		return func() {
			if err == nil {
				l.storedSilences = silences
			}
		}
	})
}
