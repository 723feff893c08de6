package identity_test

import (
	"strings"
	"testing"

	"tieline/internal/platform/identity"
)

// A group that is down misses the files in between, and the serials of a new founding begin again.
func TestTheAuditLogShowsANewFounding(t *testing.T) {
	trust := func(own, partner string) *identity.Trust {
		return &identity.Trust{
			Own:      &identity.Card{Area: "north", Serial: 2, Authorities: strings.Fields(own)},
			Partners: []*identity.Card{{Serial: 1, Authorities: []string{partner}}},
		}
	}
	for _, c := range []struct {
		before, after *identity.Trust
		want          string
	}{
		{trust("a", "x"), trust("a", "y"), "admitted card 1 of the coordination service"},
		{trust("a", "x"), trust("b", "x"), "added a new authority; retired the old authority"},
		{trust("a", "x"), trust("a b", "x"), "added a new authority"},
		{trust("a b", "x"), trust("b", "x"), "retired the old authority"},
	} {
		if got := c.after.ChangesSince(c.before); got != "stored trust file 2; "+c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
