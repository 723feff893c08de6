package release

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// Header has the caller's number in every call to a replica: its API, Protocol or Border.
const Header = "Tieline-Protocol"

const (
	// nodeOffset is added to a node's number in the header. Replicas up to protocol 4 carry out any call whose
	// number is next to their own.
	nodeOffset = 1000
	// mustUpgrade and cannotWork are in the text of every mismatch, which is how a caller recognises one.
	mustUpgrade, cannotWork = "must be upgraded", "cannot work with"
)

// numbers are what a build has for each kind of call.
type numbers struct{ api, protocol, border int }

var thisBuild = numbers{API, Protocol, Border}

// of returns the number that governs a call, and whether only nodes make such calls.
func (n numbers) of(request *http.Request) (number int, betweenNodes bool) {
	switch service, ours := strings.CutPrefix(request.URL.Path, "/tieline.v1."); {
	case strings.HasPrefix(service, "BorderService/"):
		return n.border, true
	case !ours, strings.HasPrefix(service, "WorkerService/"):
		return n.protocol, true
	}
	return n.api, false
}

// Stamped returns a copy of a call for the replica at an address, marked with this build's number.
func Stamped(request *http.Request, address string) *http.Request {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = address, address
	number, betweenNodes := thisBuild.of(request)
	if betweenNodes {
		number += nodeOffset
	}
	request.Header.Set(Header, strconv.Itoa(number))
	return request
}

// Build is one end of a call, as an error is to name it. Its number is 0 if it gave none.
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
	has := fmt.Sprintf("it has protocol %d, which", older.Protocol)
	if older.Protocol == 0 {
		has = "it names no protocol, and so"
	}
	return fmt.Sprintf("%s %s: %s %s protocol %d of %s", older.Name, mustUpgrade, has, cannotWork, newer.Protocol, newer.Name)
}

// Check returns a Mismatch unless a node has this build's number for its call, or a user's program its API or one next to it.
func Check(request *http.Request, caller, called string) error {
	return thisBuild.check(request, caller, called)
}

func (n numbers) check(request *http.Request, caller, called string) error {
	named, err := strconv.ParseUint(request.Header.Get(Header), 10, 16)
	if err != nil {
		named = 0
	}
	theirs, slack := int(named), 1
	ours, betweenNodes := n.of(request)
	if betweenNodes {
		theirs, slack = theirs%nodeOffset, 0
	}
	if max(theirs-ours, ours-theirs) > slack {
		return Mismatch{Build{caller, theirs}, Build{called, ours}}
	}
	return nil
}

// ErrTurnedAway is matched by the errors that Recognise returns.
var ErrTurnedAway = errors.New("the protocols differ")

// Recognise returns an error if the text says that a replica turned a call away for its number, and otherwise nil.
func Recognise(text string) error {
	if !strings.Contains(text, cannotWork) {
		return nil
	}
	return fmt.Errorf("%w: %.500s", ErrTurnedAway, strings.ToValidUTF8(text, "\uFFFD"))
}
