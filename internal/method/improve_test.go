package method

import (
	"math"
	"testing"
	"time"
)

func TestAUsersSettingsEndTheSearchForACheaperAgreement(t *testing.T) {
	for name, c := range map[string]struct {
		mostTime       time.Duration
		money          float64
		goesOn, isWide bool
	}{
		"no time":                   {0, 0, false, true},
		"time":                      {time.Minute, 0, true, true},
		"time, but any gap will do": {time.Minute, 1e9, false, false},
	} {
		m := wasteful(t, math.MaxUint32)
		m.run.Settings.Improve.MostTime, m.run.Settings.Improve.GoodEnoughMoney = c.mostTime, c.money
		if wide := m.version().WideGap; wide != c.isWide || (m.run.Attempts > 1) != c.goesOn {
			t.Errorf("%s: after %d attempts, wide is %v", name, m.run.Attempts, wide)
		}
	}
}

func TestSixtyAreasSearchOnlyIfTheirGapIsVeryWide(t *testing.T) {
	m := newTrial(t, 1)
	m.play()
	r := m.run
	r.Names, r.Best.Areas = make([]string, 60), nil
	for multiple, wanted := range map[float64]bool{2: false, 10: true} {
		if r.Best.GapBound = multiple * r.goodEnoughGap(); worthAnotherAttempt(&branch{run: r, Market: r.Equilibrium.Market}) != wanted {
			t.Errorf("at %g times the good-enough gap, another attempt: %t", multiple, !wanted)
		}
	}
}
