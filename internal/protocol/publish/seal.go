package publish

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"io"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// No area may see a version's shadow prices, yet only the areas outlive the coordinator's disks. So each keeps them encrypted,
// with the gap bound and the limits. The padding goes by the public grid, so the length does not say how many limits bind.
const (
	// sealedFigureBytes has the gap bounds, and the reason if there is none.
	sealedFigureBytes = 512
	// sealedPartBytes bounds the limits, and the room that is set aside for their prices.
	sealedPartBytes = 64 << 10
	// sealedTieBytes is a carried flow without its names.
	sealedTieBytes = 20
	// mostSealedBytes fits in what a version's write has to spare. It holds about 25,000 prices that are not zero.
	mostSealedBytes = 256 << 10
)

// Seal returns the `sealed` of a signed version.
func (s Secret) Seal(version *pb.Version, proposal *records.Proposal) []uint64 {
	grid := proposal.Basis.GetGrid()
	content := &records.Sealed{Limits: grid.GetLimits()}
	room := 2 * proto.Size(content) // The prices have the names again.
	if proto.Size(content) > sealedPartBytes {
		content.Limits, content.Partial, room = nil, true, 0
	}
	room += sealedFigureBytes + min(8*len(grid.GetLimits())*int(grid.GetPeriods()), sealedPartBytes)
	if version.Key.GetBackToVersion() != 0 {
		content.Carried = proposal.Basis.GetCarried()
		for _, tie := range content.Carried.GetTies() {
			room += len(tie.Name+tie.FromArea+tie.ToArea) + sealedTieBytes
		}
	}
	content.Figures = &pb.Run{
		GapBound: proposal.GapBound, NoGapBound: proposal.NoGapBound, WideGap: proposal.WideGap, FrozenGapBound: proposal.FrozenGapBound,
		ShadowPrices: proposal.Basis.GetShadowPrices(),
	}
	packed := deflated(content)
	if len(packed) > mostSealedBytes {
		content.Limits, content.Figures.ShadowPrices, content.Carried, content.Partial = nil, nil, nil, true
		packed = deflated(content)
	}
	if len(packed) > room || room > mostSealedBytes {
		room = mostSealedBytes
	}
	padded := make([]byte, (room+7)/8*8)
	copy(padded, packed)
	box, nonce := s.cipherFor(version)
	return toWords(box.Seal(nil, nonce, padded, nil))
}

// Unseal returns nil unless this service has sealed the words for this version.
func (s Secret) Unseal(version *pb.Version, sealed []uint64) *records.Sealed {
	box, nonce := s.cipherFor(version)
	plain, err := box.Open(nil, nonce, fromWords(sealed), nil)
	if err == nil {
		plain, err = io.ReadAll(flate.NewReader(bytes.NewReader(plain)))
	}
	content := &records.Sealed{}
	if err != nil || proto.Unmarshal(plain, content) != nil {
		return nil
	}
	return content
}

// cipherFor has a key for one proposal alone, so its nonce can be zero.
func (s Secret) cipherFor(version *pb.Version) (box cipher.AEAD, nonce []byte) {
	key := hmac.New(sha256.New, s)
	key.Write(append([]byte("tieline seal\x00"), signedText(version)...))
	block, _ := aes.NewCipher(key.Sum(nil)) // Neither fails with a key of 32 bytes.
	box, _ = cipher.NewGCM(block)
	return box, make([]byte, box.NonceSize())
}

func deflated(message proto.Message) []byte {
	var packed bytes.Buffer
	stream, _ := flate.NewWriter(&packed, flate.BestSpeed) // The level is valid, and a buffer takes every write.
	_, _ = stream.Write(Encode(message))
	_ = stream.Close()
	return packed.Bytes()
}
