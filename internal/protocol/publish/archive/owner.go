package archive

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// Each archived file bears its party and the service's identity. Files are never rewritten, so those from before
// the store had that identity are matched by their history instead.

// mostMissing is how many versions a shelf may lack before the search for its history is given up.
const mostMissing = 8

var errForeign = errors.New("it belongs to another group")

// ErrNoHistory means that a shelf lacks the versions that would show whose it is.
var ErrNoHistory = errors.New("it is not mounted, is not shared or belongs to another group")

const ofService = ", service "

// ownerParts splits an owner into its party, the kind of its name, and that name. Old files are named by a run.
var ownerParts = regexp.MustCompile(`(?s)^(.*?)(?:(` + ofService + `|, since run )(\S+))?$`)

// OwnersDiffer reports whether two owners show that they are not one group.
func OwnersDiffer(one, other string) bool {
	a, b := ownerParts.FindStringSubmatch(one), ownerParts.FindStringSubmatch(other)
	return one != "" && other != "" && (a[1] != b[1] || a[2] == b[2] && a[3] != b[3])
}

// owner is what the group's files bear from now on.
func (a Archive) owner(gone extent) string {
	party := "the coordinator"
	if a.Area != "" {
		party = "area " + a.Area
	}
	if gone.service == nil {
		return party
	}
	return party + ofService + string(gone.service)
}

// Owner reads that from the store.
func (a Archive) Owner(ctx context.Context) (string, error) {
	var gone extent
	err := store.Read(ctx, a.Store, gone.queries()...)
	return a.owner(gone), err
}

// owns reports whether a file shows by itself that it is the group's.
func (a Archive) owns(file File, gone extent) bool {
	return gone.service != nil && file.Owner == a.owner(gone) || gone.oldOwner != nil && file.Owner == string(gone.oldOwner)
}

// get reads a file, unless that shows itself to be another group's.
func (a Archive) get(key string, gone extent) (File, error) {
	if a.Shelf == nil {
		return File{}, errNoShelf
	}
	file, err := a.Shelf.Get(key)
	if (errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrFileDamaged)) && a.Spare != nil && gone.covers(key) {
		if spare, failed := a.Spare(key, gone.versions); failed == nil || errors.Is(failed, ErrNoCopy) {
			file, err = spare, failed
		}
	}
	if err != nil {
		return File{}, err
	}
	if file.Owner == "" {
		if area := areaOfPlan(key, file.Value); area != "" && area != a.Area {
			return File{}, fmt.Errorf("%w: %s is a plan of area %s", errForeign, key, area)
		}
	} else if OwnersDiffer(file.Owner, a.owner(gone)) || OwnersDiffer(file.Owner, string(gone.oldOwner)) {
		return File{}, fmt.Errorf("%w: %s was written by %s", errForeign, key, file.Owner)
	}
	return file, nil
}

// areaOfPlan returns the area that a stored plan names, or "" for any other record.
func areaOfPlan(key string, value []byte) string {
	var record records.Prepared
	if !strings.HasPrefix(key, publish.PlanPrefix) || proto.Unmarshal(value, &record) != nil {
		return ""
	}
	var plan struct{ Area string }
	if document, err := gzip.NewReader(bytes.NewReader(record.PlanGzip)); err == nil {
		_ = json.NewDecoder(document).Decode(&plan)
	}
	return plan.Area
}

// checkHistory returns nil if the shelf is the one to which the group's versions went. It looks for the
// group's identity, or else for the newest run that has left the store.
func (a Archive) checkHistory(ctx context.Context, gone extent) error {
	if len(gone.run) == 0 {
		return nil
	}
	missing, cause := 0, ErrNoHistory
	for number := gone.versions; number > 0 && missing < mostMissing; number-- {
		var version pb.Version
		switch file, err := a.get(publish.VersionKey(number), gone); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errForeign):
			return err
		case errors.Is(a.orGivenUp(publish.VersionKey(number), err), ErrGivenUp): // A person has vouched for the folder.
			return nil
		case errors.Is(err, fs.ErrNotExist):
			missing++
		case err != nil, a.owns(file, gone): // One damaged file must not make all the others unreadable.
			return nil
		case proto.Unmarshal(file.Value, &version) == nil && publish.RunPrefix+version.Key.GetRun() == string(gone.run):
			return a.checkParty(number, gone)
		default:
			cause = errForeign
		}
	}
	return fmt.Errorf("it lacks this group's %s, so %w", gone.run, cause)
}

// checkParty tells the groups of one system apart, whose versions have the same runs.
func (a Archive) checkParty(number uint64, gone extent) error {
	_, plan := a.get(publish.StoredPlanKey(number), gone)
	_, basis := a.Shelf.Get(publish.BasisKey(number))
	switch {
	case errors.Is(plan, errForeign):
		return plan
	case a.Area != "" && basis == nil:
		return fmt.Errorf("%w: it has the coordinator's files", errForeign)
	case a.Area == "" && plan == nil:
		return fmt.Errorf("%w: it has an area's files", errForeign)
	}
	return nil
}

// Check says why the shelf, as this replica sees it, cannot be the group's.
func (a Archive) Check(ctx context.Context) error {
	var gone extent
	var next *pb.Version
	err := store.Read(ctx, a.Store, append(gone.queries(), store.One(publish.VersionKey(1), &next))...)
	switch {
	case err != nil:
		return err
	case gone.versions > 0:
		return a.checkNewest(ctx, gone)
	case a.Shelf == nil || next == nil:
		return nil
	}
	_, err = a.existing(next, gone)
	return err
}

// CheckOldest returns nil only if the oldest version on the shelf is of the group's history. It may lack the newest.
func (a Archive) CheckOldest(ctx context.Context, oldest uint64) error {
	var gone extent
	var first *pb.Version
	if err := store.Read(ctx, a.Store, append(gone.queries(), store.One(publish.VersionKey(oldest), &first))...); err != nil {
		return err
	}
	file, err := a.get(publish.VersionKey(oldest), gone)
	switch {
	case err != nil || a.owns(file, gone):
		return err
	case gone.versions >= oldest:
		return cmp.Or(a.checkParty(oldest, gone), a.checkHistory(ctx, gone))
	case first == nil:
		return errors.New("it has none of this group's versions")
	}
	_, err = a.existing(first, gone)
	return err
}

// checkNewest catches a shelf that is not mounted, not shared between the replicas, or another group's.
func (a Archive) checkNewest(ctx context.Context, gone extent) error {
	if _, err := a.get(publish.VersionKey(gone.versions), gone); err != nil {
		return a.unlessLost(gone.versions, err)
	}
	return a.checkHistory(ctx, gone)
}
