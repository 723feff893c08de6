package replica

import (
	"context"
	"io"

	"tieline/internal/platform/config"
)

// CopyState asks a member for its state, as another does that has to rejoin.
func CopyState(ctx context.Context, by *config.Node, member string) ([]byte, error) {
	state, err := newPeers(by).post(ctx, member, transferPath)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	return io.ReadAll(state)
}
