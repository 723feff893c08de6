package identity_test

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

func TestAGatewayFollowsOnlyALaterCardOfTheAdmittedAuthority(t *testing.T) {
	authorities := identitytest.New(t, "north")
	coordinator := authorities.Credentials(identity.Identity{Role: identity.Coordinator, Name: "c"})
	gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
	leaf := coordinator.Certificate().Leaf
	card := func(signer string, serial uint64, api string) *identity.SignedCard {
		content := identity.Card{Serial: serial, Revoked: []string{leaf.SerialNumber.Text(16)}, Replicas: []identity.Member{{API: api}}}
		return identity.ParseSignedCard(authorities.PublicCard(signer, content))
	}
	if gateway.Follow(nil) || gateway.Follow(card("north", 9, "forged")) || !gateway.Follow(card("", 3, "new")) || gateway.Follow(card("", 2, "old")) {
		t.Fatal("the wrong cards were followed")
	}
	gateway.Adopt(authorities.Signed(identity.Card{Area: "north", Serial: 2})) // The area's own change must not undo it.
	if now := gateway.Trust().Card(""); now.Replicas[0].API != "new" || !slices.Contains(now.Revoked, leaf.SerialNumber.Text(16)) {
		t.Errorf("the gateway has %+v", now)
	}
}

func TestAFollowedRevocationOutlastsACardThatOmitsIt(t *testing.T) {
	authorities := identitytest.New(t, "north")
	revoking := identity.Card{Serial: 2, Revoked: []string{"ab"}, Replicas: []identity.Member{{API: "old"}}}
	omitting := identity.Card{Serial: 3, Revoked: []string{"cd"}, Replicas: []identity.Member{{API: "new"}}}
	rival := identity.Card{Serial: 3, Revoked: []string{"ab"}, Replicas: omitting.Replicas}
	for _, cards := range [][]identity.Card{{revoking, omitting}, {omitting, revoking}, {rival, omitting}, {omitting, rival}} {
		gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
		for _, card := range cards {
			if !gateway.Follow(identity.ParseSignedCard(authorities.PublicCard("", card))) {
				t.Fatalf("card %d was not followed", card.Serial)
			}
		}
		gateway.Follow(identity.ParseSignedCard(authorities.PublicCard("north", identity.Card{Serial: 2, Revoked: []string{"forged"}})))
		peer, kept := authorities.Credentials(gateway.Self), identity.ParseSignedCard(gateway.Trust().LaterCard("").Document)
		if !peer.Follow(kept) || peer.Follow(kept) {
			t.Error("what one replica keeps must be news to another, once")
		}
		if now := peer.Trust().Card(""); !slices.Equal(now.Revoked, []string{"ab", "cd"}) || now.Replicas[0].API != "new" {
			t.Errorf("it has the revocations %v and the replicas %v", now.Revoked, now.Replicas)
		}
	}
}

func TestAPartnersCardsTakeLimitedRoom(t *testing.T) {
	authorities := identitytest.New(t, "north")
	gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
	for serial := range uint64(100) {
		card := identity.Card{Serial: serial + 2, Revoked: []string{fmt.Sprint(serial), strings.Repeat("f", 10_000)}}
		gateway.Follow(identity.ParseSignedCard(authorities.PublicCard("", card)))
	}
	if size := len(gateway.Trust().LaterCard("").Document); size > 200_000 || !slices.Contains(gateway.Trust().Card("").Revoked, "90") {
		t.Errorf("%d bytes are kept, which must have the newest cards", size)
	}
}

func TestARevocationOutlastsAnyNumberOfCardsThatOmitIt(t *testing.T) {
	authorities := identitytest.New(t, "north")
	gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
	for serial := range uint64(300) { // Each card revokes one certificate, and omits the last card's.
		card := identity.Card{Serial: serial + 2, Revoked: []string{fmt.Sprint(serial)}}
		gateway.Follow(identity.ParseSignedCard(authorities.PublicCard("", card)))
	}
	if !slices.Contains(gateway.Trust().Card("").Revoked, "0") {
		t.Error("the first revocation has been forgotten")
	}
}

