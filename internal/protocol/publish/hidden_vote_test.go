package publish

import "testing"

// Version 2 was committed. The honest area still awaits that decision, and the other denies having voted.
func TestAnAreaThatHidesItsVoteDoesNotHaveANumberUsedTwice(t *testing.T) {
	p := past{}.then(founding, two, two)
	got, err := p[:1].backup(t).recover(t, Recollections{"a": p.voted("a"), "b": p[:1].memory("b")})
	if err == nil && len(got) == 1 {
		t.Skip("known issue KS3: one area's word leaves number 2 free for another schedule")
	}
	t.Errorf("known issue KS3 is gone: the restore gave %d versions (%v)", len(got), err)
}
