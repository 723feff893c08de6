package replica_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
)

// publish gives a trust file to one member only, and has it stored.
func (g *group) publish(card identity.Card, at *member) {
	g.t.Helper()
	must(g.t, at.Offer(g.authorities.Signed(card).Document))
	eventually(g.t, func() error { return at.ShareTrust(g.t.Context()) })
}

func revoking(m *member) identity.Card {
	return identity.Card{Serial: 2, Replicas: m.Group(), Revoked: []string{m.Credentials.Certificate().Leaf.SerialNumber.Text(16)}}
}

// The revoked leader is never told, and so goes on serving and dialling as a thief would.
func TestARevokedLeaderIsCutOffUntilItHasANewCertificate(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	leader, _, rest := g.roles()
	document := g.authorities.Signed(revoking(leader)).Document
	must(t, errors.Join(rest[0].Offer(document), rest[1].Offer(document)))
	eventually(t, func() error { return rest[0].ShareTrust(t.Context()) })
	if value, err := get(t, leader, "version"); err == nil || leader.Credentials.Trust().Own.Serial != 1 {
		t.Fatalf("the revoked member still hears from its group: it read %q", value)
	}

	cert, key := g.authorities.Files(leader.Credentials.Self)
	must(t, errors.Join(os.Rename(cert, leader.TLS.Cert), os.Rename(key, leader.TLS.Key)))
	g.expect("version", "1", leader)
}

func TestAnOldDiskDoesNotUndoARevocation(t *testing.T) {
	g := startGroup(t, 3)
	old, err := os.ReadFile(g.members[0].TLS.Trust)
	must(t, err)
	g.publish(identity.Card{Serial: 2, Replicas: g.members[0].Group(), Revoked: []string{"ab"}}, g.members[0])
	returnWithOldFile := func(members ...*member) {
		g.stop(members...)
		for _, m := range members {
			must(t, os.WriteFile(m.TLS.Trust, old, 0o600))
			m.Node, err = config.Load(m.File)
			must(t, err)
		}
		g.start(members...)
	}
	wantRevoked := func(m *member, when string) {
		if len(m.Credentials.Trust().Own.Revoked) == 0 {
			t.Errorf("%s has forgotten the revocation %s", m.Name, when)
		}
	}

	returnWithOldFile(g.members[1])
	wantRevoked(g.members[1], "when it opens its port")
	g.awaitReady(g.members...)

	returnWithOldFile(g.members...) // so that only the store remembers
	for _, m := range g.members {
		g.awaitReady(m)
		wantRevoked(m, "when it answers")
	}
}

// A file that an editor or a deployment tool has touched is still the same file.
func TestMembersDoNotFightOverATrustFilesLayout(t *testing.T) {
	g := startGroup(t, 3)
	document := g.authorities.Signed(identity.Card{Serial: 2, Replicas: g.members[0].Group()}).Document
	for i, m := range g.members {
		must(t, m.Offer(slices.Concat(document, bytes.Repeat([]byte("\n"), i))))
	}
	storedAfter := func(m *member) (stored []byte) {
		eventually(t, func() error {
			return errors.Join(m.ShareTrust(t.Context()), store.Read(t.Context(), m, store.Bytes("replica/trust", &stored)))
		})
		return stored
	}
	first := storedAfter(g.members[0])
	for _, m := range slices.Repeat(g.members, 3) {
		if !bytes.Equal(storedAfter(m), first) {
			t.Fatalf("%s has stored its own copy over an equal one", m.Name)
		}
	}
}

func TestAReadTakesUpARevocationBeforeItReturns(t *testing.T) {
	g := startGroup(t, 3)
	leader, _, rest := g.roles()
	for serial := uint64(2); serial < 30; serial++ {
		g.publish(identity.Card{Serial: serial, Replicas: leader.Group()}, leader)
		if _, err := get(t, rest[0], "version"); err == nil && rest[0].Credentials.Trust().Own.Serial < serial {
			t.Fatalf("a member has answered without trust file %d", serial)
		}
	}
}
