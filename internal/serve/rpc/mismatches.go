package rpc

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
)

// mismatchRemembered is longer than a gateway or a worker that is turned away waits before it calls again.
const mismatchRemembered = 3 * time.Second

// Mismatches remembers the gateways and workers that have just been turned away for their protocol,
// so that their absence can be explained. It keeps one for each area and role. Its zero value is empty.
type Mismatches struct {
	mu     sync.Mutex
	latest map[identity.Identity]noted
}

type noted struct {
	release.Mismatch
	at time.Time
}

func (m *Mismatches) note(caller identity.Identity, err error) {
	mismatch, _ := errors.AsType[release.Mismatch](err)
	if m == nil || !caller.Is(identity.Gateway, identity.Worker) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.latest == nil {
		m.latest = map[identity.Identity]noted{}
	}
	maps.DeleteFunc(m.latest, func(_ identity.Identity, n noted) bool { return time.Since(n.at) > mismatchRemembered })
	m.latest[identity.Identity{Area: caller.Area, Role: caller.Role}] = noted{mismatch, time.Now()}
}

// Latest returns the release.Mismatch of an area's gateway or worker that has just been turned away, if one has.
func (m *Mismatches) Latest(area string, role identity.Role) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n, found := m.latest[identity.Identity{Area: area, Role: role}]; found && time.Since(n.at) <= mismatchRemembered {
		return n.Mismatch
	}
	return nil
}

// mismatchError is the answer to a caller of another protocol.
func mismatchError(caller identity.Identity, r *http.Request, err error) *connect.Error {
	if r.Header.Get(release.Header) == "" && !caller.Is(identity.Worker) {
		err = fmt.Errorf("%w. If it is a script, it must send the header '%s: %d'", err, release.Header, release.API)
	}
	return connect.NewError(connect.CodeFailedPrecondition, err)
}

// groupTitle names an area's gateway or, for "", the coordinator.
func groupTitle(area string) string {
	if area == "" {
		return "the coordinator"
	}
	return area + "'s gateway"
}
