package identity

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Card is what one party says of itself, all of it public.
type Card struct {
	Area   string `json:"area"`   // empty for the coordination service
	Serial uint64 `json:"serial"` // rises with every change that the party makes
	// Authorities are in PEM. There are two while one replaces the other.
	Authorities []string `json:"authorities"`
	// Revoked has serial numbers of certificates, in hexadecimal.
	Revoked  []string `json:"revoked"`
	Replicas []Member `json:"replicas"`

	authorities []*x509.Certificate
	roots       *x509.CertPool
}

// Member is a replica of a group, at the addresses that others dial.
type Member struct {
	Name string `json:"name"`
	API  string `json:"api"`
	Peer string `json:"peer"`
}

// Trust is a party's trust.json: its own card and those that it has admitted, signed with its
// authority's key. So it may come from anybody, and replaces its ancestors.
type Trust struct {
	Own      *Card   `json:"own"`
	Partners []*Card `json:"partners"`
	// StillRevoked has, by partner, what its other cards revoked and its latest omits.
	StillRevoked map[string]Revocations `json:"still_revoked,omitempty"`
	// Renewals are the party's own, oldest first.
	Renewals []Renewal `json:"renewals"`
	// Ancestors are the digests of the files that led to this one, oldest first.
	Ancestors []string `json:"ancestors"`

	// Document is the file as it was read.
	Document          []byte `json:"-"`
	signed, signature []byte
	// PublicCard is the party's own, for its partners.
	PublicCard *SignedCard `json:"-"`
	// admitted has the partners' cards as they are in the file, and later those that have been followed since.
	admitted []*Card
	later    map[string]*SignedCard
}

// A chain is kept with its connection, and stored with a login. Ours are under 1 kB, and have a
// second certificate during a rotation.
const mostChainLinks, mostChainBytes = 3, 8 << 10

// ParseTrust reads a trust file. It does not check the signature: see Trust.Allows.
func ParseTrust(document []byte) (*Trust, error) {
	// A struct would take "Trust" for "trust", and so check another part than the workers read.
	var envelope map[string]json.RawMessage
	var signed bytes.Buffer
	t := &Trust{Document: document}
	if err := json.Unmarshal(document, &envelope); err != nil {
		return nil, err
	}
	if err := errors.Join(json.Compact(&signed, envelope["trust"]), json.Unmarshal(envelope["trust"], t)); err != nil {
		return nil, fmt.Errorf("trust: %w", err)
	}
	t.signed, t.admitted, t.PublicCard = signed.Bytes(), t.Partners, ParseSignedCard(envelope["card"])
	_ = json.Unmarshal(envelope["signature"], &t.signature) // Without one, no file is allowed.
	for _, card := range t.cards() {
		if card == nil {
			return nil, errors.New("trust: a card is missing")
		}
		// A partner's bad authority shuts out that partner, and must not spoil the file for the rest.
		if err := card.parseAuthorities(); err != nil && card == t.Own {
			return nil, fmt.Errorf("the authorities of %q: %w", card.Area, err)
		}
	}
	for area, serials := range t.StillRevoked {
		t.StillRevoked[area] = accumulate(serials)
	}
	for i := range t.Renewals {
		if err := t.Renewals[i].parse(); err != nil {
			return nil, fmt.Errorf("the renewals: %w", err)
		}
	}
	return t, nil
}

func parseFirst(text string) (*x509.Certificate, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("one is not in PEM")
	}
	return x509.ParseCertificate(block.Bytes)
}

func (c *Card) parseAuthorities() error {
	c.roots = x509.NewCertPool()
	for _, text := range c.Authorities {
		authority, err := parseFirst(text)
		if err != nil {
			return err
		}
		c.authorities = append(c.authorities, authority)
		c.roots.AddCert(authority)
	}
	return nil
}

func (t *Trust) cards() []*Card { return append([]*Card{t.Own}, t.Partners...) }

// Card returns an area's card, or for "" the coordination service's. It is nil for a stranger.
func (t *Trust) Card(area string) *Card {
	for _, card := range t.cards() {
		if card.Area == area {
			return card
		}
	}
	return nil
}

// SaysTheSameAs reports whether a file differs from this one in its layout at most.
func (t *Trust) SaysTheSameAs(document []byte) bool {
	if bytes.Equal(document, t.Document) {
		return true
	}
	other, err := ParseTrust(document)
	return err == nil && bytes.Equal(other.signed, t.signed)
}

// Verify returns the identity in a chain of certificates, leaf first, if the party that it names
// has signed it for this usage, and has not revoked it.
func (t *Trust) Verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	return t.verifyAt(time.Now(), chain, usage)
}

// holderOf returns the identity that a chain claims.
func holderOf(chain []*x509.Certificate) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errors.New("no certificate")
	}
	if uris := len(chain[0].URIs); uris != 1 {
		return Identity{}, fmt.Errorf("the certificate has %d URIs, not one", uris)
	}
	return Parse(chain[0].URIs[0].String())
}

func (t *Trust) verifyAt(now time.Time, chain []*x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	id, err := holderOf(chain)
	if err = cmp.Or(err, checkSize(chain)); err != nil {
		return Identity{}, err
	}
	leaf := chain[0]
	card := t.Card(id.Area)
	if card == nil {
		return Identity{}, fmt.Errorf("the party of %s has not been admitted here", id)
	}
	options := x509.VerifyOptions{CurrentTime: now, Roots: card.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := leaf.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("%s is not vouched for by its party: %w", id, err)
	}
	if t.revokes(card, leaf.SerialNumber.Text(16)) {
		return Identity{}, fmt.Errorf("this certificate of %s has been revoked", id)
	}
	return id, nil
}

func (t *Trust) revokes(card *Card, serial string) bool {
	return slices.Contains(card.Revoked, serial) || t.StillRevoked[card.Area].covers(serial) || t.later[card.Area].revocations().covers(serial)
}

func checkSize(chain []*x509.Certificate) error {
	size := 0
	for _, link := range chain {
		size += len(link.Raw)
	}
	if len(chain) > mostChainLinks || size > mostChainBytes {
		return fmt.Errorf("the chain has %d certificates in %d bytes, and may have %d in %d", len(chain), size, mostChainLinks, mostChainBytes)
	}
	return nil
}
