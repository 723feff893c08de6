// Package sealed encrypts files with age, to the elliptic-curve keys that a party has anyway. See journal/backup-keys.md.
package sealed

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/hpke"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"slices"

	"filippo.io/age"
)

const (
	intro = "age-encryption.org/"
	// A file's header has one stanza with its key for each reader, and one with its public labels.
	keyStanza, labelStanza = "tieline-hpke", "tieline-labels"
)

// ErrNoKey means that a file was encrypted to other keys.
var ErrNoKey = errors.New("it is encrypted to other keys")

// Seal encrypts what is written, until it is closed. Anybody can read the labels, which are words in ASCII.
func Seal(w io.Writer, readers []crypto.PublicKey, labels ...string) (io.WriteCloser, error) {
	return age.Encrypt(w, header{readers, labels})
}

type header struct {
	readers []crypto.PublicKey
	labels  []string
}

func (h header) Wrap(fileKey []byte) (stanzas []*age.Stanza, err error) {
	for _, reader := range h.readers {
		key, err := publicKey(reader)
		if err != nil {
			return nil, err
		}
		wrapped, err := hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(keyStanza), fileKey)
		if err != nil {
			return nil, err
		}
		stanzas = append(stanzas, &age.Stanza{Type: keyStanza, Body: wrapped})
	}
	if stanzas == nil {
		return nil, errors.New("nobody could read it")
	}
	return append(stanzas, &age.Stanza{Type: labelStanza, Args: h.labels}), nil
}

func publicKey(key crypto.PublicKey) (hpke.PublicKey, error) {
	signing, isElliptic := key.(*ecdsa.PublicKey)
	if !isElliptic {
		return nil, errors.New("a key is not on an elliptic curve")
	}
	exchanging, err := signing.ECDH()
	if err != nil {
		return nil, err
	}
	return hpke.NewDHKEMPublicKey(exchanging)
}

// CanRead reports whether a file can be encrypted to a key.
func CanRead(key crypto.PublicKey) bool {
	_, err := publicKey(key)
	return err == nil
}

// unwrapper is an age.Identity.
type unwrapper func([]*age.Stanza) ([]byte, error)

func (u unwrapper) Unwrap(stanzas []*age.Stanza) ([]byte, error) { return u(stanzas) }

// Labels returns those of a sealed file, and nil for any other.
func Labels(file io.Reader) (labels []string) {
	_, _ = age.Decrypt(file, unwrapper(func(stanzas []*age.Stanza) ([]byte, error) {
		if i := slices.IndexFunc(stanzas, func(s *age.Stanza) bool { return s.Type == labelStanza }); i >= 0 {
			labels = stanzas[i].Args
		}
		return nil, age.ErrIncorrectIdentity
	}))
	return labels
}

// Open returns a file's content. One that is not sealed is its own content.
func Open(file io.ReaderAt, size int64, keys []crypto.PrivateKey) (io.ReaderAt, error) {
	beginning := make([]byte, len(intro))
	if _, _ = file.ReadAt(beginning, 0); !bytes.Equal(beginning, []byte(intro)) { // The next reader meets any error again.
		return file, nil
	}
	content, size, err := age.DecryptReaderAt(file, size, unwrapper(func(stanzas []*age.Stanza) ([]byte, error) {
		for _, stanza := range stanzas {
			for _, key := range keys {
				if fileKey := unwrap(stanza, key); fileKey != nil {
					return fileKey, nil
				}
			}
		}
		return nil, ErrNoKey
	}))
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(content, 0, size), nil
}

// unwrap returns nil unless the stanza is for this key.
func unwrap(stanza *age.Stanza, key crypto.PrivateKey) []byte {
	signing, isElliptic := key.(interface {
		ECDH() (*ecdh.PrivateKey, error)
	})
	if !isElliptic || stanza.Type != keyStanza {
		return nil
	}
	exchanging, err := signing.ECDH()
	if err != nil {
		return nil
	}
	private, err := hpke.NewDHKEMPrivateKey(exchanging)
	if err != nil {
		return nil
	}
	fileKey, _ := hpke.Open(private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(keyStanza), stanza.Body)
	return fileKey
}

// ParseKeys returns every private key in a text in PEM.
func ParseKeys(text []byte) (keys []crypto.PrivateKey) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if key, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			keys = append(keys, key)
		}
	}
	return keys
}
