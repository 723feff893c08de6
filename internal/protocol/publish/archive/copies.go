package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"sync"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// Unless a group shares one shelf, each replica has its own, with a copy of every file.
//
//   - A version leaves the store once a majority has its files: Copies.Take.
//   - Each replica fetches those that it has missed, lost or found damaged: Copies.CatchUp. Until then its disk counts as bad.
//   - A read that finds no file on the replica's own shelf asks the others: Copies.Fetch.
//
// So no file is lost while the bad disks are a minority. These shelves are begun anew at each restore. Their files are
// therefore all of one history, and any sound file is the right one for its key.

// fenceKey is a counter on which each move depends. A replica raises it whenever it may have lost files, since it may
// have acknowledged them for a move that has yet to be written.
const fenceKey = "archive-fence"

// ErrNoCopy means that no replica has given a file, although it may exist.
var ErrNoCopy = errors.New("no replica has given")

// Disk is one replica's own shelf. A file that is found damaged is missing from then on.
type Disk interface {
	Shelf
	// Has reports whether a version's file is there, with all that it lists. It need not read them through.
	Has(number uint64) bool
	// LostThrough and MarkLost keep a person's word: see LostMark.
	LostThrough() uint64
	MarkLost(through uint64) error
	// AskedThrough and MarkAsked keep the version up to which every replica has denied the files that the disk lacks.
	AskedThrough() uint64
	MarkAsked(through uint64) error
}

// Reply is what a replica says when it is asked for a file.
type Reply struct {
	// File is nil if it has none.
	File *File `json:"-"`
	// Whole says that it has every file up to the version that was named, so that the one asked for does not exist.
	Whole       bool
	LostThrough uint64
	// Lacks says that it knows of files which it has yet to fetch or to ask for.
	Lacks bool
}

// Copies is one replica's part in that. It is the Shelf of that replica's Archive, and must be kept in memory alone.
type Copies struct {
	Disk
	// Replicas is the size of the group.
	Replicas int
	// Ask gives the replies of those other replicas that answer: see Answer.
	Ask func(ctx context.Context, key string, through uint64) iter.Seq[Reply]
	// AtOnce is how many versions are fetched side by side, if that is more than one.
	AtOnce int

	mu sync.Mutex
	// found is the version up to which every file has been found on the disk, and wanted the count that CatchUp last read.
	found, wanted uint64
	counted       bool
	// losses counts the times that a file was missing after all. fenced is set if the fence has been raised since the last.
	losses uint64
	fenced bool
	// doubted has the versions that count as found because of a mark, although a replica that may have a file has yet to answer.
	doubted map[uint64]bool
}

// mostLookedAhead bounds the versions that a read checks by itself, instead of leaving them to CatchUp.
const mostLookedAhead = 64

// Counted reports whether CatchUp has read how many versions have left the store.
func (c *Copies) Counted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counted
}

// Lacks says why the disk counts as bad, or returns nil. It knows nothing until they have been Counted.
func (c *Copies) Lacks() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.found < c.wanted || c.counted && !c.fenced {
		return fmt.Errorf("it has checked or fetched the files of only %d of the %d archived versions", c.found, c.wanted)
	}
	if len(c.doubted) > 0 {
		return fmt.Errorf("it lacks files of %d versions that have been given up, and has yet to ask every replica for them", len(c.doubted))
	}
	return nil
}

// Found returns the version up to which the disk is known to have every file.
func (c *Copies) Found() uint64 {
	found, _ := c.progress()
	return found
}

func (c *Copies) progress() (found, losses uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found, c.losses
}

// advance notes a version's files, unless an earlier one is missing or there has been a loss since they were seen.
func (c *Copies) advance(number, losses uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.losses == losses && c.found+1 == number {
		c.found = number
	}
}

// NoteLoss has every file checked again, since one that has gone is seldom the only one.
func (c *Copies) NoteLoss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found, c.losses, c.fenced = 0, c.losses+1, false
}

func (c *Copies) isWhole(through uint64) bool {
	found, losses := c.progress()
	for ; found < through && through-found <= mostLookedAhead && c.Has(found+1); found++ {
		c.advance(found+1, losses)
	}
	return c.hasAll(through)
}

