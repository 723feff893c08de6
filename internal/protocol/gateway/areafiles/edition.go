package areafiles

import (
	"context"
	"crypto/sha256"

	"tieline/internal/host/store"
)

// Edition differs once the area's file or a scenario's patch has been replaced. It is much cheaper to read than they are.
type Edition struct {
	revision uint64
	patch    [sha256.Size]byte
}

// ReadEdition never returns the zero Edition.
func ReadEdition(ctx context.Context, s store.Store, scenario string) (Edition, error) {
	var revision uint64
	var patch []byte
	err := store.Read(ctx, s, store.Count(RevisionKey, &revision), store.Bytes(patchPrefix+scenario, &patch))
	return Edition{revision, sha256.Sum256(patch)}, err
}
