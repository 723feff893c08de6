package identity

import (
	"cmp"
	"slices"
	"strings"
)

// A partner's revocations only accumulate, since a card from an old copy of its folder may omit any. To bound them, the
// lowest serial numbers go first, and every number below those that are left then counts as revoked. A serial number
// begins with its certificate's expiry, so in honest use that shuts out only what has long expired. No clock is asked.

// mostRevocations is cards.py's _MOST_REVOKED too.
const mostRevocations = 10_000

// mostSerialDigits is the longest that RFC 5280 allows.
const mostSerialDigits = 40

// Revocations are serial numbers in hexadecimal, lowest first.
type Revocations []string

func bySerial(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }

// accumulate gives the same result in whatever order, and in however many steps, it gets the lists.
func accumulate(lists ...[]string) Revocations {
	all := slices.DeleteFunc(slices.Concat(lists...), func(serial string) bool { return len(serial) > mostSerialDigits })
	slices.SortFunc(all, bySerial)
	all = slices.Compact(all)
	return all[max(0, len(all)-mostRevocations):]
}

// covers reports whether a serial number is listed, or may have gone for room.
func (r Revocations) covers(serial string) bool {
	at, listed := slices.BinarySearchFunc(r, serial, bySerial)
	return listed || at == 0 && len(r) == mostRevocations
}

func (r Revocations) coversAll(serials []string) bool {
	return !slices.ContainsFunc(serials, func(serial string) bool { return !r.covers(serial) })
}
