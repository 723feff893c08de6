package identity

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// A node follows its partners' cards without waiting for its own party to admit them. So a revocation holds across
// the border, and a replica of the coordinator can be replaced, at any hour. It takes the addresses and the revocations,
// and only from a card that an admitted authority has signed. Whether to trust a new one stays the party's choice.

// SignedCard is a party's public card, as its trust file carries it.
type SignedCard struct {
	// Document is what crosses the border, or what a group keeps of a partner.
	Document   []byte
	card       *Card
	signed     []byte
	signatures [][]byte
	// earlier has the card that retires an authority, and the latest that the other authority has signed, if this is neither.
	earlier []*SignedCard
	// revoked is what this card and all before it have revoked.
	revoked Revocations
	// alone is set for a card as its owner sends it. The rest of a group's document is not signed.
	alone bool
}

type cardEnvelope struct {
	Signed     json.RawMessage `json:"signed"`
	Signatures [][]byte        `json:"signatures"`
}

type cardDocument struct {
	cardEnvelope
	Earlier []cardEnvelope `json:"earlier,omitempty"`
	Revoked []string       `json:"revoked,omitempty"`
}

const (
	// mostAuthorities is how many a party has while one replaces the other.
	mostAuthorities    = 2
	mostSignatureBytes = 256
)

// ParseSignedCard returns nil if the document is not one. It does not check the signatures.
func ParseSignedCard(document []byte) *SignedCard {
	var parts cardDocument
	if json.Unmarshal(document, &parts) != nil {
		return nil
	}
	var cards []*SignedCard
	lists := [][]string{parts.Revoked}
	for _, envelope := range slices.Insert(parts.Earlier, 0, parts.cardEnvelope) {
		card := envelope.open()
		if card == nil {
			return nil
		}
		cards, lists = append(cards, card), append(lists, card.card.Revoked)
	}
	cards[0].Document, cards[0].earlier = document, cards[1:]
	cards[0].revoked, cards[0].alone = accumulate(lists...), len(cards) == 1 && len(parts.Revoked) == 0
	return cards[0]
}

func (e cardEnvelope) open() *SignedCard {
	var content struct {
		Card *Card `json:"card"`
	}
	var signed bytes.Buffer
	if json.Compact(&signed, e.Signed) != nil || json.Unmarshal(e.Signed, &content) != nil || content.Card == nil ||
		len(e.Signatures) > mostAuthorities || slices.ContainsFunc(e.Signatures, func(s []byte) bool { return len(s) > mostSignatureBytes }) {
		return nil
	}
	return &SignedCard{card: content.Card, signed: signed.Bytes(), signatures: e.Signatures}
}

// bundle returns the first of the cards, with the others as its earlier ones.
func bundle(cards []*SignedCard, revoked Revocations) *SignedCard {
	var envelopes []cardEnvelope
	for _, s := range cards {
		envelopes = append(envelopes, cardEnvelope{s.signed, s.signatures})
	}
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)                                           // That would change what is signed.
	_ = encoder.Encode(cardDocument{envelopes[0], envelopes[1:], revoked}) // Each part has been parsed.
	return ParseSignedCard(document.Bytes())
}

func (s *SignedCard) all() []*SignedCard {
	if s == nil {
		return nil
	}
	return append([]*SignedCard{s}, s.earlier...)
}

func (s *SignedCard) has(card *SignedCard) bool {
	return slices.ContainsFunc(s.all(), func(own *SignedCard) bool { return bytes.Equal(own.signed, card.signed) })
}

func (s *SignedCard) revocations() Revocations {
	if s == nil {
		return nil
	}
	return s.revoked
}

// Includes reports whether another card, its earlier ones and its revocations are all among these.
func (s *SignedCard) Includes(other *SignedCard) bool {
	return !slices.ContainsFunc(other.all(), func(card *SignedCard) bool { return !s.has(card) }) && s.revocations().coversAll(other.revocations())
}

// IsAlone reports whether a card has nothing with it, as when its owner sends it.
func (s *SignedCard) IsAlone() bool { return s != nil && s.alone }

// Serial is 0 for nil.
func (s *SignedCard) Serial() uint64 {
	if s == nil {
		return 0
	}
	return s.card.Serial
}

// Digest tells cards apart, even if they have one serial. It is 0 for nil.
func (s *SignedCard) Digest() uint64 {
	if s == nil {
		return 0
	}
	return s.card.digest()
}

func (c *Card) digest() uint64 {
	sum := sha256.Sum256(fmt.Append(nil, c.Serial, c.Authorities, c.Revoked))
	return binary.BigEndian.Uint64(sum[:])
}

// IsOf reports whether this is an area's card, or for "" the coordination service's.
func (s *SignedCard) IsOf(area string) bool { return s != nil && s.card.Area == area }

// isFrom reports whether one of a party's authorities has signed the card as that party's own.
func (s *SignedCard) isFrom(area string, authorities ...*x509.Certificate) bool {
	signer := Card{authorities: authorities}
	return s.IsOf(area) && slices.ContainsFunc(s.signatures, func(signature []byte) bool { return signer.hasSigned(s.signed, signature) })
}

