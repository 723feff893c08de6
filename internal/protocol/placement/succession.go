package placement

import (
	"maps"
	"slices"
	"time"
)

const (
	// margin is the least gain that is worth a change of leader or of route.
	margin = 100 * time.Millisecond
	// A leader waits for leastPatience, and patienceFactor times its successor's longest distance. A
	// successor with poor links of its own is more likely to look better by chance.
	leastPatience  = time.Second
	patienceFactor = 10
	mostPatience   = 15 * time.Second
	// handicapLasts is how long a replica that was slow only while it led is taken to be so again.
	handicapLasts = 2 * time.Minute
)

// Position is how well a replica is placed to lead. It tells the other members of its group.
type Position struct {
	// Unfit, unless empty, says why it must not lead, however good its links.
	Unfit    string   `json:"unfit,omitempty"`
	Majority Distance `json:"majority"`
	// Coordinator and Workers are zero at a replica of the coordinator. Its followers relay for it,
	// so it does not matter which of them reaches which area.
	Coordinator Distance `json:"coordinator"`
	Workers     Distance `json:"workers"`
	// Handicap is how much slower it expects to be if it leads: see Succession.Handicap.
	Handicap time.Duration `json:"handicap_ns,omitempty"`
	// DiskDelay is the longest that its disk has lately kept it waiting.
	DiskDelay time.Duration `json:"disk_delay_ns,omitempty"`
}

// DiskPatience is how long a replica waits for its disk before it looks for one that outpaces it.
const DiskPatience = 4 * time.Second

// Outpaces reports whether this replica would do better than one whose disk has kept it waiting for so long. Replicas
// that share a slow disk see delays within a small factor of each other, and none of them gives way.
func (p Position) Outpaces(waited time.Duration) bool {
	const factor = 5
	return p.Unfit == "" && waited >= max(DiskPatience, factor*p.DiskDelay)
}

func (p Position) distances() [3]Distance { return [3]Distance{p.Majority, p.Coordinator, p.Workers} }

// compare sums a leader's usual distances and a candidate's worst. What neither reaches is left out.
// It also returns for how long the candidate must be clearly better.
func compare(leader, candidate Position) (usual, worst, patience time.Duration) {
	theirs := candidate.distances()
	for i, own := range leader.distances() {
		if !own.IsCut() || !theirs[i].IsCut() {
			usual, worst = usual+own.Usual, worst+theirs[i].Worst
			patience = max(patience, patienceFactor*theirs[i].Worst)
		}
	}
	return usual, worst, min(leastPatience+patience, mostPatience)
}

// clearlyWorse compares the usual round trip of what is in use with the worst round trip of an alternative.
func clearlyWorse(usual, worst time.Duration) bool { return usual > worst*3/2+margin }

// Succession is one replica's judgement of whether another should lead in its place.
type Succession struct {
	// betterSince is when each member began to be clearly better placed, if it still is.
	betterSince map[string]time.Time

	// handedOver is when this replica last handed over for being slow, and slowness how slow it was.
	handedOver time.Time
	slowness   time.Duration
}

// Successor returns the member to hand over to if this replica leads, or "" if it should go on. Call
// it several times a second, as a follower too, with the positions of the members that answer.
func (s *Succession) Successor(now time.Time, own Position, others map[string]Position) (successor string) {
	s.reviewHandicap(now, own)
	better, best := map[string]time.Time{}, time.Duration(0)
	for _, name := range slices.Sorted(maps.Keys(others)) {
		other := others[name]
		usual, worst, patience := compare(own, other)
		if other.Unfit != "" || own.Unfit == "" && !clearlyWorse(usual, worst+other.Handicap) {
			continue
		}
		since, known := s.betterSince[name]
		if !known {
			since = now
		}
		better[name] = since
		due := own.Unfit != "" || now.Sub(since) >= patience
		if due && (successor == "" || worst < best) {
			successor, best = name, worst
		}
	}
	s.betterSince = better
	return successor
}

// Failed notes that a member did not take over. Another may be tried at once.
func (s *Succession) Failed(name string) { delete(s.betterSince, name) }

// HandedOver notes that this replica has been replaced, from the position that it had then.
func (s *Succession) HandedOver(now time.Time, own Position) {
	s.betterSince, s.handedOver, s.slowness = nil, now, 0
	if slowness := own.slowness(); own.Unfit == "" && slowness < leastPatience {
		s.slowness = slowness
	}
}

// Handicap keeps an overloaded group from passing the leadership round. A replica that recovered as
// soon as it had handed over was slow because it led, and would be so again.
func (s *Succession) Handicap() time.Duration { return s.slowness }

// reviewHandicap drops the handicap of a replica that is still slow when the round trips from its
// time as leader have been forgotten: its links were at fault, and will show when they are mended.
func (s *Succession) reviewHandicap(now time.Time, own Position) {
	since := now.Sub(s.handedOver)
	if since > handicapLasts || since > window+grace && own.slowness() > s.slowness/2 {
		s.slowness = 0
	}
}

// slowness sums the usual distances.
func (p Position) slowness() (sum time.Duration) {
	for _, d := range p.distances() {
		sum += d.Usual
	}
	return sum
}
