package config

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
)

// seenPath is where a replica keeps the certificates of its party that it has seen. The group stores them too, but
// they are also needed when a group without a majority has a machine replaced.
func (n *Node) seenPath() string { return n.TLS.Trust + ".seen" }

// loadSeen skips what it cannot read. The other replicas have most of it, and holders show their certificates again.
func (n *Node) loadSeen() {
	text, _ := os.ReadFile(n.seenPath())
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if leaf, err := x509.ParseCertificate(block.Bytes); err == nil {
			n.Credentials.Remember(leaf)
		}
	}
}

func (n *Node) saveSeen() error {
	n.savingSeen.Lock()
	defer n.savingSeen.Unlock()
	seen := n.Credentials.Seen()
	if slices.Equal(seen, n.savedSeen) {
		return nil
	}
	var text []byte
	for _, leaf := range seen {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf.Raw})...)
	}
	if err := savePublic(n.seenPath(), text); err != nil {
		return err
	}
	n.savedSeen = seen
	return nil
}
