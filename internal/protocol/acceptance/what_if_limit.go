package acceptance

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/machine"
)

// A cap or a quota limits how many what-ifs begin in any stretch of time.

// A limit is enforced with a list of times, which is rewritten for each what-if.
const (
	largestLimit = 1000
	longestLimit = 366 * 24 * time.Hour
)

// WhatIfLimit is an area's cap, or an operator's quota.
type WhatIfLimit interface {
	GetMost() uint32
	GetPer() *durationpb.Duration
}

// CheckLimit rejects a limit that cannot be enforced.
func CheckLimit(limit WhatIfLimit) error {
	if limit.GetMost() > largestLimit {
		return machine.InputErrorf("most: must be at most %d, not %d", largestLimit, limit.GetMost())
	}
	if per := limit.GetPer().AsDuration(); limit.GetMost() > 0 && (per <= 0 || per > longestLimit) {
		return machine.InputErrorf("per: must be positive and at most %v, not %v", longestLimit, per)
	}
	return nil
}

// stillCounts is false for a start far ahead too. That was read from a wrong clock, and must not hold a place until it comes.
func stillCounts(limit WhatIfLimit, start, now time.Time) bool {
	return now.Sub(start).Abs() < limit.GetPer().AsDuration()
}

// RecentStarts returns the starts that still count.
func RecentStarts(limit WhatIfLimit, starts *records.WhatIfStarts, now time.Time) []int64 {
	return slices.DeleteFunc(slices.Clone(starts.GetUnixMs()), func(ms int64) bool { return !stillCounts(limit, time.UnixMilli(ms), now) })
}

// TakeStart returns the starts that count once one more has begun, and whether the limit has room for it.
func TakeStart(limit WhatIfLimit, starts *records.WhatIfStarts, now time.Time) (_ *records.WhatIfStarts, hasRoom bool) {
	recent := RecentStarts(limit, starts, now)
	return &records.WhatIfStarts{UnixMs: append(recent, now.UnixMilli())}, len(recent) < int(limit.GetMost())
}
