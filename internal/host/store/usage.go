package store

import (
	"slices"
	"time"
)

const (
	// A store is filling once it has used this share of its quota, or will reach it within this many days.
	fillingShare = 0.7
	FillingDays  = 120

	day = 24 * time.Hour
	// samplesKept is a week of daily growth, and leastSamples the fewest that a forecast is made from.
	samplesKept, leastSamples = 8, 4
)

// Usage is how much of its quota a store has used.
type Usage struct {
	UsedBytes, QuotaBytes int64
	// BytesPerDay is its usual growth. It is 0 if there is none, or if that is not known yet.
	BytesPerDay float64
	// Stopped is set while it refuses every write, having used the reserve beyond its quota as well.
	Stopped bool
}

// Full reports whether the store refuses new work.
func (u Usage) Full() bool { return u.Stopped || u.UsedBytes >= u.QuotaBytes }

// DaysLeft is how long the store will take to reach its quota, if it is growing.
func (u Usage) DaysLeft() (days float64, growing bool) {
	if u.BytesPerDay <= 0 {
		return 0, false
	}
	return float64(max(0, u.QuotaBytes-u.UsedBytes)) / u.BytesPerDay, true
}

// Filling reports whether it is time to make room.
func (u Usage) Filling() bool {
	days, growing := u.DaysLeft()
	return u.Full() || float64(u.UsedBytes) >= fillingShare*float64(u.QuotaBytes) || growing && days < FillingDays
}

// Growth is a store's size on each of the last few days, oldest first.
type Growth []Sample

// Sample is a store's size at one time.
type Sample struct {
	At        time.Time `json:"at"`
	UsedBytes int64     `json:"used_bytes"`
}

// With adds a sample, and reports whether one was due. A clock that has gone far back starts afresh.
func (g Growth) With(sample Sample) (Growth, bool) {
	if len(g) == 0 || g[len(g)-1].At.Sub(sample.At) > day {
		return Growth{sample}, true
	}
	if sample.At.Sub(g[len(g)-1].At) < day {
		return g, false
	}
	return append(slices.Clone(g[max(0, len(g)+1-samplesKept):]), sample), true
}

// BytesPerDay is the median of the days' growth, so that one busy or archived day does not count.
func (g Growth) BytesPerDay() float64 {
	if len(g) < leastSamples {
		return 0
	}
	var rates []float64
	for i, later := range g[1:] {
		rates = append(rates, float64(later.UsedBytes-g[i].UsedBytes)*float64(day)/float64(later.At.Sub(g[i].At)))
	}
	slices.Sort(rates)
	return max(0, rates[(len(rates)-1)/2])
}
