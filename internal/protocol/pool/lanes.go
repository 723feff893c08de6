package pool

import (
	"slices"
	"strings"
)

// A worker has two lanes, which the pool treats as two workers: one takes the jobs of publishing runs, and one those
// of what-ifs. The worker pauses a what-if's call during a publishing run's, so the pool recalls neither for the other.

const whatIfSuffix = "/what-ifs"

// Lane is the name by which the pool knows one of a worker's lanes.
func Lane(worker string, whatIf bool) string {
	if whatIf {
		return worker + whatIfSuffix
	}
	return worker
}

func (w *worker) servesWhatIfs() bool { return strings.HasSuffix(w.name, whatIfSuffix) }
func (w *worker) publishes() bool     { return !w.servesWhatIfs() }

func (w *worker) sharesWorkerWith(other *worker) bool {
	return strings.TrimSuffix(w.name, whatIfSuffix) == strings.TrimSuffix(other.name, whatIfSuffix)
}

func isWhatIf(r *Branch) bool     { return r.whatIf }
func isPublishing(r *Branch) bool { return !r.whatIf }

func (p *Pool) hasWhatIfs() bool { return slices.ContainsFunc(p.runs, isWhatIf) }

// announceWhatIfs has a waiting worker start its lane for what-ifs, which asks for nothing while there are none.
func (p *Pool) announceWhatIfs(w *worker) {
	if w.deliver != nil && w.publishes() && !w.knowsOfWhatIfs && p.hasWhatIfs() {
		Call{p, w, w.calls}.Expire()
	}
}

// isReserved reports whether either lane of this one's worker has an owner.
func (w *worker) isReserved(live []*worker) bool {
	return slices.ContainsFunc(live, func(other *worker) bool { return other.owner != nil && w.sharesWorkerWith(other) })
}

// preferring returns the workers that suit, or all of them if none does.
func preferring(workers []*worker, suits func(*worker) bool) []*worker {
	if suitable := where(workers, suits); len(suitable) > 0 {
		return suitable
	}
	return workers
}
