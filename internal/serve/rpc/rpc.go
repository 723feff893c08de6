// Package rpc is what the coordinator's and the gateways' APIs have in common.
package rpc

import (
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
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
