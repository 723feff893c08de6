package migration

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"strings"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway/areafiles"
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
		o.put(store.Record(numbered("sources", uint64(i+1)), &records.Inputs{Brief: brief, AreaGzip: zipped(file)}))
	}
	o.put(store.Counter("installed", 2), store.Record(numbered("version", 2), &pb.Version{Number: 2, Key: key}),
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
	const file = `{"outages":{"g":{"from":10}},"storage":{"lake":{},"pond":{"measured":{"at":"2030-01-01T04:00Z","level_mwh":4}}}}`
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
