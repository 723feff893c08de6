package replica

import (
	"slices"
	"sync"
	"time"
)

// delaysRemembered bridges the gaps between the uses of a disk that is always slow, and is short enough for a
// member whose disk has recovered to take over in time from the next whose disk hangs.
const delaysRemembered = 8 * time.Second

// delays measures for how long a disk keeps its replica waiting. It counts heartbeats that the process has lived
// through, and not time, so that a pause or a lack of processors is not put down to the disk.
type delays struct {
	mu   sync.Mutex
	now  time.Duration
	open map[*diskUse]bool
	// ended has, for each of the latest heartbeats, the longest use that ended in it.
	ended [delaysRemembered / heartbeat]time.Duration
}

type diskUse struct {
	what  string
	began time.Duration
}

func (d *delays) slot() *time.Duration { return &d.ended[int(d.now/heartbeat)%len(d.ended)] }

func (d *delays) beat() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.now += heartbeat
	*d.slot() = 0
}

// begin is a disk.Timer.
func (d *delays) begin(what string) (end func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == nil {
		d.open = map[*diskUse]bool{}
	}
	use := &diskUse{what, d.now}
	d.open[use] = true
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.open, use)
		*d.slot() = max(*d.slot(), d.now-use.began)
	}
}

// waiting returns the oldest use that has not ended, of these kinds if any are given.
func (d *delays) waiting(kinds ...string) (what string, waited time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for use := range d.open {
		if d.now-use.began > waited && (kinds == nil || slices.Contains(kinds, use.what)) {
			what, waited = use.what, d.now-use.began
		}
	}
	return what, waited
}

// longest returns the longest recent use, whether or not it has ended.
func (d *delays) longest() time.Duration {
	_, waited := d.waiting()
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(waited, slices.Max(d.ended[:]))
}
