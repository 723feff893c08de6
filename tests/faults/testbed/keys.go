package testbed

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

// KeyOf is the key of the node that was enrolled in a folder.
func KeyOf(folder string) (tls.Certificate, error) {
	return tls.LoadX509KeyPair(filepath.Join(folder, "node.pem"), filepath.Join(folder, "node.key"))
}

// Impersonate answers at the address of a replica that is down, with its key, until stop is called.
func (n *Node) Impersonate(handler http.Handler) (stop func(), err error) {
	key, err := KeyOf(filepath.Dir(n.Config))
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", strings.TrimPrefix(n.URL, "https://"))
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: handler, TLSConfig: &tls.Config{Certificates: []tls.Certificate{key}}, ErrorLog: log.New(io.Discard, "", 0),
	}
	go server.ServeTLS(listener, "", "")
	return func() { server.Close() }, nil
}

// Forge has an area's authority sign a gateway's certificate that no command would issue. The name is as in a URL.
func (l *Layout) Forge(area, name string) (key tls.Certificate, err error) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(l.Party(area), "ca.pem"), filepath.Join(l.Party(area), "ca.key"))
	if err != nil {
		return key, err
	}
	holder, err := url.Parse("spiffe://tieline/area/" + area + "/gateway/" + name)
	if err != nil {
		return key, err
	}
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return key, err
	}
	signed, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		URIs: []*url.URL{holder}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
	}, authority.Leaf, private.Public(), authority.PrivateKey)
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: private}, err
}
