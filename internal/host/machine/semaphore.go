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
func (s *Semaphore[T]) Enter(who T) bool {
	if s.inside < s.Limit {
		s.inside++
		return true
	}
	if !slices.Contains(s.waiting, who) {
		s.waiting = append(s.waiting, who)
	}
	return false
}

// Leave says that an effect has ended, and tells those in the queue to try again while there is room.
func (s *Semaphore[T]) Leave(retry func(T)) {
	s.inside--
	for s.inside < s.Limit && len(s.waiting) > 0 {
		next := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		retry(next)
	}
}
