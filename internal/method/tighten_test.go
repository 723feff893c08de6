package method

import "testing"

func TestAGapThatIsProvenUnavoidableIsNeitherSearchedNorPublished(t *testing.T) {
	play := func(provable float64) (*trial, *Agreement) {
		m := newTrial(t, 1)
		m.traders["east"].lumpLoss, m.traders["east"].unavoidableLoss = 1e4, provable
		return m, m.version()
	}
	searched, wide := play(0)
	proven, narrow := play(1e4)
	if wide.GapBound < 1e4 || !wide.WideGap || searched.run.Attempts == 1 {
		t.Errorf("without a proof the gap is %g after %d attempts", wide.GapBound, searched.run.Attempts)
	}
	if narrow.GapBound > 100 || narrow.WideGap || proven.run.Attempts > 1 {
		t.Errorf("with a proof the gap is %g after %d attempts", narrow.GapBound, proven.run.Attempts)
	}
}

func TestAProofDoesNotNarrowAGapAgainstOtherBounds(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["east"].lumpLoss = 1e4
	before := m.version().GapBound
	m.run.Best.EarlierBounds = true
	if m.run.noteUnavoidable(1, 1e4); m.run.Best.provenGap() != before {
		t.Errorf("the gap of %g has become %g", before, m.run.Best.provenGap())
	}
}

func TestSeveralAreasOfAContinentMayProveTheirResiduals(t *testing.T) {
	if !isLargeShare(5, 100, 60) || isLargeShare(2, 100, 60) {
		t.Error("among 60 areas, a twentieth of the gap is a large share, and a fiftieth is not")
	}
}
