package areafiles

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A spare measurement can count only in a run that reopens periods or goes back, or once later ones have been withdrawn.
const (
	// sparesKept is for an area. Each load reads the whole record, and each run gets a copy.
	sparesKept = 2000
	// A spare one that lies behind the bound stays while it is among so many last of its unit, since a roll may be a mistake.
	lastKept = 100
)

// A use says which runs can still count a measurement.
type use int

const (
	byAny use = iota
	asSpare
	byNone
)

// prune drops the measurements that no run can count any more, and the oldest of too many spare ones.
func (all *events) prune(now present) {
	if now.Period == 0 {
		return
	}
	type spare struct {
		use *use
		age float64
	}
	var spares []spare
	tables := []gauges{all.Units, all.Stores}
	uses := []map[string][]use{{}, {}}
	for k, table := range tables {
		for _, name := range slices.Sorted(maps.Keys(table)) {
			uses[k][name] = usesOf(table[name], now)
			for i, m := range table[name] {
				if uses[k][name][i] == asSpare && now.Timed() {
					spares = append(spares, spare{&uses[k][name][i], -m.place(now)})
				} else if uses[k][name][i] == asSpare {
					spares = append(spares, spare{&uses[k][name][i], -float64(m.AfterVersion)})
				}
			}
		}
	}
	slices.SortStableFunc(spares, func(a, b spare) int { return cmp.Compare(a.age, b.age) })
	for _, oldest := range spares[min(len(spares), sparesKept):] {
		*oldest.use = byNone
	}
	for k, table := range tables {
		for name, own := range table {
			table[name] = own[:0]
			for i, m := range own {
				if uses[k][name][i] != byNone {
					table[name] = append(table[name], m)
				}
			}
		}
	}
}

// usesOf judges the measurements of one unit or store. The last stays even if it is withdrawn, so that to repeat a
// withdrawal takes no other.
func usesOf(own []measurement, now present) []use {
	uses, hidden := make([]use, len(own)), hiddenFrom(own, now)
	opens := int(math.Floor(float64(now.elapsed()) / float64(now.Period)))
	for i, m := range own[:max(len(own)-1, 0)] {
		switch {
		case m.Stated:
		case !now.Timed(): // The gateway does not know which days have ended.
			isFollowed := func(later measurement) bool { return !later.Withdrawn && later.AfterVersion > m.AfterVersion }
			if m.Withdrawn || slices.ContainsFunc(own[i:len(own)-1], isFollowed) {
				uses[i] = asSpare
			}
		case i < len(own)-lastKept && (m.Withdrawn && m.boundary(now) < now.bound() || hidden[i] <= now.bound()):
			uses[i] = byNone
		case m.Withdrawn, hidden[i] <= max(m.boundary(now), opens):
			uses[i] = asSpare
		}
	}
	return uses
}

// hiddenFrom returns for each measurement the period from which a later one takes its place, even after the next withdrawal.
func hiddenFrom(own []measurement, now present) []int {
	places, ranking := make([]float64, len(own)), make([]int, len(own))
	for i, m := range own {
		places[i], ranking[i] = m.place(now), i
	}
	slices.SortStableFunc(ranking, func(a, b int) int { return cmp.Compare(places[a], places[b]) })
	periods, first := make([]int, len(own)), math.MaxInt
	for _, i := range slices.Backward(ranking) {
		periods[i] = first
		if m := own[i]; i < len(own)-1 && !m.Withdrawn && !m.isAhead(now) && m.isDated() {
			first = min(first, m.boundary(now))
		}
	}
	return periods
}
