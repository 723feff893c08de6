package coordinator

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// Census is what a leader has in hand, for monitoring.
type Census struct {
	LatestVersion       uint64
	Publishing, WhatIfs int
	// Held has the areas that the latest version holds.
	Held []string
	// Queued counts the what-ifs that have yet to be taken up.
	Queued int
	// Urgent is the progress of the publishing run with the earliest deadline, if there is one, and
	// Left the time that it still has.
	Urgent *pb.Progress
	Left   time.Duration
}

// Census changes nothing.
func (l *Leader) Census() Census {
	c := Census{LatestVersion: l.latest.Version.GetNumber(), Held: l.latest.Version.GetKey().GetHeld()}
	for _, r := range l.runs {
		if r.phase == queued {
			c.Queued++
		}
		if r.Request.WhatIf {
			c.WhatIfs++
			continue
		}
		if c.Publishing++; c.Publishing == 1 || l.left(r) < c.Left {
			c.Urgent, c.Left = r.progress, l.left(r)
		}
	}
	return c
}
