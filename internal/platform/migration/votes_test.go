package migration

import (
	"fmt"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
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
	ledger := ledger.Ledger{Store: o.Memory}
	latest, err := ledger.LatestVotes(t.Context())
	must(t, err)
	base, err := ledger.LatestBase(t.Context())
	absent, present := latest.Votes[0], latest.Votes[1]
	if absent.FromPeriod != 6 || !absent.Revoked || present.FromPeriod != 10 || present.Revoked || base.Basis.StandingVotes[1].FromPeriod != 10 {
		t.Errorf("the votes are %v, and %v in the basis: %v", latest.Votes, base.Basis, err)
	}
}

func TestAnAreaKeepsThePlansOfItsVote(t *testing.T) {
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
	area := participant.Area{Store: o.Memory}
	s, err := absence.ReadStanding(t.Context(), area)
	must(t, err)
	if string(s.Own.PlanGzip) != "own" || s.Vote.FromPeriod != 1 || s.Replans != nil {
		t.Errorf("the area has %v", s)
	}
}

func TestWhatAnAreaHadFollowedStaysInItsRecord(t *testing.T) {
	followed := &records.Replans_Replan{Number: 2, State: absence.Planned, Adopted: true}
	for want, list := range map[string]*records.Replans{
		"2":   {Replans: []*records.Replans_Replan{{Number: 1, State: 4}, followed, {Number: 3, State: absence.Planned}}},
		"3":   {Replans: []*records.Replans_Replan{followed, {Number: 3, State: absence.Planned}}, Published: 3},
		"own": {FollowedTail: true},
		"":    {Replans: []*records.Replans_Replan{{Number: 3, State: absence.Planned}}},
	} {
		o, vote := newOld(t, "north"), &pb.StandingVote{Version: 1, LastVersion: 97}
		own := &records.StandingPlan{Vote: vote, Brief: &pb.Brief{}, PlanGzip: []byte("own")}
		o.put(store.Record("standing/vote", vote), store.Record("standing/plan", own), store.Record(absence.ReplansKey(own), list))
		for _, replan := range list.Replans {
			key, _ := absence.ReplanKeys(own, replan.Number)
			o.put(store.Record(key, &records.StandingPlan{PlanGzip: fmt.Append(nil, replan.Number)}))
		}
		for range 2 {
			o.put(store.Counter(formatKey, 7))
			o.migrate()
		}
		area := participant.Area{Store: o.Memory}
		s, err := absence.ReadStanding(t.Context(), area)
		must(t, err)
		var got *records.StandingPlan
		if s.Record() != nil {
			got, err = absence.PlansOf(t.Context(), area, s, s.Record())
		}
		if string(got.GetPlanGzip()) != want || s.Newest() != s.Record() {
			t.Errorf("the record is %v, and not %q, in %v (%v)", got, want, s.Replans, err)
		}
	}
}
