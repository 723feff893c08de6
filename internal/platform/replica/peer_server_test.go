package replica_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica/replicatest"
)

func TestOnlyTheGroupsOwnReplicasReachItsPeerPort(t *testing.T) {
	t.Parallel()
	authorities := identitytest.New(t, "north", "south")
	g := &group{t: t}
	g.adopt(replicatest.Gateway(t, authorities, 1, "north", replicatest.Coordinator(t, authorities, 1)))
	g.start(g.members...)
	g.awaitReady(g.members...)

	reaches := func(certificates ...tls.Certificate) bool {
		transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
			InsecureSkipVerify: true, Certificates: certificates,
		}}
		response, err := (&http.Client{Transport: transport}).Get("https://" + g.members[0].Self().Peer + "/members")
		return err == nil && response.Body.Close() == nil
	}
	peer := identity.Identity{Area: "north", Role: identity.Gateway, Name: "gateway-1"}
	if !reaches(authorities.Issue("north", peer)) {
		t.Error("a gateway of the area was turned away")
	}
	if reaches() || reaches(authorities.Issue("", peer)) {
		t.Error("no certificate, or one signed by another organisation, was admitted")
	}
	for _, id := range []identity.Identity{
		{Area: "north", Role: identity.Worker, Name: "x"},
		{Area: "north", Role: identity.Operator, Name: "x"},
		{Area: "south", Role: identity.Gateway, Name: "x"},
		{Role: identity.Coordinator, Name: "x"},
	} {
		if reaches(authorities.Issue(id.Area, id)) {
			t.Errorf("%s was admitted", id)
		}
	}
}
