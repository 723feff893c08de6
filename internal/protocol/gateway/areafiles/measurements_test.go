package areafiles

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/gzipped"
)

const today = "2030-01-01T00:00Z"

func hourOfToday(n int) time.Time { return timeOf(today).Add(time.Duration(n) * time.Hour) }

// install makes a version of 24 hours the latest, as its horizon begins. It has no times if its start is zero.
func install(t *testing.T, s store.Store, number uint64, start time.Time, plan string) {
	t.Helper()
	installFrom(t, s, number, start, plan, &pb.Origin{DecidedUnixMs: start.UnixMilli()})
}

func installFrom(t *testing.T, s store.Store, number uint64, start time.Time, plan string, origin *pb.Origin) {
	t.Helper()
	key := &pb.PlanKey{PeriodMs: 3_600_000}
	if !start.IsZero() {
		key.StartUnixMs = start.UnixMilli()
	}
	brief := &pb.Brief{StartUnixMs: key.StartUnixMs, PeriodMs: key.PeriodMs, Periods: 24}
	if err := NoteHorizon(t.Context(), s, brief); err != nil {
		t.Fatal(err)
	}
	numbered := func(prefix string) string { return fmt.Sprintf("%s/%012d", prefix, number) }
	_, err := s.Write(t.Context(), store.Change{Put: []store.Entry{
		store.Counter("installed", number), store.Record(numbered("sources"), &records.Inputs{Brief: brief}),
		store.Record(numbered("version"), &pb.Version{Number: number, Key: key, Origin: origin}),
		store.Record(numbered("plan"), &records.Prepared{PlanGzip: gzipped.Compress([]byte(plan))}),
	}})
	if err != nil {
		t.Fatal(err)
	}
}

// givenToRun returns a run's copy of the file, and its events.
func givenToRun(t *testing.T, s store.Store) (file []byte, all events) {
	t.Helper()
	var inputs records.Inputs
	if err := ReadFiles(t.Context(), s, "", &inputs); err != nil {
		t.Fatal(err)
	}
	var fields document
	file, _ = gzipped.Decompress(inputs.AreaGzip)
	if err := json.Unmarshal(file, &fields); err != nil {
		t.Fatal(err)
	}
	_ = json.Unmarshal(fields[eventsField], &all)
	return file, all
}

func notWithdrawn(own []measurement) string {
	var texts []string
	for _, m := range own {
		if !m.Withdrawn {
			texts = append(texts, fmt.Sprint(m.place(present{Horizon: horizonAt(0)}), "=", m.Measured["level_mwh"]))
		}
	}
	return strings.Join(texts, " ")
}

