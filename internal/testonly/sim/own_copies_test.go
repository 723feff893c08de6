package sim

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

const (
	noCopyLeft   = "a record that has left the store has a sound copy"
	readAsStored = "an archived record reads as it was stored"
	everyCopy    = "every replica comes to have every file"
)

// keeper is one replica of a group in which each has its own files.
type keeper struct {
	*world
	group *group
	// life and copies are replaced at each start.
	life   *process
	copies *archive.Copies
	disk   *ownDisk
	// old is an earlier state of the disk.
	old map[string]archive.File
	// harmed is set from a loss until the replica itself says that it has every file, as its operator would see.
	harmed bool
}

type ownDisk struct {
	files   map[string]archive.File
	damaged map[string]bool
}

func (d *ownDisk) Put(key, owner string, value []byte, with ...string) error {
	return shelf(d.files).Put(key, owner, value, with...)
}

func (d *ownDisk) Get(key string) (archive.File, error) {
	if d.damaged[key] {
		delete(d.damaged, key)
		delete(d.files, key)
		return archive.File{}, archive.ErrFileDamaged
	}
	return shelf(d.files).Get(key)
}

func (d *ownDisk) Has(number uint64) bool {
	version, found := d.files[publish.VersionKey(number)]
	return found && !slices.ContainsFunc(version.With, func(key string) bool { return d.files[key].Value == nil })
}

func (*ownDisk) LostThrough() uint64    { return 0 }
func (*ownDisk) MarkLost(uint64) error  { return errors.ErrUnsupported }
func (*ownDisk) AskedThrough() uint64   { return 0 }
func (*ownDisk) MarkAsked(uint64) error { return errors.ErrUnsupported }

// The leaders of the simulation outlive a keeper's restarts, so they reach whichever life it has.
func (k *keeper) Put(key, owner string, value []byte, with ...string) error {
	return k.copies.Put(key, owner, value, with...)
}
func (k *keeper) Get(key string) (archive.File, error) { return k.copies.Get(key) }

func (k *keeper) behind(s store.Store) archive.Archive {
	fetch := func(key string, archived uint64) (archive.File, error) { return k.copies.Fetch(ctx, key, archived) }
	return archive.Archive{Store: s, Shelf: k, Spare: fetch, Area: k.group.area}
}

// call reaches the other replicas that are up, one after another.
func (k *keeper) call() iter.Seq[*keeper] {
	return func(yield func(*keeper) bool) {
		for _, i := range k.Perm(len(k.group.keepers)) {
			other := k.group.keepers[i]
			if other == k {
				continue
			}
			k.sleep(k.latency())
			if !other.life.dead && !k.paused(other.life) && !k.chance(k.weather.storeErrors) && !yield(other) {
				return
			}
		}
	}
}

func (k *keeper) ask(_ context.Context, key string, through uint64) iter.Seq[archive.Reply] {
	return func(yield func(archive.Reply) bool) {
		for other := range k.call() {
			reply, err := other.copies.Answer(key, through)
			if k.sleep(k.latency()); err == nil && !yield(reply) {
				return
			}
		}
	}
}

// handOut stops at the smallest majority, and may then dawdle as a paused leader would.
func (k *keeper) handOut(_ context.Context, keys []string, _ string) error {
	have := 1
	for other := range k.call() {
		if life := other.life; other.copies.Take(ctx, keys) == nil && !life.dead {
			if have++; 2*have > len(k.group.keepers) {
				k.sleep(pick(&k.scheduler, 0, 0, k.upTo(time.Second)))
				return nil
			}
		}
	}
	return errors.New("too few have taken the files")
}

// start lets every replica move versions, as deposed leaders may.
func (k *keeper) start() {
	life, copies := &process{}, &archive.Copies{Disk: k.disk, Replicas: len(k.group.keepers), Ask: k.ask}
	k.life, k.copies = life, copies
	own, pace := replica{k.world, k.group, k.group.life, nil}, pick(&k.scheduler, 50*ms, 50*ms, 3*time.Second)
	k.spawn(life, func() {
		for scrubbed := uint64(0); ; scrubbed++ {
			copies.Scrub(ctx, scrubbed%max(copies.Found(), 1)+1)
			_ = copies.CatchUp(ctx, own)
			k.sleep(k.upTo(pace))
		}
	})
	k.spawn(life, func() {
		for {
			k.sleep(k.upTo(2 * time.Second))
			_, _ = k.behind(own).MoveOne(ctx, 1, k.handOut, ledger.KeptCarried)
		}
	})
}

func (k *keeper) restart() {
	if !k.life.dead {
		k.life.dead = true
		k.after(k.upTo(pick(&k.scheduler, 10*ms, 10*ms, 2*time.Second)), nil, k.start)
	}
}

func (k *keeper) countsAsBad() bool {
	if k.harmed && !k.life.dead && k.copies.Counted() && k.copies.Lacks() == nil && len(k.disk.damaged) == 0 {
		k.harmed = false
	}
	return k.harmed
}

