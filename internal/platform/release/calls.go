package release

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// Header names the caller's protocol in every call to a replica.
const Header = "Tieline-Protocol"

const (
	// mustUpgrade is in the text of every mismatch, which is how a caller recognises one.
	mustUpgrade = "must be upgraded"
	// firstRefusal is in the text with which a replica of protocol 1 turns a call away. It does not say who is behind.
	firstRefusal = "(protocol 1): upgrade one protocol at a time"
)

// Stamped returns a copy of a call for the replica at an address, marked with this build's protocol.
func Stamped(request *http.Request, address string) *http.Request {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = address, address
	request.Header.Set(Header, protocol)
	return request
}

// Build is one end of a call, as an error is to name it.
type Build struct {
	Name     string
	Protocol int
}

// Mismatch is the error of two builds that cannot work together.
type Mismatch struct{ Caller, Called Build }

func (m Mismatch) Error() string {
	older, newer := m.Caller, m.Called
	if older.Protocol > newer.Protocol {
		older, newer = newer, older
	}
	return fmt.Sprintf("%s %s: it has protocol %d, which cannot work with protocol %d of %s",
		older.Name, mustUpgrade, older.Protocol, newer.Protocol, newer.Name)
}

// Check returns a Mismatch unless a call's protocol is this build's or next to it.
func Check(request *http.Request, caller, called string) error {
	theirs, err := strconv.ParseUint(request.Header.Get(Header), 10, 16)
	if err != nil {
		return Mismatch{Build{caller, First}, Build{called, Protocol()}}
	}
	if apart := int(theirs) - Protocol(); apart < -1 || apart > 1 {
		return Mismatch{Build{caller, int(theirs)}, Build{called, Protocol()}}
	}
	return nil
}

// ErrTurnedAway is matched by the errors that Recognise returns.
var ErrTurnedAway = errors.New("the protocols differ")

// Recognise returns an error that says who must upgrade if that is why a replica turned this build's
// call away with the text, and otherwise nil.
func Recognise(text, caller, called string) error {
	if strings.Contains(text, firstRefusal) {
		text = Mismatch{Build{caller, Protocol()}, Build{called, First}}.Error()
	}
	if !strings.Contains(text, mustUpgrade) {
		return nil
	}
	return fmt.Errorf("%w: %.500s", ErrTurnedAway, strings.ToValidUTF8(text, "\uFFFD"))
}
