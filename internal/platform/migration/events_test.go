package migration

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

func zipped(text string) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(text))
	_ = writer.Close()
	return compressed.Bytes()
}

// withVersions has an area whose first two versions had these files. The second began at period 5, and has this plan.
func withVersions(t *testing.T, first, second, plan string) old {
	const startMS = 1893456000000 // 2030-01-01
	o := newOld(t, "north")
	key := &pb.PlanKey{StartUnixMs: startMS, PeriodMs: 3_600_000}
	for i, file := range []string{first, second} {
		brief := &pb.Brief{StartUnixMs: startMS, PeriodMs: key.PeriodMs, Periods: 24, FromPeriod: uint32(5 * i)}
		o.put(store.Record(numbered("sources", uint64(i+1)), &records.Inputs{Brief: brief, AreaGzip: zipped(file), Revision: uint64(i + 1)}),
			store.Record(numbered("version", uint64(i+1)), &pb.Version{Number: uint64(i + 1), Key: key}))
	}
	o.put(store.Counter("installed", 2), store.Counter("revision", 2),
		store.Record(numbered("plan", 2), &records.Prepared{PlanGzip: zipped(plan)}), store.Entry{Key: "area", Value: zipped(second)})
	return o
}

func migratedEvents(t *testing.T, o old) (events, start string) {
	for range 2 { // A leader may fail before it has recorded the format.
		o.put(store.Counter(formatKey, 7))
		o.migrate()
	}
	var record, first []byte
	var text json.RawMessage
	must(t, store.Read(t.Context(), o.Memory, store.Bytes("events", &record), store.Bytes("first-start", &first)))
	readJSON(record, &text)
	return string(text), string(first)
}

func TestTheStoredEventsAreDated(t *testing.T) {
	const file = `{"outages":{"g":{"from":10}},"storage":{"lake":{"capacity_mwh":9},"pond":{"capacity_mwh":9,"measured":{"at":"2030-01-01T04:00Z","level_mwh":4}}}}`
	o := withVersions(t, file, file, `{"storage":{"lake":{}},"initial":{"x-accounts":{"lake":{}}}}`)
	o.put(store.Entry{Key: measurementsKey, Value: zipped(`{"lake":{"latest":{"at":3,"level_mwh":3,"counted_from":"2030-01-01T00:00Z"}}}`)})
	const want = `{"stores":{"lake":[{"measured":{"at":3,"level_mwh":3},"counted_from":"2030-01-01T00:00Z"}],` +
		`"pond":[{"measured":{"at":"2030-01-01T04:00Z","level_mwh":4},"stated":true}]},"undated":true}`
	if events, start := migratedEvents(t, o); events != want || start != "2030-01-01T00:00:00Z" {
		t.Errorf("from %s, the record is %s", start, events)
	}
}

func TestALevelThatAPlanWithoutAccountsMayHaveCountedIsAskedFor(t *testing.T) {
	o := withVersions(t, `{"storage":{"lake":{"measured":{"at":0,"level_mwh":1}},"pond":{}}}`, `{"storage":{"lake":{},"pond":{}}}`,
		`{"storage":{"lake":{},"pond":{}},"initial":{}}`)
	if events, _ := migratedEvents(t, o); events != `{"unstated":{"stores":["lake"],"from_period":5,"version":2}}` {
		t.Errorf("the record is %s", events)
	}
	for measured, wanted := range map[string]string{
		`"lake":{"measured":{"at":"2030-01-01T04:00Z"}}`: "2030-01-01T05:00:00Z or later",
		`"lake":{"measured":{"at":"2030-01-01T05:00Z"}}`: "",
		`"pond":{"measured":{"at":"2029-12-31T23:00Z"}}`: "2030-01-01T00:00:00Z or later",
		`"pond":{"measured":{"at":"2030-01-01T01:00Z"}}`: "",
	} {
		_, err := areafiles.LoadArea(t.Context(), o.Memory, "north", &pb.LoadAreaRequest{Json: []byte(`{"storage":{` + measured + `}}`)})
		if (err == nil) != (wanted == "") || err != nil && !strings.Contains(err.Error(), wanted) {
			t.Errorf("%s: %v", measured, err)
		}
	}
}

