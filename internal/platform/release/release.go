// Package release numbers what a build shares with other builds: the protocols within a party and between
// parties, the API for its users, and the format of its stores. docs/runbook.md has the order of an upgrade.
package release

import "fmt"

// python/tieline/client/protocol.py has the same Protocol, Border and API.
const (
	// Name is the release, as pyproject.toml has it.
	Name = "0.1.0"
	// Protocol is that of one party's replicas and workers, which work together only if theirs are equal.
	Protocol = 8
	// Border is that of gateways and the coordinator, likewise. A release that keeps it can be installed one party at
	// a time. It rises with any change to border.proto's messages, which a test notices, or to what they mean.
	Border = 8
	// API is that of users' programs. It rises only with a change that would break one.
	API = 4
	// Format is that of a store. Package migration brings any earlier one up to it. None has format 5,
	// which the builds of format 4 would have opened.
	Format = 9
)

// String describes this build.
func String() string { return fmt.Sprintf("%s (protocol %d, border %d)", Name, Protocol, Border) }

// CheckStore returns an error that says what to do, unless this build can open a store of a format.
func CheckStore(format int) error {
	if format > Format {
		return fmt.Errorf("the store has format %d, and this replica opens none after %d: this replica %s", format, Format, mustUpgrade)
	}
	return nil
}
