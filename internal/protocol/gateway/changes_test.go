package gateway

import (
	"fmt"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

func TestARefusalIsFoundBehindAnyNumberOfWhatIfs(t *testing.T) {
	area := participant.Area{Store: storetest.Memory{}}
	var answered store.Change
	for n := range uint64(1000) {
		answered.Put = append(answered.Put, acceptance.Entry(&pb.AnsweredRun{Number: n + 1, Run: fmt.Sprintf("%04d", n), WhatIf: n > 0}))
	}
	if _, err := area.Store.Write(t.Context(), answered); err != nil {
		t.Fatal(err)
	}
	runs, err := answeredSinceInstalled(t.Context(), area)
	if err != nil {
		t.Fatal(err)
	}
	if refused, err := endedPublishing(t.Context(), area.Store, runs); err != nil || len(refused) != 1 || refused[0].Run != "0000" {
		t.Errorf("got %v and %v, want the first run alone", refused, err)
	}
}

func TestAUnitsOutageIsPlacedOnEveryPeriodThatItTouches(t *testing.T) {
	untimed := publish.Horizon{Period: time.Hour, Periods: 8}
	timed := untimed
	timed.Start = time.Date(2030, 1, 7, 6, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		horizon             publish.Horizon
		start, outage, want string
	}{
		{untimed, `null`, `"from": 2, "until": 4`, "2-4"},
		{untimed, `null`, `"from": 2`, "2-8"},
		{timed, `null`, `"from": "2030-01-07T08:00:00Z", "until": "2030-01-07T10:00:00Z"`, "2-4"},
		{timed, `null`, `"from": "2030-01-07T09:30+01:00", "until": "2030-01-07T10:01Z"`, "2-5"},
		{timed, `null`, `"from": "2030-01-06T00:00Z"`, "0-8"},
		{timed, `null`, `"from": "2030-01-06T00:00Z", "until": "2030-01-07T06:00Z"`, ""},
		{timed, `null`, `"from": "2030-01-07T14:00Z"`, ""},
		{timed, `null`, `"from": 7, "until": 9`, "1-3"},
		{timed, `"2030-01-07T04:00Z"`, `"from": 7, "until": 9`, "5-7"},
		{timed, `"2030-01-07T04:00Z"`, `"from": 1, "until": 2, "counted_from": "2030-01-07T08:00Z"`, "3-4"},
	} {
		got := ""
		for _, o := range areafiles.UnitOutages(fmt.Appendf(nil, `{"start": %s, "recorded_outages": {"coal": [{%s}]}}`, c.start, c.outage), c.horizon) {
			got += fmt.Sprintf("%d-%d", o.FromPeriod, o.UntilPeriod)
		}
		if got != c.want {
			t.Errorf("{%s} in a file that starts at %s: got %q, want %q", c.outage, c.start, got, c.want)
		}
	}
}
