package config

import "fmt"

// mostOpenRuns keeps all the limits together below what one inquiry can ask about.
const mostOpenRuns = 300

// mostImproveForS is a week, the longest deadline that a run can have.
const mostImproveForS = 7 * 24 * 3600

// Limits bound the coordinator's open runs. One that is left out has its default.
type Limits struct {
	RunningWhatIfs int `json:"running_what_ifs,omitempty"`
	QueuedWhatIfs  int `json:"queued_what_ifs,omitempty"`
	PublishingRuns int `json:"publishing_runs,omitempty"`
	// ImproveForS is how long a run may look for a cheaper agreement, unless it names a time itself.
	ImproveForS *float64 `json:"improve_for_s,omitempty"`
}

func (l Limits) check() error {
	fields := []string{"running_what_ifs", "queued_what_ifs", "publishing_runs"}
	for i, limit := range []int{l.RunningWhatIfs, l.QueuedWhatIfs, l.PublishingRuns} {
		if limit < 0 || limit > mostOpenRuns {
			return fmt.Errorf("limits.%s: must be from 1 to %d, not %d", fields[i], mostOpenRuns, limit)
		}
	}
	if seconds := l.ImproveForS; seconds != nil && (*seconds < 0 || *seconds > mostImproveForS) {
		return fmt.Errorf("limits.improve_for_s: must be from 0 to %d, not %v", mostImproveForS, *seconds)
	}
	return nil
}
