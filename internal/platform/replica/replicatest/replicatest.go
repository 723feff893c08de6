// Package replicatest configures replica groups on loopback for tests.
package replicatest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tieline/internal/platform/config"
	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
)

// Member is a replica that has been founded and not started.
type Member struct {
	*config.Node
	File string // its configuration file
}

// Coordinator founds a coordinator that trusts all the authorities.
func Coordinator(t testing.TB, authorities *identitytest.Authorities, size int) []Member {
	return found(t, authorities, &config.Node{Role: identity.Coordinator}, size)
}

// Gateway founds an area's gateway, which dials the coordinator.
func Gateway(t testing.TB, authorities *identitytest.Authorities, size int, area string, coordinator []Member) []Member {
	node := &config.Node{Role: identity.Gateway, Area: area}
	for _, member := range coordinator {
		node.Coordinator = append(node.Coordinator, member.Self().API)
	}
	return found(t, authorities, node, size)
}

func found(t testing.TB, authorities *identitytest.Authorities, node *config.Node, size int) []Member {
	t.Helper()
	card := identity.Card{Area: node.Area, Serial: 1}
	for i := range size {
		name := fmt.Sprintf("%s-%d", node.Role, i)
		card.Replicas = append(card.Replicas, identity.Member{Name: name, API: FreeAddress(t), Peer: FreeAddress(t)})
	}
	var members []Member
	for _, member := range card.Replicas {
		node.Name, node.DataDir = member.Name, "data"
		node.Listen = config.Listen{API: member.API, Peer: member.Peer}
		node.TLS.Cert, node.TLS.Key = authorities.Files(identity.Identity{Area: node.Area, Role: node.Role, Name: node.Name})
		node.TLS.Trust = authorities.TrustFile(card)
		file := filepath.Join(t.TempDir(), "node.json")
		text, err := json.Marshal(node)
		check(t, err)
		check(t, os.WriteFile(file, text, 0o600))
		loaded, err := config.Load(file)
		check(t, err)
		check(t, replica.Found(loaded))
		members = append(members, Member{Node: loaded, File: file})
	}
	return members
}

var portsTried atomic.Int64

// FreeAddress returns a loopback address that can be bound again after a restart.
// Its port is below those of local clusters and those that the kernel hands to outgoing
// connections. Each process has a host of its own, so no other can take the port meanwhile.
func FreeAddress(t testing.TB) string {
	const first, count = 10_000, 7_000
	for range count {
		address := fmt.Sprintf("%v:%d", identitytest.OwnHost(), first+portsTried.Add(1)%count)
		if listener, err := connlimit.Bind(address); err == nil {
			check(t, listener.Close())
			return address
		}
	}
	t.Fatal("no free port")
	return ""
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
