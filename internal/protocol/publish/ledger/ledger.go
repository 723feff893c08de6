// Package ledger is the coordinator's side of package publish: its record of runs, slots and versions.
// A version commits in commit.go.
package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// The ledger's keys.
const (
	// OpenPrefix has each undecided run's grid. A decision requires the key and deletes it, which
	// is why a run has exactly one.
	OpenPrefix = "open/"
	// keyPrefix maps each idempotency key to its run.
	keyPrefix = "key/"
	// SpentPrefix maps each run that ended without a version to its idempotency key.
	SpentPrefix = "spent/"
)

// OpenKey exists for as long as a run is undecided.
func OpenKey(run string) string { return OpenPrefix + run }

func workPrefix(run string) string     { return "work/" + run + "/" }
func checkpointKey(run string) string  { return workPrefix(run) + "checkpoint" }
func progressKey(run string) string    { return workPrefix(run) + "progress" }
func proposalKey(run string) string    { return workPrefix(run) + "proposal" }
func gridReadKey(run string) string    { return workPrefix(run) + "grid-read" }
func gridChangedKey(run string) string { return workPrefix(run) + "grid-changed" }
func suspectKey(run string) string     { return workPrefix(run) + "suspect" }

func backToKey(run, part string) string { return workPrefix(run) + "back-to-" + part }

// Ledger is the coordinator's side: the runs and the versions.
type Ledger struct {
	Store store.Store
	// Decided, if set, is told of each outcome that is stored through this value.
	Decided func(*pb.Run)
	// Secret and Service are needed to publish and to recover: see Identified.
	Secret  publish.Secret
	Service string
}

// Accept stores a new run and returns it, or returns the run that already has its key. If there is
// none, and one of the further conditions does not hold, it returns ErrNotFound.
func (l Ledger) Accept(ctx context.Context, work *Work, provided ...store.Condition) (*pb.Run, error) {
	if accepted, err := l.Store.Write(ctx, acceptance(work.Run, Opening(work), provided)); err != nil || accepted {
		return work.Run, err
	}
	return l.Submitted(ctx, work.Run.Request)
}

// AcceptRefused is Accept and Refuse in one write. If another version has become the latest since the work's grid
// was read, it only accepts.
func (l Ledger) AcceptRefused(ctx context.Context, work *Work, refusal Refusal, now time.Time, provided ...store.Condition) (*pb.Run, error) {
	run, entries := refused(work.Run, refusal, now)
	numbers := numbering{latest: work.GridReadAfter}
	if err := store.Read(ctx, l.Store, store.Count(noScheduleKey, &numbers.noSchedule)); err != nil {
		return nil, err
	}
	run.LatestVersion = numbers.published()
	change := acceptance(run, append(append(entries, Spent(run)), RunEntries(&records.Run{Run: run})...), provided)
	change.If = append(change.If, store.CounterAt(publish.LatestKey, numbers.latest))
	switch stored, err := l.Store.Write(ctx, change); {
	case err != nil:
		return nil, err
	case !stored:
		return l.Accept(ctx, work, provided...)
	case l.Decided != nil:
		l.Decided(run)
	}
	return run, nil
}

func acceptance(run *pb.Run, entries []store.Entry, provided []store.Condition) store.Change {
	change := store.Change{If: append(slices.Clip(provided), store.Absent(publish.RunPrefix+run.Id)), Put: entries, NewWork: true}
	if key := run.Request.Key; key != "" {
		change.If = append(change.If, store.Absent(keyPrefix+key))
		change.Put = append(change.Put, store.Entry{Key: keyPrefix + key, Value: []byte(run.Id)})
	}
	return change
}

func Opening(work *Work) []store.Entry {
	id := work.Run.Id
	entries := append(RunEntries(&records.Run{Run: work.Run}), store.Record(OpenKey(id), work.Grid))
	entries = append(entries, notingWhatIf(work.Run)...)
	if work.GridReadAfter > 0 {
		entries = append(entries, store.Counter(gridReadKey(id), work.GridReadAfter))
	}
	if work.BackTo.Version != nil {
		entries = append(entries, store.Record(backToKey(id, "version"), work.BackTo.Version), store.Record(backToKey(id, "basis"), work.BackTo.Basis))
	}
	if work.FirstSince != nil {
		entries = append(entries, store.Record(backToKey(id, "first-since"), work.FirstSince))
	}
	if work.GridUnconfirmed {
		entries = append(entries, store.Entry{Key: workPrefix(id) + publish.UnconfirmedKey})
	}
	return entries
}

// Closing is what a run's outcome deletes.
func Closing(run string) []store.Span {
	return []store.Span{store.Key(OpenKey(run)), store.Under(workPrefix(run))}
}

