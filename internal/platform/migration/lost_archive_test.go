package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tieline/internal/platform/shelf"
)

func TestAnUpgradeFinishesOnceItsArchiveIsSaidToBeLostForGood(t *testing.T) {
	for name, build := range groups {
		o := build(t)
		o.unmount()
		must(t, os.Mkdir(o.node.Archive.Dir, 0o700))
		mark := regexp.MustCompile(`lost-through-\d+`).FindString(fmt.Sprint(o.migrateThrough(o.Memory)))
		must(t, os.WriteFile(filepath.Join(o.node.Archive.Dir, mark), nil, 0o600))
		must(t, Check(t.Context(), shelf.Shared(o.Memory, o.node)))
		o.migrate()
		if plan, err := o.rolledFrom(1, 3); err != nil || plan != "" {
			t.Errorf("a run of the %s gets %q: %v", name, plan, err)
		}
	}
}