// hasAll reports whether no other replica can have a file, up to a version, that the disk lacks.
func (c *Copies) hasAll(through uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found >= through && len(c.doubted) == 0
}

// Answer is this replica's reply to another.
func (c *Copies) Answer(key string, through uint64) (Reply, error) {
	whole := c.isWhole(through) // before the read, or the file might come between the two
	file, err := c.Get(key)
	if errors.Is(err, fs.ErrNotExist) {
		return Reply{Whole: whole && c.hasAll(through), LostThrough: c.LostThrough(), Lacks: c.Lacks() != nil}, nil // The read may have met damage.
	}
	return Reply{File: &file}, err
}

// Fetch is the Archive's Spare. It returns fs.ErrNotExist only if no such file is among the versions up to a number.
func (c *Copies) Fetch(ctx context.Context, key string, through uint64) (File, error) {
	own, err := c.Answer(key, through)
	if err != nil {
		return File{}, err
	} else if own.File != nil {
		return *own.File, nil
	}
	// A version's own file always exists, whoever believes that it has them all.
	mayNotExist := mayNeverHaveLeft(key) || (&extent{versions: c.LostThrough()}).covers(key)
	denials, whole := 1, own.Whole
	settled := func() bool { return mayNotExist && whole && 2*denials > c.Replicas }
	for reply := range c.Ask(ctx, key, through) {
		if reply.File != nil {
			if own.Whole {
				c.NoteLoss()
			}
			_ = c.keep(key, *reply.File) // CatchUp tries again, and reports a failure.
			return *reply.File, nil
		}
		if denials, whole = denials+1, whole || reply.Whole; settled() {
			break
		}
	}
	if settled() {
		return File{}, fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	}
	return File{}, fmt.Errorf("%w %s", ErrNoCopy, key)
}

