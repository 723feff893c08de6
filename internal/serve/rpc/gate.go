package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
	"tieline/internal/protocol/publish"
)

// Gate holds every call at one replica to its policy, whether it comes with a certificate or from a page.
type Gate struct {
	Policy Policy
	// Area is that of a gateway, or "" at the coordinator.
	Area string
	// Mismatches, unless it is nil, notes the callers that are turned away for their protocol.
	Mismatches *Mismatches
	Store      store.Store
	// Revoked, unless it is nil, returns an error once the replica itself has been. A group of one has nobody else to shut it out.
	Revoked func() error
	// Withhold returns a call's error, or one that holds its answer back for the versions that it names.
	// Redact changes an answer in place, so a handler must not return a message that it shares.
	// A gate that lacks either closes the procedures that need it.
	Withhold func(ctx context.Context, names Versions, request, response any, err error) error
	Redact   func(area string, response proto.Message)
}

// Admits reports whether a caller may make a call.
func (g Gate) Admits(caller identity.Identity, procedure string) bool {
	rule := g.Policy[procedure]
	switch {
	case rule.Majority == 0 || rule.Versions == 0 || rule.Privacy == 0 || !caller.Is(rule.Roles...):
		return false
	case g.Withhold == nil && rule.Versions != NoVersion && rule.Versions != AreasVersions:
		return false
	case caller.Area == g.Area:
		return true
	}
	return g.Area == "" && (rule.Privacy == Redacted && g.Redact != nil || rule.Privacy == AcrossBorder && caller.Is(identity.Gateway))
}

// Guard turns away the callers that are not admitted, or have another protocol, before any of the call is read.
func (g Gate) Guard(next http.Handler) http.Handler {
	next = throttle(next)
	return identity.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := identity.FromContext(r.Context())
		// This comes first, because a later protocol may have calls that the policy does not list.
		if err := release.Check(r, caller.Title(), groupTitle(g.Area)); err != nil {
			g.Mismatches.note(caller, err)
			_ = errorWriter.Write(w, r, mismatchError(caller, r, err))
			return
		}
		if !g.Admits(caller, r.URL.Path) {
			denied := connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s may not make this call", caller))
			_ = errorWriter.Write(w, r, denied) // The caller has gone if this fails.
			return
		}
		next.ServeHTTP(w, r)
	}))
}

// Options bounds the size and duration of a service's calls, holds their answers to the policy, and gives their errors their codes.
func (g Gate) Options(maxRequestBytes int) connect.HandlerOption {
	bound := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			ctx, cancel := context.WithDeadline(ctx, answerBy(ctx, Wait(request.Any())))
			defer cancel()
			began := time.Now()
			response, err := g.answer(ctx, request, next)
			err = withCode(err)
			observe(request.Spec().Procedure, err, time.Since(began))
			return response, err
		}
	})
	// Flows hardly compress, and gzip's tables would cost more than the bytes that they save.
	const neverCompress = 1 << 30
	return connect.WithHandlerOptions(WithJSON(protojson.UnmarshalOptions{}),
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(neverCompress), connect.WithInterceptors(bound))
}

func (g Gate) answer(ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	rule, reached := g.Policy[request.Spec().Procedure], new(atomic.Bool)
	if err := g.checkRevoked(); err != nil {
		return nil, err
	}
	response, err := next(context.WithValue(ctx, reachedKey{}, reached), request)
	if rule.Majority != EvenAlone && !reached.Load() && (err == nil || errors.Is(err, publish.ErrNotFound)) {
		err = cmp.Or(store.Read(ctx, g.Store, store.Has(store.LatestKey, new(bool))), err)
	}
	var message any
	if err == nil {
		message = response.Any()
	}
	if g.Withhold != nil {
		err = g.Withhold(ctx, rule.Versions, request.Any(), message, err)
	}
	if err = cmp.Or(g.checkRevoked(), err); err != nil {
		return nil, err
	}
	if rule.Privacy == Redacted {
		if area := identity.FromContext(ctx).Area; area != g.Area {
			g.Redact(area, message.(proto.Message))
		}
	}
	return response, nil
}

func (g Gate) checkRevoked() error {
	if g.Revoked != nil {
		if err := g.Revoked(); err != nil {
			return fmt.Errorf("%w: %w", store.ErrUnavailable, err)
		}
	}
	return nil
}

type reachedKey struct{}

// Witnessed returns a store that tells the gate when a call has reached the majority, and so spares it a read.
func Witnessed(s store.Store) store.Store { return witnessed{s} }

type witnessed struct{ store store.Store }

func (w witnessed) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	found, err := w.store.Read(ctx, spans)
	witness(ctx, err)
	return found, err
}

func (w witnessed) Write(ctx context.Context, change store.Change) (bool, error) {
	written, err := w.store.Write(ctx, change)
	witness(ctx, err)
	return written, err
}

func witness(ctx context.Context, err error) {
	if reached, inCall := ctx.Value(reachedKey{}).(*atomic.Bool); inCall && err == nil {
		reached.Store(true)
	}
}
