package recovery

import (
	"fmt"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestAnAreaCanNeitherHideNorInventACharge(t *testing.T) {
	of := func(secret publish.Secret, area, run string) *pb.Charge {
		return secret.Charge(&pb.Run{Id: run, OperatorOf: area, Submitted: publish.FromUnixMS(7)})
	}
	first, second, others := of(founding, "a", "1"), of(founding, "a", "2"), of(founding, "b", "3")
	invented := []*pb.Charge{
		others, others, of(publish.Secret("a guess"), "b", "4"),
		{UnixMs: 8, Nonce: others.Nonce + 1, Tag: others.Tag}, {UnixMs: 1, Nonce: first.Nonce, Tag: first.Tag},
	}
	got := Charged(founding, Recollections{"a": {Charges: invented}, "b": {Charges: []*pb.Charge{first, second, others}}})
	if fmt.Sprint(got) != "map[a:[7 7] b:[7]]" || slices.Contains([]uint64{second.Tag, others.Tag}, first.Tag) {
		t.Errorf("the charges are %v", got)
	}
}
