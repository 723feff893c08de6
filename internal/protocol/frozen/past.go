package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gzipped"
)

// An area that is cut off may follow a plan of its own in periods that later versions keep. Those versions' plans still have
// the published past. Under followedKey they have the kept periods of each series in which the area did otherwise, and
// their open periods continue from that. Workers see and make only plans as they are followed.
const followedKey, initialKey = "followed", "initial"

// A document is a plan's JSON. Every list in it with a number for each period is a series, whatever the area's model.
type document = map[string]any

// Past is the published plan whose first periods a version keeps.
type Past struct {
	Plan []byte
	// The version's horizon has so many Periods, begins Shift later than that plan's, and keeps the first Kept.
	Periods, Shift, Kept int
	// Departed says that the new plan continues another than this one as it was followed.
	Departed bool
}

// Published returns a plan as a version has it. That is the same bytes unless it continues another past.
func Published(plan []byte, past Past) ([]byte, error) {
	if !past.Departed && !mayState(past.Plan) || past.Shift < 0 {
		return plan, nil
	}
	now, before, err := parseBoth(plan, past.Plan)
	if err != nil {
		return nil, err
	}
	past.Shift = min(past.Shift, past.Periods)
	kept, followed := min(past.Kept, past.Periods-past.Shift), document{}
	for _, s := range seriesOf(now, before, past.Periods) {
		published := s.other[past.Shift:][:kept]
		if firstDifference(published, s.own) < kept {
			set(followed, s.path, s.own[:kept])
		}
		if kept > 0 {
			set(now, s.path, slices.Concat(published, s.own[kept:]))
		}
	}
	// What it did in the periods that a roll drops shows only in its initial state.
	otherStart := past.Departed && now[initialKey] != nil && (past.Shift > 0 || isCarried(now) && !reflect.DeepEqual(now[initialKey], before[initialKey]))
	if len(followed) == 0 && !otherStart {
		return plan, nil
	}
	now[followedKey] = followed
	return json.Marshal(now)
}

// Followed undoes Published, and reports whether the plan states another past.
func Followed(plan []byte) (followed []byte, stated bool, err error) {
	if !mayState(plan) {
		return plan, false, nil
	}
	whole, err := parse(plan)
	statement, stated := whole[followedKey].(document)
	if !stated {
		return plan, false, err
	}
	delete(whole, followedKey)
	overlay(whole, statement)
	followed, err = json.Marshal(whole)
	return followed, true, err
}

// OnTies returns a plan with only the flows on some ties.
func OnTies(plan []byte, ties []*pb.Tie) ([]byte, error) {
	whole, err := parse(plan)
	if err != nil {
		return nil, err
	}
	for _, key := range []string{"flows", pricesKey} {
		byTie, _ := whole[key].(document)
		maps.DeleteFunc(byTie, func(name string, _ any) bool {
			return !slices.ContainsFunc(ties, func(tie *pb.Tie) bool { return tie.Name == name })
		})
	}
	return json.Marshal(whole)
}

// FirstDifference returns the first period in which two plans for one horizon differ, or the number of periods.
func FirstDifference(a, b []byte, periods int) (int, error) {
	if bytes.Equal(a, b) {
		return periods, nil
	}
	one, other, err := parseBoth(a, b)
	first := periods
	for _, s := range seriesOf(one, other, periods) {
		first = min(first, firstDifference(s.own, s.other))
	}
	return first, err
}

func mayState(plan []byte) bool { return bytes.Contains(plan, []byte(`"`+followedKey+`":`)) }

func isCarried(plan document) bool {
	initial, _ := plan[initialKey].(document)
	return initial["carried"] == true
}

func parse(plan []byte) (whole document, err error) {
	decoder := json.NewDecoder(bytes.NewReader(plan))
	decoder.UseNumber() // so that every number keeps its digits
	err = decoder.Decode(&whole)
	return whole, err
}

func parseBoth(a, b []byte) (one, other document, err error) {
	one, oneErr := parse(a)
	other, otherErr := parse(b)
	return one, other, errors.Join(oneErr, otherErr)
}

// A series is the same one in two plans. It is zero in a plan that lacks it.
type series struct {
	path       []string
	own, other []any
}

func seriesOf(own, other document, periods int, path ...string) (found []series) {
	both := document{}
	maps.Copy(both, other)
	maps.Copy(both, own)
	row := func(value any) []any {
		if list, _ := value.([]any); len(list) == periods {
			return list
		}
		return slices.Repeat([]any{json.Number("0")}, periods)
	}
	for key, value := range both {
		if len(path) == 0 && (key == initialKey || key == followedKey || strings.HasPrefix(key, "x-")) {
			continue
		}
		switch inner := append(slices.Clone(path), key); value := value.(type) {
		case document:
			ownPart, _ := own[key].(document)
			otherPart, _ := other[key].(document)
			found = append(found, seriesOf(ownPart, otherPart, periods, inner...)...)
		case []any:
			if len(value) == periods {
				found = append(found, series{inner, row(own[key]), row(other[key])})
			}
		}
	}
	return found
}

// firstDifference compares as many numbers as the first list has, however they are spelt.
func firstDifference(a, b []any) int {
	value := func(entry any) float64 {
		text, _ := entry.(json.Number)
		number, _ := text.Float64()
		return number
	}
	for period := range a {
		if value(a[period]) != value(b[period]) {
			return period
		}
	}
	return len(a)
}

func set(in document, path []string, row []any) {
	for _, key := range path[:len(path)-1] {
		part, found := in[key].(document)
		if !found {
			part = document{}
			in[key] = part
		}
		in = part
	}
	in[path[len(path)-1]] = row
}

func overlay(whole, statement document) {
	for key, value := range statement {
		switch value := value.(type) {
		case document:
			part, _ := whole[key].(document)
			overlay(part, value)
		case []any:
			row, _ := whole[key].([]any)
			copy(row, value)
		}
	}
}

// AsFollowed unpacks a plan as the area follows it, and reports whether it was published with another past.
func AsFollowed(planGzip []byte) (planJSON []byte, stated bool, err error) {
	if planJSON, err = gzipped.Decompress(planGzip); err != nil {
		return nil, false, err
	}
	return Followed(planJSON)
}
