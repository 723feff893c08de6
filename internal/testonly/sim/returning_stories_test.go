package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

func TestAnAreaThatHasReturnedMustAgreeAgainBeforeItIsLeftOut(t *testing.T) {
	for _, sawItselfGo := range []bool{true, false} {
		s := newStory(t, 1)
		s.commit(1, 1)
		s.leave()
		if !sawItselfGo {
			s.cutOff(s.west, 20*time.Second, 20*time.Second)
		}
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
		s.runFor(time.Second)
		s.grow()
		s.runFor(25 * time.Second)
		s.commit(3, 3)
		s.must(func() error {
			_, err := s.frontend(&process{}).Inquire(ctx, "west", &pb.Inquiry{InstalledVersion: 1, Leaving: true}) // a late copy
			return err
		})
		if err := s.loadGrid("north", "south"); !strings.Contains(fmt.Sprint(err), "tieline leave") {
			t.Errorf("the area was taken out on its old consent: %v", err)
		}
		s.cutOff(s.west, 20*time.Second, 20*time.Second)
		s.do(func() {
			if latest, err := s.gateway(s.west).Latest(ctx); latest != 3 {
				t.Errorf("while it was cut off, it gave version %d (%v)", latest, err)
			}
		})
		s.runFor(25 * time.Second)

		s.leave()
		s.commit(4, 4)
	}
}

func TestALimitOnAnAreaThatWaitsToJoinWaitsWithIt(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.admit("yonder")
	s.runFor(3 * time.Second)
	grid := toy.Grid(s.areaNames()...)
	grid.Limits = []*pb.Limit{{Name: "least-export", LimitMw: []float64{-20}, NetExports: []*pb.Limit_Weight{{Name: "yonder", Series: []float64{-1}}}}}
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, grid) })
	s.wantCommitted(s.submit(intraday(time.Minute)), 2)
}