// harm keeps the bad disks a minority, and no more than that.
func (k *keeper) harm() {
	bad := slices.DeleteFunc(slices.Clone(k.group.keepers), func(other *keeper) bool { return other != k && !other.countsAsBad() })
	keys := slices.Sorted(maps.Keys(k.disk.files))
	switch kind := k.IntN(8); {
	case kind == 0:
		k.restart()
	case kind == 1:
		k.life.pausedUntil = k.now + k.upTo(2*time.Second)
	case kind == 2 && len(k.disk.damaged) == 0:
		k.old = maps.Clone(k.disk.files)
	case 2*len(bad) > len(k.group.keepers) || len(keys) == 0:
	case kind == 3:
		k.harmed, k.disk.damaged[pick(&k.scheduler, keys...)] = true, true
	default: // Calls that are under way in the old life write to the old disk.
		k.harmed, k.disk = true, &ownDisk{map[string]archive.File{}, map[string]bool{}}
		if kind == 4 {
			maps.Copy(k.disk.files, k.old)
		}
		k.copies = &archive.Copies{Disk: k.disk, Replicas: len(k.group.keepers), Ask: k.ask}
		k.restart()
	}
}

// departures watches a group's store from outside, and remembers what has left it.
type departures struct {
	*world
	group    *group
	revision int64
	stored   map[string][]byte
	left     []string
	versions uint64
}

func (d *departures) look() {
	if d.revision != d.group.revision {
		d.revision = d.group.revision
		for _, entry := range d.group.entries {
			if archive.Archivable(entry.Key) {
				d.stored[entry.Key] = entry.Value
			}
		}
		for ; ; d.versions++ {
			var version pb.Version
			key := publish.VersionKey(d.versions + 1)
			if d.stored[key] == nil || len(d.group.read(store.Key(key))) > 0 || proto.Unmarshal(d.stored[key], &version) != nil {
				break
			}
			keys := []string{key, publish.BasisKey(version.Number), publish.StoredPlanKey(version.Number), publish.RunPrefix + version.Key.Run}
			d.left = append(d.left, slices.DeleteFunc(keys, func(key string) bool { return d.stored[key] == nil })...)
		}
	}
}

func (d *departures) checkCopies(promise string, least int) {
	d.look()
	for _, key := range d.left {
		sound := slices.DeleteFunc(slices.Clone(d.group.keepers), func(k *keeper) bool { return k.disk.files[key].Value == nil || k.disk.damaged[key] })
		if len(sound) < least {
			d.promises.broken(promise, "%q has %d copies of %s", d.group.area, len(sound), key)
		}
	}
}

// read returns an error only if the replica has declined to answer.
func (d *departures) read(k *keeper, key string) error {
	var value []byte
	want := d.stored[key]
	if err := store.Read(ctx, k.behind(replica{d.world, d.group, d.group.life, nil}), store.Bytes(key, &value)); errors.Is(err, fs.ErrNotExist) {
		d.promises.broken(readAsStored, "%q says that it has lost %s", d.group.area, key)
	} else if err != nil {
		return err
	}
	if basis := new(records.Basis); strings.HasPrefix(key, "basis/") && proto.Unmarshal(want, basis) == nil {
		basis.WarmStart = nil
		want = publish.Encode(basis)
	}
	if !bytes.Equal(value, want) {
		d.promises.broken(readAsStored, "%q gives %d bytes for %s, which had %d", d.group.area, len(value), key, len(want))
	}
	return nil
}

// simulateOwnCopies commits versions while the replicas that archive them restart, pause, and lose files and disks.
func simulateOwnCopies(seed uint64, _ func(*schedule), trace func(string, ...any)) *schedule {
	s := newSchedule(seed, trace)
	defer s.close()
	var watches []*departures
	for _, g := range []*group{s.coordinator, s.areas[0]} {
		for range pick(&s.scheduler, 3, 3, 3, 5) {
			g.keepers = append(g.keepers, &keeper{world: s.world, group: g, disk: &ownDisk{map[string]archive.File{}, map[string]bool{}}})
		}
		for _, k := range g.keepers {
			k.start()
		}
		s.elect(g, 0)
		watches = append(watches, &departures{world: s.world, group: g, stored: map[string][]byte{}})
	}
	runFor := func(d time.Duration) {
		s.runUntil(d, func() bool {
			for _, watch := range watches {
				watch.look()
			}
			return false
		})
	}
	s.weather.storeErrors = pick(&s.scheduler, 0, 0, 0.03)
	for range 10 {
		s.sometime(0, func() { s.submissions = append(s.submissions, s.submit(dayAhead(time.Minute))) })
		for range 15 {
			runFor(s.upTo(200 * ms))
			for _, watch := range watches {
				pick(&s.scheduler, watch.group.keepers...).harm()
				if watch.checkCopies(noCopyLeft, 1); len(watch.left) > 0 {
					k, key := pick(&s.scheduler, watch.group.keepers...), pick(&s.scheduler, watch.left[max(len(watch.left)-6, 0):]...)
					s.spawn(k.life, func() { _ = watch.read(k, key) })
				}
			}
		}
	}
	s.weather = weather{}
	runFor(time.Minute)
	for _, watch := range watches {
		watch.checkCopies(everyCopy, len(watch.group.keepers))
		for _, k := range watch.group.keepers {
			s.do(func() {
				for _, key := range append(slices.Clip(watch.left), publish.RunPrefix+"0-never-submitted") {
					if err := errors.Join(watch.read(k, key), k.copies.Lacks()); err != nil {
						s.promises.broken(everyCopy, "%q, in calm weather: %v", watch.group.area, err)
					}
				}
			})
		}
		if watch.versions == 0 {
			s.promises.broken(everyCopy, "%q has archived nothing", watch.group.area)
		}
	}
	s.finish()
	return s
}

func TestSchedulesInWhichReplicasLoseArchivedFiles(t *testing.T) {
	simulateAll(t, *schedules/50, simulateOwnCopies, nil)
}
