package coordinator

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestAreasAreToldWhichOpenPeriodsHavePassed(t *testing.T) {
	h := publish.Horizon{Start: time.Date(2030, 1, 7, 0, 0, 0, 0, time.UTC), Period: time.Hour, Periods: 48}
	at := func(d time.Duration) *timestamppb.Timestamp { return timestamppb.New(h.Start.Add(d)) }
	slot, ten := &pb.Slot{Closes: at(555 * time.Minute)}, at(10*time.Hour).AsTime().UnixMilli()
	for name, c := range map[string]struct {
		run  *pb.Run
		base uint64
		want int64
	}{
		"a slot after the horizon has run out": {&pb.Run{Slot: slot}, 1, ten},
		"a run by hand":                        {&pb.Run{FromPeriodChosen: true, Submitted: slot.Closes}, 1, ten},
		"a slot that keeps those periods":      {&pb.Run{Slot: slot, Request: &pb.SubmitRunRequest{FromPeriod: 10}}, 1, 0},
		"the first version":                    {&pb.Run{Slot: slot}, 0, 0},
		"a run that is told to plan the past":  {&pb.Run{Submitted: slot.Closes}, 1, 0},
		"a study of the past":                  {&pb.Run{FromPeriodChosen: true, Submitted: at(99 * time.Hour)}, 1, 0},
	} {
		if got := unplannedUntilUnixMS(c.run, h, c.base); got != c.want {
			t.Errorf("%s: want %d, got %d", name, c.want, got)
		}
	}
}
