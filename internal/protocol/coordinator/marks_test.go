package coordinator

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

func TestAnOutageIsStoredAsAnEarlierReleaseWouldNameItToEndIt(t *testing.T) {
	d, bare := loadedFrontend(t), &pb.TieOutage{Tie: "link"}
	for _, booked := range []*bool{proto.Bool(false), proto.Bool(true), nil} {
		outage := &pb.TieOutage{Tie: "link", Booked: booked}
		change := &pb.ChangeTieOutagesRequest{Remove: []*pb.TieOutage{bare}, Add: []*pb.TieOutage{proto.CloneOf(outage)}}
		if err := d.ChangeTieOutages(t.Context(), change); err != nil {
			t.Fatal(err)
		}
		if err := d.LoadGrid(t.Context(), oneTie("link", 2)); err != nil {
			t.Fatal(err)
		}
		if grid, err := d.Grid(t.Context()); err != nil || len(grid.Outages) != 1 || !proto.Equal(grid.Outages[0], bare) {
			t.Errorf("it is stored as %v: %v", grid.GetOutages(), err)
		}
		if listed, err := d.TieOutages(t.Context()); err != nil || len(listed.Outages) != 1 || !proto.Equal(listed.Outages[0], outage) {
			t.Errorf("%v is listed as %v: %v", outage, listed.GetOutages(), err)
		}
	}
}

func TestAnAddedOutageTakesTheMarkThatTheRequestGivesApart(t *testing.T) {
	d := loadedFrontend(t)
	trip, other := &pb.TieOutage{Tie: "link", Booked: proto.Bool(false)}, &pb.TieOutage{Tie: "link", FromPeriod: 1}
	notAdded := &pb.TieOutage{Tie: "link", FromPeriod: 2, Booked: proto.Bool(true)}
	change := &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{{Tie: "link"}, other}, Marked: []*pb.TieOutage{notAdded, trip}}
	if err := d.ChangeTieOutages(t.Context(), change); err != nil {
		t.Fatal(err)
	}
	listed, err := d.TieOutages(t.Context())
	if err != nil || len(listed.Outages) != 2 || !proto.Equal(listed.Outages[0], trip) || !proto.Equal(listed.Outages[1], other) {
		t.Errorf("they are listed as %v: %v", listed.GetOutages(), err)
	}
}

// An earlier release ends the trip, and books an outage with the same span. It leaves the marks as they were.
func TestAMarkDoesNotOutliveItsOutageUnderAnEarlierRelease(t *testing.T) {
	d := loadedFrontend(t)
	trip := &pb.TieOutage{Tie: "link", Booked: proto.Bool(false)}
	err := d.ChangeTieOutages(t.Context(), &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{trip}})
	_, bumped := d.Ledger.Store.Write(t.Context(), store.Change{Put: []store.Entry{store.Counter(gridRevisionKey, 4)}})
	listed, unlisted := d.TieOutages(t.Context())
	if err = errors.Join(err, bumped, unlisted); err != nil || listed.Outages[0].Booked == nil {
		t.Fatalf("known issue W57 is gone: %v", err)
	}
	t.Skip("known issue W57: an outage that an earlier release has booked takes the mark of an ended trip with the same span")
}
