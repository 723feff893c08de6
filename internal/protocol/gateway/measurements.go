package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A store's measured level is a fact about the plant, and not about one file or version. So the gateway records each
// store's latest when it is loaded, and gives it to every run whose file no longer states it.
const (
	measurementsKey      = "measurements"
	recordedMeasurements = "x-recorded_measurements"

	// measuredTimesKept covers a day's measurements at five minutes.
	measuredTimesKept = 288
)

type measurement struct {
	At       any     `json:"at"`
	LevelMWh float64 `json:"level_mwh"`
	// CountedFrom is the start of the file that stated it, if that had one.
	CountedFrom string `json:"counted_from,omitempty"`
}

// moment is the same for two measurements of one time.
func (m measurement) moment() string {
	if period, byPeriod := m.At.(float64); byPeriod {
		return fmt.Sprint(timeOf(m.CountedFrom).Unix(), "+", period)
	}
	return fmt.Sprint(timeOf(m.At).Unix(), "+", 0)
}

func (m measurement) time(period time.Duration) time.Time {
	if count, byPeriod := m.At.(float64); byPeriod {
		return timeOf(m.CountedFrom).Add(time.Duration(count) * period)
	}
	return timeOf(m.At)
}

// gauge is what is known of one store's measurements.
type gauge struct {
	Latest measurement `json:"latest"`
	// Earlier has the moments of those before it, which a file that is loaded again does not bring back.
	Earlier []string `json:"earlier,omitempty"`
	// Before is the one that Latest replaced, in case that is withdrawn.
	Before *measurement `json:"before,omitempty"`
	// InitialMWh is as in the last file that stated Latest.
	InitialMWh float64 `json:"initial_mwh"`
	// Stated says that the file in force has Latest.
	Stated bool `json:"stated,omitempty"`
}

type gauges map[string]*gauge

func readGauges(record []byte) (gauges, error) {
	all := gauges{}
	text, err := decompress(record)
	if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, &all)
	}
	return all, err
}

// statedLevels is what a file says of its stores' levels.
type statedLevels struct {
	Solver, Start string
	Storage       map[string]struct {
		InitialMWh float64 `json:"initial_mwh"`
		Measured   *measurement
	}
}

// note takes in a file that comes into force.
func (all gauges) note(file []byte) {
	if len(all) == 0 && !bytes.Contains(file, []byte(`"measured"`)) {
		return
	}
	var fields statedLevels
	for _, g := range all {
		g.Stated = false
	}
	err := json.Unmarshal(file, &fields)
	if fields.Solver != "" { // An own solver uses the stores without any account, which outdates all that was measured.
		clear(all)
	}
	if err != nil || fields.Solver != "" {
		return
	}
	for name, store := range fields.Storage {
		g := all[name]
		if g != nil && g.isRestated(fields.Start, store.InitialMWh) {
			g = nil
			delete(all, name)
		}
		if store.Measured == nil {
			continue
		}
		if store.Measured.CountedFrom = fields.Start; !store.Measured.isValid() {
			continue
		}
		next := &gauge{Latest: *store.Measured, InitialMWh: store.InitialMWh, Stated: true}
		if g != nil {
			if slices.Contains(g.Earlier, next.Latest.moment()) {
				continue
			}
			if next.Earlier, next.Before = g.Earlier, g.Before; g.Latest.moment() != next.Latest.moment() {
				next.Before = &g.Latest
				next.Earlier = append(g.Earlier[max(len(g.Earlier)+1-measuredTimesKept, 0):], g.Latest.moment())
			}
		}
		all[name] = next
	}
}

// isValid keeps a faulty file from spoiling the runs of the one that corrects it. A measurement without a date
// is not recorded either, since nothing would tell it from the same period of the next day.
func (m measurement) isValid() bool {
	_, byPeriod := m.At.(float64)
	return m.LevelMWh >= 0 && (byPeriod && m.CountedFrom != "" || !timeOf(m.At).IsZero())
}

// isRestated reports whether a new initial level overrules the measurement, by being for the same time.
func (g *gauge) isRestated(start string, initialMWh float64) bool {
	isFirst := g.Latest.moment() == measurement{At: start}.moment()
	return initialMWh != g.InitialMWh && start == g.Latest.CountedFrom && isFirst
}

