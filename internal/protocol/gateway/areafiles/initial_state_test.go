package areafiles

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/gzipped"
)

// steadyAt is a plan in which the unit gives the same all day, after 300 MW.
func steadyAt(mw int, initial string) string {
	return fmt.Sprintf(`{"initial":{%s"thermal":{"g":{"on":true,"periods":9,"mw":300}}},"thermal":{"g":{"on":[%s1],"mw":[%s%d]}}}`,
		initial, strings.Repeat("1,", 23), strings.Repeat(fmt.Sprint(mw, ","), 23), mw)
}

func beginningAt(hour, mw int, more string) *pb.LoadAreaRequest {
	return &pb.LoadAreaRequest{Json: fmt.Appendf(nil, `{"start":%q,%s"thermal_generators":{"g":{"power_output_maximum":400,`+
		`"unit_on_t0":1,"power_output_t0":%d,"time_up_t0":9}}}`, timeText(hourOfToday(hour)), more, mw)}
}

func TestAFileIsComparedWithWhatTheAreaReallyFollows(t *testing.T) {
	adopted := &records.StandingPlan{
		Brief: &pb.Brief{StartUnixMs: hourOfToday(0).UnixMilli(), PeriodMs: 3_600_000}, Vote: &pb.StandingVote{RolledStart: timestamppb.New(hourOfToday(12))},
		PlanGzip: gzipped.Compress([]byte(steadyAt(100, ""))), RolledPlanGzip: gzipped.Compress([]byte(steadyAt(150, ""))),
	}
	for name, c := range map[string]struct {
		adopted       *records.StandingPlan
		hour, rightMW int
	}{
		"an adopted plan": {adopted, 24, 100}, "its tail": {adopted, 30, 150}, "a run's opening": {nil, 5, 50}, "the plan after that": {nil, 6, 200},
	} {
		ctx := WithAdopted(t.Context(), func(context.Context, uint64) (*records.StandingPlan, error) { return c.adopted, nil })
		for _, mw := range []int{50, 100, 150, 200} {
			s := storetest.Memory{}
			_, _ = LoadArea(ctx, s, "north", beginningAt(0, 300, ""))
			install(t, s, 1, hourOfToday(0), steadyAt(200, `"x-units":{"g":{"openings":{"5":{"on":true,"periods":9,"mw":50}}}},`))
			if _, err := LoadArea(ctx, s, "north", beginningAt(c.hour, mw, "")); (err == nil) != (mw == c.rightMW) {
				t.Errorf("%s has %d MW, and a file with %d gives %v", name, c.rightMW, mw, err)
			}
		}
	}
}

func TestConditionsThatWerePassedOverDoNotComeToCountWithoutAWord(t *testing.T) {
	for initial, isAsked := range map[string]bool{"": true, `"carried":true,`: false} {
		s := storetest.Memory{}
		install(t, s, 1, hourOfToday(0), steadyAt(200, initial))
		_, _ = LoadArea(t.Context(), s, "north", beginningAt(0, 100, `"initial_state":"planned",`))
		if _, err := LoadArea(t.Context(), s, "north", beginningAt(0, 100, "")); (err != nil) != isAsked {
			t.Errorf("with {%s}: %v", initial, err)
		}
	}
}
