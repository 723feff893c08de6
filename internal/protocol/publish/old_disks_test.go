package publish

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestOnlyASignedVersionOutweighsAWitness(t *testing.T) {
	for secret, want := range map[string]bool{string(founding): true, "an area's": false} {
		areas := after(1, past{}.then(founding, two).then(Secret(secret), two).memories("b"))
		if founding.SignedLater(1, areas) != want {
			t.Errorf("signed by %q, it counts: %v", secret, !want)
		}
	}
}

func TestAVoteInARunThatTheLedgerLacksShowsAnOldDisk(t *testing.T) {
	p := past{}.then(founding, two, two)
	ledger, areas := Ledger{Store: p[:1].backup(t)}, Recollections{"a": p.voted("a")}
	if ledger.KnowsVotesOf(t.Context(), areas, 1, two.Areas) {
		t.Error("the vote goes unnoticed")
	}
	_, err := ledger.Accept(t.Context(), &Work{Run: &pb.Run{Id: p.last().Key.Run, Request: &pb.SubmitRunRequest{}}, Grid: two})
	if err != nil || !ledger.KnowsVotesOf(t.Context(), areas, 1, two.Areas) {
		t.Errorf("a power cut in mid-vote passes for an old disk: %v", err)
	}
}
