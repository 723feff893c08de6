package gatewayserver

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/once"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/participant"
)

func TestARepeatedTicketGetsTheFirstAnswer(t *testing.T) {
	hourly := func(most uint32) *pb.WhatIfCap { return &pb.WhatIfCap{Most: most, Per: durationpb.New(time.Hour)} }
	for _, limit := range []*pb.WhatIfCap{hourly(1), nil} {
		s := &Service{area: participant.Area{Store: storetest.Memory{}}}
		set := func(request *pb.CapWhatIfsRequest) *pb.WhatIfCap {
			response, err := s.CapWhatIfs(t.Context(), request)
			if err != nil {
				t.Fatal(err)
			}
			return response.Acceptance.WhatIfCap
		}
		mark, _ := once.Mark(t.Context(), s.area.Store)
		request := &pb.CapWhatIfsRequest{Cap: limit, Ticket: &pb.Ticket{Id: "a", Mark: mark}}
		first, _, repeat := set(request), set(&pb.CapWhatIfsRequest{Cap: hourly(2)}), set(request)
		if !proto.Equal(first, limit) || !proto.Equal(repeat, limit) {
			t.Errorf("asked for %v, and got %v and then %v", limit, first, repeat)
		}
	}
}
