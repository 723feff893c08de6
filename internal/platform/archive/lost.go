package archive

import (
	"os"
	"strconv"
	"strings"

	"tieline/internal/protocol/publish"
)

// lostThrough reads an administrator's word that the versions up to a number are lost for good, if the folder lacks
// them. It lies in the folder itself, so a bare mount point or another copy cannot pass for the archive by it.
func (f Folder) lostThrough() (through uint64) {
	files, _ := patiently(string(f), func() ([]os.DirEntry, error) { return os.ReadDir(string(f)) })
	for _, file := range files {
		digits, named := strings.CutPrefix(file.Name(), publish.LostMark)
		if number, err := strconv.ParseUint(digits, 10, 64); named && err == nil {
			through = max(through, number)
		}
	}
	return through
}
