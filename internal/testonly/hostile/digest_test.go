package hostile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

// plainDigest hashes flows without salts, as a PlanKey did before protocol 5.
func plainDigest(flows []*pb.Flow) uint64 {
	var encoded []byte
	for _, flow := range flows {
		encoded = append(append(encoded, flow.Tie...), 0)
		for _, mw := range flow.Mw {
			encoded = binary.BigEndian.AppendUint64(encoded, math.Float64bits(mw))
		}
	}
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:])
}

// The far tie is full throughout, which is the first thing that a rival would guess.
func TestAnAreaCannotConfirmAGuessOfAnotherTiesFlows(t *testing.T) {
	b, grid := newBench(t), toy.Grid("rogue", "south", "west")
	far := grid.Ties[1]
	far.LimitMw = []float64{0, 0.5, 0.5}
	guess := &pb.Flow{Tie: far.Name, Mw: far.LimitMw}
	must(t, b.LoadGrid(t.Context(), grid))
	b.lead()
	var told []byte
	var hashes []*pb.Token
	for number := uint64(1); number <= 2; number++ {
		b.submit()
		b.serve(func(l letter) {
			if l.area == "rogue" {
				told = append(told, encode(t, l.Instruction)...)
			}
			b.obey(l)
		})
		decisions, err := b.Ledger.Decisions(t.Context(), "rogue", &pb.Inquiry{InstalledVersion: number - 1})
		must(t, err)
		whole, err := b.Ledger.Base(t.Context(), number)
		must(t, err)
		if told = append(told, encode(t, decisions)...); !proto.Equal(whole.Version.Flows[1], guess) {
			t.Fatalf("the guess must be right, but the flows are %v", whole.Version.Flows)
		}
		own := decisions.Versions[0]
		if plainDigest(append(own.Flows, guess)) == own.Key.Digest {
			t.Error("the digest confirms it")
		}
		if bytes.Contains(told, encode(t, whole.Version.Salts[1])) || bytes.Contains(told, []byte(far.Name)) {
			t.Error("the area has been told the far tie's salt or name")
		}
		if !bytes.Contains(told, encode(t, whole.Version.Salts[0])) || proto.Equal(whole.Version.Salts[0], whole.Version.Salts[1]) {
			t.Error("the area's own tie needs a salt of its own")
		}
		for _, hash := range own.Certificate.TieHashes {
			if slices.ContainsFunc(hashes, func(earlier *pb.Token) bool { return proto.Equal(earlier, hash) }) {
				t.Error("a hash shows that a flow has not changed")
			}
			hashes = append(hashes, hash)
		}
	}
}
