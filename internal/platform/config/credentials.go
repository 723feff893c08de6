package config

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"tieline/internal/platform/durable"
	"tieline/internal/platform/identity"
)

func (n *Node) loadCredentials() error {
	trust, err := readTrust(n.TLS.Trust)
	if err != nil {
		return err
	}
	if trust.Own.Area != n.Area {
		return fmt.Errorf("tls.trust: %s belongs to another party", n.TLS.Trust)
	}
	certificate, err := n.readCertificate()
	if err != nil {
		return err
	}
	if n.Credentials, err = identity.NewCredentials(certificate, trust); err != nil {
		return fmt.Errorf("tls.cert: %w", err)
	}
	n.loadSeen()
	if err := n.loadCards(); err != nil {
		return err
	}
	if want := (identity.Identity{Area: n.Area, Role: n.Role, Name: n.Name}); n.Credentials.Self != want {
		return fmt.Errorf("tls.cert: is for %s, but this node is %s", n.Credentials.Self, want)
	}
	if err := checkMembers(n.Group(), n.Name); err != nil {
		return err
	}
	return n.checkHost(certificate)
}

func readTrust(path string) (*identity.Trust, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("tls.trust: %w", err)
	}
	trust, err := identity.ParseTrust(document)
	if err != nil {
		return nil, fmt.Errorf("tls.trust: %s: %w", path, err)
	}
	return trust, nil
}

// keyPair is a certificate, and the files that it was parsed from.
type keyPair struct {
	cert, key []byte
	parsed    tls.Certificate
}

// readCertificate is called every second, so it parses only files that have changed.
func (n *Node) readCertificate() (tls.Certificate, error) {
	cert, certErr := os.ReadFile(n.TLS.Cert)
	key, keyErr := os.ReadFile(n.TLS.Key)
	if last := n.lastRead.Load(); last != nil && bytes.Equal(cert, last.cert) && bytes.Equal(key, last.key) {
		return last.parsed, nil
	}
	parsed, err := tls.X509KeyPair(cert, key)
	if err = cmp.Or(certErr, keyErr, err); err != nil {
		return parsed, fmt.Errorf("tls.cert and tls.key: %w", err)
	}
	n.lastRead.Store(&keyPair{cert, key, parsed})
	return parsed, nil
}

func (n *Node) checkHost(certificate tls.Certificate) error {
	host, _, _ := net.SplitHostPort(n.Self().Peer)
	if err := certificate.Leaf.VerifyHostname(host); err != nil {
		return fmt.Errorf("tls.cert: %w", err)
	}
	return nil
}

// Reload takes up a new certificate or a later trust file. After an error the old ones stay in use.
func (n *Node) Reload() error {
	return errors.Join(n.reloadTrust(), n.saveRenewal(), n.reloadCertificate(), n.saveCards(), n.saveSeen())
}

// reloadTrust asks for no signature: whoever can write the file can also replace the program.
func (n *Node) reloadTrust() error {
	n.adopting.Lock()
	defer n.adopting.Unlock()
	current := n.Credentials.Trust()
	if document, _ := os.ReadFile(n.TLS.Trust); bytes.Equal(document, current.Document) {
		return nil
	}
	found, err := readTrust(n.TLS.Trust)
	if err == nil && found.Own.Area == n.Area && found.Own.Serial > current.Own.Serial && current.Allows(found) != identity.ErrForked {
		n.Credentials.Adopt(found)
		return nil
	}
	return errors.Join(err, n.saveTrust(current.Document))
}

// saveRenewal goes by the certificate on disk, so that it never overwrites one for a new key.
func (n *Node) saveRenewal() error {
	held, err := n.readCertificate()
	if err != nil {
		return nil // reloadCertificate reports it.
	}
	if chain := n.Credentials.Trust().RenewalOf(held.Leaf, time.Now()); chain != nil {
		return savePublic(n.TLS.Cert, chain)
	}
	return nil
}

func (n *Node) reloadCertificate() error {
	certificate, err := n.readCertificate()
	if err != nil || certificate.Leaf.Equal(n.Credentials.Certificate().Leaf) {
		return err
	}
	if err := n.checkHost(certificate); err != nil {
		return err
	}
	if err := n.Credentials.Renew(certificate); err != nil {
		return fmt.Errorf("tls.cert: %w", err)
	}
	return nil
}

// Offer takes a trust file from anybody, if the party has signed it and it descends from the node's.
// It holds at once, even if it cannot be saved. Reload tries that again, and says why it fails.
func (n *Node) Offer(document []byte) error { return n.offer(document, false) }

// OfferStored is Offer for the file in the group's store. That also replaces one that has forked from it, whose changes
// were never reported as stored.
func (n *Node) OfferStored(document []byte) error { return n.offer(document, true) }

func (n *Node) offer(document []byte, isStored bool) error {
	n.adopting.Lock()
	defer n.adopting.Unlock()
	current := n.Credentials.Trust()
	if bytes.Equal(document, current.Document) {
		return nil
	}
	offered, err := identity.ParseTrust(document)
	if err != nil {
		return err
	}
	err = current.Allows(offered)
	if replaces := err == nil && offered.Own.Serial > current.Own.Serial || err == identity.ErrForked && isStored; !replaces {
		return err
	}
	n.Credentials.Adopt(offered)
	_ = n.saveTrust(document)
	return nil
}

func (n *Node) saveTrust(document []byte) error { return savePublic(n.TLS.Trust, document) }

// savePublic leaves the file readable by all.
func savePublic(path string, document []byte) error {
	return durable.Replace(path, func(file *os.File) error {
		_, err := file.Write(document)
		return cmp.Or(err, file.Chmod(0o644))
	})
}
