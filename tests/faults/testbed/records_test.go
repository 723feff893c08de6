package testbed

import "testing"

func TestAnIdentifierMakesNoKindOfRecord(t *testing.T) {
	for key, want := range map[string]string{
		"latest":               "latest",
		"version/000000000007": "version",
		"replica/claim":        "replica/claim",
		"replica/trust":        "replica/trust",
		"replica/seen/1f3a":    "replica/seen",
	} {
		if got := kindOf(key); got != want {
			t.Errorf("%s is of the kind %q, want %q", key, got, want)
		}
	}
}
