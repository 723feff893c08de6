package shelf

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish/archive"
)

// lostThrough reads an administrator's word that the versions up to a number are lost for good, if the folder lacks
// them. It lies in the folder itself, so a bare mount point or another copy cannot pass for the archive by it.
func (f Folder) lostThrough() uint64 { return max(f.ownMark(), f.restoring().ownMark()) }

func (f Folder) ownMark() uint64 { return f.highest(archive.LostMark) }

// askedMark begins the name of the file that has archive.Disk.AskedThrough.
const askedMark = ".asked-through-"

func (f Folder) AskedThrough() uint64 { return f.highest(askedMark) }

func (f Folder) MarkAsked(through uint64) error {
	return durable.WriteFile(filepath.Join(string(f), fmt.Sprint(askedMark, through)), nil)
}

// highest returns the highest number that follows a prefix in a file's name.
func (f Folder) highest(prefix string) (through uint64) {
	files, _ := patiently(string(f), func(fetch) ([]os.DirEntry, error) { return os.ReadDir(string(f)) })
	for _, file := range files {
		digits, named := strings.CutPrefix(file.Name(), prefix)
		if number, err := strconv.ParseUint(digits, 10, 64); named && err == nil {
			through = max(through, number)
		}
	}
	return through
}

// markLost repeats that word, unless the number is 0.
func (f Folder) markLost(through uint64) error {
	if through == 0 {
		return nil
	}
	return durable.WriteFile(filepath.Join(string(f), fmt.Sprint(archive.LostMark, through)), nil)
}

// oldest returns the first version that can be read, or 1 if there is none.
func (f Folder) oldest() uint64 {
	keys, _ := patiently(string(f), func(fetch) ([]string, error) { return f.keys() }) // Whoever reads version 1 gets the error.
	for _, key := range keys {
		digits, isVersion := strings.CutPrefix(key, "version/")
		if number, err := strconv.ParseUint(digits, 10, 64); isVersion && err == nil {
			if _, err := f.Get(key); !errors.Is(err, errDamaged) {
				return number
			}
		}
	}
	return 1
}
