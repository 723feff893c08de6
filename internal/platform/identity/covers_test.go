package identity

import "testing"

func TestARivalFileCoversAnotherOnlyIfItUndoesNothing(t *testing.T) {
	card := func(area string, serial uint64, authority string, revoked ...string) *Card {
		return &Card{Area: area, Serial: serial, Authorities: []string{authority}, Revoked: revoked}
	}
	file := func(own *Card, partners ...*Card) *Trust { return &Trust{Own: own, Partners: partners} }
	own, north := card("", 5, "ours", "ab"), card("north", 3, "theirs", "cd")
	for name, c := range map[string]struct {
		rival  *Trust
		covers bool
	}{
		"it revokes more":                  {file(card("", 5, "ours", "ab", "ef"), north), true},
		"it has a partner's later card":    {file(own, card("north", 4, "theirs", "cd", "ef")), true},
		"it lacks a revocation":            {file(card("", 5, "ours"), north), false},
		"it has another authority":         {file(card("", 5, "retired", "ab"), north), false},
		"it has a partner's earlier card":  {file(own, card("north", 2, "theirs", "cd")), false},
		"it lacks a partner's revocation":  {file(own, card("north", 3, "theirs")), false},
		"it has a partner's old founding":  {file(own, card("north", 9, "stolen", "cd")), false},
		"it has an area that was expelled": {file(own, north, card("south", 1, "others")), false},
		"it lacks an admitted area":        {file(own), false},
	} {
		if c.rival.Covers(file(own, north)) != c.covers {
			t.Errorf("%s: want %v", name, c.covers)
		}
	}
	keeping := file(own, north)
	keeping.StillRevoked = map[string]Revocations{"north": {"ef"}}
	if file(own, north).Covers(keeping) || !keeping.Covers(keeping) || !file(own, card("north", 4, "theirs", "cd", "ef")).Covers(keeping) {
		t.Error("a revocation from a partner's other card must count like any")
	}
}
