// Package identity says who is at the other end of a connection.
//
// Each organisation (the coordination service, and each area) has its own
// certificate authority. A certificate names its holder in one URI:
//
//	spiffe://tieline/coordination/<role>/<name>
//	spiffe://tieline/area/<area>/<role>/<name>
//
// and counts only if it chains to the authority of the organisation it names.
package identity

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles of the coordination service.
const (
	Coordinator Role = "coordinator" // a replica
	Dispatcher  Role = "dispatcher"  // loads the grid; submits, cancels and reads runs
	Reader      Role = "reader"      // reads schedules and runs
)

// The roles of an area.
const (
	Gateway  Role = "gateway"  // a replica
	Worker   Role = "worker"   // solves
	Operator Role = "operator" // loads the area's data; reads its schedule, plans and failures
)

const scheme = "spiffe://tieline/"

// Identity is the holder of a certificate.
type Identity struct {
	Area string // empty for the coordination service
	Role Role
	Name string
}

// Title names the holder in a message for people.
func (id Identity) Title() string {
	if id.Area == "" {
		return fmt.Sprintf("the coordination service's %s %s", id.Role, id.Name)
	}
	return fmt.Sprintf("%s's %s %s", id.Area, id.Role, id.Name)
}

// Parse reads an identity from a certificate's URI.
func Parse(uri string) (Identity, error) {
	path, ours := strings.CutPrefix(uri, scheme)
	if !ours || strings.ContainsAny(path, "?#") {
		return Identity{}, fmt.Errorf("%q is not a Tieline identity", uri)
	}
	parts := strings.Split(path, "/")
	for i, escaped := range parts {
		part, err := url.PathUnescape(escaped)
		if err != nil || part == "" {
			return Identity{}, fmt.Errorf("%q has an empty or badly escaped segment", uri)
		}
		if !isPrintable(part) {
			return Identity{}, fmt.Errorf("%q has a segment that is not printable text in UTF-8", uri)
		}
		parts[i] = part
	}
	switch {
	case len(parts) == 3 && parts[0] == "coordination" && Role(parts[1]).in(Coordinator, Dispatcher, Reader):
		return Identity{Role: Role(parts[1]), Name: parts[2]}, nil
	case len(parts) == 4 && parts[0] == "area" && Role(parts[2]).in(Gateway, Worker, Operator):
		return Identity{Area: parts[1], Role: Role(parts[2]), Name: parts[3]}, nil
	}
	return Identity{}, fmt.Errorf("%q names no role of the coordination service or of an area", uri)
}

// isPrintable is the rule for every name. A party chooses its own, and they go into others' records, replies and logs.
func isPrintable(name string) bool {
	return utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) })
}

// String returns the URI that Parse reads.
func (id Identity) String() string {
	organisation := "coordination"
	if id.Area != "" {
		organisation = "area/" + url.PathEscape(id.Area)
	}
	return scheme + organisation + "/" + string(id.Role) + "/" + url.PathEscape(id.Name)
}

// Is reports whether the identity has one of the roles.
func (id Identity) Is(roles ...Role) bool { return id.Role.in(roles...) }

// IsNode reports whether the holder is a replica or a worker, and not a person.
func (id Identity) IsNode() bool { return id.Is(Coordinator, Gateway, Worker) }

// SameGroup reports whether both are replicas of one group.
func (id Identity) SameGroup(other Identity) bool {
	return id.Is(Coordinator, Gateway) && id.Role == other.Role && id.Area == other.Area
}

func (r Role) in(roles ...Role) bool { return slices.Contains(roles, r) }
