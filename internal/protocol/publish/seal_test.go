package publish

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func TestAnAreaRecallsTheSealOfAnUndecidedPlan(t *testing.T) {
	area, key := Area{Store: storetest.Memory{}}, &pb.PlanKey{Run: "run"}
	seal := SealOf(SecretOf("term", key))
	if _, err := area.Store.Write(t.Context(), Join(key.Run)); err != nil {
		t.Fatal(err)
	}
	if err := area.Prepare(t.Context(), 1, &pb.Brief{Run: key.Run}, &pb.Prepare{Key: key, Seal: seal}, nil); err != nil {
		t.Fatal(err)
	}
	memory, err := area.Recall(t.Context(), 0)
	if err != nil || len(memory.Prepared) != 1 || !proto.Equal(memory.Prepared[0].Seal, seal) {
		t.Errorf("it recalls %v: %v", memory, err)
	}
}

func TestASecretCannotBeWorkedOutFromThePlansKey(t *testing.T) {
	if key := (&pb.PlanKey{Run: "run"}); proto.Equal(SecretOf("one term", key), SecretOf("another", key)) {
		t.Error("the term's secret plays no part")
	}
}

// An earlier leader would commit the proposal without its secret or signature, and no area could then prove the version.
func TestAnEarlierBuildFindsNoSealedProposal(t *testing.T) {
	for _, earlierKey := range []string{"work/run/proposal", "work/run/sealed/proposal"} {
		leadByTurns(t, earlierKey)
	}
}

func leadByTurns(t *testing.T, earlierKey string) {
	disk, run := storetest.Memory{}, &pb.Run{Id: "run", Request: &pb.SubmitRunRequest{}}
	ledger := Ledger{Store: disk}
	if _, err := ledger.Accept(t.Context(), &Work{Run: run, Grid: &pb.Grid{Periods: 1}}); err != nil {
		t.Fatal(err)
	}
	wantResumed := func(want *records.Proposal) {
		t.Helper()
		if work, err := ledger.Resume(t.Context(), run.Id); err != nil || !proto.Equal(work[0].Proposal, want) {
			t.Fatalf("a new leader resumes %v instead of %v: %v", work, want, err)
		}
	}
	crash := func(context.Context) (clock.Interval, error) { return clock.Interval{}, context.Canceled }
	for epoch := uint64(1); epoch < 4; epoch += 2 { // The two builds lead by turns.
		sealed := &records.Proposal{Key: &pb.PlanKey{Run: run.Id, Epoch: epoch}, Secret: &pb.Token{Low: epoch}}
		if _, err := ledger.Publish(t.Context(), run, sealed, crash); err == nil {
			t.Fatal("the run was decided")
		}
		if _, found := disk[earlierKey]; found {
			t.Fatal("an earlier build would take up the sealed proposal")
		}
		wantResumed(sealed)

		unsealed := &records.Proposal{Key: &pb.PlanKey{Run: run.Id, Epoch: epoch + 1}}
		disk[earlierKey] = store.Record(earlierKey, unsealed)
		wantResumed(unsealed)
	}
}

func TestAnAreaTakesOnlyTheSignedOriginOnOneReplicasWord(t *testing.T) {
	area, key := Area{Store: storetest.Memory{}}, &pb.PlanKey{Run: "run"}
	signer, origin := SignerOf("term", key), &pb.Origin{DecidedUnixMs: 7}
	order := &pb.Prepare{Key: key, OriginKey: OriginKeyOf(signer)}
	_, err := area.Store.Write(t.Context(), Join(key.Run))
	if err = errors.Join(err, area.Prepare(t.Context(), 1, &pb.Brief{Run: key.Run}, order, nil)); err != nil {
		t.Fatal(err)
	}
	if memory, err := area.Recall(t.Context(), 0); err != nil || !slices.Equal(memory.Prepared[0].OriginKey, order.OriginKey) {
		t.Errorf("it recalls %v: %v", memory, err)
	}
	for _, told := range []*pb.Origin{nil, {DecidedUnixMs: 8}, origin} {
		version := &pb.Version{Number: 1, Key: key, Origin: told, OriginSignature: signOrigin(signer, origin)}
		installed, err := area.ApplyNews(t.Context(), &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{version}})
		if err != nil || (installed == 1) != (told == origin) {
			t.Errorf("told of the origin %v, it has %d versions: %v", told, installed, err)
		}
	}
}

// The backup is too old to name the members, so the honest areas need not know of the version. A repeat takes no vote,
// and their plans are not compared with one.
func TestOneAreaCannotHaveARefusedRunCommittedByCallingItARepeat(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "tie", FromArea: "rogue", ToArea: "honest"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}
	key := &pb.PlanKey{Run: "refused", Digest: Digest(flows)}
	plan := &pb.Holding{Version: &pb.Version{Key: key, Flows: flows}, Ties: ties, Seal: SealOf(SecretOf("term", key))}
	claim := &pb.Holding{Version: &pb.Version{Number: 1, Key: key, Flows: flows, Repeats: 1}, Ties: ties}
	areas := Recollections{
		"honest": {Prepared: []*pb.Holding{plan}},
		"rogue":  {InstalledVersion: 1, Installed: []*pb.Holding{claim}},
	}
	if got, err := areas.version(1, Base{Version: &pb.Version{}}, nil, Identity("group")); !errors.Is(err, ErrContradiction) {
		t.Errorf("got %v, %v", got.Version, err)
	}
}
