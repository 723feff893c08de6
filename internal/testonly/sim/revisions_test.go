package sim

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

const noOlderFiles = "no version rests on older files than the version before it"

// gale is a scenario that every area has a patch for, once that has been revised.
const gale = "gale"

// disk is the order in which revisions reached one group's disk. A load that timed out can land after
// a later one, so the order in which they were sent says nothing.
type disk struct {
	writes int
	// since and until give, for each content of a file, the writes that brought and replaced it. The
	// contents are named by their file's key and themselves. inForce has each key's latest.
	since, until map[string]int
	inForce      map[string]string
	// loaded has the latest of each file, as its operator keeps it.
	loaded map[string]store.Entry
}

func (d *disk) revise(key, content string) {
	name := key + content
	if d.inForce == nil {
		d.since, d.until, d.inForce = map[string]int{}, map[string]int{}, map[string]string{}
		d.loaded = map[string]store.Entry{}
	}
	if d.inForce[key] == name {
		return
	}
	d.writes++
	d.until[d.inForce[key]], d.inForce[key] = d.writes, name
	if delete(d.until, name); d.since[name] == 0 {
		d.since[name] = d.writes
	}
}

// older reports whether one of some files was replaced before the last of some others was loaded.
func (d *disk) older(files, than []string) bool {
	for _, name := range files {
		for _, other := range than {
			if until, replaced := d.until[name]; replaced && until <= d.since[other] {
				return true
			}
		}
	}
	return false
}

// revised notes each file that reaches a disk.
func (p *promises) revised(g *group, entry store.Entry) {
	if content, isFile := contentOf(entry); isFile {
		g.files.revise(entry.Key, content)
		g.files.loaded[entry.Key] = entry
	}
}

func contentOf(entry store.Entry) (content string, isFile bool) {
	var grid pb.Grid
	switch {
	case entry.Key == "grid/" && proto.Unmarshal(entry.Value, &grid) == nil:
		return gridContent(&grid), true
	case entry.Key == "area", entry.Key == "patch/"+gale:
		return gunzip(entry.Value), true
	}
	return "", false
}

// callOperator has the operator of a restored group load the files that it lacks, and confirm them.
func (w *world) callOperator(g *group) {
	life := g.life
	w.spawn(&process{}, func() {
		for g.life == life && g.has(store.RestoredKey) {
			w.nameLastNumber(g)
			w.sleep(pollEvery)
		}
		w.sleep(w.upTo(w.operatorsTake))
		for g.life == life && w.reloadAndConfirm(g) != nil {
			w.sleep(pollEvery)
		}
	})
}

// nameLastNumber is the person who has read the schedules, if a restore asks for one.
func (w *world) nameLastNumber(g *group) {
	orders := &records.RestoreOrders{}
	for _, given := range g.read(store.Key(store.RestoreOrdersKey)) {
		orders = decode[records.RestoreOrders](given.Value)
	}
	for _, why := range g.read(store.Key(store.UnreconciledKey)) {
		if orders.GiveUpThrough == nil && bytes.Contains(why.Value, []byte("no area of the grid has kept its disks")) {
			orders.GiveUpThrough = new(w.promises.newestSeen)
			g.order(orders)
		}
	}
}

func (w *world) reloadAndConfirm(g *group) error {
	var lacking store.Change
	for _, key := range slices.Sorted(maps.Keys(g.files.loaded)) {
		loaded, _ := contentOf(g.files.loaded[key])
		var held string
		for _, entry := range g.read(store.Key(key)) {
			held, _ = contentOf(entry)
		}
		if held != loaded {
			lacking.Put = append(lacking.Put, g.files.loaded[key])
		}
	}
	s := w.anyReplica(g)
	if _, err := s.Write(ctx, lacking); err != nil {
		return err
	}
	return publish.ConfirmFiles(ctx, s)
}

func (g *group) has(key string) bool { return len(g.read(store.Key(key))) > 0 }

// awaitOperators runs the world until no restored group waits for its files.
func (w *world) awaitOperators() {
	waits := func(g *group) bool { return g.has(store.RestoredKey) || g.has("files-unconfirmed") }
	if !w.runUntil(time.Minute+w.operatorsTake, func() bool { return !slices.ContainsFunc(w.groups(), waits) }) {
		w.promises.broken("liveness", "a restored group has not been reconciled and confirmed")
	}
}

