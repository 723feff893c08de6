package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/platform/config"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

// tests/upgrade has the stores that earlier builds really wrote.

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func atNoon(context.Context) (clock.Interval, error) {
	return clock.Interval{Earliest: noon, Latest: noon}, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// old is the store of a group of an earlier build. Its revisions rise with each entry.
type old struct {
	*testing.T
	storetest.Memory
	node *config.Node
}

func newOld(t *testing.T, area string) old {
	node := &config.Node{Area: area, DataDir: t.TempDir(), Archive: &config.Archive{Dir: t.TempDir()}}
	return old{t, storetest.Memory{}, node}
}

func (o old) put(entries ...store.Entry) {
	for _, entry := range entries {
		for _, other := range o.Memory {
			entry.Revision = max(entry.Revision, other.Revision+1)
		}
		o.Memory[entry.Key] = entry
	}
}

func (o old) migrateThrough(s store.Store) error {
	return migrate(o.Context(), shelf.Shared(s, o.node), atNoon, slog.New(slog.DiscardHandler))
}

func (o old) migrate() { o.Helper(); must(o.T, o.migrateThrough(o.Memory)) }

// shelve moves all versions but the latest to the archive, with no thought for what they alone record.
func (o old) shelve(latest uint64) {
	for key, entry := range o.Memory {
		if kind, _, _ := strings.Cut(key, "/"); kind != "run" && archive.Archivable(key) && key < numbered(kind, latest) {
			must(o.T, shelf.Folder(o.node.Archive.Dir).Put(key, "", entry.Value))
			delete(o.Memory, key)
		}
	}
	o.put(store.Counter("archived", latest-1))
}

func (o old) unmount() (mount func()) {
	away := o.node.Archive.Dir + "-away"
	must(o.T, os.Rename(o.node.Archive.Dir, away))
	return func() { must(o.T, os.Rename(away, o.node.Archive.Dir)) }
}

// version gives the hour at which a version begins, and the version that its key says it went back to.
type version struct{ hour, backTo uint64 }

func keyOf(number uint64, v version) *pb.PlanKey {
	start := noon.Add(time.Duration(v.hour) * time.Hour)
	return &pb.PlanKey{Run: fmt.Sprint("run-", number), BaseVersion: number - 1, BackToVersion: v.backTo, StartUnixMs: start.UnixMilli()}
}

func tie(name string, limitMW, reverseMW float64) *pb.Tie {
	return &pb.Tie{
		Name: name, FromArea: "north", ToArea: "south", Kind: pb.Tie_KIND_AC,
		LimitMw: []float64{limitMW, limitMW}, ReverseLimitMw: []float64{reverseMW, reverseMW},
	}
}

func gridOf(ties ...*pb.Tie) *pb.Grid {
	return &pb.Grid{Periods: 2, PeriodMinutes: 60, Areas: []string{"north", "south"}, Ties: ties}
}

// oldCoordinator has something for every step. Version n carries 10n MW in its first period.
func oldCoordinator(t *testing.T) old {
	o, grid := newOld(t, ""), gridOf(tie("link", 100, 100))
	for i, v := range []version{{hour: 0}, {hour: 0}, {hour: 1}, {hour: 1}} {
		n := uint64(i + 1)
		flows := []*pb.Flow{{Tie: "link", Mw: []float64{10 * float64(n), 0}}}
		o.put(store.Record(numbered("version", n), &pb.Version{Number: n, Key: keyOf(n, v), Flows: flows}),
			store.Record(numbered("basis", n), &records.Basis{Grid: grid}), store.Counter("latest", n))
	}
	o.shelve(4)
	open := &pb.Run{Id: "open", Request: &pb.SubmitRunRequest{}, Submitted: timestamppb.New(noon), Deadline: timestamppb.New(noon.Add(time.Hour))}
	o.put(store.Record("run/open", &records.Run{Run: open}), store.Record("open/open", grid),
		store.Record("work/open/proposal", &records.Proposal{Key: keyOf(5, version{})}), store.Entry{Key: "work/open/checkpoint", Value: []byte("?")})
	o.put(store.Record("grid/stale", grid))
	grid.Outages = []*pb.TieOutage{{Tie: "link"}, {Tie: "link", FromPeriod: 1}}
	grid.MarkedOutages = []*pb.TieOutage{{Tie: "link", FromPeriod: 1, Booked: new(true)}, {Tie: "ended", Booked: new(false)}}
	o.put(store.Record("grid/", grid), store.Record("grid/storm", gridOf(tie("link", 40, 100))))
	return o
}

func oldGateway(t *testing.T, versions ...version) old {
	o := newOld(t, "north")
	for i, v := range versions {
		n := uint64(i + 1)
		o.put(store.Record(numbered("version", n), &pb.Version{Number: n, Key: keyOf(n, v)}),
			store.Record(numbered("plan", n), &records.Prepared{PlanGzip: fmt.Append(nil, "plan ", n)}), store.Counter("installed", n))
	}
	o.shelve(uint64(len(versions)))
	o.put(store.Entry{Key: "patch/kept"}, store.Entry{Key: "revised-patch/kept"}, store.Entry{Key: "revised-patch/gone"}, store.Entry{Key: "study-patch/kept"})
	o.put(store.Record("prepared/next/1-00-4", &records.Prepared{}), store.Record("scratch/next/brief", &pb.Brief{Run: "next", BaseVersion: 4}),
		store.Record("scratch/next/inputs", &records.Inputs{Revision: 3}))
	return o
}

func rolledGateway(t *testing.T) old {
	return oldGateway(t, version{}, version{}, version{hour: 1}, version{hour: 1})
}

var groups = map[string]func(*testing.T) old{"coordinator": oldCoordinator, "gateway": rolledGateway}

func sameValues(a, b storetest.Memory) bool {
	return maps.EqualFunc(a, b, func(a, b store.Entry) bool { return string(a.Value) == string(b.Value) })
}

var errKilled = errors.New("killed")

// dying makes so many writes. The next fails, but may land.
type dying struct {
	store.Store
	writes int
	lands  bool
}

func (d *dying) Write(ctx context.Context, change store.Change) (done bool, err error) {
	if d.writes--; d.writes >= 0 || d.writes == -1 && d.lands {
		done, err = d.Store.Write(ctx, change)
	}
	if d.writes < 0 {
		return false, errKilled
	}
	return done, err
}

func TestAMigrationThatIsInterruptedAtAnyWriteEndsAlike(t *testing.T) {
	for name, build := range groups {
		whole := build(t)
		whole.migrate()
		for writes, interrupted := 0, true; interrupted; writes++ {
			for _, lands := range []bool{false, true} {
				o := build(t)
				err := o.migrateThrough(&dying{o.Memory, writes, lands})
				if interrupted = err != nil; interrupted && !errors.Is(err, errKilled) || !interrupted && writes < 3 {
					t.Fatalf("the %s, after %d writes: %v", name, writes, err)
				}
				if _, err := Awaited(shelf.Shared(o.Memory, o.node)).Read(t.Context(), nil); err == nil && !sameValues(o.Memory, whole.Memory) {
					t.Errorf("the %s answers after %d writes", name, writes)
				}
				if o.migrate(); !sameValues(o.Memory, whole.Memory) {
					t.Errorf("the %s ends otherwise if write %d fails (lands: %v)", name, writes+1, lands)
				}
			}
		}
	}
}

func TestWithoutTheArchiveThatItNeedsAMigrationChangesNothingAndSaysSo(t *testing.T) {
	for name, build := range groups {
		o := build(t)
		before, mount := maps.Clone(o.Memory), o.unmount()
		_, refused := Awaited(shelf.Shared(o.Memory, o.node)).Write(t.Context(), store.Change{Delete: []store.Span{store.Under("")}})
		for _, err := range []error{Check(t.Context(), shelf.Shared(o.Memory, o.node)), o.migrateThrough(o.Memory), refused} {
			if !strings.Contains(fmt.Sprint(err), "Mount the archive") || !sameValues(o.Memory, before) {
				t.Errorf("the %s: %v", name, err)
			}
		}
		mount()
		o.migrate()
		o.unmount()
		o.migrate()
	}
}

func TestAStoreWithoutTimesNeedsNoArchive(t *testing.T) {
	for _, area := range []string{"", "north"} {
		o := newOld(t, area)
		o.put(store.Record(numbered("version", 9), &pb.Version{Number: 9, Key: &pb.PlanKey{Run: "ninth"}}), store.Record(numbered("basis", 9), &records.Basis{Grid: gridOf()}))
		o.put(store.Counter("latest", 9), store.Counter("installed", 9), store.Counter("archived", 8))
		o.unmount()
		o.migrate()
	}
}

func TestTheRampsStartFromTheFlowsThatOnlyTheArchiveHad(t *testing.T) {
	o := oldCoordinator(t)
	o.migrate()
	latest, err := ledger.Ledger{Store: o.Memory}.LatestBase(t.Context())
	must(t, err)
	grid := latest.Basis.Grid
	if flows := latest.StartingFlows(grid.Ties, publish.HorizonOf(grid, publish.StartOf(latest.Version.Key)), 0); len(flows) != 1 || flows[0].Mw[0] != 20 {
		t.Error("they start from ", flows)
	}
}

func TestAnOutageKeepsItsMarkAndAMarkWithoutOneGoes(t *testing.T) {
	o := oldCoordinator(t)
	o.migrate()
	var grid *pb.Grid
	must(t, store.Read(t.Context(), o.Memory, store.One("grid/", &grid)))
	if len(grid.Outages) != 2 || grid.Outages[0].GetBooked() || !grid.Outages[1].GetBooked() || len(grid.MarkedOutages) > 0 {
		t.Error(grid)
	}
}

func TestAnOpenRunIsRefusedUnlessItIsABackups(t *testing.T) {
	for restored, want := range map[bool]pb.Run_Outcome{false: pb.Run_OUTCOME_REFUSED, true: pb.Run_OUTCOME_UNSPECIFIED} {
		o := oldCoordinator(t)
		if restored {
			o.put(store.Entry{Key: store.RestoredKey})
		}
		o.migrate()
		run, err := ledger.Ledger{Store: o.Memory}.Run(t.Context(), "open")
		if _, proposed := o.Memory["work/open/proposal"]; err != nil || run.Outcome != want || proposed != restored {
			t.Errorf("restored: %v: %v, %v", restored, run, err)
		}
	}
}

func TestAScenariosCopyOfTheGridBecomesAPatchThatGivesTheSameTies(t *testing.T) {
	ramped, turned := tie("link", 100, 100), tie("link", 100, 100)
	ramped.RampMw, ramped.FlowT0Mw = []float64{5, 5}, new(0.0)
	turned.FromArea, turned.ToArea = turned.ToArea, turned.FromArea
	variants := [][]*pb.Tie{
		{tie("link", 100, 100)}, {tie("link", 40, 100)}, {tie("link", 40, 40)}, {tie("link", 100, 0)},
		{ramped}, {turned}, {tie("link", 100, 100), tie("new", 7, 8)}, {tie("new", 7, 7)},
	}
	for _, inForce := range variants {
		for _, copied := range variants {
			o := newOld(t, "")
			o.put(store.Record("grid/stale", gridOf(copied...)), store.Record("grid/", gridOf(inForce...)), store.Record("grid/storm", gridOf(copied...)))
			o.migrate()
			frontend := frontend.Frontend{Ledger: ledger.Ledger{Store: o.Memory}, Clock: atNoon, Random: func() uint64 { return 1 }}
			if listed, err := frontend.Scenarios(t.Context()); err != nil || fmt.Sprint(listed.Scenarios) != "[storm]" {
				t.Fatal(listed, err)
			}
			run, err := frontend.Submit(t.Context(), &pb.SubmitRunRequest{Key: "key", Scenario: "storm", Deadline: durationpb.New(time.Hour)})
			must(t, err)
			var grid *pb.Grid
			must(t, store.Read(t.Context(), o.Memory, store.One(ledger.OpenKey(run.Id), &grid)))
			if !proto.Equal(&pb.Grid{Ties: grid.Ties}, &pb.Grid{Ties: copied}) {
				t.Errorf("on %v, the copy %v gives %v", inForce, copied, grid.Ties)
			}
		}
	}
}

func (o old) rolledFrom(number, base uint64) (string, error) {
	plan, err := participant.Area{Store: shelf.Shared(o.Memory, o.node)}.RolledFromPlan(o.Context(), &pb.Brief{RolledFromVersion: number, BaseVersion: base})
	return string(plan), err
}

func TestRunsGetThePlanFromBeforeTheRollWithoutTheArchive(t *testing.T) {
	for name, versions := range map[string][]version{
		"a roll":                            {{1, 0}, {2, 0}, {2, 0}},
		"the roll went back":                {{1, 0}, {1, 0}, {2, 1}, {2, 0}},
		"a run went back over another roll": {{1, 0}, {2, 0}, {2, 0}, {3, 0}, {3, 0}, {2, 2}},
		"a run went back to an older roll":  {{1, 0}, {3, 0}, {2, 1}, {3, 0}, {3, 2}},
	} {
		o := oldGateway(t, versions...)
		o.migrate()
		o.unmount()
		if plan, err := o.rolledFrom(1, uint64(len(versions))); plan != "plan 1" {
			t.Errorf("%s: a run gets %q, %v", name, plan, err)
		}
	}
}

// Version 3 went back to version 1, but the keys of format 3 do not say so.
func TestARunOnAnOldPlanNeverGoesWithoutThePlanToWhichItsRollWentBack(t *testing.T) {
	o := rolledGateway(t)
	o.migrate()
	if plan, err := o.rolledFrom(1, 4); plan != "plan 1" {
		t.Errorf("a run gets %q, %v", plan, err)
	}
	for _, unknown := range []uint64{5, 1e12 + 1, 1<<64 - 1} {
		if plan, err := o.rolledFrom(unknown, 4); plan != "" || err != nil {
			t.Errorf("a brief that names version %d gets %q, %v", unknown, plan, err)
		}
	}
	o.unmount()
	if _, err := o.rolledFrom(1, 4); err == nil {
		t.Error("without the archive, a run goes on from a state that may be wrong")
	}
	if _, err := o.rolledFrom(1, 6); err != nil {
		t.Error("a run on a new plan needs the archive: ", err)
	}
}

func TestAGatewayKeepsItsRevisedPatchesAndTheSourcesOfAPreparedPlan(t *testing.T) {
	o := rolledGateway(t)
	o.migrate()
	for key, want := range map[string]bool{
		"patch/kept": true, "revised-patch/kept": true, "revised-patch/gone": false, "study-patch/kept": false,
		"prepared/next/1-00-4": true, "scratch/next/brief/prepared/next/1-00-4": true, "scratch/next/inputs/000000000004": true,
	} {
		if _, has := o.Memory[key]; has != want {
			t.Errorf("has %s: %v", key, has)
		}
	}
}
