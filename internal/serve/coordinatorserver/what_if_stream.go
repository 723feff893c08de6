package coordinatorserver

import (
	"maps"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// repeatAfter is longer than an order and its answer should wait on a full line.
const repeatAfter = 5 * time.Second

// whatIfStream carries the what-ifs' orders to an area, and their answers back. It has a connection of its own: on a lossy
// line they fill TCP's window, and nothing can pass what TCP has taken. See journal/what-ifs-beside-the-main-job.md.
type whatIfStream struct {
	*stream
	// posted has the times of the latest orders, by their sequence.
	posted map[uint64]time.Time
}

// post leaves out an order that is still on its way. Agendas and receipts overtake this stream, so the leader takes each such
// order for lost, and to repeat them would fill the line further.
func (w *whatIfStream) post(order *pb.Instruction, now time.Time) {
	maps.DeleteFunc(w.posted, func(_ uint64, at time.Time) bool { return now.Sub(at) >= repeatAfter })
	if _, onItsWay := w.posted[order.Sequence]; !onItsWay {
		w.posted[order.Sequence] = now
		w.outbox.Post(order)
	}
}

// addForWhatIfs replaces any earlier stream. The next receipt shows which orders were lost with that.
func (s *session) addForWhatIfs(area string, added *stream) {
	if earlier := s.whatIfs[area]; earlier != nil {
		earlier.end()
	}
	s.whatIfs[area] = &whatIfStream{added, map[uint64]time.Time{}}
}

func (s *session) removeForWhatIfs(area string, removed *stream) {
	if current := s.whatIfs[area]; current != nil && current.stream == removed {
		delete(s.whatIfs, area)
	}
}
