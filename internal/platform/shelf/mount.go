package shelf

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// mountTable lists the file systems that a machine is meant to mount.
const mountTable = "/etc/fstab"

// checkMounted fails if a table says that the folder is on a file system which is not mounted. In a group of
// one, nothing else tells an empty mount point from an archive that has yet to get its first version.
func (f Folder) checkMounted(table string) error {
	text, _ := os.ReadFile(table) // A machine need not have one.
	folder, err := filepath.EvalSymlinks(string(f))
	if err != nil {
		return nil // Whoever uses the folder says what is wrong with it.
	}
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) < 4 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		point, options := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")), strings.Split(fields[3], ",")
		bound := slices.Contains(options, "bind") || slices.Contains(options, "rbind") // It may be on its parent's device.
		// The folder may have a mount of its own below a point that has none.
		if !bound && strings.HasPrefix(folder+"/", point+"/") && sameDevice(point, filepath.Dir(point)) && sameDevice(folder, point) {
			return fmt.Errorf("%s is not mounted, although %s lists it", point, table)
		}
	}
	return nil
}

// sameDevice does not go by the process's own mounts, since systemd binds each of a service's writable paths.
func sameDevice(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}
