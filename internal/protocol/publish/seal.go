package publish

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Every area may have prepared its plan for a run that was then refused. A restored coordinator must not take one
// area's word that it committed. So each Prepare has the digest of a secret, its seal, and only the version has the secret.
// Unlike a signature, this needs no key that a backup could lack.

// SecretOf derives a proposal's secret from that of its leader's term. A proposal that is withdrawn and made again has
// the same one, as it must, since an area keeps the first plan that it stored under a key.
func SecretOf(termSecret string, key *pb.PlanKey) *pb.Token {
	return token("secret %q %q", termSecret, preparedKey(key))
}

// SealOf returns the digest of a secret, or nil if there is none.
func SealOf(secret *pb.Token) *pb.Token {
	if secret == nil {
		return nil
	}
	return token("seal %016x %016x", secret.High, secret.Low)
}

func token(format string, parts ...any) *pb.Token {
	digest := sha256.Sum256(fmt.Appendf(nil, format, parts...))
	return &pb.Token{High: binary.BigEndian.Uint64(digest[:]), Low: binary.BigEndian.Uint64(digest[8:])}
}

// provenSecret returns the secret that the parts of a version show, if any. It must fit each seal among them.
func provenSecret(parts []*pb.Holding) (secret *pb.Token, proven bool) {
	for _, part := range parts {
		if shown := part.GetVersion().GetSecret(); secret == nil {
			secret = shown
		} else if shown != nil && !proto.Equal(shown, secret) {
			return nil, false
		}
	}
	staysShut := func(part *pb.Holding) bool { return part.Seal != nil && !proto.Equal(part.Seal, SealOf(secret)) }
	return secret, !slices.ContainsFunc(parts, staysShut)
}
