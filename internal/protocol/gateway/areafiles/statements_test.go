package areafiles

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store/storetest"
)

// A desk is an operator's gateway, with a clock. Hours count from today's midnight.
type desk struct {
	t       *testing.T
	store   storetest.Memory
	clock   float64
	version uint64
}

// The clock of a study of later days, and of one of past days.
const yearsBefore, yearsAfter = -30_000, 30_000

func newDesk(t *testing.T, clock float64) *desk {
	return &desk{t: t, store: storetest.Memory{}, clock: clock}
}

func atHour(hour float64) time.Time {
	return timeOf(today).Add(time.Duration(math.Round(hour*60)) * time.Minute)
}

func (d *desk) run(start, firstOpen int) {
	d.version++
	installFrom(d.t, d.store, d.version, hourOfToday(start), `{}`, &pb.Origin{FromPeriod: uint32(firstOpen), DecidedUnixMs: atHour(d.clock).UnixMilli()})
}

// edit loads a file as a caller who has read the one in force.
func (d *desk) edit(file string) error {
	ctx := audit.WithCaller(d.t.Context(), audit.Caller{At: atHour(d.clock)})
	held, _ := ReadArea(ctx, d.store)
	_, err := LoadArea(ctx, d.store, "north", &pb.LoadAreaRequest{Json: []byte(file), Replaces: held.Revision})
	return err
}

func (d *desk) load(file string) {
	d.t.Helper()
	if err := d.edit(file); err != nil {
		d.t.Fatal(err)
	}
}

func lakeAt(hour float64, levelMWh int) string {
	return fmt.Sprintf(`{"storage":{"lake":{"capacity_mwh":1e6,"measured":{"at":%q,"level_mwh":%d}}}}`, timeText(atHour(hour)), levelMWh)
}

const lakeWithdrawn = `{"storage":{"lake":{"measured":null}}}`

func (d *desk) lake() []measurement {
	_, all := givenToRun(d.t, d.store)
	return all.Stores["lake"]
}

func TestAWithdrawalTakesNoMeasurementWhoseTimeHasPassed(t *testing.T) {
	for name, c := range map[string]struct {
		decided, clock float64
		starts         []int
	}{
		"within the horizon":     {0, 31, []int{24}},
		"after it has ended":     {0, 31, []int{0}},
		"after an early roll":    {0, 31, []int{24, 48}},
		"in a study of new days": {yearsBefore, yearsBefore, []int{24}},
		"in one of past days":    {yearsAfter, yearsAfter, []int{24}},
	} {
		d := newDesk(t, c.decided)
		for _, start := range c.starts {
			d.run(start, 0)
		}
		d.clock = c.clock
		d.load(lakeAt(29, 100))
		d.load(lakeAt(30, 555))
		d.load(lakeWithdrawn)
		if got := notWithdrawn(d.lake()); got != "29=100" {
			t.Errorf("%s: %q stand", name, got)
		}
	}
}

func TestAStudyStaysLiveThroughAMistakenRoll(t *testing.T) {
	d := newDesk(t, 9)
	d.run(0, 9)
	d.run(24*30, 0)
	told, err := Present(audit.WithCaller(t.Context(), audit.Caller{At: atHour(10)}), d.store)
	if err != nil || !told.Live || !told.At.AsTime().Equal(atHour(10)) {
		t.Errorf("the present is %v: %v", told, err)
	}
}

func TestANewMeasurementThatNoRunCouldCountIsRejected(t *testing.T) {
	d := newDesk(t, 0)
	d.run(0, 0)
	for _, hour := range []float64{1, 2, 3} {
		d.load(lakeAt(hour, 100))
	}
	d.clock = 72
	d.run(72, 0)
	d.run(73, 0)
	for file, isTaken := range map[string]bool{
		lakeAt(1, 100): true, lakeAt(3, 100): true, lakeAt(47.75, 5): true, lakeAt(3, 5): false, lakeAt(47.5, 5): false,
	} {
		own := &desk{t, maps.Clone(d.store), d.clock, d.version}
		own.load(`{}`)
		if err := own.edit(file); (err == nil) != isTaken || err != nil && !strings.Contains(err.Error(), "storage.lake.measured.at") {
			t.Errorf("%s: %v", file, err)
		}
	}
}