// withHorizons has an area with a version on each of these days of 2030. Day 0 stands for no times.
func withHorizons(t *testing.T, area, counter string, days []int) old {
	o := newOld(t, area)
	for i, day := range days {
		key := &pb.PlanKey{PeriodMs: 3_600_000}
		if day > 0 {
			key.StartUnixMs = time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC).UnixMilli()
		}
		o.Memory[numbered("version", uint64(i+1))] = store.Record(numbered("version", uint64(i+1)), &pb.Version{Number: uint64(i + 1), Key: key})
	}
	o.put(store.Counter(counter, uint64(len(days))))
	return o
}

func TestAnUndatedOutageCountsFromTheFirstStartHoweverManyVersionsFollow(t *testing.T) {
	for _, format := range []uint64{7, 8} {
		o := withHorizons(t, "north", "installed", slices.Concat([]int{0, 0, 1, 2}, slices.Repeat([]int{3}, 300)))
		o.put(store.Counter(formatKey, format), store.Entry{Key: "area", Value: zipped(`{"outages":{"g":{"from":40}}}`)})
		if format == 8 {
			o.put(store.Entry{Key: firstStartKey, Value: []byte("2030-01-03T00:00:00Z")})
		}
		if o.migrate(); string(o.Memory[firstStartKey].Value) != "2030-01-01T00:00:00Z" {
			t.Errorf("from format %d, it counts from %s", format, o.Memory[firstStartKey].Value)
		}
	}
}

func TestATiesUndatedOutageGetsTheDateOfTheFirstStart(t *testing.T) {
	o := withHorizons(t, "", ledger.Ledger{}.CountKey(), []int{0, 1, 2, 3})
	grid := &pb.Grid{PeriodMinutes: 60, Outages: []*pb.TieOutage{{Tie: "t", FromPeriod: 8, UntilPeriod: 12}}}
	o.put(store.Counter(formatKey, 8), store.Record(gridKey, grid))
	o.migrate()
	if must(t, store.Read(t.Context(), o.Memory, store.One(gridKey, &grid))); !grid.Outages[0].Until.AsTime().Equal(noon) {
		t.Errorf("the grid has %v", grid.Outages)
	}
}

func TestALevelThatNoReleaseHasCountedDoesNotComeToLife(t *testing.T) {
	const file = `{"storage":{"lake":{"capacity_mwh":1000},"pond":{"capacity_mwh":10}}}`
	const level = `{"at":"2030-01-01T02:00Z","level_mwh":1500}`
	o := withVersions(t, file, file, `{}`)
	o.put(store.Entry{Key: measurementsKey, Value: zipped(`{"lake":{"latest":` + level + `}}`)})
	if events, _ := migratedEvents(t, o); !strings.Contains(events, `"withdrawn":true`) {
		t.Errorf("from format 7, the record is %s", events)
	}

	// The pond's was possible when format 8 took it in.
	o.put(store.Counter(formatKey, 8),
		store.Entry{Key: "events", Value: zipped(`{"stores":{"lake":[{"measured":` + level + `}],"pond":[{"measured":` + level + `}]}}`)},
		store.Entry{Key: numbered("replaced-file", 1), Value: zipped(`{"storage":{"pond":{"capacity_mwh":2000,"measured":` + level + `}}}`)})
	o.migrate()
	if all, err := areafiles.ReadEvents(o.Memory["events"].Value); err != nil || !all.Stores["lake"][0].Withdrawn || all.Stores["pond"][0].Withdrawn {
		t.Errorf("from format 8, the record is %v: %v", all, err)
	}
}

func TestTheRecordOfEventsIsNoRevisionOfTheFiles(t *testing.T) {
	const file = `{"storage":{"lake":{"capacity_mwh":9,"measured":{"at":"2030-01-01T04:00Z","level_mwh":4}}}}`
	o := withVersions(t, file, file, `{}`)
	then, err := keptSources(t.Context(), o.Memory, 2)
	own := &records.StandingPlan{Vote: &pb.StandingVote{Version: 2}, Brief: then.Brief, Files: areafiles.FilesDigest(then)}
	o.put(store.Record(participant.StandingPlanKey, own))
	migratedEvents(t, o)
	today := &records.Inputs{Revision: 2}
	must(t, errors.Join(err, areafiles.ReadFiles(t.Context(), o.Memory, "", today, store.One(participant.StandingPlanKey, &own))))
	if !areafiles.SameFiles(then, today) || !bytes.Equal(own.Files, areafiles.FilesDigest(today)) {
		t.Error("a hold or the standing vote takes the files for revised")
	}
	if today.Revision++; areafiles.SameFiles(then, today) {
		t.Error("a later revision, which may have withdrawn the level, passes for the same")
	}
}
