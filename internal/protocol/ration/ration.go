// Package ration limits how many what-ifs begin in any stretch of time.
package ration

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/machine"
)

// A limit is enforced with a list of times, which is rewritten for each what-if.
const (
	largest = 1000
	longest = 366 * 24 * time.Hour
)

// Limit is an area's cap, or an operator's quota.
type Limit interface {
	GetMost() uint32
	GetPer() *durationpb.Duration
}

// Check rejects a limit that cannot be enforced.
func Check(limit Limit) error {
	if limit.GetMost() > largest {
		return machine.InputErrorf("most: must be at most %d, not %d", largest, limit.GetMost())
	}
	if per := limit.GetPer().AsDuration(); limit.GetMost() > 0 && (per <= 0 || per > longest) {
		return machine.InputErrorf("per: must be positive and at most %v, not %v", longest, per)
	}
	return nil
}

// Recent returns the starts that still count. One far ahead was read from a wrong clock, and must not hold a place until it comes.
func Recent(limit Limit, starts *records.WhatIfStarts, now time.Time) []int64 {
	per := limit.GetPer().AsDuration()
	return slices.DeleteFunc(slices.Clone(starts.GetUnixMs()), func(ms int64) bool { return now.Sub(time.UnixMilli(ms)).Abs() >= per })
}

// Take returns the starts that count once one more has begun, and whether the limit has room for it.
func Take(limit Limit, starts *records.WhatIfStarts, now time.Time) (_ *records.WhatIfStarts, hasRoom bool) {
	recent := Recent(limit, starts, now)
	return &records.WhatIfStarts{UnixMs: append(recent, now.UnixMilli())}, len(recent) < int(limit.GetMost())
}
