package gateway

import (
	"encoding/json"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store/storetest"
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
		"one that lacks the units": {`{"start":"2030-01-01T00:00Z"}`, "", 0, trip, "removed the outage of " + booked},
		"one where it is a store":  {`{"start":"2030-01-01T00:00Z","storage":{"gas":{}}}`, "", 0, booked + "; " + trip, second},
		"a PyPSA network":          {`{"start":"2030-01-01T00:00Z","solver":"pypsa"}`, "", 0, trip, "removed the outage of " + booked},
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

func TestAnUndatedOutageCountsFromItsFilesFirstStart(t *testing.T) {
	const units = `"thermal_generators":{"coal":{}}`
	file := []byte(`{` + units + `,"recorded_outages":{"coal":[{"from":10,"until":14}]}}`)
	for _, day := range []string{"02", "03"} {
		var err error
		request := &pb.LoadAreaRequest{Json: []byte(`{"start":"2030-01-` + day + `T06:00Z",` + units + `}`)}
		if file, _, _, err = keepOutages(file, nil, request); err != nil {
			t.Fatal(err)
		}
	}
	if !strings.Contains(string(file), `"counted_from":"2030-01-02T06:00Z"`) {
		t.Fatalf("the file in force is %s", file)
	}
}

func TestARecordedOutageOutlastsASpellWithAnOwnSolver(t *testing.T) {
	const own, plain = `{"solver":"a:B"}`, `{"start":"2030-01-02T00:00Z"}`
	s, ctx := storetest.Memory{}, t.Context()
	load := func(request *pb.LoadAreaRequest) string {
		if _, err := LoadArea(ctx, s, "north", request); err != nil {
			t.Fatal(err)
		}
		held, _ := ReadArea(ctx, s)
		return string(held.Json)
	}
	load(&pb.LoadAreaRequest{Json: []byte(`{"start":"2030-01-01T00:00Z","recorded_outages":{"coal":[{"from":1}]}}`)})
	if got := load(&pb.LoadAreaRequest{Json: []byte(own)}); got != own {
		t.Fatalf("the solver gets %s", got)
	}
	load(&pb.LoadAreaRequest{Json: []byte(own + " ")})
	if got := load(&pb.LoadAreaRequest{Json: []byte(plain), Replaces: 3}); !strings.Contains(got, `"coal":[{"counted_from":"2030-01-01T00:00Z","from":1}]`) {
		t.Fatalf("the file in force is %s", got)
	}
	load(&pb.LoadAreaRequest{Json: []byte(plain), Replaces: 4, OutageChanges: "repaired"})
	load(&pb.LoadAreaRequest{Json: []byte(own)})
	if got := load(&pb.LoadAreaRequest{Json: []byte(plain)}); got != plain {
		t.Fatalf("after the repair, the file in force is %s", got)
	}
}
