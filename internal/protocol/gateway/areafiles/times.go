package areafiles

import (
	"cmp"
	"regexp"
	"strconv"
	"time"
)

// timeGrammar is that of tieline/study/times.py. Both are tested on testdata/times.json.
var timeGrammar = regexp.MustCompile(`^(\d{4})-?(?:(\d\d)-?(\d\d)|W(\d\d)(?:-?(\d))?)\D` +
	`(\d\d)(?::?(\d\d)(?::?(\d\d)(?:[.,](\d+))?)?)? ?(?:Z|([-+])(\d\d)(?::?(\d\d)(?::?(\d\d))?)?)$`)

// timeOf reads a time of an area's file, or returns zero. The client has checked the ranges of its numbers.
func timeOf(value any) time.Time {
	text, _ := value.(string)
	if usual, err := time.Parse(time.RFC3339, text); err == nil && usual.Nanosecond() == 0 { // A record has thousands.
		return usual.UTC()
	}
	found := timeGrammar.FindStringSubmatch(text)
	if found == nil {
		return time.Time{}
	}
	const year, month, day, week, weekday, clock, fraction, sign, offset = 1, 2, 3, 4, 5, 6, 9, 10, 11
	number := func(group int) int {
		n, _ := strconv.Atoi(found[group]) // What is left out is zero.
		return n
	}
	duration := func(hours int) time.Duration {
		return time.Duration(number(hours)*3600+number(hours+1)*60+number(hours+2)) * time.Second
	}
	date := time.Date(number(year), time.Month(number(month)), number(day), 0, 0, 0, 0, time.UTC)
	if found[week] != "" {
		inWeek1 := time.Date(number(year), time.January, 4, 0, 0, 0, 0, time.UTC)
		date = inWeek1.AddDate(0, 0, 7*(number(week)-1)+cmp.Or(number(weekday), 1)-cmp.Or(int(inWeek1.Weekday()), 7))
	}
	found[fraction] = (found[fraction] + "000000")[:6]
	local := date.Add(duration(clock) + time.Duration(number(fraction))*time.Microsecond)
	if found[sign] == "-" {
		return local.Add(duration(offset))
	}
	return local.Add(-duration(offset))
}
