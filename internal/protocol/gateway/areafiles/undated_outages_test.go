package areafiles

import (
	"slices"
	"testing"
	"time"

	"tieline/internal/protocol/publish"
)

func TestAnOutageWithoutADateIsListedAtItsHoursOfTheDay(t *testing.T) {
	evening := publish.Horizon{Start: time.Date(2030, 1, 1, 18, 0, 0, 0, time.UTC), Period: 6 * time.Hour, Periods: 4}
	for _, c := range []struct {
		outage outage
		want   [][2]int
	}{
		{outage{"from": 1.0, "until": 2.0}, [][2]int{{2, 3}}},
		{outage{"from": 2.0, "until": 4.0}, [][2]int{{0, 1}, {3, 4}}},
		{outage{"from": 3.0}, [][2]int{{0, 4}}},
		{outage{"from": "2030-01-02T00:00Z", "until": "2030-01-02T06:00Z"}, [][2]int{{1, 2}}},
	} {
		if got := c.outage.spans(evening, time.Time{}); !slices.Equal(got, c.want) {
			t.Errorf("%v lies in %v", c.outage, got)
		}
	}
}

func TestADailyOutageIsListedOnEveryDayOfALongHorizon(t *testing.T) {
	twoDays := publish.Horizon{Start: hourOfToday(0), Period: time.Hour, Periods: 48}
	if got := (outage{"from": 22.0, "until": 26.0}).spans(twoDays, time.Time{}); !slices.Equal(got, [][2]int{{0, 2}, {22, 26}, {46, 48}}) {
		t.Errorf("it lies in %v", got)
	}
}
