package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

func TestOtherAreasAreToldTheSameWhateverAnAreaDeclinesFor(t *testing.T) {
	for own, cause := range map[string]func(*story){
		"is full": func(s *story) { s.north.full = true },
		"so wide a limit": func(s *story) {
			narrower := toy.Grid(s.areaNames()...)
			narrower.Ties[0].LimitMw = slices.Repeat([]float64{1}, int(narrower.Periods))
			s.must(func() error {
				_, err := acceptance.AcceptTies(ctx, s.anyReplica(s.north), "north", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": narrower}})
				return err
			})
		},
		"no more what-ifs": func(s *story) {
			s.must(func() error {
				_, err := acceptance.CapWhatIfs(ctx, s.anyReplica(s.north), &pb.WhatIfCap{Per: durationpb.New(time.Minute)})
				return err
			})
		},
	} {
		s := newStory(t, 1)
		cause(s)
		request := dayAhead(time.Minute)
		request.WhatIf = true
		run := s.await(s.submit(request))
		s.north.full = false
		s.runFor(5 * time.Second)
		want := ledger.Refusal{Kind: pb.Run_REFUSAL_DECLINED, Reason: "north declined the run", Areas: []string{"north"}}
		if told := ledger.RefusalFor("west", run); !reflect.DeepEqual(told, want) {
			t.Errorf("the west is told %v", told)
		}
		if told := ledger.RefusalFor("north", run); !strings.Contains(told.Reason, own) {
			t.Errorf("the north is told %v", told)
		}
	}
}
