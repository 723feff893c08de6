package rejoin

import "slices"

// Landmarks tell apart the disks of groups that are older than identities. They are a database's oldest records
// that have been neither replaced nor deleted.
type Landmarks struct {
	// Applied is the last entry of the log that the database has.
	Applied uint64
	// Records has the checksums of all such records up to some revision, by their revisions.
	Records map[int64][]uint32
}

// Contradict reports whether two databases cannot be of one generation of one group. Its members apply the same changes
// in the same order. So a record that still stands in the later database stood in the earlier, if that reaches so far.
func (l *Landmarks) Contradict(other *Landmarks) bool {
	return l != nil && other != nil && (l.lacksSomeOf(other) || other.lacksSomeOf(l))
}

func (l *Landmarks) lacksSomeOf(later *Landmarks) bool {
	if later.Applied < l.Applied {
		return false
	}
	var reach int64
	for revision := range l.Records {
		reach = max(reach, revision)
	}
	for revision, sums := range later.Records {
		if revision <= reach && slices.ContainsFunc(sums, func(sum uint32) bool { return !slices.Contains(l.Records[revision], sum) }) {
			return true
		}
	}
	return false
}

func (r Report) hasOtherRecords(other Report) bool {
	return r.Generation == other.Generation && r.Landmarks.Contradict(other.Landmarks)
}

// outvoted reports whether a disk has other records than the leader, or than a majority.
func outvoted(report Report, heard []Report, groupSize int) bool {
	against := slices.DeleteFunc(slices.Clone(heard), func(other Report) bool { return !report.hasOtherRecords(other) })
	return len(against) > groupSize/2 || slices.ContainsFunc(against, func(r Report) bool { return r.State == Leading })
}
