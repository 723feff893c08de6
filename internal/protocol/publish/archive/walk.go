package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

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
		err = a.walkVersion(ctx, number, gone, visit)
	}
	return err
}

// walkVersion passes over only those files that have been given up, and not the others of their version.
func (a Archive) walkVersion(ctx context.Context, number uint64, gone extent, visit func(key string, file File) error) error {
	var version pb.Version
	file, err := a.get(publish.VersionKey(number), gone)
	if err == nil {
		err = cmp.Or(proto.Unmarshal(file.Value, &version), visit(publish.VersionKey(number), file))
	}
	if err := a.unlessLost(number, err); err != nil {
		return err
	}
	required, keys := file.With, []string{publish.StoredPlanKey(number), publish.SourcesKey(number)}
	if a.Area == "" {
		required, keys = append(required, publish.BasisKey(number)), []string{publish.BasisKey(number), publish.RunPrefix + version.Key.GetRun()}
	} else if file.Unlisted && publish.ByVote(&version) && !version.Absent && !publish.WentWithout(&version, a.Area) {
		required = keys[:1] // The area has voted with a plan. Only a person knows whether a restore has lost it.
	}
	for _, key := range keys {
		if file, err = a.get(key, gone); err == nil {
			err = visit(key, file)
		} else if number > gone.versions || errors.Is(err, fs.ErrNotExist) && !slices.Contains(required, key) {
			continue // The store still has it, or it never existed: see fetch.
		} else if kept := false; errors.Is(err, ErrFileDamaged) && store.Read(ctx, a.Store, store.Has(key, &kept)) == nil && kept {
			continue // See staysInStore.
		}
		if err := a.unlessLost(number, err); err != nil {
			return err
		}
	}
	return nil
}

// GoesWith reports whether a key, which Walk has visited after a version's own, is of the same version.
func GoesWith(key, versionKey string) bool {
	number, isVersion := strings.CutPrefix(versionKey, "version/")
	return isVersion && (strings.HasPrefix(key, publish.RunPrefix) || key != versionKey && strings.HasSuffix(key, "/"+number))
}
