// Package rpc is what the coordinator's and the gateways' APIs have in common.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
	"tieline/internal/protocol/publish"
)

const (
	// patience is how long a replica tries to answer before it says that it is unavailable.
	patience = 4 * time.Second
	maxWait  = 30 * time.Second
)

// Wait is how long a request may be held for news, if it is of a kind that can ask for that.
func Wait(request any) time.Duration {
	if waiting, ok := request.(interface{ GetWait() *durationpb.Duration }); ok {
		return min(max(waiting.GetWait().AsDuration(), 0), maxWait)
	}
	return 0
}

// Policy gives the roles that may call each procedure. One that it does not list is closed.
type Policy map[string][]identity.Role

// Guard lets a call through only if the policy admits the caller, before any of it is read. A
// gateway gives its area, to which the caller must then belong; the coordinator gives "". Callers
// of another protocol are turned away too, and noted in mismatches unless that is nil.
func (p Policy) Guard(area string, mismatches *Mismatches, next http.Handler) http.Handler {
	next = throttle(next)
	return identity.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := identity.FromContext(r.Context())
		// This comes first, because a later protocol may have calls that the policy does not list.
		if err := release.Check(r, caller.Title(), groupTitle(area)); err != nil {
			mismatches.note(caller, err)
			_ = errorWriter.Write(w, r, mismatchError(caller, r, err))
			return
		}
		if !caller.Is(p[r.URL.Path]...) || area != "" && caller.Area != area {
			denied := connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s may not make this call", caller))
			_ = errorWriter.Write(w, r, denied) // The caller has gone if this fails.
			return
		}
		next.ServeHTTP(w, r)
	}))
}

// Options bounds the size and duration of a service's calls, and gives their errors their codes.
func Options(maxRequestBytes int) connect.HandlerOption {
	bound := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			ctx, cancel := context.WithDeadline(ctx, answerBy(ctx, Wait(request.Any())))
			defer cancel()
			began := time.Now()
			response, err := next(ctx, request)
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

// withCode sorts errors into bad input, and those that another replica or a later call may not have.
func withCode(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.As(err, &machine.InputError{}), errors.Is(err, store.ErrTooLarge):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, publish.ErrNotAllowed):
		return connect.NewError(connect.CodePermissionDenied, err)
	case errors.Is(err, publish.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, publish.ErrNoRoom), errors.Is(err, store.ErrFull):
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return connect.NewError(connect.CodeUnavailable, err)
}