// gridContent is the mark that reviseGrid leaves on the first tie.
func gridContent(grid *pb.Grid) string {
	for _, tie := range grid.GetTies() {
		if tie.Name == "north-south" {
			return fmt.Sprint(tie.GetFlowT0Mw())
		}
	}
	return ""
}

// auditFiles checks that each version's files are no older than those of the one before. By B1740, an absent area's
// may be if the version opens earlier periods than that one did. They are then no older than those of any that opened them too.
func (p *promises) auditFiles() {
	for _, g := range p.world.groups() {
		type resting struct {
			files   []string
			opensMS int64 // 0 unless the area was absent
		}
		var earlier []resting // in the area's present absence, and the version before that
		for version := uint64(1); version <= p.newestSeen; version++ {
			now := resting{files: p.filesBehind(g, version)}
			if base, _ := p.world.ledger().Base(ctx, version); slices.Contains(base.Version.GetKey().GetAbsent(), g.area) {
				key := base.Version.Key
				now.opensMS = 1 + key.StartUnixMs + int64(base.Version.Origin.GetFromPeriod())*max(key.PeriodMs, 1)
			}
			for _, before := range earlier {
				if (now.opensMS == 0 || now.opensMS >= before.opensMS) && g.files.older(now.files, before.files) {
					p.broken(noOlderFiles, "version %d rests on %q in %q, after %q", version, now.files, g.area, before.files)
				}
			}
			if now.files != nil && now.opensMS == 0 {
				earlier = []resting{now}
			} else if now.files != nil {
				earlier = append(earlier, now)
			}
		}
	}
}

// filesBehind returns nil if a restore has lost them, or the area had yet to join.
func (p *promises) filesBehind(g *group, version uint64) []string {
	w := p.world
	if g == w.coordinator {
		base, _ := w.ledger().Base(ctx, version)
		copied := len(base.Version.Salts) > 0 && proto.Size(base.Version.Salts[0]) == 0 // The first tie was frozen, and no end had it.
		// A roll replaces the mark. The schedules without standing votes need no such exception.
		unmarked := base.Basis.GetCarried().GetRolled() && slices.ContainsFunc(w.areas, func(g *group) bool { return g.givesVotes })
		if len(base.Basis.GetGrid().GetTies()) == 0 || copied || unmarked {
			return nil
		}
		return []string{"grid/" + gridContent(base.Basis.Grid)}
	}
	var plan toy.Plan
	request := &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}}
	response, err := gateway.ReadPlan(ctx, w.gateway(g), g.area, request)
	if err != nil || json.Unmarshal(response.Json, &plan) != nil {
		return nil
	}
	file, patch, _ := strings.Cut(plan.Data, "}")
	if patch == "" {
		return []string{"area" + file + "}"}
	}
	return []string{"area" + file + "}", "patch/" + gale + patch}
}

// reviseGrid loads a revision of the grid that differs from every other, and in nothing that matters.
func (w *world) reviseGrid() error {
	frontend := w.frontend(&process{})
	grid, err := frontend.Grid(ctx)
	if err != nil {
		return err
	}
	grid.Ties[0].FlowT0Mw = proto.Float64(w.now.Seconds())
	return frontend.LoadGrid(ctx, grid)
}

// revisePatch loads a new revision of an area's part of the gale.
func (w *world) revisePatch(g *group) error {
	patch := fmt.Appendf(nil, `{"%s": %d}`, gale, w.now)
	_, err := areafiles.LoadArea(w.dated(), w.anyReplica(g), g.area, &pb.LoadAreaRequest{Scenario: gale, Json: patch})
	return err
}

// steadyRevisions has files of every kind revised under runs that overtake one another.
func steadyRevisions(s *schedule) {
	for range 1 + s.IntN(12) {
		s.sometime(storm, func() {
			g := pick(&s.scheduler, s.areas...)
			_ = pick(&s.scheduler, s.reviseGrid, func() error { return s.loadArea(g) }, func() error { return s.revisePatch(g) })()
		})
	}
	for range 3 {
		s.sometime(storm/2, func() {
			request := pick(&s.scheduler, dayAhead, dayAhead, intraday)(time.Minute)
			request.Scenario = pick(&s.scheduler, "", gale)
			s.submissions = append(s.submissions, s.submit(request))
		})
	}
	s.spawn(&process{}, func() { _ = s.frontend(&process{}).LoadScenario(ctx, gale, nil) })
	seldomRestore(s)
}

func gunzip(packed []byte) string {
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return string(packed)
	}
	content, _ := io.ReadAll(reader)
	return string(content)
}
