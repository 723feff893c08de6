package machine

import "slices"

// Turnstile bounds how many errands of one kind are out, and lets the others start in order of
// arrival. Like a machine's other state, it is for events only.
type Turnstile[T comparable] struct {
	Limit int

	inside  int
	waiting []T
}

// Enter reports whether an errand may start. If not, the one that asked is put in the queue.
func (t *Turnstile[T]) Enter(who T) bool {
	if t.inside < t.Limit {
		t.inside++
		return true
	}
	if !slices.Contains(t.waiting, who) {
		t.waiting = append(t.waiting, who)
	}
	return false
}

// Leave says that an errand has ended, and tells those in the queue to try again while there is room.
func (t *Turnstile[T]) Leave(retry func(T)) {
	t.inside--
	for t.inside < t.Limit && len(t.waiting) > 0 {
		next := t.waiting[0]
		t.waiting = slices.Delete(t.waiting, 0, 1)
		retry(next)
	}
}
