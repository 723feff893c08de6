package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tieline/internal/platform/identity"
)

// cardPath is where a gateway's replica keeps the coordination service's later card. The group stores the card too, but
// may have no majority when the replica learns of it, and may be restored from an older backup.
func (n *Node) cardPath() string {
	return filepath.Join(filepath.Dir(n.TLS.Trust), "coordination-card.json")
}

// loadCard needs no trust in the file, which is signed. If it is damaged, the group's copy replaces it.
func (n *Node) loadCard() error {
	document, err := os.ReadFile(n.cardPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("tls.trust: %w", err)
	}
	n.Credentials.Follow(identity.ParseSignedCard(document))
	return nil
}

// OfferCard takes the coordination service's card from anybody, if the admitted authority has signed it and it is later
// than the node's. It holds at once, even if it cannot be saved. Reload tries that again, and says why it fails.
func (n *Node) OfferCard(document []byte) (taken bool) {
	if taken = n.Credentials.Follow(identity.ParseSignedCard(document)); taken {
		_ = n.saveCard()
	}
	return taken
}

func (n *Node) saveCard() error {
	n.adopting.Lock()
	defer n.adopting.Unlock()
	card := n.Credentials.Trust().LaterCard()
	if card == nil {
		return nil
	}
	if saved, _ := os.ReadFile(n.cardPath()); bytes.Equal(saved, card.Document) {
		return nil
	}
	return savePublic(n.cardPath(), card.Document)
}
