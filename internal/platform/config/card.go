package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"tieline/internal/platform/identity"
)

// cardPath is where a replica keeps a partner's later card. The group stores the card too, but may have no majority
// when the replica learns of it, and may be restored from an older backup.
func (n *Node) cardPath(area string) string {
	name := "coordination-card.json"
	if area != "" {
		name = "card-of-" + url.PathEscape(area) + ".json"
	}
	return filepath.Join(filepath.Dir(n.TLS.Trust), name)
}

// loadCards needs no trust in the files, which are signed. If one is damaged, the group's copy replaces it.
func (n *Node) loadCards() error {
	for _, partner := range n.Credentials.Trust().Partners {
		document, err := os.ReadFile(n.cardPath(partner.Area))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("tls.trust: %w", err)
		}
		n.Credentials.Follow(identity.ParseSignedCard(document))
	}
	return nil
}

// OfferCard takes a partner's card from anybody, if the admitted authority has signed it and it is news to the
// node. It holds at once, even if it cannot be saved. Reload tries that again, and says why it fails.
func (n *Node) OfferCard(document []byte) (taken bool) {
	if taken = n.Credentials.Follow(identity.ParseSignedCard(document)); taken {
		_ = n.saveCards()
	}
	return taken
}

func (n *Node) saveCards() (err error) {
	n.adopting.Lock()
	defer n.adopting.Unlock()
	trust := n.Credentials.Trust()
	for _, partner := range trust.Partners {
		if card, path := trust.LaterCard(partner.Area), n.cardPath(partner.Area); card != nil {
			if saved, _ := os.ReadFile(path); !bytes.Equal(saved, card.Document) {
				err = errors.Join(err, savePublic(path, card.Document))
			}
		}
	}
	return err
}