// Submitted returns the run that the request's key started, whatever else the request says.
func (l Ledger) Submitted(ctx context.Context, request *pb.SubmitRunRequest) (*pb.Run, error) {
	var id []byte
	if err := store.Read(ctx, l.Store, keyQueries(request.Key, &id)...); err != nil {
		return nil, err
	}
	if len(id) == 0 {
		return nil, fmt.Errorf("the run of key %q: %w", request.Key, publish.ErrNotFound)
	}
	return l.Run(ctx, string(id))
}

// keyQueries has a recovered key second, since the backup may have it for an earlier run that published nothing.
func keyQueries(key string, id *[]byte) []store.Query {
	return []store.Query{store.Bytes(keyPrefix+key, id), store.Bytes(recoveredKey(publish.OriginOfKey(key)), id)}
}

// ForSubmission returns a ledger that answers Submitted for a key that has no run, Latest, Agenda, FilesUnconfirmed
// and the further queries from one snapshot. See store.Prefetch.
func (l Ledger) ForSubmission(ctx context.Context, key string, further ...store.Query) (_ Ledger, err error) {
	queries := slices.Concat(keyQueries(key, nil), agendaQueries(&pb.Agenda{}), publish.ConfirmationQueries(nil, nil), further)
	l.Store, err = store.Prefetch(ctx, l.Store, queries...)
	return l, err
}

// Run reads a run, with its outcome or its last saved progress.
func (l Ledger) Run(ctx context.Context, id string) (*pb.Run, error) {
	record, err := l.record(ctx, id)
	return record.GetRun(), err
}

func (l Ledger) record(ctx context.Context, id string) (*records.Run, error) {
	var record *records.Run
	var progress *pb.Progress
	err := store.Read(ctx, l.Store, store.One(publish.RunPrefix+id, &record), store.One(progressKey(id), &progress))
	if err != nil {
		return nil, err
	}
	if record == nil {
		return nil, fmt.Errorf("run %q: %w", id, publish.ErrNotFound)
	}
	record.Run.Progress = cmp.Or(progress, record.Run.Progress)
	return record, nil
}

// runsByID is Run for many, in one read. One that is not found stays nil.
func (l Ledger) runsByID(ctx context.Context, ids []string) ([]*pb.Run, error) {
	found, progress := make([]*records.Run, len(ids)), make([]*pb.Progress, len(ids))
	var queries []store.Query
	for i, id := range ids {
		queries = append(queries, store.One(publish.RunPrefix+id, &found[i]), store.One(progressKey(id), &progress[i]))
	}
	if err := store.Read(ctx, l.Store, queries...); err != nil {
		return nil, err
	}
	runs := make([]*pb.Run, len(ids))
	for i, record := range found {
		if runs[i] = record.GetRun(); runs[i] != nil {
			runs[i].Progress = cmp.Or(progress[i], runs[i].Progress)
		}
	}
	return runs, nil
}

// Agenda reads the latest version's number and the undecided runs, oldest first.
func (l Ledger) Agenda(ctx context.Context) (*pb.Agenda, error) {
	agenda := &pb.Agenda{}
	return agenda, store.Read(ctx, l.Store, agendaQueries(agenda)...)
}

func agendaQueries(agenda *pb.Agenda) []store.Query {
	return []store.Query{store.Count(publish.LatestKey, &agenda.LatestVersion), store.Names(OpenPrefix, &agenda.OpenRuns)}
}

// Work is all that is stored about an undecided run. Its last two fields may be nil.
type Work struct {
	Run  *pb.Run
	Grid *pb.Grid
	// Grid was in force at some time after version GridReadAfter had committed. It differs from the grid
	// that the run had on any base before version GridChangedAfter. See UpdateGrid.
	GridReadAfter, GridChangedAfter uint64
	// GridUnconfirmed means that Grid came from a backup, and that nobody had confirmed it yet.
	GridUnconfirmed bool
	// Suspected is set by Suspect.
	Suspected bool
	// BackTo is zero unless the run goes back to an earlier version. It is a copy, so that the leader
	// never waits for the archive.
	BackTo publish.Base
	// FirstSince is the version that opens earliest of those since, if it matters.
	FirstSince *pb.Version
	Checkpoint *records.Checkpoint
	Proposal   *records.Proposal
}

type storedWork struct {
	Work
	record   *records.Run
	progress *pb.Progress
}

func workQueries(ids []string) (found []storedWork, queries []store.Query) {
	found = make([]storedWork, len(ids))
	for i, id := range ids {
		f := &found[i]
		queries = append(queries,
			store.One(publish.RunPrefix+id, &f.record), store.One(OpenKey(id), &f.Grid), store.One(progressKey(id), &f.progress),
			store.Count(gridReadKey(id), &f.GridReadAfter), store.Count(gridChangedKey(id), &f.GridChangedAfter),
			store.Has(workPrefix(id)+publish.UnconfirmedKey, &f.GridUnconfirmed), store.Has(suspectKey(id), &f.Suspected),
			store.One(backToKey(id, "version"), &f.BackTo.Version), store.One(backToKey(id, "basis"), &f.BackTo.Basis),
			store.One(backToKey(id, "first-since"), &f.FirstSince), store.One(checkpointKey(id), &f.Checkpoint), store.One(proposalKey(id), &f.Proposal))
	}
	return found, queries
}

