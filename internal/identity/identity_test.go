package identity_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"

	"tieline/internal/identity"
	"tieline/internal/identity/identitytest"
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

// call returns who the server thinks that the client is.
func call(t *testing.T, serverTLS, clientTLS *tls.Config) (string, error) {
	server := httptest.NewUnstartedServer(identity.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, identity.FromContext(r.Context()))
	})))
	server.TLS, server.Config.ErrorLog = serverTLS, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}).Get(server.URL)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	caller, err := io.ReadAll(response.Body)
	return string(caller), err
}

func TestAServerBelievesOnlyTheOrganisationThatIsNamed(t *testing.T) {
	authorities, strangers := identitytest.New(t, "north", "south"), identitytest.New(t, "north", "east")
	server := authorities.Credentials(coordinator).ServerTLS()
	client := authorities.Credentials(northGateway).ClientTLS("")
	if caller, err := call(t, server, client); caller != northGateway.String() {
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
		client.Certificates = certificates
		if caller, err := call(t, server, client); err == nil {
			t.Errorf("%s: admitted as %s", forgery, caller)
		}
	}
}

func TestAClientSpeaksOnlyToTheGroupThatItDialled(t *testing.T) {
	authorities := identitytest.New(t, "north")
	client := authorities.Credentials(northGateway).ClientTLS("")
	for impostor, certificate := range map[string]tls.Certificate{
		"a gateway":                    authorities.Issue("north", northGateway),
		"a gateway of the wrong CA":    authorities.Issue("", northGateway),
		"an area's own coordinator":    authorities.Issue("north", coordinator),
		"a reader of the coordination": authorities.Issue("", identity.Identity{Role: identity.Reader, Name: "r"}),
	} {
		server := &tls.Config{Certificates: []tls.Certificate{certificate}}
		if _, err := call(t, server, client); err == nil {
			t.Errorf("%s passed for the coordinator", impostor)
		}
	}
}
