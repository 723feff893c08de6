package rejoin

import (
	"fmt"
	"slices"
	"strings"
)

// CheckRestored keeps a backup that has just been restored from replacing a majority of disks, which between them
// have every write. Only a person knows which of the two is wanted, and says so by emptying the other.
func CheckRestored(latest Report, heard []Report, groupSize int) error {
	if !latest.Newborn() {
		return nil
	}
	intact := map[uint64][]string{}
	for _, report := range heard {
		if report.State != Blank && !report.Newborn() {
			intact[report.Generation] = append(intact[report.Generation], report.Member)
		}
	}
	for _, members := range intact {
		if slices.Sort(members); len(members) > groupSize/2 {
			return fmt.Errorf("%[1]s was restored from a backup, but the disks of %[2]s are intact and may have later writes. "+
				"To keep those, stop %[1]s and empty its data_dir. To go back to the backup, stop the others and empty theirs",
				latest.Member, strings.Join(members, " and "))
		}
	}
	return nil
}
