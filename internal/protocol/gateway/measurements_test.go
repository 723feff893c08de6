package gateway

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func TestARunIsGivenTheLatestMeasurementThatItsFileLacks(t *testing.T) {
	const today, eight, nine = "2030-01-01T00:00Z", `"2030-01-01T08:00Z"`, `"2030-01-01T09:00Z"`
	file := func(start string, initialMWh int, at string, levelMWh int) string {
		measured := ""
		if at != "" {
			measured = fmt.Sprintf(`,"measured":{"at":%s,"level_mwh":%d}`, at, levelMWh)
		}
		return fmt.Sprintf(`{"start":%q,"storage":{"lake":{"initial_mwh":%d%s}}}`, start, initialMWh, measured)
	}
	measured := func(at string, levelMWh int) string { return file(today, 500, at, levelMWh) }
	plain := measured("", 0)
	for name, c := range map[string]struct {
		files   []string
		wantMWh float64
	}{
		"none while the file has it":    {[]string{measured(nine, 9)}, 0},
		"a file without it":             {[]string{measured(eight, 8), measured(nine, 9), plain}, 9},
		"tomorrow's file":               {[]string{measured(nine, 9), file("2030-01-02T00:00Z", 700, "", 0)}, 9},
		"an old file again":             {[]string{measured(eight, 8), measured(nine, 9), measured(`"2030-01-01T09:00+01:00"`, 8)}, 9},
		"a corrected level":             {[]string{measured(nine, 9), measured(nine, 90), measured(nine, 9), plain}, 9},
		"a corrected time":              {[]string{measured(nine, 9), measured(eight, 8), plain}, 8},
		"one by period":                 {[]string{measured("9", 9), plain}, 9},
		"a faulty one":                  {[]string{measured(nine, 9), measured(`"noon"`, 12), plain}, 9},
		"the store's absence":           {[]string{measured(nine, 9), `{}`, plain}, 9},
		"none after an own solver":      {[]string{measured(nine, 9), `{"solver":"pypsa"}`, plain}, 0},
		"a new level for the same time": {[]string{measured("0", 9), file(today, 700, "", 0)}, 0},
		"none without a date":           {[]string{file("", 500, "3", 9), file("", 500, "", 0)}, 0},
	} {
		s, ctx := storetest.Memory{}, t.Context()
		for _, each := range c.files {
			if _, err := LoadArea(ctx, s, "north", &pb.LoadAreaRequest{Json: []byte(each)}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		var inputs records.Inputs
		if err := readFiles(ctx, s, "", &inputs); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var given struct {
			Recorded map[string]measurement `json:"x-recorded_measurements"`
		}
		text, _ := decompress(inputs.AreaGzip)
		if err := json.Unmarshal(text, &given); err != nil || given.Recorded["lake"].LevelMWh != c.wantMWh {
			t.Errorf("%s: the run is given %s, and should have a record of %v MWh", name, text, c.wantMWh)
		}
		if held, _ := ReadArea(ctx, s); string(held.Json) != c.files[len(c.files)-1] {
			t.Errorf("%s: the operator's own file has become %s", name, held.Json)
		}
	}
}

func TestOnlyAMeasurementAheadOfTheClockCanBeWithdrawnInALiveService(t *testing.T) {
	const today = "2030-01-01T00:00Z"
	hour := func(n int) time.Time { return timeOf(today).Add(time.Duration(n) * time.Hour) }
	latest := lastRun{start: hour(0), opened: hour(6), end: hour(24), period: time.Hour}
	for at, want := range map[float64]bool{5: false, 9: false, 10: false, 21: true, 33: true} {
		if got := latest.isYetToCome("lake", measurement{At: at, CountedFrom: today}, hour(9)); got != want {
			t.Errorf("at 09:00, one of hour %v is yet to come: %v, want %v", at, got, want)
		}
	}
}

func TestEveryMeasurementAheadOfTheClockIsWithdrawnByLeavingItOut(t *testing.T) {
	const today, none, run = "2030-01-01T00:00Z", -1, -2
	brief := &pb.Brief{StartUnixMs: timeOf(today).UnixMilli(), PeriodMs: 3_600_000, Periods: 24}
	version := store.Change{Put: []store.Entry{
		store.Counter("installed", 1), store.Record("sources/000000000001", &records.Inputs{Brief: brief}),
	}}
	// A step commits a run, or loads a file that has the measurement of that hour. It is 09:00.
	for name, c := range map[string]struct {
		steps    []int
		wantHour any
	}{
		"two":                       {[]int{run, 29, 30, none}, nil},
		"three after a true one":    {[]int{run, 8, 29, 30, 31, none}, 8.0},
		"two before the first run":  {[]int{29, 30, run, none}, nil},
		"the true one again":        {[]int{run, 8, 29, 30, 8, none}, 8.0},
		"a true one between them":   {[]int{run, 29, 8, 30, none}, 8.0},
		"true ones are not undone":  {[]int{run, 7, 8, 7, none}, 8.0},
		"one that was loaded twice": {[]int{run, 8, 29, 29, none}, 8.0},
	} {
		s := storetest.Memory{}
		ctx := audit.WithCaller(t.Context(), audit.Caller{At: timeOf(today).Add(9 * time.Hour)})
		for _, step := range c.steps {
			var err error
			if step == run {
				_, err = s.Write(ctx, version)
			} else {
				lake := "{}"
				if step != none {
					lake = fmt.Sprintf(`{"measured":{"at":%d,"level_mwh":900}}`, step)
				}
				file := fmt.Appendf(nil, `{"start":%q,"storage":{"lake":%s}}`, today, lake)
				_, err = LoadArea(ctx, s, "north", &pb.LoadAreaRequest{Json: file})
			}
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		var inputs records.Inputs
		if err := readFiles(ctx, s, "", &inputs); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var given struct {
			Recorded map[string]measurement `json:"x-recorded_measurements"`
		}
		text, _ := decompress(inputs.AreaGzip)
		if err := json.Unmarshal(text, &given); err != nil || given.Recorded["lake"].At != c.wantHour {
			t.Errorf("%s: the run is given %s, and should have the record of hour %v", name, text, c.wantHour)
		}
	}
}
