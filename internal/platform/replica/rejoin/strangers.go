package rejoin

import (
	"errors"
	"fmt"
	"slices"
)

// Every founding is generation 1, so logs cannot tell a member's disk from that of a trial or a test
// system. A group's first leader therefore stores a random identity, which restores keep.

// Unnamed is the identity of a disk that has none: no leader has run on it, or it is older than identities.
// A member that cannot tell reports "".
const Unnamed = "none"

// ErrForeign means that a member must not join, and that its disk must be left as it is.
var ErrForeign = errors.New("this replica's disk belongs to another group: give it its own data_dir back, or an empty one")

// Named reports whether the disk is known to have an identity.
func (r Report) Named() bool { return r.Identity != "" && r.Identity != Unnamed }

// Newborn reports whether the generation has yet to have an election, and so has acknowledged nothing.
func (r Report) Newborn() bool { return r.Last.Term == r.Generation }

// Strangers returns the members whose disks are another group's than that of the leader, or else of a
// majority. It returns an error if there are several groups' disks, and nothing says whose group this is.
func Strangers(heard []Report, groupSize int) (strangers []string, err error) {
	own := ownGroup(heard, groupSize)
	var rest []Report
	for _, report := range heard {
		if report.State == Waiting && (outsideOf(own, report) || outvoted(report, heard, groupSize)) {
			strangers = append(strangers, report.Member)
		} else {
			rest = append(rest, report)
		}
	}
	if slices.ContainsFunc(rest, func(r Report) bool { return r.State == Leading }) {
		return strangers, nil
	}
	return strangers, checkOneGroup(rest, groupSize)
}

// outsideOf reports whether a disk's identity is not that of the group, if that is known.
func outsideOf(own []Report, report Report) bool {
	if len(own) == 0 {
		return false
	}
	return report.Identity != own[0].Identity && (report.Named() || slices.ContainsFunc(own, report.unnamedAfter))
}

// unnamedAfter reports whether a log without an identity is later than another. In one group it would have
// the other's identity, unless an old backup has just been restored.
func (r Report) unnamedAfter(other Report) bool {
	return r.Identity == Unnamed && r.Last.Compare(other.Last) > 0 && !r.Newborn()
}

// checkOneGroup keeps one of two groups' disks from replacing the other, when neither is known to be at home.
func checkOneGroup(heard []Report, groupSize int) error {
	justFounded := slices.DeleteFunc(slices.Clone(heard), func(r Report) bool { return r.Generation != 1 || !r.Newborn() })
	for _, a := range heard {
		for _, b := range heard {
			otherName := a.Named() && (b.Named() && a.Identity != b.Identity || b.unnamedAfter(a))
			// Nothing was written without a majority.
			tooOld := len(justFounded) > groupSize/2 && b.Member == justFounded[0].Member &&
				a.State == Waiting && a.Generation == 1 && (a.Named() || a.Landmarks != nil)
			if otherName || tooOld || a.hasOtherRecords(b) {
				return fmt.Errorf("the disks of %s and %s belong to different groups: give one its own data_dir back, or an empty one",
					min(a.Member, b.Member), max(a.Member, b.Member))
			}
		}
	}
	return nil
}

// ownGroup returns the reports that show which group this is, if any do.
func ownGroup(heard []Report, groupSize int) []Report {
	byIdentity := map[string][]Report{}
	for _, report := range heard {
		if report.State == Leading && report.Identity != "" {
			return []Report{report}
		}
		if report.Named() || report.Identity == Unnamed && !report.Newborn() {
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
