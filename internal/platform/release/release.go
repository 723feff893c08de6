// Package release says which builds of Tieline can work together, and which stores a build can open.
// docs/runbook.md has the rule, and the order of an upgrade.
package release

import (
	"fmt"
	"strconv"
)

// These are variables so that a test can have the linker build a later release.
var (
	// Name is the release, as pyproject.toml has it.
	Name = "0.1.0"
	// protocol rises with each release that changes the meaning of a message or a stored record.
	// Such a release must still work with the one before it, and need not with any other.
	// python/tieline/client/protocol.py has the same number.
	//
	// No release has protocol 2. Protocol 3 cannot work with 1, and a build of protocol 1 would have
	// carried out the calls of its neighbour.
	protocol = "4"
)

const (
	// First is the protocol of a caller or a store that names none. Only its replicas named theirs.
	First = 1
	// oldestStore is the protocol of the oldest stores that this build reads.
	oldestStore = First
)

// Protocol is this build's.
func Protocol() int {
	number, _ := strconv.Atoi(protocol)
	return number
}

// String describes this build.
func String() string { return fmt.Sprintf("%s (protocol %s)", Name, protocol) }

// CheckStore returns an error that says what to install, unless this build can open a store that
// builds up to a protocol have written. It opens its successor's, so that an upgrade can be undone.
func CheckStore(written int) error {
	switch {
	case written > Protocol()+1:
		return fmt.Errorf("the store was written under protocol %d, and this replica has protocol %d: this replica %s",
			written, Protocol(), mustUpgrade)
	case written < oldestStore:
		return fmt.Errorf("the store was written under protocol %d, and this replica opens none before protocol %d: the store %s, "+
			"by starting a release in between on it", written, oldestStore, mustUpgrade)
	}
	return nil
}
