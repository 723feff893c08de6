package archive

import (
	"bytes"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A version's flows and prices are nearly all of its size, and its run and its basis each repeat them. So their files
// refer to the version's instead, wherever that gives back the very same bits. No file has a warm start.

// condensed returns what the file of one of a version's entries holds.
func condensed(entry store.Entry, version *pb.Version) store.Entry {
	var basis records.Basis
	var run records.Run
	switch {
	case entry.Key == publish.BasisKey(version.Number) && proto.Unmarshal(entry.Value, &basis) == nil:
		basis.WarmStart, basis.Loops = nil, nil
		if len(basis.Prices) > 0 && sameBits(&records.Basis{Prices: basis.Prices}, &records.Basis{Prices: publish.PricesOf(version.Flows, nil)}) {
			basis.Prices, basis.PricesInVersion = nil, version.Number
		}
		return store.Record(entry.Key, &basis)
	case strings.HasPrefix(entry.Key, publish.RunPrefix) && proto.Unmarshal(entry.Value, &run) == nil:
		if flows := run.Run.GetFlows(); len(flows) > 0 && sameBits(&pb.Run{Flows: flows}, &pb.Run{Flows: publish.WithoutTails(version.Flows)}) {
			run.Run.Flows, run.FlowsInVersion = nil, version.Number
			return store.Record(entry.Key, &run)
		}
	}
	return entry
}

func sameBits(a, b proto.Message) bool { return bytes.Equal(publish.Encode(a), publish.Encode(b)) }

// expanded returns the record that a file stands for.
func (a Archive) expanded(key string, file File, gone extent) ([]byte, error) {
	var basis records.Basis
	var run records.Run
	switch {
	case strings.HasPrefix(key, "basis/") && proto.Unmarshal(file.Value, &basis) == nil && basis.PricesInVersion != 0:
		flows, err := a.flowsOf(basis.PricesInVersion, gone)
		basis.Prices, basis.PricesInVersion = publish.PricesOf(flows, nil), 0
		return publish.Encode(&basis), err
	case strings.HasPrefix(key, publish.RunPrefix) && proto.Unmarshal(file.Value, &run) == nil && run.FlowsInVersion != 0:
		flows, err := a.flowsOf(run.FlowsInVersion, gone)
		run.Run.Flows, run.FlowsInVersion = publish.WithoutTails(flows), 0
		return publish.Encode(&run), err
	}
	return file.Value, nil
}

func (a Archive) flowsOf(number uint64, gone extent) ([]*pb.Flow, error) {
	var version pb.Version
	file, err := a.get(publish.VersionKey(number), gone)
	if err == nil {
		err = proto.Unmarshal(file.Value, &version)
	}
	return version.Flows, a.orGivenUp(publish.VersionKey(number), err)
}
