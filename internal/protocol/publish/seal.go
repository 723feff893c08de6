package publish

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Every area may have prepared its plan for a run that was then refused. A restored coordinator must not take one
// area's word that it committed. So each Prepare has the digest of a secret, its seal, and only the version has the secret.
// This needs no key that a backup could lack.

// SecretOf derives a proposal's secret from that of its leader's term.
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

// opens reports whether a version has the secret and the signed origin for which a plan was prepared.
func opens(version *pb.Version, plan *pb.Holding) bool {
	return (plan.GetSeal() == nil || proto.Equal(plan.Seal, SealOf(version.Secret))) && fitsOriginKey(version, plan.GetOriginKey())
}

// proof returns the secret and the origin of a version, and the areas that have installed it. An area may lack
// either, after an earlier restore. What they show must agree.
func (t Recollections) proof(number uint64) (proof *pb.Version, provers []string, err error) {
	proof = &pb.Version{}
	for _, area := range t.areas() {
		shown := installed(t[area], number).GetVersion()
		if shown == nil {
			continue
		}
		if !hasValidTimes(shown.Origin) {
			return nil, nil, fmt.Errorf("%w: %s gives version %d an impossible time", ErrContradiction, area, number)
		}
		proof.Secret, proof.Origin = cmp.Or(proof.Secret, shown.Secret), cmp.Or(proof.Origin, shown.Origin)
		if len(proof.OriginSignature) == 0 {
			proof.OriginSignature = shown.OriginSignature
		}
		if shown.Secret != nil && !proto.Equal(shown.Secret, proof.Secret) ||
			shown.Origin != nil && !proto.Equal(shown.Origin, proof.Origin) ||
			len(shown.OriginSignature) > 0 && !slices.Equal(shown.OriginSignature, proof.OriginSignature) {
			return nil, nil, fmt.Errorf("%w: %s differs from %s on the secret or the origin of version %d",
				ErrContradiction, area, strings.Join(provers, " and "), number)
		}
		provers = append(provers, area)
	}
	return proof, provers, nil
}
