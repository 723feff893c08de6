package recovery

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

func TestOnlyASignedVersionOutweighsAWitness(t *testing.T) {
	for secret, want := range map[string]bool{string(founding): true, "an area's": false} {
		areas := after(1, past{}.then(founding, two).then(publish.Secret(secret), two).memories("b"))
		if SignedLater(founding, 1, areas) != want {
			t.Errorf("signed by %q, it counts: %v", secret, !want)
		}
	}
}

func TestAVoteInARunThatTheLedgerLacksShowsAnOldDisk(t *testing.T) {
	p := past{}.then(founding, two, two)
	book, areas := ledger.Ledger{Store: p[:1].backup(t)}, Recollections{"a": p.voted("a")}
	if KnowsVotesOf(t.Context(), book, areas, 1, two.Areas) {
		t.Error("the vote goes unnoticed")
	}
	_, err := book.Accept(t.Context(), &ledger.Work{Run: &pb.Run{Id: p.last().Key.Run, Request: &pb.SubmitRunRequest{}}, Grid: two})
	if err != nil || !KnowsVotesOf(t.Context(), book, areas, 1, two.Areas) {
		t.Errorf("a power cut in mid-vote passes for an old disk: %v", err)
	}
}
