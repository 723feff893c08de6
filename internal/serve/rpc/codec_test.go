package rpc

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAReportThatWouldSwellInMemoryIsNotDecoded(t *testing.T) {
	recollection := func(holdings, ties int, tie *pb.Tie) *pb.Report {
		installed := slices.Repeat([]*pb.Holding{{Ties: slices.Repeat([]*pb.Tie{tie}, ties)}}, holdings)
		return &pb.Report{Body: &pb.Report_Recollection{Recollection: &pb.Recollection{Installed: installed}}}
	}
	receipt := &pb.Report{Body: &pb.Report_Receipt{Receipt: &pb.Receipt{OrdersInHand: make([]uint64, mostValues)}}}
	for report, want := range map[*pb.Report]error{
		recollection(32, 50, &pb.Tie{Name: "honest", LimitMw: make([]float64, 192)}): nil,
		recollection(1, mostValues, &pb.Tie{}):                                       errTooManyValues,
		receipt:                                                                      errTooManyValues,
	} {
		wire, _ := BoundedCodec{}.Marshal(report)
		decoded := &pb.Report{}
		if err := (BoundedCodec{}).Unmarshal(wire, decoded); !errors.Is(err, want) || err == nil && !proto.Equal(decoded, report) {
			t.Errorf("a report of %d bytes: got %v, want %v", len(wire), err, want)
		}
	}
}

func TestAnOrderWithADescentsFullMatricesIsDecoded(t *testing.T) {
	const rows, periods = 160, 48
	descent := &pb.Descent{Response: make([]float32, rows*(rows+1)/2*periods)}
	wire, _ := BoundedCodec{}.Marshal(&pb.Task{Kind: &pb.Task_Fix{Fix: &pb.FixTask{Descent: descent}}})
	if err := (BoundedCodec{}).Unmarshal(wire, &pb.Task{}); err != nil {
		t.Error(err)
	}
}
