package identity

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"maps"
	"slices"
)

// A node follows its partners' cards without waiting for its own party to admit them. So a revocation holds across
// the border, and a replica of the coordinator can be replaced, at any hour. It takes the addresses and the revocations,
// and only from a card that an admitted authority has signed. Whether to trust a new one stays the party's choice.

// SignedCard is a party's public card, as its trust file carries it.
type SignedCard struct {
	// Document is what crosses the border.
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

// IsOf reports whether this is an area's card, or for "" the coordination service's.
func (s *SignedCard) IsOf(area string) bool { return s != nil && s.card.Area == area }

// follows reports whether the card is a later one of the party that was admitted.
func (s *SignedCard) follows(admitted *Card) bool {
	return admitted != nil && s.Serial() > admitted.Serial && s.IsOf(admitted.Area) &&
		slices.ContainsFunc(s.signatures, func(signature []byte) bool { return admitted.hasSigned(s.signed, signature) })
}

func (c *Card) hasSigned(message, signature []byte) bool {
	return slices.ContainsFunc(c.authorities, func(authority *x509.Certificate) bool {
		return authority.CheckSignature(x509.ECDSAWithSHA256, message, signature) == nil
	})
}

// with returns a trust in which a partner has the addresses and revocations of a later card. It returns this trust
// itself if the card is no such one.
func (t *Trust) with(later *SignedCard) *Trust {
	i := slices.IndexFunc(t.admitted, func(card *Card) bool { return later.IsOf(card.Area) })
	if i < 0 || later.Serial() <= t.SerialOf(later.card.Area) || !later.follows(t.admitted[i]) {
		return t
	}
	next, card := *t, *t.admitted[i]
	card.Replicas, card.Revoked = later.card.Replicas, slices.Compact(slices.Sorted(slices.Values(slices.Concat(card.Revoked, later.card.Revoked))))
	if card.Area != "" { // Its card omits what it had revoked under a retired authority, so that must end here too.
		card.Authorities = slices.DeleteFunc(slices.Clone(card.Authorities), func(pem string) bool { return !slices.Contains(later.card.Authorities, pem) })
		if card.authorities = nil; card.parseAuthorities() != nil || len(card.Authorities) == 0 {
			return t
		}
	}
	next.later, next.Partners = map[string]*SignedCard{}, slices.Clone(t.Partners)
	maps.Copy(next.later, t.later)
	next.later[card.Area], next.Partners[i] = later, &card
	return &next
}

// SerialOf returns the serial of a party's latest card that is known here.
func (t *Trust) SerialOf(area string) uint64 {
	if admitted := t.Card(area); admitted != nil {
		return max(admitted.Serial, t.later[area].Serial())
	}
	return 0
}

// LaterCard returns a partner's card that has been followed past the admitted one, or nil.
func (t *Trust) LaterCard(area string) *SignedCard { return t.later[area] }

// Follow takes up a partner's later card, and reports whether it was one.
func (c *Credentials) Follow(later *SignedCard) bool {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	current := c.Trust()
	next := current.with(later)
	if next != current {
		c.replaceTrust(next)
	}
	return next != current
}
