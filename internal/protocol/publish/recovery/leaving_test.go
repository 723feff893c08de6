package recovery

import (
	"context"
	"errors"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/participant"
)

func cutOff(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return nil, errors.New("cut off") }

// returned is the new store of an area that took part in version 1 with another, and then left.
func returned(t *testing.T) participant.Area {
	area := participant.Area{Store: storetest.Memory{}, Inquire: cutOff}
	first := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first"}}
	if _, err := area.Apply(t.Context(), &pb.Decisions{LatestVersion: 2, Versions: []*pb.Version{first}}); err != nil {
		t.Fatal(err)
	}
	return area
}

func TestANewStoreDoesNotAnswerAloneForTheVersionsOfAnEarlierOne(t *testing.T) {
	if latest, err := returned(t).Latest(t.Context()); err == nil {
		t.Errorf("halfway through catching up, it gives version %d as the latest", latest)
	}
}

func TestANewStoreIsNoWitnessThatNothingHasCommitted(t *testing.T) {
	memory, err := returned(t).Recall(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	members := []string{"new", "old"}
	if (Recollections{"new": memory}).Confirm(1, members) {
		t.Error("it confirms a coordinator's disk that has version 1")
	}
	voted := &pb.Recollection{InstalledVersion: 1, Prepared: []*pb.Holding{{}}}
	if (Recollections{"new": memory, "old": voted}).ceiling(1, members) < 2 {
		t.Error("it rules out a version 2")
	}
}
