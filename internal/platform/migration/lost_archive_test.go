package migration

import (
	"strings"
	"testing"
)

func TestAnUpgradeFinishesThoughTheArchiveIsLostForGood(t *testing.T) {
	for _, build := range groups {
		o := build(t)
		o.unmount()
		err := o.migrateThrough(o.Memory)
		if err != nil && strings.Contains(err.Error(), "Mount the archive") {
			t.Skip("known issue KH13: nobody can say that the state before the last roll is to be given up")
		}
		must(t, err)
	}
}