// The right answers come from a list of all that was ever stated.
func TestPruningChangesNoMeasurementThatARunCounts(t *testing.T) {
	type said struct {
		hour     float64
		levelMWh int
	}
	counted := func(all []said, boundary int) (latest said) {
		latest.hour = math.Inf(-1)
		for _, m := range all {
			if m.levelMWh > 0 && m.hour <= float64(boundary)+0.5 && m.hour >= latest.hour {
				latest = m
			}
		}
		return latest
	}
	for seed := range uint64(4) {
		random, isLive := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		d, start, now := newDesk(t, yearsBefore), 0, 0.0
		var log []said
		d.load(`{}`)
		for step := 1; step <= 240; step++ {
			if now += float64(random.IntN(4)) / 4; isLive {
				d.clock = now
			}
			switch n := random.IntN(10); {
			case n == 0 || step == 1:
				start = int(now) / 12 * 12
				d.run(start, int(now)-start)
			case n < 3:
				d.load(lakeWithdrawn)
				for i, m := range log {
					if i == len(log)-1 || isLive && m.hour > now+1 {
						log[i].levelMWh = 0
					}
				}
			default:
				log = append(log, said{now + float64(random.IntN(24)-16)/4, step})
				d.load(lakeAt(log[len(log)-1].hour, step))
			}
			var kept []said
			for _, m := range d.lake() {
				if !m.Withdrawn {
					kept = append(kept, said{m.place(present{Horizon: horizonAt(0)}), int(m.Measured["level_mwh"].(float64))})
				}
			}
			for boundary := start - 24; boundary < start+24; boundary++ {
				if got, want := counted(kept, boundary), counted(log, boundary); got != want {
					t.Fatalf("seed %d, step %d: hour %d begins from %v, and not %v", seed, step, boundary, got, want)
				}
			}
		}
		if kept := len(d.lake()); kept > lastKept+10 {
			t.Errorf("seed %d: keeps %d of %d measurements", seed, kept, len(log))
		}
	}
}

func TestTheRecordOfAFleetThatIsMeasuredAllDayStaysSmall(t *testing.T) {
	const units = 200
	d := newDesk(t, 0)
	for ; d.clock < 24; d.clock++ {
		d.run(0, int(d.clock))
		fleet := map[string]any{}
		for unit := range units {
			fleet[fmt.Sprint(unit)] = map[string]any{"measured": map[string]any{"at": timeText(atHour(d.clock)), "on": 0}}
		}
		file, _ := json.Marshal(map[string]any{"thermal_generators": fleet})
		d.load(string(file))
	}
	if _, all := givenToRun(t, d.store); len(all.Units["7"]) != 2+sparesKept/units || all.Units["7"][0].String() != timeText(atHour(12)) {
		t.Errorf("a unit has %v", all.Units["7"])
	}
}

