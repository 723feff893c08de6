package participant

import (
	"errors"
	"slices"
	"sync"
)

// A group of one cannot tell that it has been started on an older copy of its disk, since it has no other member to
// ask. So after each start it asks another group, before it says which version is the latest. So does a larger
// coordinator, once all its replicas have been down together.

// ErrUnconfirmed is a gateway's answer while such a coordinator is still asking.
var ErrUnconfirmed = errors.New("since the coordinator started, the areas have not confirmed that its disk has the latest version")

// Doubt keeps such a gateway from answering alone. It must be kept in memory, where an older copy cannot bring
// back a settled one. A nil Doubt is settled.
type Doubt struct {
	mu    sync.Mutex
	asked bool
	// open has the runs that have been undecided ever since the start. The disk may have lost a plan that was prepared for one.
	open []string
}

func (d *Doubt) Stands() bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.asked || len(d.open) > 0
}

// Note is told which runs were open at a moment up to which the area has since installed every version.
func (d *Doubt) Note(open []string) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.asked {
		d.asked, d.open = true, slices.Clone(open)
	}
	d.open = slices.DeleteFunc(d.open, func(run string) bool { return !slices.Contains(open, run) })
}

// MayEnd reports whether an inquiry could tell more, given the runs that an agenda has open.
func (d *Doubt) MayEnd(open []string) bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.asked || slices.ContainsFunc(d.open, func(run string) bool { return !slices.Contains(open, run) })
}
