package migration

import (
	"fmt"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

func TestAVoteGetsTheFirstPeriodOfTheRunThatGaveIt(t *testing.T) {
	o := newOld(t, "")
	listed := &records.Basis{StandingVotes: []*pb.StandingVote{{Area: "absent", Version: 1}, {Area: "present", Version: 2}}}
	o.put(store.Counter(formatKey, 6), store.Counter("latest", 2), store.Record(numbered("basis", 2), listed), store.Record("votes", listed),
		store.Counter("votes-revoked/absent", 1))
	for number, from := range map[uint64]uint32{1: 30, 2: 10} {
		key := &pb.PlanKey{StartUnixMs: int64(24 * number), PeriodMs: 1}
		o.put(store.Record(numbered("version", number), &pb.Version{Number: number, Key: key, Origin: &pb.Origin{FromPeriod: from}}))
	}
	o.migrate()
	ledger := publish.Ledger{Store: o.Memory}
	latest, err := ledger.LatestVotes(t.Context())
	must(t, err)
	base, err := ledger.LatestBase(t.Context())
	absent, present := latest.Votes[0], latest.Votes[1]
	if absent.FromPeriod != 6 || !absent.Revoked || present.FromPeriod != 10 || present.Revoked || base.Basis.StandingVotes[1].FromPeriod != 10 {
		t.Errorf("the votes are %v, and %v in the basis: %v", latest.Votes, base.Basis, err)
	}
}

func TestAnAreaKeepsEachPlanThatItMadeWhileCutOff(t *testing.T) {
	o, vote := newOld(t, "north"), &pb.StandingVote{Version: 1, LastVersion: 97}
	plans := func(key, name string, from uint32) store.Entry {
		return store.Record(key, &records.StandingPlan{Vote: vote, Brief: &pb.Brief{FromPeriod: from}, PlanGzip: []byte(name), Files: []byte(name)})
	}
	o.put(store.Record("standing/vote", vote), store.Counter("standing/since", 2000),
		plans(numbered("replaced/plan", 0), "own", 1), plans(numbered("replaced/plan", 1000), "second", 2), plans("standing/plan", "third", 3))
	for range 2 { // A leader may fail before it has recorded the format.
		o.put(store.Counter(formatKey, 6))
		o.migrate()
	}
	area := publish.Area{Store: o.Memory}
	s, err := area.Standing(t.Context())
	must(t, err)
	var got []string
	for _, replan := range append([]*records.Replans_Replan{nil}, s.Replans.GetReplans()...) {
		plans, err := area.PlansOf(t.Context(), s, replan)
		must(t, err)
		got = append(got, fmt.Sprintf("%s from period %d since %d", plans.PlanGzip, plans.Vote.FromPeriod, replan.GetSinceUnixMs()))
	}
	if want := "[own from period 1 since 0 second from period 2 since 1000 third from period 3 since 2000]"; fmt.Sprint(got) != want || string(s.Files()) != "third" {
		t.Errorf("the area has %v", got)
	}
}
