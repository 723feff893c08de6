package gateway

import "testing"

func TestTheLoadThatAnOwnSolverShedsIsAShortage(t *testing.T) {
	found := shortagesOf([]byte(`{"series":{"shed":[9,0,4]},"x-shedding":{"shed":1},"x-shed_mw":[9,0,4]}`), 1)
	if found.Shed.GetPeakMw() != 4 {
		t.Errorf("it sheds %v", found.Shed)
	}
}
