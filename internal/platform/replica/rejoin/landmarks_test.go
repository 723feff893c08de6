package rejoin_test

import (
	"testing"

	"tieline/internal/platform/replica/rejoin"
)

func TestLandmarksContradictOnlyIfNoHistoryLeadsFromOneToTheOther(t *testing.T) {
	type records = map[int64][]uint32
	earlier := &rejoin.Landmarks{Applied: 10, Records: records{2: {20}, 4: {40, 41}, 7: {70}}}
	for name, c := range map[string]struct {
		later records
		want  bool
	}{
		"the same":                         {earlier.Records, false},
		"some were replaced":               {records{4: {41}, 9: {90}}, false},
		"all were replaced":                {records{8: {80}}, false},
		"another record at a revision":     {records{2: {21}}, true},
		"one that the earlier did not see": {records{3: {30}, 9: {90}}, true},
	} {
		later := &rejoin.Landmarks{Applied: 20, Records: c.later}
		if earlier.Contradict(later) != c.want || later.Contradict(earlier) != c.want || later.Contradict(nil) {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
