package method

import (
	"math"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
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

// East finds the commitment that it needs only late in the pump.
func TestWhereRoundsAreDearOtherAttemptsBeginBesideAFirstThatDragsOn(t *testing.T) {
	for call, wanted := range map[time.Duration]bool{dearCall: true, brisk: false} {
		m, beside := edgy(t), false
		for _, area := range m.traders {
			area.takes = each(call)
		}
		m.traders["east"].finds = func(task *pb.ConfirmTask) bool { return task.GetSeed() >= 7 }
		m.watch = func() { beside = beside || len(m.run.Branches) > 1 && m.main().Attempt.Number == 0 }
		if m.version(); beside != wanted {
			t.Errorf("with calls of %v, side attempts beside the first: %v", call, beside)
		}
	}
}
