package publish

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
)

func TestAnAreaRecallsTheSealOfAnUndecidedPlan(t *testing.T) {
	area, key := Area{Store: storetest.Memory{}}, &pb.PlanKey{Run: "run"}
	seal := SealOf(SecretOf("term", key))
	if _, err := area.Store.Write(t.Context(), Join(key.Run)); err != nil {
		t.Fatal(err)
	}
	if err := area.Prepare(t.Context(), &pb.Brief{Run: key.Run}, &pb.Prepare{Key: key, Seal: seal}, nil); err != nil {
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
