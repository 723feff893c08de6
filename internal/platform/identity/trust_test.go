package identity_test

import (
	"bytes"
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

// A node saves the whole document, and hands it to workers and administrators, who read "trust".
func TestASignatureCoversThePartThatOthersRead(t *testing.T) {
	authorities := identitytest.New(t)
	held, next := authorities.Signed(identity.Card{Serial: 1}), authorities.Signed(identity.Card{Serial: 2})
	forged := bytes.Replace(next.Document, []byte(`"trust":`), []byte(`"trust": {"own": {"serial": 2}}, "Trust":`), 1)
	offered, err := identity.ParseTrust(forged)
	if err == nil && held.Allows(offered) == nil {
		t.Error("a file with an unsigned part was allowed")
	}
}

func TestAPartnersUnreadableAuthorityDoesNotSpoilTheFile(t *testing.T) {
	trust, err := identity.ParseTrust([]byte(`{"trust": {"own": {}, "partners": [{"area": "south", "authorities": ["?"]}]}}`))
	if err != nil || trust.Card("south") == nil {
		t.Errorf("the file was refused: %v", err)
	}
}
