package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
)

// Page says where a replica serves its page: the control room, or at a gateway the area's own page.
// It shows at a glance what is in force and what has gone wrong. That gain was not measured, but the cost was: 500
// open pages took the coordinator's three replicas from at most 0.24 cores to at most 0.46. It is off because it
// opens another port, and needs a URL and a certificate that browsers trust. Turn it on where people watch the runs
// or act on them. See journal/control-room.md and journal/acting-from-the-page.md.
type Page struct {
	Listen string `json:"listen"`
	// URL is where browsers find it.
	URL string `json:"url"`
	// Cert and Key name a certificate that browsers trust. Without them it is the node's own.
	Cert string `json:"cert,omitempty"`
	Key  string `json:"key,omitempty"`
}

// Plain reports whether the page is served without TLS, which only loopback allows.
func (p *Page) Plain() bool { return strings.HasPrefix(p.URL, "http://") }

// Certificate reads Cert and Key.
func (p *Page) Certificate() (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(p.Cert, p.Key)
	if err != nil {
		return nil, fmt.Errorf("page.cert and page.key: %w", err)
	}
	return &certificate, nil
}

func (p *Page) check() error {
	if p == nil {
		return nil
	}
	if err := address("page.listen", p.Listen); err != nil {
		return err
	}
	if at, err := url.Parse(p.URL); err != nil || p.URL != "https://"+at.Host && p.URL != "http://"+at.Host || at.Host == "" {
		return fmt.Errorf("page.url: must be https://host:port with no path, not %q", p.URL)
	}
	host, _, _ := net.SplitHostPort(p.Listen)
	if ip, _ := netip.ParseAddr(host); p.Plain() && !ip.IsLoopback() {
		return errors.New("page.url: must be https unless page.listen is a loopback address, or logins would travel in the clear")
	}
	if (p.Cert == "") != (p.Key == "") {
		return errors.New("page.cert and page.key: give both or neither")
	}
	if p.Cert != "" && p.Plain() {
		return errors.New("page.cert: would not be used, because page.url is not https")
	}
	return nil
}