// measurementsAfter returns the record once the next file has replaced the one in force, which may be older than any record.
func (h heldFile) measurementsAfter(ctx context.Context, s store.Store, next []byte) ([]byte, error) {
	all, err := readGauges(h.measurements)
	if err != nil {
		return nil, err
	}
	all.note(h.file)
	stated := gauges{}
	for name, g := range all {
		if g.Stated {
			stated[name] = g
		}
	}
	all.note(next)
	var latest *lastRun
	for name, was := range stated { // A file that states another measurement leaves this one out too.
		if g := all[name]; g == nil || g.Stated && g.Latest.moment() == was.Latest.moment() {
			continue
		}
		if latest == nil {
			if latest, err = readLastRun(ctx, publish.Area{Store: s}); err != nil {
				return nil, err
			}
		}
		for g := was; g != nil && latest.isYetToCome(name, g.Latest, audit.CallerOf(ctx).At); g = all[name] {
			all.withdraw(name, g)
		}
	}
	if latest != nil { // The file may state a new one in place of one that is withdrawn, or what that had replaced.
		all.note(next)
	}
	if len(all) == 0 {
		return nil, nil
	}
	text, err := json.Marshal(all)
	return compress(text), err
}

// withdraw puts a store's record back to what it was before g.Latest.
func (all gauges) withdraw(name string, g *gauge) {
	if g.Before == nil {
		delete(all, name)
	} else {
		g.Latest, g.Before, g.Earlier = *g.Before, nil, g.Earlier[:len(g.Earlier)-1]
		all[name] = g
	}
}

// lastRun is what the latest version says of the study's present. It is zero if that is not known.
type lastRun struct {
	start, opened, end time.Time
	period             time.Duration
	stated             gauges
}

func readLastRun(ctx context.Context, area publish.Area) (*lastRun, error) {
	installed, err := area.Installed(ctx)
	if err != nil || installed == 0 {
		return &lastRun{}, err
	}
	sources, err := area.Sources(ctx, installed, "")
	if errors.Is(err, publish.ErrNotFound) {
		return &lastRun{}, nil
	} else if err != nil {
		return nil, err
	}
	brief := sources.GetBrief()
	r := &lastRun{start: time.UnixMilli(brief.GetStartUnixMs()), period: time.Duration(brief.GetPeriodMs()) * time.Millisecond, stated: gauges{}}
	r.opened, r.end = r.start.Add(time.Duration(brief.GetFromPeriod())*r.period), r.start.Add(time.Duration(brief.GetPeriods())*r.period)
	file, err := decompress(sources.AreaGzip)
	r.stated.note(file)
	return r, err
}

// isYetToCome reports whether a measurement is dated ahead of the present, and so is a mistake that a file may take back. In a
// study of other days than the clock's, that shows only once a run has had it, and has opened before its time.
func (r *lastRun) isYetToCome(name string, m measurement, now time.Time) bool {
	at := m.time(r.period)
	if !at.After(r.opened.Add(r.period / 2)) {
		return false
	}
	if !now.Before(r.start) && now.Before(r.end) {
		return at.After(now.Add(r.period))
	}
	return r.stated[name] != nil && r.stated[name].Latest.moment() == m.moment()
}

// unstated is what a run is told of one store, beyond its file.
type unstated struct {
	*measurement // the latest, unless the file has it
	// Before is for a run that opens before the latest.
	Before *measurement `json:"before,omitempty"`
}

// withMeasurements adds to a run's copy of the area's file the recorded measurements that it does not state.
func withMeasurements(fileGzip, record []byte) ([]byte, error) {
	all, err := readGauges(record)
	lacking := map[string]unstated{}
	for name, g := range all {
		if !g.Stated {
			lacking[name] = unstated{&g.Latest, g.Before}
		} else if g.Before != nil {
			lacking[name] = unstated{nil, g.Before}
		}
	}
	if err != nil || len(lacking) == 0 {
		return fileGzip, err
	}
	file, err := decompress(fileGzip)
	var fields document
	if err != nil || json.Unmarshal(file, &fields) != nil || fields["solver"] != nil {
		return fileGzip, err
	}
	fields[recordedMeasurements], _ = json.Marshal(lacking) // Both were JSON a moment ago.
	file, _ = json.Marshal(fields)
	if compressed := compress(file); len(compressed) <= maxFileGzipBytes {
		return compressed, nil
	}
	return compressTightly(file), nil
}