func (c *Card) hasSigned(message, signature []byte) bool {
	return slices.ContainsFunc(c.authorities, func(authority *x509.Certificate) bool {
		return authority.CheckSignature(x509.ECDSAWithSHA256, message, signature) == nil
	})
}

// retires reports whether a card ends the rotation that an area's admitted one is in. That holds whatever
// the serials are, since no rotation goes back.
func (s *SignedCard) retires(admitted *Card) bool {
	return admitted.Area != "" && len(admitted.Authorities) == mostAuthorities &&
		!slices.Contains(s.card.Authorities, admitted.Authorities[0]) && slices.Contains(s.card.Authorities, admitted.Authorities[1])
}

// worthKeeping returns, newest first, the latest card that each admitted authority has signed, and the latest that retires one.
func worthKeeping(admitted *Card, cards []*SignedCard) (kept []*SignedCard) {
	slices.SortStableFunc(cards, func(a, b *SignedCard) int {
		return cmp.Or(cmp.Compare(b.Serial(), a.Serial()), bytes.Compare(a.signed, b.signed))
	})
	places := []int{slices.IndexFunc(cards, func(s *SignedCard) bool {
		return s.retires(admitted) && s.isFrom(admitted.Area, admitted.authorities...)
	})}
	for _, authority := range admitted.authorities {
		places = append(places, slices.IndexFunc(cards, func(s *SignedCard) bool { return s.isFrom(admitted.Area, authority) }))
	}
	for i, card := range cards {
		if slices.Contains(places, i) {
			kept = append(kept, card)
		}
	}
	return kept
}

// with returns a trust in which a partner has the addresses of its latest card, and the revocations and the retirement of them all.
// It returns this trust itself if the offered card adds nothing.
func (t *Trust) with(offered *SignedCard) *Trust {
	i := slices.IndexFunc(t.admitted, func(card *Card) bool { return offered.IsOf(card.Area) })
	if i < 0 || t.later[offered.card.Area].Includes(offered) {
		return t
	}
	next, card, known := *t, *t.admitted[i], t.later[offered.card.Area]
	if !slices.ContainsFunc(offered.all(), func(s *SignedCard) bool { return s.isFrom(card.Area, card.authorities...) }) {
		return t
	}
	kept := worthKeeping(&card, slices.Concat(known.all(), offered.all()))
	later := bundle(kept, accumulate(known.revocations(), offered.revoked))
	isNews := known != nil || later.Serial() > card.Serial || !accumulate(card.Revoked).coversAll(later.revoked) ||
		slices.ContainsFunc(kept, func(s *SignedCard) bool { return s.retires(&card) })
	if !isNews || known.Includes(later) {
		return t
	}
	card.Revoked = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(card.Revoked, later.revoked)), bySerial))
	if !card.moveOnTo(kept) {
		return t
	}
	next.later, next.Partners = map[string]*SignedCard{}, slices.Clone(t.Partners)
	maps.Copy(next.later, t.later)
	next.later[card.Area], next.Partners[i] = later, &card
	return &next
}

// moveOnTo takes the addresses of the first card, if it is a later one, and an area's retirement of an authority.
// It reports whether one is left.
func (c *Card) moveOnTo(cards []*SignedCard) bool {
	later := cards[0].card
	if later.Serial > c.Serial {
		c.Replicas = later.Replicas
	}
	if i := slices.IndexFunc(cards, func(s *SignedCard) bool { return s.retires(c) }); i >= 0 {
		later = cards[i].card
	} else if c.Area == "" || later.Serial <= c.Serial {
		return true
	}
	// An area's card omits what it had revoked under a retired authority, so that must end here too.
	c.Authorities = slices.DeleteFunc(slices.Clone(c.Authorities), func(pem string) bool { return !slices.Contains(later.Authorities, pem) })
	c.authorities = nil
	return c.parseAuthorities() == nil && len(c.Authorities) > 0
}

// SerialOf returns the serial of a party's latest card that is known here.
func (t *Trust) SerialOf(area string) uint64 {
	if admitted := t.Card(area); admitted != nil {
		return max(admitted.Serial, t.later[area].Serial())
	}
	return 0
}

// DigestOf returns the digest of that card, as its owner has issued it.
func (t *Trust) DigestOf(area string) uint64 {
	i := slices.IndexFunc(t.admitted, func(card *Card) bool { return card.Area == area })
	switch {
	case i < 0:
		return 0
	case t.later[area].Serial() > t.admitted[i].Serial:
		return t.later[area].Digest()
	}
	return t.admitted[i].digest()
}

// LaterCard returns what has been followed of a partner beyond its admitted card, or nil.
func (t *Trust) LaterCard(area string) *SignedCard { return t.later[area] }

// Follow takes up a partner's card, and reports whether it was a later one or revoked more.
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
