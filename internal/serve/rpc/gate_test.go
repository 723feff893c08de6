package rpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/publish"
)

func TestARuleThatIsIncompleteOrCannotBeEnforcedClosesItsProcedure(t *testing.T) {
	reader, operator := identity.Identity{Role: identity.Reader}, identity.Identity{Area: "north", Role: identity.Operator}
	both := []identity.Role{identity.Reader, identity.Operator}
	gate := Gate{Policy: Policy{
		"no majority": Allow(both, 0, NoVersion, OwnParty), "no versions": Allow(both, WithMajority, 0, OwnParty),
		"no privacy": Allow(both, WithMajority, NoVersion, 0), "not withheld": Allow(both, WithMajority, LatestVersion, OwnParty),
		"own party": Allow(both, WithMajority, NoVersion, OwnParty), "own, since not redacted": Allow(both, WithMajority, NoVersion, Redacted),
		"own, since no gateway": Allow(both, WithMajority, NoVersion, AcrossBorder), "unlisted": {},
	}}
	for procedure := range gate.Policy {
		if gate.Admits(reader, procedure) != strings.HasPrefix(procedure, "own") || gate.Admits(operator, procedure) {
			t.Errorf("%s admits the wrong callers", procedure)
		}
	}
}

// fading loses its majority after so many reads.
type fading struct {
	store.Store
	reads int
}

func (f *fading) Read(_ context.Context, spans []store.Span) ([][]store.Entry, error) {
	if f.reads--; f.reads < 0 {
		return nil, store.ErrUnavailable
	}
	return make([][]store.Entry, len(spans)), nil
}

func TestAnAnswerFromMemoryStillNeedsAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		reads, status int
		handlerReads  bool
		err           error
	}{
		"from memory, cut off":        {0, http.StatusServiceUnavailable, false, nil},
		"not found, cut off":          {0, http.StatusServiceUnavailable, false, publish.ErrNotFound},
		"from memory":                 {1, http.StatusOK, false, nil},
		"from the store, in one read": {1, http.StatusOK, true, nil},
	} {
		gate := Gate{Policy: Policy{"/s/Get": Allow(nil, WithMajority, NoVersion, OwnParty)}, Store: &fading{reads: c.reads}}
		handler := connect.NewUnaryHandlerSimple("/s/Get", func(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
			if c.handlerReads {
				return &pb.GetStatusResponse{}, store.Read(ctx, Witnessed(gate.Store), store.Has("key", new(bool)))
			}
			return &pb.GetStatusResponse{}, c.err
		}, gate.Options(1<<10))
		request, reply := httptest.NewRequest("POST", "/s/Get", strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		if handler.ServeHTTP(reply, request); reply.Code != c.status {
			t.Errorf("%s: got %d", name, reply.Code)
		}
	}
}
