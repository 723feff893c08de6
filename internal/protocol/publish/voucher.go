package publish

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// A seal needs a second area that has kept it. If all the others have lost theirs, one area's true version looks like one
// that it has invented. So each version also has a voucher, a message authentication code that only the coordinator can check.

// Identity is the value of the coordinator's store.IdentityKey. It is random, no area is told it, and every backup
// of the group has it. An empty one vouches for nothing.
type Identity []byte

// vouch returns a committed version's voucher. The high half is for its key, which has the digest of the flows, and its
// origin. The low half is for its ties, which a recovery may be unable to collect.
func (id Identity) vouch(version *pb.Version, ties []*pb.Tie) *pb.Token {
	if len(id) == 0 {
		return nil
	}
	ties = slices.SortedFunc(slices.Values(ties), func(a, b *pb.Tie) int { return strings.Compare(a.Name, b.Name) })
	run := &pb.Version{Key: version.Key, Origin: version.Origin}
	return &pb.Token{High: id.code(&pb.Holding{Version: run}), Low: id.code(&pb.Holding{Version: run, Ties: ties})}
}

// code depends on a message's encoding. Should that differ between two builds, a recovery only waits for a person.
func (id Identity) code(message proto.Message) uint64 {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // It has been encoded before, for the border.
	mac := hmac.New(sha256.New, id)
	mac.Write(encoded)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// committed reports whether a version's voucher shows that this group committed its run.
func (id Identity) committed(version *pb.Version) bool {
	return len(id) > 0 && version.GetVoucher() != nil && version.Voucher.High == id.vouch(version, nil).High
}

// voucher returns that of a rebuilt version if some area has shown it, and otherwise nil.
func (t Recollections) voucher(id Identity, base Base) *pb.Token {
	want := id.vouch(base.Version, base.Basis.Grid.Ties)
	for _, memory := range t {
		if proto.Equal(installed(memory, base.Version.Number).GetVersion().GetVoucher(), want) {
			return want
		}
	}
	return nil
}
