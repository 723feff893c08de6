package identity_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

// hold makes a call on a new connection, which stays open, and reports whether it was answered.
func hold(t *testing.T, url string, certificate tls.Certificate) bool {
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}
	conn, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), config)
	if err != nil {
		return false
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: replica\r\n\r\n")
	_, err = http.ReadResponse(bufio.NewReader(conn), nil)
	return err == nil
}

func TestAPartnerGainsNoConnectionsByIssuingItselfCertificates(t *testing.T) {
	authorities := identitytest.New(t, "north", "south")
	url := serve(t, authorities.Credentials(coordinator).Listener)
	held := func(area string, role identity.Role) (count int) {
		for i := range 40 {
			if hold(t, url, authorities.Issue(area, identity.Identity{Area: area, Role: role, Name: fmt.Sprint(i)})) {
				count++
			}
		}
		return count
	}
	got := []int{held("north", identity.Operator), held("north", identity.Gateway), held("south", identity.Gateway), held("", identity.Reader)}
	if want := []int{32, 16, 16, 40}; !slices.Equal(got, want) {
		t.Errorf("they got %v connections, not %v", got, want)
	}
}

func TestACopyOfACertificateTakesNoneOfItsPartysPlaces(t *testing.T) {
	authorities := identitytest.New(t, "north")
	url, genuine := serve(t, authorities.Credentials(coordinator).Listener), authorities.Issue("north", northGateway)
	copied := tls.Certificate{Certificate: genuine.Certificate, PrivateKey: authorities.Issue("", coordinator).PrivateKey}
	for range 20 {
		if hold(t, url, copied) {
			t.Fatal("it was admitted without the key")
		}
	}
	if !hold(t, url, genuine) {
		t.Error("its holder was turned away")
	}
}

func TestAPaddedChainIsRefused(t *testing.T) {
	authorities := identitytest.New(t, "north")
	url := serve(t, authorities.Credentials(coordinator).Listener)
	many := authorities.Issue("north", northGateway)
	many.Certificate = slices.Repeat(many.Certificate, 4)
	long := authorities.Issue("north", identity.Identity{Area: "north", Role: identity.Operator, Name: strings.Repeat("x", 9000)})
	if hold(t, url, many) || hold(t, url, long) {
		t.Error("one was admitted")
	}
}

// A partner is not told of these roles' revocations, so it could not turn a stolen key away.
func TestOnlyThoseWithBusinessAtAReplicaGetAConnection(t *testing.T) {
	authorities := identitytest.New(t, "north")
	for _, c := range []struct {
		at       identity.Identity
		area     string
		role     identity.Role
		admitted bool
	}{
		{coordinator, "north", identity.Gateway, true},
		{coordinator, "north", identity.Operator, true},
		{coordinator, "north", identity.Worker, false},
		{coordinator, "", identity.Reader, true},
		{northGateway, "north", identity.Worker, true},
		{northGateway, "", identity.Dispatcher, false},
		{northGateway, "", identity.Reader, false},
		{northGateway, "", identity.Coordinator, false},
	} {
		url, caller := serve(t, authorities.Credentials(c.at).Listener), identity.Identity{Area: c.area, Role: c.role, Name: "x"}
		if got := hold(t, url, authorities.Issue(c.area, caller)); got != c.admitted {
			t.Errorf("%s at %s: admitted is %v", caller, c.at, got)
		}
	}
}