func TestADroppedOutageKeepsTheTimeThatItHasLasted(t *testing.T) {
	file := func(start, key, outages string) string {
		return fmt.Sprintf(`{%s"thermal_generators":{"g":{}},"network":{"lines":{"l":{}}},%q:{%s}}`, start, key, outages)
	}
	const dated, tomorrows = `"start":"2030-01-01T00:00Z",`, `"start":"2030-01-01T06:00Z",`
	states := func(outages string) string { return file(dated, stated, `"g":[`+outages+`]`) }
	records := func(outages string) string { return file(dated, recorded, `"g":[`+outages+`]`) }
	const trip = `{"from":"2030-01-01T00:00Z","x-actual_from":"2030-01-01T08:15Z"}`
	for name, c := range map[string]struct { // It is 10:30, and the latest run opened at 09:00.
		files     []string
		want      string
		otherDays string
	}{
		"a repaired trip":           {[]string{records(trip), records("")}, "8.25-10.5?", "8.25-9?"},
		"one of no known beginning": {[]string{records(`{"from":0}`), records("")}, "", ""},
		"one that is over":          {[]string{states(`{"from":2,"until":4}`), states("")}, "2-4", "2-4"},
		"one that is under way":     {[]string{states(`{"from":2,"until":14}`), states(`{"from":20}`)}, "2-10.5?", "2-9?"},
		"one that has not begun":    {[]string{states(`{"from":12}`), states("")}, "", ""},
		"a corrected end":           {[]string{states(`{"from":2}`), states(`{"from":2,"until":3}`)}, "", ""},
		"a corrected beginning":     {[]string{states(`{"from":2}`), states(`{"from":3}`)}, "", ""},
		"one that a later file has": {[]string{states(`{"from":2}`), file(tomorrows, stated, `"g":{"from":0}`)}, "2-6", "2-6"},
		"an edit of an ended one":   {[]string{records(trip), records(""), records("") + " "}, "8.25-10.5?", "8.25-9?"},
		"a withdrawn one":           {[]string{records(trip), records(""), records(`{"from":"2030-01-01T08:15Z","until":"2030-01-01T08:15Z"}`)}, "", ""},
		"a line's":                  {[]string{file(dated, stated, `"l":{"from":2}`), states("")}, "", ""},
		"a daily one":               {[]string{file("", stated, `"g":{"from":10,"until":12}`), file("", stated, "")}, "10-10.5?", ""},
	} {
		for clock, want := range map[float64]string{10.5: c.want, yearsBefore: c.otherDays, yearsAfter: c.otherDays} {
			d := newDesk(t, clock)
			d.run(0, 9)
			for _, each := range c.files {
				d.load(each)
			}
			given, _ := givenToRun(t, d.store)
			var got []string
			for _, own := range outagesIn(given, recorded) {
				for _, o := range own {
					hour := func(field string) float64 { return timeOf(o[field]).Sub(atHour(0)).Hours() }
					got = append(got, fmt.Sprint(hour(actualFrom), "-", hour("until"), map[any]string{true: "?"}[o[stamped]]))
				}
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%s, at hour %v: the run is given %s, and should have %q", name, clock, given, want)
			}
		}
	}
}

func TestWithoutTimesADroppedOutageIsKeptApartFromTheFile(t *testing.T) {
	d := newDesk(t, 0)
	installFrom(t, d.store, 1, time.Time{}, `{}`, &pb.Origin{FromPeriod: 9})
	d.load(`{"recorded_outages":{"g":{"from":8,"x-actual_from":8}}}`)
	d.load(`{"recorded_outages":{}}`)
	if given, all := givenToRun(t, d.store); !slices.Equal(all.Ended["g"], []endedPeriods{{8, 9, 1, true}}) || len(outagesIn(given, recorded)) > 0 {
		t.Errorf("the run is given %s", given)
	}
	if told, err := Present(t.Context(), d.store); err != nil || len(told.Ended) != 1 {
		t.Errorf("a client is told %v: %v", told, err)
	}
	d.load(`{"recorded_outages":{"g":{"from":8,"until":8}}}`)
	if given, all := givenToRun(t, d.store); len(all.Ended["g"]) > 0 {
		t.Errorf("once it has been taken back, the run is given %s", given)
	}
}

func TestNoLoadAfterAGapOrAMistakenRollDropsWhatARunMayReplay(t *testing.T) {
	d := newDesk(t, yearsBefore)
	d.run(0, 9)
	d.load(`{"recorded_outages":{"lake":{"from":"2030-01-01T00:00Z","x-actual_from":"2030-01-01T00:00Z"}}}`)
	d.load(`{"recorded_outages":{}}`)
	for _, hour := range []float64{1, 2, 3} {
		d.load(lakeAt(hour, 100))
	}
	d.run(24*30, 0)
	d.load(lakeAt(9, 100)) // The manual asks for this before a run goes back.
	d.run(24*60, 0)
	d.load(`{}`)
	if given, all := givenToRun(t, d.store); len(outagesIn(given, recorded)["lake"]) != 1 || len(all.Stores["lake"]) != 4 {
		t.Errorf("the run is given %s", given)
	}
}

