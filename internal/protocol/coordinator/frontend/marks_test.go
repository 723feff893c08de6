package frontend

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAnOutageKeepsItsMarkThroughALoadAndCanBeEndedWithoutIt(t *testing.T) {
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

func TestAMarkDoesNotOutliveItsOutage(t *testing.T) {
	d, bare := loadedFrontend(t), []*pb.TieOutage{{Tie: "link"}}
	trip := []*pb.TieOutage{{Tie: "link", Booked: proto.Bool(false)}}
	for _, change := range []*pb.ChangeTieOutagesRequest{{Add: bare, Marked: trip}, {Remove: bare}, {Add: bare}} {
		if err := d.ChangeTieOutages(t.Context(), proto.CloneOf(change)); err != nil {
			t.Fatal(err)
		}
	}
	if listed, err := d.TieOutages(t.Context()); err != nil || len(listed.Outages) != 1 || listed.Outages[0].Booked != nil {
		t.Errorf("the later outage is listed as %v: %v", listed.GetOutages(), err)
	}
}
