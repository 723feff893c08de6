package sim

import (
	"encoding/json"
	"reflect"
	"strings"
)

// wasConfirmed reports whether a worker of the area returned a published plan. It must be the same bytes, unless it has
// `followed`. By formats.md, that replaces the first periods of the series that it names.
func (p *promises) wasConfirmed(area string, published []byte) bool {
	var plan map[string]any
	if p.confirmed[area+string(published)] || json.Unmarshal(published, &plan) != nil {
		return p.confirmed[area+string(published)]
	}
	followed, stated := plan["followed"]
	if delete(plan, "followed"); !stated || !p.world.area(area).givesVotes || !replaceFirstPeriods(plan, followed) {
		return false
	}
	for key := range p.confirmed {
		var returned map[string]any
		if text, own := strings.CutPrefix(key, area); own && json.Unmarshal([]byte(text), &returned) == nil && reflect.DeepEqual(returned, plan) {
			return true
		}
	}
	return false
}

func replaceFirstPeriods(in, with any) (fits bool) {
	if first, isSeries := with.([]any); isSeries {
		series, _ := in.([]any)
		return copy(series, first) == len(first)
	}
	groups, fits := with.(map[string]any)
	whole, _ := in.(map[string]any)
	for name, part := range groups {
		fits = fits && replaceFirstPeriods(whole[name], part)
	}
	return fits
}
