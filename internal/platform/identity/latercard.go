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
	// earlier has the cards whose revocations this one omits, as one from an old copy of the party's folder may.
	earlier []*SignedCard
}

type cardEnvelope struct {
	Signed     json.RawMessage `json:"signed"`
	Signatures [][]byte        `json:"signatures"`
}

type cardDocument struct {
	cardEnvelope
	Earlier []cardEnvelope `json:"earlier,omitempty"`
}

const (
	// mostAuthorities is how many a party has while one replaces the other.
	mostAuthorities    = 2
	mostSignatureBytes = 256
	// Only a card's owner can see which revoked certificates have expired, so the oldest cards go for room.
	mostEarlierBytes = 128 << 10
)

// ParseSignedCard returns nil if the document is not one. It does not check the signatures.
func ParseSignedCard(document []byte) *SignedCard {
	var parts cardDocument
	if json.Unmarshal(document, &parts) != nil {
		return nil
	}
	var cards []*SignedCard
	for _, envelope := range slices.Insert(parts.Earlier, 0, parts.cardEnvelope) {
		card := envelope.open()
		if card == nil {
			return nil
		}
		cards = append(cards, card)
	}
	cards[0].Document, cards[0].earlier = document, cards[1:]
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
func bundle(cards []*SignedCard) *SignedCard {
	var envelopes []cardEnvelope
	var alone []*SignedCard // Or each bundle would keep all that came before it in memory.
	for _, s := range cards {
		envelopes = append(envelopes, cardEnvelope{s.signed, s.signatures})
		alone = append(alone, &SignedCard{card: s.card, signed: s.signed, signatures: s.signatures})
	}
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)                                  // That would change what is signed.
	_ = encoder.Encode(cardDocument{envelopes[0], envelopes[1:]}) // Each part has been parsed.
	alone[0].Document, alone[0].earlier = document.Bytes(), alone[1:]
	return alone[0]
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

// Includes reports whether another card, and each of its earlier ones, is among these.
func (s *SignedCard) Includes(other *SignedCard) bool {
	return !slices.ContainsFunc(other.all(), func(card *SignedCard) bool { return !s.has(card) })
}

// IsAlone reports whether a card has no earlier ones with it, as when its owner sends it.
func (s *SignedCard) IsAlone() bool { return len(s.all()) == 1 }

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

// isFrom reports whether the party that was admitted has signed the card as its own.
func (s *SignedCard) isFrom(admitted *Card) bool {
	return s.IsOf(admitted.Area) &&
		slices.ContainsFunc(s.signatures, func(signature []byte) bool { return admitted.hasSigned(s.signed, signature) })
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

// worthKeeping returns, newest first, the latest of a party's cards if it is later than the admitted one, and each other
// that revokes or retires something more. Replicas that have seen the same cards in any order keep the same ones.
func worthKeeping(admitted *Card, known, offered *SignedCard) (kept []*SignedCard, revoked map[string]bool) {
	cards := slices.Concat(known.all(), offered.all())
	slices.SortStableFunc(cards, func(a, b *SignedCard) int {
		return cmp.Or(cmp.Compare(b.Serial(), a.Serial()), bytes.Compare(a.signed, b.signed))
	})
	revoked = map[string]bool{}
	note := func(card *Card) {
		for _, serial := range card.Revoked {
			revoked[serial] = true
		}
	}
	note(admitted)
	room, isRetired := mostEarlierBytes, false
	for _, s := range cards {
		isLatest := kept == nil && s.Serial() > admitted.Serial
		revokesMore := slices.ContainsFunc(s.card.Revoked, func(serial string) bool { return !revoked[serial] })
		retiresMore := !isRetired && s.retires(admitted)
		if !isLatest && !revokesMore && !retiresMore || !slices.Contains(known.all(), s) && !s.isFrom(admitted) {
			continue
		}
		if kept != nil && !retiresMore {
			if room -= len(s.signed) + mostAuthorities*mostSignatureBytes; room < 0 {
				continue
			}
		}
		kept, isRetired = append(kept, s), isRetired || retiresMore
		note(s.card)
	}
	return kept, revoked
}

// with returns a trust in which a partner has the addresses of its latest card, and the revocations and the retirement of them all.
// It returns this trust itself if the offered card adds nothing.
func (t *Trust) with(offered *SignedCard) *Trust {
	i := slices.IndexFunc(t.admitted, func(card *Card) bool { return offered.IsOf(card.Area) })
	if i < 0 || t.later[offered.card.Area].Includes(offered) {
		return t
	}
	next, card, known := *t, *t.admitted[i], t.later[offered.card.Area]
	kept, revoked := worthKeeping(&card, known, offered)
	if !slices.ContainsFunc(kept, func(s *SignedCard) bool { return !known.has(s) }) {
		return t
	}
	later := bundle(kept)
	card.Revoked = slices.Sorted(maps.Keys(revoked))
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
