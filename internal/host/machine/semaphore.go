package machine

import "slices"

// Semaphore bounds how many effects of one kind are out, and lets the others start in order of
// arrival. Like a machine's other state, it is for events only.
type Semaphore[T comparable] struct {
	Limit int

	inside  int
	waiting []T
}

// Enter reports whether an effect may start. If not, the one that asked is put in the queue.
func (t *Semaphore[T]) Enter(who T) bool {
	if t.inside < t.Limit {
		t.inside++
		return true
	}
	if !slices.Contains(t.waiting, who) {
		t.waiting = append(t.waiting, who)
	}
	return false
}

// Leave says that an effect has ended, and tells those in the queue to try again while there is room.
func (t *Semaphore[T]) Leave(retry func(T)) {
	t.inside--
	for t.inside < t.Limit && len(t.waiting) > 0 {
		next := t.waiting[0]
		t.waiting = slices.Delete(t.waiting, 0, 1)
		retry(next)
	}
}
