package rejoin

import (
	"errors"
	"fmt"
	"slices"
)

// Every founding is generation 1, so logs cannot tell a member's disk from that of a trial or a test
// system. A group's first leader therefore stores a random identity, which restores keep.

// Unnamed is the identity of a disk that has none, because no leader has run on it since it was founded
// or since an earlier release wrote it. A member that cannot tell, or is of such a release, reports "".
const Unnamed = "none"

// ErrForeign means that a member must not join, and that its disk must be left as it is.
var ErrForeign = errors.New("this replica's disk belongs to another group: give it its own data_dir back, or an empty one")

func (r Report) named() bool { return r.Identity != "" && r.Identity != Unnamed }

// newborn reports whether the generation has yet to have an election, and so has acknowledged nothing.
func (r Report) newborn() bool { return r.Last.Term == r.Generation }

// Strangers returns the members whose disks are another group's than that of the leader, or else of a
// majority. It returns an error if there are several groups' disks, and nothing says whose group this is.
func Strangers(heard []Report, groupSize int) (strangers []string, err error) {
	own := ownGroup(heard, groupSize)
	if len(own) == 0 {
		named := slices.DeleteFunc(slices.Clone(heard), func(r Report) bool { return !r.named() })
		for _, report := range named {
			if report.Identity != named[0].Identity {
				return nil, fmt.Errorf("the disks of %s and %s belong to different groups: give one its own data_dir back, or an empty one",
					min(report.Member, named[0].Member), max(report.Member, named[0].Member))
			}
		}
		return nil, nil
	}
	best := slices.MaxFunc(own, func(a, b Report) int { return a.Last.Compare(b.Last) })
	for _, report := range heard {
		// A later log of the same group would have its identity, unless an old backup has just been restored.
		ahead := report.Last.Compare(best.Last) > 0 && !report.newborn()
		if report.State == Waiting && report.Identity != best.Identity && (report.named() || report.Identity == Unnamed && ahead) {
			strangers = append(strangers, report.Member)
		}
	}
	return strangers, nil
}

// ownGroup returns the reports that show which group this is, if any do.
func ownGroup(heard []Report, groupSize int) []Report {
	byIdentity := map[string][]Report{}
	for _, report := range heard {
		if report.State == Leading && report.Identity != "" {
			return []Report{report}
		}
		if report.named() || report.Identity == Unnamed && !report.newborn() {
			byIdentity[report.Identity] = append(byIdentity[report.Identity], report)
		}
	}
	for _, reports := range byIdentity {
		if len(reports) > groupSize/2 {
			return reports
		}
	}
	return nil
}

// blankStrangers has the disks of other groups count as blank. The first report is the member's own.
func blankStrangers(heard []Report, groupSize int) error {
	strangers, err := Strangers(heard, groupSize)
	if slices.Contains(strangers, heard[0].Member) {
		return ErrForeign
	}
	for i, report := range heard {
		if slices.Contains(strangers, report.Member) {
			heard[i] = Report{Member: report.Member, Life: report.Life, State: Blank}
		}
	}
	return err
}