// ForResuming returns a ledger that answers Undecided and Resume for the runs from one snapshot. See store.Prefetch.
func (l Ledger) ForResuming(ctx context.Context, ids []string) (_ Ledger, err error) {
	_, queries := workQueries(ids)
	l.Store, err = store.Prefetch(ctx, l.Store, queries...)
	return l, err
}

// Resume reads those of the runs that are still undecided, in one read however many they are.
func (l Ledger) Resume(ctx context.Context, ids ...string) (undecided []*Work, err error) {
	found, queries := workQueries(ids)
	if err := store.Read(ctx, l.Store, queries...); err != nil {
		return nil, err
	}
	for _, f := range found {
		if f.Grid != nil {
			f.Run = f.record.Run
			f.Run.Progress = cmp.Or(f.progress, f.Run.Progress)
			if f.Proposal.GetCertificate() == nil { // It is from before protocol 5, so the areas prepare again.
				f.Proposal = nil
			}
			undecided = append(undecided, &f.Work)
		}
	}
	return undecided, nil
}

// UpdateGrid gives a run the grid that was read after a later version had committed. It reports false
// if the run has been decided or updated since `work` was read. So a run has one grid for each base,
// whichever leader negotiates on it.
func (l Ledger) UpdateGrid(ctx context.Context, work *Work, grid *pb.Grid, revision, readAfter uint64) (bool, error) {
	id, run := work.Run.Id, proto.CloneOf(work.Run)
	run.GridRevision = revision
	change := store.Change{
		If:  []store.Condition{store.Exists(OpenKey(id)), store.CounterAt(gridReadKey(id), work.GridReadAfter)},
		Put: append(RunEntries(&records.Run{Run: run}), store.Counter(gridReadKey(id), readAfter)),
	}
	if !proto.Equal(grid, work.Grid) {
		change.Put = append(change.Put, store.Record(OpenKey(id), grid), store.Counter(gridChangedKey(id), readAfter))
	}
	return l.Store.Write(ctx, change)
}

// Suspect notes that a leader's memory ran away while it was calculating for this run and another, unless the run has been decided.
func (l Ledger) Suspect(ctx context.Context, id string) error {
	_, err := l.Store.Write(ctx, store.Change{If: []store.Condition{store.Exists(OpenKey(id))}, Put: []store.Entry{{Key: suspectKey(id)}}})
	return err
}

// Prune forgets all but the last `keep` of the runs that ended without a version. A run that
// committed is kept with its version, key and all, so no key can ever publish twice.
func (l Ledger) Prune(ctx context.Context, keep int) error {
	var spent []string
	if err := store.Read(ctx, l.Store, store.Names(SpentPrefix, &spent)); err != nil {
		return err
	}
	for _, id := range spent[:max(0, len(spent)-keep)] {
		var key []byte
		if err := store.Read(ctx, l.Store, store.Bytes(SpentPrefix+id, &key)); err != nil {
			return err
		}
		// The condition stops a repeat that lands late from deleting the key of a newer run.
		_, err := l.Store.Write(ctx, store.Change{
			If: []store.Condition{store.Exists(SpentPrefix + id)},
			Delete: []store.Span{
				store.Key(SpentPrefix + id), store.Key(refusedPrefix + id), store.Key(publish.RunPrefix + id), store.Key(keyPrefix + string(key)),
				store.Key(whatIfNotePrefix + id), store.Key(publish.SummaryPrefix + id),
			},
		})
		if err != nil {
			return err
		}
	}
	if err := l.prunePages(ctx, min(keep, longTracesKept)); err != nil {
		return err
	}
	return l.pruneDetails(ctx)
}

// Identified returns the ledger with its secret and its service, which the first leader names. In a restored ledger
// that is for the recovery to do. The further queries share its read.
func (l Ledger) Identified(ctx context.Context, further ...store.Query) (Ledger, error) {
	var service []byte
	var restored bool
	err := store.Read(ctx, l.Store, append(further, store.Bytes(store.IdentityKey, (*[]byte)(&l.Secret)),
		store.Bytes(store.ServiceKey, &service), store.Has(store.RestoredKey, &restored))...)
	if err == nil && service == nil && !restored {
		service = []byte(l.Secret.Service())
		_, err = l.Store.Write(ctx, store.Change{If: []store.Condition{store.Absent(store.ServiceKey)}, Put: []store.Entry{{Key: store.ServiceKey, Value: service}}})
	}
	l.Service = string(service)
	return l, err
}
