package identity

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"slices"
)

// A gateway follows the coordination service's card without waiting for its own operator to admit it, so that
// a replica of the coordinator can be replaced at any hour. It takes the addresses and the revocations, and
// only from a card that an admitted authority has signed. Which authorities to trust stays the operator's choice.

// SignedCard is the coordination service's public card, as its trust file carries it.
type SignedCard struct {
	// Document is what the coordinator gives to gateways.
	Document   []byte
	card       *Card
	signed     []byte
	signatures [][]byte
}

// ParseSignedCard returns nil if the document is not one. It does not check the signatures.
func ParseSignedCard(document []byte) *SignedCard {
	var envelope struct {
		Signed     json.RawMessage `json:"signed"`
		Signatures [][]byte        `json:"signatures"`
	}
	var content struct {
		Card *Card `json:"card"`
	}
	var signed bytes.Buffer
	if json.Unmarshal(document, &envelope) != nil || json.Compact(&signed, envelope.Signed) != nil ||
		json.Unmarshal(envelope.Signed, &content) != nil || content.Card == nil || len(envelope.Signatures) > mostAuthorities {
		return nil
	}
	return &SignedCard{Document: document, card: content.Card, signed: signed.Bytes(), signatures: envelope.Signatures}
}

// mostAuthorities is how many a party has while one replaces the other.
const mostAuthorities = 2

// Serial is 0 for nil.
func (s *SignedCard) Serial() uint64 {
	if s == nil {
		return 0
	}
	return s.card.Serial
}

// follows reports whether the card is a later one of the party that was admitted.
func (s *SignedCard) follows(admitted *Card) bool {
	return admitted != nil && s.Serial() > admitted.Serial && s.card.Area == admitted.Area &&
		slices.ContainsFunc(s.signatures, func(signature []byte) bool { return admitted.hasSigned(s.signed, signature) })
}

func (c *Card) hasSigned(message, signature []byte) bool {
	return slices.ContainsFunc(c.authorities, func(authority *x509.Certificate) bool {
		return authority.CheckSignature(x509.ECDSAWithSHA256, message, signature) == nil
	})
}

// with returns a trust in which the coordination service has the addresses and revocations of a later card.
func (t *Trust) with(later *SignedCard) *Trust {
	next := *t
	next.later, next.Partners = later, slices.Clone(t.Partners)
	for i, admitted := range t.Partners {
		if admitted.Area == "" {
			card := *admitted
			card.Replicas, card.Revoked = later.card.Replicas, slices.Compact(slices.Sorted(slices.Values(slices.Concat(card.Revoked, later.card.Revoked))))
			next.Partners[i] = &card
		}
	}
	return &next
}

// CoordinationSerial returns the serial of the coordination service's latest card that is known here.
func (t *Trust) CoordinationSerial() uint64 {
	if admitted := t.Card(""); admitted != nil {
		return max(admitted.Serial, t.later.Serial())
	}
	return 0
}

// LaterCard returns the card that has been followed past the admitted one, or nil.
func (t *Trust) LaterCard() *SignedCard { return t.later }

// Follow takes up a later card of the coordination service, and reports whether it was one.
func (c *Credentials) Follow(later *SignedCard) bool {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	current := c.Trust()
	if later.Serial() <= current.CoordinationSerial() || !later.follows(current.Card("")) {
		return false
	}
	c.replaceTrust(current.with(later))
	return true
}
