package controlroom

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

var errDenied = errors.New("not allowed")

// act makes a call that changes something. Unlike a read it is never shared, so that it is recorded
// under its own caller's name, and it ends if that caller hangs up.
func (p *page) act(w http.ResponseWriter, r *http.Request, s session) error {
	q, err := p.questionOf(w, r, s)
	switch {
	case err != nil:
		return err
	case !s.MayAct:
		return fmt.Errorf("%w: this login can only read", errDenied)
	case !fromOwnPage(r, p.url, s.Pages):
		return fmt.Errorf("%w: open the page by a link from `tieline login`, such as the one to %s", errDenied, p.url)
	}
	if err := p.confirm(r); err != nil {
		return err
	}
	p.call(r.Context(), w, q, s)
	return nil
}

// fromOwnPage reports whether a request comes from the page of this replica, or of another for which
// its login was issued. It is a second defence: a forged request lacks the login to begin with.
//
// A stranger can point a domain name at this replica and so pass for its origin (DNS rebinding). That
// cannot be done with an IP address or with localhost, by which the page is reached through a tunnel.
func fromOwnPage(r *http.Request, own string, others []string) bool {
	at, _ := url.Parse(own) // The configuration has been checked.
	name := (&url.URL{Host: r.Host}).Hostname()
	if _, err := netip.ParseAddr(name); err != nil && name != "localhost" && !strings.EqualFold(name, at.Hostname()) {
		return false
	}
	origin := r.Header.Get("Origin") // Every browser sends it with a POST.
	isOrigin := func(page string) bool { return strings.EqualFold(strings.TrimSuffix(page, ":443"), origin) }
	return origin == "" || isOrigin(at.Scheme+"://"+r.Host) || slices.ContainsFunc(others, isOrigin)
}
