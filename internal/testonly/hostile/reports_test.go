package hostile

import (
	"math"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

// FuzzReports has an area send any report at any turn of one run: as the reply to its order, and
// then in the place of each order that the other areas get. A second run must commit all the same,
// unless the area says that it is ahead of the coordinator, by which it declines all its runs in its own name.
func FuzzReports(f *testing.F) {
	for turn := range uint8(5) {
		for _, report := range []*pb.Report{
			{},
			{Body: &pb.Report_Vote{Vote: pb.Vote_VOTE_PREPARED}},
			{Body: &pb.Report_Vote{Vote: pb.Vote_VOTE_PLAN_LOST}},
			{Body: &pb.Report_Vote{Vote: pb.Vote_VOTE_PLAN_DIFFERS}},
			{Body: &pb.Report_Answer{Answer: &pb.Answer{Status: pb.Answer_STATUS_BAD_INPUT}}},
			{Body: &pb.Report_Answer{Answer: &pb.Answer{Status: pb.Answer_STATUS_SOLVED, Residual: math.NaN()}}},
			{Body: &pb.Report_Receipt{Receipt: &pb.Receipt{OrdersInHand: []uint64{0, math.MaxUint64}}}},
			{Body: &pb.Report_Receipt{Receipt: &pb.Receipt{Ahead: true}}},
			{Body: &pb.Report_Recollection{Recollection: &pb.Recollection{InstalledVersion: 9, HighestEpoch: 9}}},
		} {
			f.Add(encode(f, report), turn)
		}
	}
	f.Fuzz(func(t *testing.T, wire []byte, turn uint8) {
		report, b := decode(t, wire, &pb.Report{}), newBench(t)
		must(t, b.LoadGrid(t.Context(), toy.Grid("north", "rogue", "south")))
		b.lead()
		attacked, bystander := b.submit(), b.submit()
		turns := uint8(0)
		b.serve(func(l letter) {
			switch run := l.GetOrder().GetBrief().GetRun(); {
			case l.area != "rogue":
				b.reply(letter{"rogue", l.Instruction}, report)
				if run == attacked && l.area == "north" && l.GetOrder().GetPrepare() != nil {
					return // So that run must never commit.
				}
			case run == attacked:
				if turns++; turns == turn+1 {
					b.machine.Attend("rogue")
					b.reply(l, report)
					b.reply(l, report)
				}
			}
			b.obey(l)
		})
		if b.outcome(attacked) == pb.Run_OUTCOME_COMMITTED {
			t.Error("a run committed without the north's vote")
		}
		other, err := b.Ledger.Run(t.Context(), bystander)
		must(t, err)
		declined := report.GetReceipt().GetAhead() && other.Refusal == pb.Run_REFUSAL_COORDINATOR_FAILED &&
			strings.HasPrefix(other.Reason, "rogue remembers a later epoch or version")
		if other.Outcome != pb.Run_OUTCOME_COMMITTED && !declined {
			t.Errorf("the other run ended as %v: %s", other.Outcome, other.Reason)
		}
	})
}

// FuzzInquiry checks that no question gets an area the flows of a tie that is not its own.
func FuzzInquiry(f *testing.F) {
	f.Add(encode(f, &pb.Inquiry{}))
	f.Add(encode(f, &pb.Inquiry{InstalledVersion: math.MaxUint64, Runs: []string{"", "../latest"}}))
	f.Fuzz(func(t *testing.T, wire []byte) {
		decisions, err := newHistory(t).Ledger.Decisions(t.Context(), "rogue", decode(t, wire, &pb.Inquiry{}))
		must(t, err)
		for _, version := range decisions.Versions {
			if len(version.Flows) != 1 || version.Flows[0].Tie != "rogue-south" {
				t.Errorf("the area was told %v", version)
			}
		}
	})
}