func TestACertificateWhoseRevocationHadNoRoomIsRefusedAllTheSame(t *testing.T) {
	authorities := identitytest.New(t, "north")
	self := identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"}
	coordinator := authorities.Credentials(identity.Identity{Role: identity.Coordinator, Name: "c"})
	chain := []*x509.Certificate{coordinator.Certificate().Leaf}
	card := func(serial uint64, from *big.Int, count int64) *identity.SignedCard {
		content := identity.Card{Serial: serial}
		for i := range count {
			content.Revoked = append(content.Revoked, new(big.Int).Add(from, big.NewInt(i)).Text(16))
		}
		return identity.ParseSignedCard(authorities.PublicCard("", content))
	}
	above := func(by int64) *big.Int { return new(big.Int).Add(chain[0].SerialNumber, big.NewInt(by)) }
	for name, c := range map[string]struct {
		cards   []*identity.SignedCard
		trusted bool
	}{
		"crowded out by later expiries": {[]*identity.SignedCard{card(2, above(0), 1), card(3, above(1), 6000), card(4, above(7000), 6000), card(5, nil, 0)}, false},
		"many that expire before it":    {[]*identity.SignedCard{card(2, above(-20_000), 6000), card(3, above(-10_000), 6000), card(4, nil, 0)}, true},
		"room for all":                  {[]*identity.SignedCard{card(2, above(1), 9999), card(3, nil, 0)}, true},
	} {
		gateway, backwards, restarted := authorities.Credentials(self), authorities.Credentials(self), authorities.Credentials(self)
		for i := range c.cards {
			gateway.Follow(c.cards[i])
			backwards.Follow(c.cards[len(c.cards)-1-i])
		}
		kept := gateway.Trust().LaterCard("").Document
		if !bytes.Equal(kept, backwards.Trust().LaterCard("").Document) || len(kept) > 450_000 {
			t.Errorf("%s: what is kept depends on the order, or is too large at %d bytes", name, len(kept))
		}
		restarted.Follow(identity.ParseSignedCard(kept))
		if _, err := restarted.Trust().Verify(chain, x509.ExtKeyUsageClientAuth); (err == nil) != c.trusted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheRevocationsInAnEarlierReleasesBundleAreKept(t *testing.T) {
	authorities := identitytest.New(t, "north")
	gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
	latest := bytes.TrimSpace(authorities.PublicCard("", identity.Card{Serial: 3, Revoked: []string{"cd"}}))
	earlier := authorities.PublicCard("", identity.Card{Serial: 2, Revoked: []string{"ab"}})
	gateway.Follow(identity.ParseSignedCard(fmt.Appendf(nil, `%s,"earlier":[%s]}`, latest[:len(latest)-1], earlier)))
	if revoked := gateway.Trust().Card("").Revoked; !slices.Equal(revoked, []string{"ab", "cd"}) {
		t.Errorf("it has the revocations %v", revoked)
	}
}

func TestAFollowedRetirementOutlastsACardThatOmitsIt(t *testing.T) {
	authorities := identitytest.New(t, "north")
	self := identity.Identity{Role: identity.Coordinator, Name: "c"}
	old, successor := authorities.Signed(identity.Card{}).Card("north"), authorities.FoundedAgain("north").Signed(identity.Card{}).Card("north")
	rotating := &identity.Card{Area: "north", Serial: 5, Authorities: slices.Concat(old.Authorities, successor.Authorities)}
	file, _ := json.Marshal(map[string]any{"trust": identity.Trust{Own: authorities.Signed(identity.Card{}).Own, Partners: []*identity.Card{rotating}}})
	card := func(serial uint64, of *identity.Card) *identity.SignedCard {
		return identity.ParseSignedCard(authorities.PublicCard("north", identity.Card{Area: "north", Serial: serial, Authorities: of.Authorities}))
	}
	for i, cards := range [][]*identity.SignedCard{
		{card(6, successor), card(7, rotating)}, {card(7, rotating), card(6, successor)},
		{card(6, successor), card(7, old)}, {card(7, old), card(6, successor)},
		{card(6, successor), card(6, rotating)}, {card(4, successor)},
	} {
		coordinator, peer := authorities.Credentials(self), authorities.Credentials(self)
		trust, err := identity.ParseTrust(file)
		if err != nil {
			t.Fatal(err)
		}
		coordinator.Adopt(trust)
		peer.Adopt(trust)
		for _, card := range cards {
			coordinator.Follow(card)
		}
		peer.Follow(coordinator.Trust().LaterCard("north"))
		if got := peer.Trust().Card("north").Authorities; !slices.Equal(got, successor.Authorities) {
			t.Errorf("case %d: the old authority is among the %d that are trusted", i, len(got))
		}
	}
}

func TestTheDigestOfAPartnersCardIsThatOfItsLatest(t *testing.T) {
	authorities := identitytest.New(t, "north")
	gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
	card := func(serial uint64, revoked ...string) *identity.SignedCard {
		content := identity.Card{Serial: serial, Revoked: revoked, Authorities: gateway.Trust().Card("").Authorities}
		return identity.ParseSignedCard(authorities.PublicCard("", content))
	}
	if gateway.Trust().DigestOf("") != card(0).Digest() || card(3, "ab").Digest() == card(3, "cd").Digest() {
		t.Error("a digest must be the same on both sides of the border, and differ from a rival's")
	}
	gateway.Follow(card(3, "ab"))
	gateway.Follow(card(2, "cd"))
	if gateway.Trust().DigestOf("") != card(3, "ab").Digest() {
		t.Error("an earlier card has changed the digest, so cards would be exchanged for ever")
	}
}
