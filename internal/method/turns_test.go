package method

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// However east rounds, it commits too little for the hub. Only a premium while confirming mends that.
func TestAClashThatTurnsDoNotResolveIsNotBlamedOnEveryRung(t *testing.T) {
	m := edgy(t)
	east := m.traders["east"]
	east.committedMW = 100
	m.watch = func() {
		if f, fixes := m.main().Stage.(*fixing); fixes {
			f.Turns.ClashUnrest = math.MaxFloat64 // So turns always seem to help.
		}
	}
	m.play()
	turns := 0
	for _, task := range east.tasks {
		if task.GetFix().GetRounding() != pb.FixTask_ROUNDING_UNSPECIFIED {
			turns++
		}
	}
	if turns != 1 {
		t.Errorf("east took %d turns", turns)
	}
}
