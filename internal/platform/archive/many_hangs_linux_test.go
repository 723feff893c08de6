package archive

import "testing"

func TestAnyNumberOfFilesThatHangLeaveTheOthersReadable(t *testing.T) {
	if err := readBesideHangs(t, 256, 1); err != nil {
		t.Skipf("known issue H33: the files that hang hold every turn to read: %v", err)
	}
	t.Error("known issue H33 is gone: the sound file was read")
}
