package areafiles

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

func TestANewFileEndsAnOutageOnlyIfItIsMeantToAndTheLogSaysSo(t *testing.T) {
	const (
		units         = `"thermal_generators":{"coal":{},"gas":{}}`
		today         = `"start":"2030-01-01T00:00Z",` + units
		inForce       = `{` + today + `,"outages":{"gas":{"from":2,"until":3}},"recorded_outages":{"coal":[{"from":1}]}}`
		booked, trip  = "gas from period 2 until period 3", "coal from period 1 until further notice"
		dated, second = ", counted from 2030-01-01T00:00Z", "loaded revision 2 of areas/north.json"
	)
	for name, c := range map[string]struct {
		json, claim     string
		replaces        uint64
		outages, logged string
	}{
		"a forecast":               {`{` + today + `}`, "", 0, booked + "; " + trip, second},
		"one that names its base":  {`{` + today + `}`, "", 1, booked + "; " + trip, second},
		"one with a stale copy":    {`{` + today + `,"recorded_outages":{}}`, "", 0, booked + "; " + trip, second},
		"one that states its own":  {`{` + today + `,"outages":{}}`, "", 0, trip, "removed the outage of " + booked},
		"one that lacks the units": {`{"start":"2030-01-01T00:00Z"}`, "", 0, trip + "; " + booked, second},
		"one where it is a store":  {`{"start":"2030-01-01T00:00Z","storage":{"gas":{}}}`, "", 0, booked + "; " + trip, second},
		"a PyPSA network":          {`{"start":"2030-01-01T00:00Z","solver":"pypsa"}`, "", 0, trip + "; " + booked, second},
		"tomorrow's":               {`{"start":"2030-01-02T00:00Z",` + units + `}`, "", 0, booked + dated + "; " + trip + dated, second},
		"an edit":                  {`{` + today + `,"recorded_outages":{}}`, "", 1, booked, "removed the outage of " + trip},
		"an edit that lies":        {`{` + today + `}`, "added an outage", 1, "", "removed the outage of " + trip},
	} {
		s, ctx := storetest.Memory{}, t.Context()
		request := &pb.LoadAreaRequest{Json: []byte(c.json), Replaces: c.replaces, OutageChanges: c.claim}
		for _, each := range []*pb.LoadAreaRequest{{Json: []byte(inForce)}, request, request} {
			if _, err := LoadArea(ctx, s, "north", each); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		held, _ := ReadArea(ctx, s)
		log, _ := audit.List(ctx, s, &pb.ListAuditRequest{})
		var file document
		_ = json.Unmarshal(held.Json, &file)
		outages, logged := strings.Join(file.describeOutages(), "; "), log.Entries[0].Text
		if outages != c.outages || held.Revision != 2 || !strings.Contains(logged, c.logged) || strings.Contains(logged, "an outage") {
			t.Errorf("%s: revision %d has %q, and the log has %q", name, held.Revision, outages, logged)
		}
	}
}

func horizonAt(hour int) publish.Horizon {
	return publish.Horizon{Start: hourOfToday(hour), Period: time.Hour, Periods: 24}
}

func TestAnOutageGetsItsTimeOnce(t *testing.T) {
	const untimed = -1
	file := func(hour int, outages string) string {
		start := fmt.Sprintf(`"start":%q,`, timeText(hourOfToday(hour)))
		if hour == untimed {
			start = ""
		}
		return `{` + start + outages + `"thermal_generators":{"g":{}}}`
	}
	stating := func(key, outage string) string { return file(untimed, `"`+key+`":{"g":[`+outage+`]},`) }
	open, closed := `{"from":10}`, `{"from":10,"until":14}`
	// A step loads a file, or commits a version that begins at that hour.
	for name, c := range map[string]struct {
		steps []any
		hour  int
		want  [][2]int
	}{
		"one that has begun":         {[]any{stating(stated, open), 0, 24, file(24, "")}, 24, [][2]int{{0, 24}}},
		"in a file without a start":  {[]any{stating(stated, open), 0, 24, stating(stated, open) + " "}, 24, [][2]int{{0, 24}}},
		"one of tomorrow":            {[]any{stating(stated, `{"from":30}`), 0, file(0, ""), 24}, 24, [][2]int{{6, 24}}},
		"one that comes after rolls": {[]any{file(untimed, ""), 0, 24, stating(stated, open), file(30, "")}, 24, [][2]int{{10, 24}}},
		"and is repeated later":      {[]any{file(untimed, ""), 0, stating(stated, open), 24, stating(stated, open)}, 24, [][2]int{{0, 24}}},
		"a study's first start":      {[]any{stating(stated, open), untimed, file(6, "")}, 6, [][2]int{{10, 24}}},
		"a recorded one's":           {[]any{stating(recorded, closed), untimed, file(6, "")}, 6, [][2]int{{10, 14}}},
		"and the day after":          {[]any{stating(recorded, closed), untimed, file(6, ""), 6, file(30, "")}, 30, nil},
		"a daily one":                {[]any{stating(stated, closed), 0, file(6, ""), file(54, "")}, 54, [][2]int{{4, 8}}},
		"a change to PyPSA":          {[]any{stating(stated, open), 0, `{"solver":"pypsa"}`, 24}, 24, [][2]int{{0, 24}}},
	} {
		s, version := storetest.Memory{}, uint64(0)
		for _, step := range c.steps {
			if hour, isRun := step.(int); isRun {
				start := hourOfToday(hour)
				if version++; hour == untimed {
					start = time.Time{}
				}
				install(t, s, version, start, `{}`)
			} else if _, err := LoadArea(t.Context(), s, "north", &pb.LoadAreaRequest{Json: []byte(step.(string))}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		given, _ := givenToRun(t, s)
		var got [][2]int
		for _, o := range UnitOutages(given, horizonAt(c.hour)) {
			got = append(got, [2]int{int(o.FromPeriod), int(o.UntilPeriod)})
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it is out in %v, by %s", name, got, given)
		}
	}
}

func TestAnOwnSolverIsTakenUpOnlyOnceEveryOutageIsOver(t *testing.T) {
	const own, plain = `{"solver":"a:B"}`, `{"start":"2030-01-02T00:00Z"}`
	s := storetest.Memory{}
	load := func(hour int, request *pb.LoadAreaRequest) (string, error) {
		_, err := LoadArea(audit.WithCaller(t.Context(), audit.Caller{At: hourOfToday(hour)}), s, "north", request)
		held, _ := ReadArea(t.Context(), s)
		return string(held.Json), err
	}
	install(t, s, 1, hourOfToday(0), `{}`)
	_, _ = load(0, &pb.LoadAreaRequest{Json: []byte(`{"start":"2030-01-01T00:00Z","recorded_outages":{"coal":[{"from":1,"until":5}]}}`)})
	if _, err := load(4, &pb.LoadAreaRequest{Json: []byte(own)}); err == nil || !strings.Contains(err.Error(), "coal is out from period 1") {
		t.Fatalf("during the outage: %v", err)
	}
	if got, err := load(5, &pb.LoadAreaRequest{Json: []byte(own)}); got != own {
		t.Fatalf("the solver gets %s: %v", got, err)
	}
	_, _ = load(5, &pb.LoadAreaRequest{Json: []byte(own + " ")})
	if got, _ := load(5, &pb.LoadAreaRequest{Json: []byte(plain), Replaces: 3}); !strings.Contains(got, `"coal":[{"counted_from":"2030-01-01T00:00Z","from":1,"until":5}]`) {
		t.Fatalf("a run that goes back would get %s", got)
	}
}
