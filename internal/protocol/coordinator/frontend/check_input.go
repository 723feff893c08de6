package frontend

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish/ledger"
)

// CheckInput returns the error with which a grid or a run would be rejected now, and changes nothing.
func (d Frontend) CheckInput(ctx context.Context, request *pb.CheckInputRequest) (err error) {
	d = d.pretending()
	if trusted := d.TrustedAreas; trusted != nil { // An area that is about to agree to leave is no more in the way than an expelled and fenced one.
		d.TrustedAreas = func() []string { return gridrules.Without(slices.Clone(trusted()), request.LeavingAreas) }
	}
	if request.Grid != nil {
		err = d.LoadGrid(ctx, request.Grid, request.LeavingAreas...)
	}
	if request.Run != nil && err == nil {
		_, err = d.Submit(ctx, request.Run)
	}
	return err
}

func (d Frontend) pretending() Frontend {
	d.Ledger = ledger.Ledger{Store: unwritten{d.Ledger.Store}}
	return d
}

// unwritten is a store that only pretends to write.
type unwritten struct{ store.Store }

func (unwritten) Write(context.Context, store.Change) (bool, error) { return true, nil }
