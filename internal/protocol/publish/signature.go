package publish

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
)

// A seal cannot cover a version's origin, since the time of the decision is not known when the areas prepare. So each
// proposal also has a key pair of its own. The Prepare has the public key, and the version the signature.

// SignerOf derives the seed of a proposal's key pair, as SecretOf derives its secret.
func SignerOf(termSecret string, key *pb.PlanKey) *pb.Token {
	return token("signer %q %q", termSecret, preparedKey(key))
}

// OriginKeyOf returns a signer's public key, or nil if there is no signer.
func OriginKeyOf(signer *pb.Token) []uint64 {
	if signer == nil {
		return nil
	}
	return toWords(privateKey(signer).Public().(ed25519.PublicKey))
}

func signOrigin(signer *pb.Token, origin *pb.Origin) []uint64 {
	if signer == nil {
		return nil
	}
	return toWords(ed25519.Sign(privateKey(signer), originText(origin)))
}

// fitsOriginKey reports whether a version has the origin that was signed. A plan of an earlier release has no key, and any fits.
func fitsOriginKey(version *pb.Version, key []uint64) bool {
	public := fromWords(key)
	return len(key) == 0 || len(public) == ed25519.PublicKeySize && version.Origin != nil &&
		ed25519.Verify(public, originText(version.Origin), fromWords(version.OriginSignature))
}

func privateKey(signer *pb.Token) ed25519.PrivateKey {
	seed := sha256.Sum256(fromWords([]uint64{signer.High, signer.Low}))
	return ed25519.NewKeyFromSeed(seed[:])
}

// originText stands for an origin, whose encoding as a message may differ between builds.
func originText(o *pb.Origin) []byte {
	return fmt.Appendln(nil, o.KeyDigestHigh, o.KeyDigestLow, o.FromPeriod, o.SubmittedUnixMs, o.DeadlineUnixMs, o.DecidedUnixMs, o.SlotUnixMs, o.DayAheadSlot)
}
