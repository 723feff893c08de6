package shelf

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

const (
	// fetchedAtOnce hides the waits for the disk and the link.
	fetchedAtOnce = 8
	// scrubbedEachTime reads a year's versions through in half a day.
	scrubbedEachTime = 4
	// The forecast is from the pace of so many versions and the size of so many, and is made again after that many.
	pacedVersions, sizedVersions = 1000, 16
)

var errUnchecked = errors.New("it has yet to check its archived files")

// Incomplete says why the replica's disk counts as bad although its store is sound, or returns nil. It is complete
// only if every archived file is where it now belongs, in the replica's own folder or in the shared one.
func (k *Keeper) Incomplete() error {
	k.mu.Lock()
	unusable := k.unusable
	k.mu.Unlock()
	if unusable == nil && k.required.Counted() {
		return k.required.Lacks()
	}
	_, err := patiently(k.node.DataDir, func(fetch) (none struct{}, _ error) {
		latest := max(k.group.OwnCount(publish.LatestKey), k.group.OwnCount(publish.InstalledKey))
		if k.group.OwnCount(archive.ArchivedKey) > 0 || unusable == nil && latest > k.node.Archive.Kept() {
			return none, cmp.Or(unusable, errUnchecked)
		}
		return none, nil
	})
	return err
}

// tend fetches what is lacking where the files belong, and looks for damage there.
func (k *Keeper) tend(ctx context.Context) error {
	if found := k.required.Found(); found > 0 {
		if k.scrubbed == 0 { // Restarts must not keep it from the later versions.
			k.scrubbed = rand.Uint64N(found)
		}
		briefly, cancel := context.WithTimeout(ctx, readPatience) // It may ask a replica that is paused.
		defer cancel()
		for range min(scrubbedEachTime, found) {
			k.scrubbed = k.scrubbed%found + 1
			k.required.Scrub(briefly, k.scrubbed)
		}
	}
	return k.required.CatchUp(ctx, k.group)
}

// tendOwn is tend for the replica's own folder, which may also fill its disk.
func (k *Keeper) tendOwn(ctx context.Context) error {
	if err := k.tend(ctx); err != nil {
		if folder, unknown := k.disk.writable(); unknown == nil && errors.Is(err, archive.ErrNoCopy) {
			return fmt.Errorf("%w, %s", err, folder)
		}
		return err
	}
	return k.forecast()
}

// forecast returns an error if the files will soon have taken all the disk that the store can spare.
func (k *Keeper) forecast() error {
	newest := k.copies.Found()
	folder, err := k.disk.folder()
	if err != nil || newest < sizedVersions {
		return nil
	}
	if newest >= k.pacedAt+sizedVersions {
		k.pacedAt, k.bytesPerDay = newest, folder.bytesPerDay(newest)
	}
	if k.bytesPerDay == 0 {
		return nil
	}
	if days := float64(max(k.disk.room(folder), 0)) / k.bytesPerDay; days < store.FillingDays {
		return fmt.Errorf("the disk of %s will be full in about %.0f days", folder, days)
	}
	return nil
}

// bytesPerDay goes by when the versions were decided, which a copy does not change. It is 0 if they span less than a day.
func (f Folder) bytesPerDay(newest uint64) float64 {
	const day = 24 * time.Hour
	decided := func(number uint64) int64 {
		var version pb.Version
		file, _ := f.getAdmitted(publish.VersionKey(number))
		_ = proto.Unmarshal(file.Value, &version) // One that cannot be read has no time, like a void one.
		return version.Origin.GetDecidedUnixMs()
	}
	oldest := max(newest, pacedVersions+1) - pacedVersions
	from, until := decided(oldest), decided(newest)
	span := time.Duration(until-from) * time.Millisecond
	if from == 0 || span < day {
		return 0
	}
	var bytes int64
	for back := range uint64(sizedVersions) {
		_, size, _ := f.filesOfVersion(newest - back)
		bytes += size
	}
	return float64(bytes) / sizedVersions * float64(newest-oldest) * float64(day) / float64(span)
}