func TestAMeasurementStaysOnRecordUntilItIsWithdrawn(t *testing.T) {
	file := func(start, measured string) string {
		return fmt.Sprintf(`{"start":%q,"storage":{"lake":{"capacity_mwh":[900,950]%s}}}`, start, measured)
	}
	at := func(hour, levelMWh int) string {
		return file(today, fmt.Sprintf(`,"measured":{"at":%d,"level_mwh":%d}`, hour, levelMWh))
	}
	plain, null, tomorrow := file(today, ""), file(today, `,"measured":null`), "2030-01-02T00:00Z"
	for name, c := range map[string]struct { // It is 09:00.
		files []string
		want  string
	}{
		"a file without it":           {[]string{at(8, 8), at(9, 9), plain}, "8=8 9=9"},
		"tomorrow's file":             {[]string{at(9, 9), file(tomorrow, "")}, "9=9"},
		"tomorrow's at the same hour": {[]string{at(9, 9), strings.Replace(at(9, 9), today, tomorrow, 1)}, "9=9 33=9"},
		"an old file again":           {[]string{at(8, 8), at(9, 9), at(8, 8)}, "8=8 9=9 8=8"},
		"a corrected level":           {[]string{at(9, 9), at(9, 90), plain}, "9=9 9=90"},
		"a withdrawn correction":      {[]string{at(9, 9), at(9, 90), null, plain, null}, "9=9"},
		"one that is spelt twice":     {[]string{at(8, 8), file(today, `,"measured":{"at":"2030-01-01T09:00Z","level_mwh":9}`), file(today, `,"measured":{"at":"2030-01-01T10:00+01:00","level_mwh":9.0}`), null}, "8=8"},
		"many corrections":            {[]string{at(8, 8), at(9, 1), at(9, 2), at(9, 3), at(9, 4), at(9, 5)}, "8=8 9=1 9=2 9=3 9=4 9=5"},
		"one ahead of the clock":      {[]string{at(29, 9), plain}, "29=9"},
		"a faulty one":                {[]string{at(9, 9), file(today, `,"measured":{"at":"noon"}`), plain}, "9=9"},
		"the store's absence":         {[]string{at(9, 9), `{}`, plain}, "9=9"},
		"other formats":               {[]string{at(9, 9), `{"solver":"a:B"}`, `{"solver":"pypsa"}`}, "9=9"},
		"null":                        {[]string{at(8, 8), at(9, 9), null}, "8=8"},
		"null again":                  {[]string{at(8, 8), at(9, 9), null, null + " ", plain, null}, "8=8"},
		"null after two mistakes":     {[]string{at(8, 8), at(29, 9), at(30, 9), null}, "8=8"},
		"two mistakes in turn":        {[]string{at(7, 7), at(8, 8), at(9, 9), null, at(8, 8), null}, "7=7"},
		"two wrong corrections":       {[]string{at(9, 9), at(9, 1), at(9, 2), null, at(9, 1), null}, "9=9"},
		"stated again after null":     {[]string{at(9, 9), null, at(9, 9)}, "9=9"},
		"many":                        {[]string{at(3, 3), at(4, 4), at(5, 5), at(6, 6), at(7, 7)}, "3=3 4=4 5=5 6=6 7=7"},
	} {
		s := storetest.Memory{}
		ctx := audit.WithCaller(t.Context(), audit.Caller{At: hourOfToday(9)})
		install(t, s, 1, hourOfToday(0), `{}`)
		for _, each := range c.files {
			if _, err := LoadArea(ctx, s, "north", &pb.LoadAreaRequest{Json: []byte(each)}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if file, all := givenToRun(t, s); notWithdrawn(all.Stores["lake"]) != c.want {
			t.Errorf("%s: the run is given %s, and should have %s", name, file, c.want)
		}
		if held, _ := ReadArea(ctx, s); string(held.Json) != c.files[len(c.files)-1] {
			t.Errorf("%s: the operator's own file has become %s", name, held.Json)
		}
	}
}

func TestAnImpossibleMeasurementIsNotRecordedWhoeverLoadsIt(t *testing.T) {
	for file, isPossible := range map[string]bool{
		`{"thermal_generators":{"g":{"power_output_maximum":400,"measured":{"at":1,"mw":408}}}}`:     true,
		`{"thermal_generators":{"g":{"power_output_maximum":400,"measured":{"at":1,"mw":409}}}}`:     false,
		`{"solver":"pypsa","generators":{"g":{"p_nom":400,"measured":{"at":1,"mw":500}}}}`:           false,
		`{"solver":"pypsa","storage_units":{"g":{"p_nom":9,"measured":{"at":1,"level_mwh":10}}}}`:    false,
		`{"storage":{"g":{"capacity_mwh":[500,100],"measured":{"at":1,"level_mwh":525}}}}`:           true,
		`{"solver":"pypsa","stores":{"g":{"e_nom":10,"measured":{"at":1,"level_mwh":10}}}, "x-a":1}`: true,
	} {
		_, err := LoadArea(t.Context(), storetest.Memory{}, "north", &pb.LoadAreaRequest{Json: []byte(file)})
		if (err == nil) != isPossible || err != nil && !strings.Contains(err.Error(), ".g.measured.") {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestAFileThatContradictsThePlanSaysWhatItsInitialStateIs(t *testing.T) {
	plan := fmt.Sprintf(`{"initial":{"carried":true,"thermal":{"g":{"on":true,"periods":9,"mw":300}}},"thermal":{"g":{"on":[%s0,0],"mw":[%s0,0]}}}`,
		strings.Repeat("1,", 22), strings.Repeat("200,", 22))
	file := func(hour, on, mw, periods int, more string) []byte {
		return fmt.Appendf(nil, `{"start":%q,%s"thermal_generators":{"g":{"power_output_maximum":400,"time_down_minimum":4,`+
			`"unit_on_t0":%d,"power_output_t0":%d,"time_up_t0":%d,"time_down_t0":%[5]d}}}`, timeText(hourOfToday(hour)), more, on, mw, periods)
	}
	for name, c := range map[string]struct {
		file     []byte
		isAsked  bool
		measured int
	}{
		"the same fields":            {file(24, 1, 300, 9, ""), false, 0},
		"as planned":                 {file(24, 0, 0, 2, ""), false, 0},
		"within a meter's error":     {file(5, 1, 207, 30, ""), false, 0},
		"after the plan":             {file(25, 1, 100, 9, ""), false, 0},
		"another status":             {file(5, 0, 0, 1, ""), true, 0},
		"another output":             {file(5, 1, 210, 9, ""), true, 0},
		"a longer rest":              {file(24, 0, 0, 9, ""), true, 0},
		"an impossible measurement":  {file(5, 1, 500, 1, `"initial_state":"measured",`), true, 0},
		"said to be planned":         {file(5, 0, 0, 1, `"initial_state":"planned",`), false, 0},
		"said to have been measured": {file(5, 0, 0, 1, `"initial_state":"measured",`), false, 1},
	} {
		s := storetest.Memory{}
		_, _ = LoadArea(t.Context(), s, "north", &pb.LoadAreaRequest{Json: file(0, 1, 300, 9, "")})
		install(t, s, 1, hourOfToday(0), plan)
		_, err := LoadArea(t.Context(), s, "north", &pb.LoadAreaRequest{Json: c.file})
		if _, all := givenToRun(t, s); (err != nil) != c.isAsked || len(all.Units["g"]) != c.measured {
			t.Errorf("%s: has recorded %v: %v", name, all.Units, err)
		}
	}
}