func TestAStatedOutageStillCorrectsThePastOnceItIsARecordedOne(t *testing.T) {
	d := newDesk(t, 9)
	d.run(0, 9)
	d.load(`{"start":"2030-01-01T00:00Z","thermal_generators":{"g":{}},"outages":{"g":{"from":8}}}`)
	d.load(`{"start":"2030-01-01T00:00Z","solver":"pypsa"}`)
	if given, _ := givenToRun(t, d.store); len(outagesIn(given, recorded)["g"]) != 1 || outagesIn(given, recorded)["g"][0][actualFrom] != 8.0 {
		t.Errorf("the run is given %s", given)
	}
}

func TestADailyOutageThatChangesKeepsItsEarlierDays(t *testing.T) {
	d := newDesk(t, 1)
	d.run(0, 1)
	d.load(`{"thermal_generators":{"g":{}},"outages":{"g":{"from":8,"until":12}}}`)
	d.clock = 34
	d.run(24, 10)
	d.load(`{"thermal_generators":{"g":{}},"outages":{"g":{"from":9,"until":12}}}`)
	given, all := givenToRun(t, d.store)
	if kept := outagesIn(given, recorded)["g"]; len(kept) != 1 || kept[0]["from"] != timeText(atHour(8)) || all.DailyFrom["g"] != timeText(atHour(24)) {
		t.Errorf("the run is given %s", given)
	}
}

func TestTheTimeThatIsTakenBackOfAnOutageIsNoted(t *testing.T) {
	d := newDesk(t, 9)
	d.run(0, 9)
	d.load(`{"recorded_outages":{"g":{"from":"2030-01-01T02:00Z","x-actual_from":"2030-01-01T02:00Z"}}}`)
	d.load(`{"recorded_outages":{"g":{"from":"2030-01-01T02:00Z","until":"2030-01-01T02:00Z"}}}`)
	if given, all := givenToRun(t, d.store); !slices.Equal(all.TakenBack["g"], []takenBack{{timeText(atHour(2)), timeText(atHour(9))}}) {
		t.Errorf("the run is given %s", given)
	}
}

func TestThePeriodsThatAreTakenBackOfAnOutageAreNotedWithoutTimes(t *testing.T) {
	for name, between := range map[string]string{"at once": `{"recorded_outages":{"g":{"from":2,"x-actual_from":2}}}`, "after its repair": `{"recorded_outages":{}}`} {
		d := newDesk(t, 9)
		installFrom(t, d.store, 1, time.Time{}, `{}`, &pb.Origin{FromPeriod: 9})
		d.load(`{"recorded_outages":{"g":{"from":2,"x-actual_from":2}}}`)
		d.load(between)
		d.load(`{"recorded_outages":{"g":{"from":2,"until":2}}}`)
		if given, all := givenToRun(t, d.store); !slices.Equal(all.TakenBack["g"], []takenBack{{2.0, 9.0}}) {
			t.Errorf("%s, the run is given %s", name, given)
		}
	}
}

func TestALiveStudyTakesAMeasurementOfThisHourHoweverFarItHasRolled(t *testing.T) {
	d := newDesk(t, 9)
	for _, start := range []int{0, 72, 96} {
		d.run(start, 0)
	}
	d.load(lakeAt(9, 100))
}

func TestAnotherMaximumDoesNotStateTheInitialConditionsAgain(t *testing.T) {
	d := newDesk(t, 9)
	for _, most := range []string{`400`, `400,"measured":{"at":0,"on":1,"mw":50,"since":0}`, `0`, `400`} {
		d.load(`{"start":"2030-01-01T00:00Z","initial_state":"measured","thermal_generators":{"g":{"time_down_t0":1,"power_output_maximum":` + most + `}}}`)
	}
	if given, all := givenToRun(t, d.store); len(all.Units["g"]) != 2 {
		t.Errorf("the run is given %s", given)
	}
}
