package publish

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Secret is the value of the coordinator's store.IdentityKey. It is drawn at the founding, every backup has it, and no
// area is told it.
type Secret []byte

// Service returns the public identity of the service that was founded with this secret: see store.ServiceKey.
func (s Secret) Service() string { return ServiceName(hash("service", fromWords(s.Signer()))) }

func (s Secret) key() ed25519.PrivateKey {
	seed := sha256.Sum256(append([]byte("tieline signing key\x00"), s...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (s Secret) Signer() []uint64 { return toWords(s.key().Public().(ed25519.PublicKey)) }

// ServiceName turns an identity that has crossed the border into the form that is stored. It is empty for none.
func ServiceName(service *pb.Token) string {
	if service == nil {
		return ""
	}
	return fmt.Sprintf("%016x%016x", service.High, service.Low)
}

// ServiceToken is the reverse.
func ServiceToken(name string) *pb.Token {
	service := &pb.Token{}
	if _, err := fmt.Sscanf(name, "%16x%16x", &service.High, &service.Low); err != nil {
		return nil
	}
	return service
}

// hash is SHA-256, cut to 128 bits. The purpose keeps one kind of hash from passing for another.
func hash(purpose string, data []byte) *pb.Token {
	sum := sha256.Sum256(append([]byte("tieline "+purpose+"\x00"), data...))
	return &pb.Token{High: binary.BigEndian.Uint64(sum[:]), Low: binary.BigEndian.Uint64(sum[8:])}
}

// toWords is needed because no bytes cross the border.
func toWords(data []byte) (words []uint64) {
	for word := range slices.Chunk(data, 8) {
		words = append(words, binary.BigEndian.Uint64(word))
	}
	return words
}

func fromWords(words []uint64) (data []byte) {
	for _, word := range words {
		data = binary.BigEndian.AppendUint64(data, word)
	}
	return data
}
