package identity_test

import (
	"fmt"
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
