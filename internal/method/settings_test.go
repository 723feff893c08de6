package method

import (
	"encoding/json"
	"flag"
	"strings"
)

var changedSettings = flag.String("settings", "{}", "the settings that differ from the defaults, as JSON: see `make ablations`")

// testSettings returns the default settings, unless a heuristic has been switched off to see which tests notice.
func testSettings() *Settings {
	settings, changes := DefaultSettings(), json.NewDecoder(strings.NewReader(*changedSettings))
	changes.DisallowUnknownFields()
	if err := changes.Decode(settings); err != nil {
		panic(err)
	}
	return settings
}
