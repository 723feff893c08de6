// Package release says which builds of Tieline can work together. docs/runbook.md has the rule.
package release

import (
	"fmt"
	"net/http"
	"strconv"
)

// These are variables so that the linker can make a test a build from the future.
var (
	// Name is the release, as pyproject.toml has it.
	Name = "0.1.0"
	// protocol rises with each release that changes the meaning of a message or a stored record.
	// Such a release must still work with the one before it, and need not with any other.
	protocol = "1"
)

const header = "Tieline-Protocol"

// String describes this build.
func String() string { return fmt.Sprintf("%s (protocol %s)", Name, protocol) }

// Stamped returns a copy of a call for the replica at an address, marked with this build's protocol.
func Stamped(request *http.Request, address string) *http.Request {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = address, address
	request.Header.Set(header, protocol)
	return request
}

// Check turns away a call from a replica whose protocol is not this build's or next to it. Clients
// name none: their APIs only ever gain fields.
func Check(request *http.Request) error {
	named := request.Header.Get(header)
	theirs, _ := strconv.Atoi(named)
	ours, _ := strconv.Atoi(protocol)
	if named != "" && max(theirs-ours, ours-theirs) > 1 {
		return fmt.Errorf("protocol %.9s cannot work with release %s: upgrade one protocol at a time", named, String())
	}
	return nil
}
