package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// Walk visits the file of everything that has left the store, and fails if it cannot read one. It goes on
// to the versions that are on the shelf and about to leave.
func (a Archive) Walk(ctx context.Context, visit func(key string, file File) error) error {
	var gone extent
	err := store.Read(ctx, a.Store, gone.queries()...)
	if err == nil && gone.versions > 0 {
		err = a.checkNewest(ctx, gone)
	}
	for number := uint64(1); err == nil; number++ {
		if number > gone.versions {
			var own *pb.Version
			if err := store.Read(ctx, a.Store, store.One(publish.VersionKey(number), &own)); err != nil || own == nil {
				return err
			}
			if file, err := a.existing(own, gone); err != nil || file.Value == nil {
				return nil
			}
		}
		err = a.unlessLost(number, a.walkVersion(ctx, number, gone, visit))
	}
	return err
}

func (a Archive) walkVersion(ctx context.Context, number uint64, gone extent, visit func(key string, file File) error) error {
	var version pb.Version
	file, err := a.get(publish.VersionKey(number), gone)
	if err == nil {
		err = cmp.Or(proto.Unmarshal(file.Value, &version), visit(publish.VersionKey(number), file))
	}
	if err != nil {
		return err
	}
	listed, keys := file.With, []string{publish.StoredPlanKey(number), publish.SourcesKey(number)}
	if a.Area == "" {
		keys = []string{publish.BasisKey(number), publish.RunPrefix + version.Key.GetRun()}
	}
	for _, key := range keys {
		if file, err = a.get(key, gone); err == nil {
			err = visit(key, file)
		} else if number > gone.versions || errors.Is(err, fs.ErrNotExist) && key != publish.BasisKey(number) && !slices.Contains(listed, key) {
			continue // The store still has it, or it never existed: see fetch.
		} else if kept := false; errors.Is(err, ErrFileDamaged) && store.Read(ctx, a.Store, store.Has(key, &kept)) == nil && kept {
			continue // See staysInStore.
		}
		if err != nil {
			return err
		}
	}
	return nil
}
