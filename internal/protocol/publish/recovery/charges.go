package recovery

import "tieline/internal/protocol/publish"

// Charged returns the times of the true charges in any reply, by the area whose quota they were of.
func Charged(s publish.Secret, replies Recollections) map[string][]int64 {
	areas, times, seen := map[uint64]string{}, map[string][]int64{}, map[uint64]bool{}
	for area := range replies {
		areas[s.Keyed("charged area", area)] = area
	}
	for _, reply := range replies {
		for _, charge := range reply.Charges {
			if seen[charge.Nonce] {
				continue
			}
			if area, genuine := areas[charge.Tag^s.Mask(charge)]; genuine {
				times[area], seen[charge.Nonce] = append(times[area], charge.UnixMs), true
			}
		}
	}
	return times
}
