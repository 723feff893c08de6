package config

import (
	"slices"

	"tieline/internal/platform/identity"
)

// MostMembers is the size of the largest group.
const MostMembers = 5

// Group returns the group's members, at the addresses that they have now.
func (n *Node) Group() []identity.Member {
	if n.Members != nil {
		return n.Members
	}
	return n.Credentials.Trust().Own.Replicas
}

// Self returns this replica's entry among the members.
func (n *Node) Self() identity.Member {
	group := n.Group()
	if i := slices.IndexFunc(group, func(m identity.Member) bool { return m.Name == n.Name }); i >= 0 {
		return group[i]
	}
	return identity.Member{Name: n.Name}
}

// CoordinatorAPIs returns the addresses that the coordinator's replicas have now.
func (n *Node) CoordinatorAPIs() (addresses []string) {
	if n.Coordinator != nil {
		return n.Coordinator
	}
	var replicas []identity.Member
	if n.Area == "" {
		replicas = n.Group()
	} else if card := n.Credentials.Trust().Card(""); card != nil {
		replicas = card.Replicas
	}
	for _, replica := range replicas {
		addresses = append(addresses, replica.API)
	}
	return addresses
}
