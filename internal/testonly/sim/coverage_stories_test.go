package sim

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish/ledger"
)

func TestAStatusSaysWhichVotesWouldNotCoverTheNextRun(t *testing.T) {
	s := newVoting(t)
	wantUncovered := func(areas string) {
		t.Helper()
		var listed ledger.LatestVotes
		s.must(func() (err error) { listed, err = s.frontend(&process{}).LatestVotes(ctx); return err })
		var got []string
		for _, vote := range listed.Votes {
			if vote.Trouble != "" {
				got = append(got, vote.Area)
			}
		}
		if len(listed.Votes) != 3 || strings.Join(got, " ") != areas {
			t.Errorf("want trouble for %q in %v", areas, listed.Votes)
		}
	}
	wantUncovered("")
	s.must(func() error {
		outage := &pb.TieOutage{Tie: "north-south", From: timestamppb.New(evening)}
		return s.frontend(&process{}).ChangeTieOutages(ctx, &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{outage}})
	})
	wantUncovered("north south")
	s.changeGrid(func(grid *pb.Grid) { grid.Ties = grid.Ties[:1] })
	wantUncovered("north south west")
}
