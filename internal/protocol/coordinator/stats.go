package coordinator

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
)

// Stats summarises a leader's open runs, for monitoring.
type Stats struct {
	LatestVersion       uint64
	Publishing, WhatIfs int
	// Held has the areas that the latest version holds, and Absent those without which it went on.
	Held, Absent []string
	// Queued counts the what-ifs that have yet to be taken up.
	Queued int
	// Unsaved counts the runs whose latest checkpoint could not be stored.
	Unsaved int
	// Urgent is the progress of the publishing run with the earliest deadline, if there is one, and
	// Left the time that it still has.
	Urgent *pb.Progress
	Left   time.Duration
}

// StandingVote returns a copy of the one that the latest version lists for an area, or nil.
func (l *Leader) StandingVote(area string) *pb.StandingVote {
	return frozen.Marked(l.latest.StandingVote(area), l.revoked[area])
}

// Stats returns the present figures, and changes nothing.
func (l *Leader) Stats() Stats {
	s := Stats{LatestVersion: l.latest.Version.GetNumber(), Held: l.latest.Version.GetKey().GetHeld(), Absent: l.latest.Version.GetKey().GetAbsent()}
	for _, r := range l.runs {
		if r.phase == queued {
			s.Queued++
		}
		if r.checkpointFailing {
			s.Unsaved++
		}
		if r.Request.WhatIf {
			s.WhatIfs++
			continue
		}
		if s.Publishing++; s.Publishing == 1 || l.left(r) < s.Left {
			s.Urgent, s.Left = r.progress, l.left(r)
		}
	}
	return s
}
