package identity_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
)

func TestParseReadsWhatStringWrites(t *testing.T) {
	for uri, want := range map[string]identity.Identity{
		"spiffe://tieline/coordination/reader/desk":            {Role: identity.Reader, Name: "desk"},
		"spiffe://tieline/area/Velden%20Basin/worker/a%2Fb%25": {Area: "Velden Basin", Role: identity.Worker, Name: "a/b%"},
	} {
		if got, err := identity.Parse(uri); err != nil || got != want || got.String() != uri {
			t.Errorf("%s: got %#v (%v)", uri, got, err)
		}
	}
}

func TestParseRefusesAllElse(t *testing.T) {
	for _, uri := range []string{
		"spiffe://elsewhere/coordination/reader/desk",
		"spiffe://tieline/coordination/gateway/x",
		"spiffe://tieline/coordination/reader/desk/more",
		"spiffe://tieline/coordination/reader/desk?query",
		"spiffe://tieline/area/north/coordinator/x",
		"spiffe://tieline/area//gateway/x",
		"spiffe://tieline/area/north/gateway/%zz",
		"spiffe://tieline/area/north/gateway/%FF",
		"spiffe://tieline/area/n%C3/gateway/x",
		"spiffe://tieline/area/north/operator/two%0Alines",
		"spiffe://tieline/coordination/reader/%1B%5B2J",
		"spiffe://tieline/coordination/reader/%E2%80%AEdesk",
	} {
		if id, err := identity.Parse(uri); err == nil {
			t.Errorf("%s was read as %#v", uri, id)
		}
	}
}

var (
	coordinator  = identity.Identity{Role: identity.Coordinator, Name: "c"}
	northGateway = identity.Identity{Area: "north", Role: identity.Gateway, Name: "g/0"}
)

// serve tells each caller who it is taken for, and returns the server's URL.
func serve(t *testing.T, secure func(net.Listener) net.Listener) string {
	server := httptest.NewUnstartedServer(identity.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, identity.FromContext(r.Context()))
	})))
	server.Listener, server.Config.ErrorLog = secure(server.Listener), log.New(io.Discard, "", 0)
	server.Start()
	t.Cleanup(server.Close)
	return "https://" + server.Listener.Addr().String()
}

func call(client *http.Client, url string) (string, error) {
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	caller, err := io.ReadAll(response.Body)
	return string(caller), err
}

func showing(certificates ...tls.Certificate) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true, Certificates: certificates}}}
}

func TestAServerBelievesOnlyTheOrganisationThatIsNamed(t *testing.T) {
	authorities, strangers := identitytest.New(t, "north", "south"), identitytest.New(t, "north", "east")
	url := serve(t, authorities.Credentials(coordinator).Listener)
	if caller, err := call(showing(authorities.Issue("north", northGateway)), url); caller != northGateway.String() {
		t.Fatalf("the caller is %q (%v)", caller, err)
	}
	for forgery, certificates := range map[string][]tls.Certificate{
		"none":                           nil,
		"signed by another area":         {authorities.Issue("south", northGateway)},
		"signed by the coordinator's CA": {authorities.Issue("", northGateway)},
		"an area's own dispatcher":       {authorities.Issue("north", identity.Identity{Role: identity.Dispatcher, Name: "d"})},
		"signed by a stranger":           {strangers.Issue("north", northGateway)},
		"of an unknown area":             {strangers.Issue("east", identity.Identity{Area: "east", Role: identity.Gateway, Name: "g"})},
	} {
		if caller, err := call(showing(certificates...), url); err == nil {
			t.Errorf("%s: admitted as %s", forgery, caller)
		}
	}
}

func TestAClientSpeaksOnlyToTheGroupThatItDialled(t *testing.T) {
	authorities := identitytest.New(t, "north")
	reaches := func(certificate tls.Certificate) bool {
		config := &tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert}
		url := serve(t, func(plain net.Listener) net.Listener { return tls.NewListener(plain, config) })
		_, err := call(authorities.Credentials(northGateway).HTTPClient(""), url)
		return err == nil
	}
	if !reaches(authorities.Issue("", coordinator)) {
		t.Error("the coordinator was not believed")
	}
	for impostor, certificate := range map[string]tls.Certificate{
		"a gateway":                    authorities.Issue("north", northGateway),
		"a gateway of the wrong CA":    authorities.Issue("", northGateway),
		"an area's own coordinator":    authorities.Issue("north", coordinator),
		"a reader of the coordination": authorities.Issue("", identity.Identity{Role: identity.Reader, Name: "r"}),
	} {
		if reaches(certificate) {
			t.Errorf("%s passed for the coordinator", impostor)
		}
	}
}

func TestAnOpenConnectionEndsWithTheCertificateAtEitherEnd(t *testing.T) {
	authorities := identitytest.New(t)
	revoke := func(at, whom *identity.Credentials) {
		at.Adopt(authorities.Signed(identity.Card{Serial: 2, Revoked: []string{whom.Certificate().Leaf.SerialNumber.Text(16)}}))
	}
	for name, c := range map[string]struct {
		event func(client, server *identity.Credentials)
		ends  bool
	}{
		"the server revokes the client": {func(client, server *identity.Credentials) { revoke(server, client) }, true},
		"the client revokes the server": {func(client, server *identity.Credentials) { revoke(client, server) }, true},
		"the client's expires":          {func(_, server *identity.Credentials) { server.CloseExpired(time.Now().AddDate(0, 0, 2)) }, true},
		"another is revoked":            {func(_, server *identity.Credentials) { revoke(server, authorities.Credentials(coordinator)) }, false},
	} {
		client, server := authorities.Credentials(coordinator), authorities.Credentials(coordinator)
		address := strings.TrimPrefix(serve(t, server.Listener), "https://")
		conn, err := client.Secure(new(net.Dialer).DialContext, "")(t.Context(), "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		replies := bufio.NewReader(conn)
		works := func() bool {
			fmt.Fprint(conn, "HEAD / HTTP/1.1\r\nHost: any\r\n\r\n")
			_, err := http.ReadResponse(replies, &http.Request{Method: http.MethodHead})
			return err == nil
		}
		before := works()
		c.event(client, server)
		if after := works(); !before || after == c.ends {
			t.Errorf("%s: the connection worked before: %v, and after: %v", name, before, after)
		}
		conn.Close()
	}
}

func TestOnlyThePartyCanReplaceItsTrustFileAndNeverUndoARevocation(t *testing.T) {
	authorities, revoked := identitytest.New(t, "north"), []string{"ab"}
	current := authorities.Signed(identity.Card{Serial: 5, Revoked: revoked})
	later := authorities.Signed(identity.Card{Serial: 6, Revoked: revoked})
	if err := current.Allows(later); err != nil {
		t.Error(err)
	}
	altered, _ := identity.ParseTrust(bytes.Replace(later.Document, []byte(`"serial":6`), []byte(`"serial":7`), 1))
	for flaw, next := range map[string]*identity.Trust{
		"altered":                altered,
		"a stranger's":           identitytest.New(t).Signed(identity.Card{Serial: 6, Revoked: revoked}),
		"a partner's":            authorities.Signed(identity.Card{Area: "north", Serial: 6, Revoked: revoked}),
		"forgets a revocation":   authorities.Signed(identity.Card{Serial: 6}),
		"reuses the same serial": authorities.Signed(identity.Card{Serial: 5, Revoked: []string{"ab", "cd"}}),
	} {
		if current.Allows(next) == nil {
			t.Errorf("%s: was allowed", flaw)
		}
	}
}
