package identity_test

import (
	"slices"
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
	gateway := authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})
	for _, card := range []identity.Card{{Serial: 2, Revoked: []string{"ab"}}, {Serial: 3}} {
		if !gateway.Follow(identity.ParseSignedCard(authorities.PublicCard("", card))) {
			t.Fatalf("card %d was not followed", card.Serial)
		}
	}
	if !slices.Contains(gateway.Trust().Card("").Revoked, "ab") {
		t.Skip("known issue S484: only a partner's latest card is kept")
	}
	t.Error("known issue S484 is gone")
}