func (c *Copies) keep(key string, file File) error {
	if err := c.Put(key, file.Owner, file.Value, file.With...); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Take returns nil once the disk durably has some files, which are about to leave the store.
func (c *Copies) Take(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if !Archivable(key) {
			return fmt.Errorf("%.100q is never archived", key)
		}
		if _, _, err := c.obtain(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// obtain returns a file once it is durable, or else how many replicas have none, this one included.
func (c *Copies) obtain(ctx context.Context, key string) (file File, denials int, err error) {
	if file, err = c.Get(key); err == nil {
		return file, 0, c.keep(key, file) // Whoever wrote it may have stopped before its name was on disk.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return File{}, 0, err
	}
	denials = 1
	for reply := range c.Ask(ctx, key, 0) {
		if reply.File != nil {
			return *reply.File, 0, c.keep(key, *reply.File)
		}
		if denials++; reply.LostThrough > c.LostThrough() {
			_ = c.MarkLost(reply.LostThrough) // Otherwise the disk goes on counting as bad.
		}
	}
	return File{}, denials, fmt.Errorf("%w %s", ErrNoCopy, key)
}

// CatchUp returns nil once the disk has the files of every version that has left the store. It fetches all that it can.
// Only one goroutine may call it.
func (c *Copies) CatchUp(ctx context.Context, s store.Store) error {
	if newest := c.Found(); newest > c.LostThrough() && !c.Has(newest) {
		c.NoteLoss()
	}
	archived, losses, err := c.countArchived(ctx, s)
	if err != nil && !errors.Is(err, store.ErrFull) { // A store that takes no fence must not keep it from fetching.
		return err
	}
	c.isWhole(archived)
	c.mu.Lock()
	c.wanted, c.counted, c.fenced = archived, true, err == nil && c.losses == losses
	doubted := slices.Sorted(maps.Keys(c.doubted))
	c.mu.Unlock()
	for _, number := range doubted {
		if _ = c.mend(ctx, number); c.isDoubted(number) { // The others would wait for the same replica.
			break
		}
	}
	for first := c.Found() + 1; first <= archived && ctx.Err() == nil; {
		failures := make([]error, min(archived+1-first, uint64(max(c.AtOnce, 1))))
		var fetching sync.WaitGroup
		for i := range failures {
			switch number := first + uint64(i); {
			case c.Has(number):
			case len(failures) == 1:
				failures[i] = c.mend(ctx, number)
			default:
				fetching.Go(func() { failures[i] = c.mend(ctx, number) })
			}
		}
		fetching.Wait()
		for _, failure := range failures {
			if failure == nil {
				c.advance(first, losses)
			}
			first, err = first+1, cmp.Or(failure, err) // The last is the one that a mark must cover.
		}
	}
	if asked := min(c.LostThrough(), archived); asked > 0 && c.hasAll(archived) && asked > c.AskedThrough() {
		_ = c.MarkAsked(asked) // Otherwise its next start needs every replica again.
	}
	return cmp.Or(err, ctx.Err())
}

// countArchived returns a count beyond which no move can rest on this replica's word from before its start or its last loss.
func (c *Copies) countArchived(ctx context.Context, s store.Store) (archived, losses uint64, err error) {
	c.mu.Lock()
	losses, fenced := c.losses, c.fenced
	c.mu.Unlock()
	var fence, latest uint64
	err = store.Read(ctx, s, store.Count(ArchivedKey, &archived), store.Count(fenceKey, &fence),
		store.Count(publish.LatestKey, &latest), store.Count(publish.InstalledKey, &latest))
	if err != nil || fenced || latest <= 1 { // The latest version never leaves.
		return archived, losses, err
	}
	if err = store.Raise(ctx, s, fenceKey, fence+1); err == nil {
		err = store.Read(ctx, s, store.Count(ArchivedKey, &archived))
	}
	return archived, losses, err
}

// mend fetches what the disk lacks of a version. A mark gives up only those files that no replica has.
func (c *Copies) mend(ctx context.Context, number uint64) error {
	doubted := false
	for keys := []string{publish.VersionKey(number)}; len(keys) > 0; {
		file, denials, err := c.obtain(ctx, keys[0])
		switch denied := 2*denials > c.Replicas; {
		case denials == c.Replicas && number > c.LostThrough():
			return fmt.Errorf("%w. If it is lost for good, create an empty file %s%d in this replica's archive", err, LostMark, number)
		case denied && number <= c.LostThrough():
			doubted, file.With = doubted || denials < c.Replicas && number > c.AskedThrough(), mayGoWith(keys[0], number)
		case err != nil:
			return err
		}
		keys = slices.Concat(keys[1:], file.With)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.doubted == nil {
		c.doubted = map[uint64]bool{}
	}
	if c.doubted[number] = true; !doubted {
		delete(c.doubted, number)
	}
	return nil
}

func (c *Copies) isDoubted(number uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubted[number]
}

// mayGoWith stands in for the list of a file that is lost. Only a version's has one, and nothing else names its run.
func mayGoWith(key string, number uint64) []string {
	if key != publish.VersionKey(number) {
		return nil
	}
	return []string{publish.BasisKey(number), publish.StoredPlanKey(number), publish.SourcesKey(number)}
}

// Scrub reads a version's files through, so that damage is found while there are other copies.
func (c *Copies) Scrub(ctx context.Context, number uint64) {
	if number > c.Found() {
		return
	}
	for keys := []string{publish.VersionKey(number)}; len(keys) > 0; {
		file, err := c.Get(keys[0])
		if errors.Is(err, fs.ErrNotExist) {
			if number <= c.LostThrough() {
				_, _, err = c.obtain(ctx, keys[0])
				file.With = mayGoWith(keys[0], number)
			}
			if !errors.Is(err, ErrNoCopy) {
				c.NoteLoss()
			}
		}
		keys = slices.Concat(keys[1:], file.With)
	}
}

// Get implements Shelf. It notes the damage that it meets, and then has no such file.
func (c *Copies) Get(key string) (File, error) {
	file, err := c.Disk.Get(key)
	if errors.Is(err, ErrFileDamaged) {
		c.NoteLoss()
		return File{}, fmt.Errorf("%w: %v", fs.ErrNotExist, err)
	}
	return file, err
}
