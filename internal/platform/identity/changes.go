package identity

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// ChangesSince says for the audit log how a trust file differs from an earlier one, which may be nil.
func (t *Trust) ChangesSince(earlier *Trust) string {
	earlier = cmp.Or(earlier, &Trust{Own: t.Own})
	changes := append([]string{fmt.Sprintf("stored trust file %d", t.Own.Serial)}, t.Own.changesSince(earlier.Own)...)
	for _, card := range t.Partners {
		if known := earlier.Card(card.Area); known == nil || known.Serial != card.Serial || !slices.Equal(known.Authorities, card.Authorities) {
			changes = append(changes, fmt.Sprintf("admitted card %d of %s", card.Serial, card.title()))
		} else if !earlier.stillRevokesAllOf(t, card.Area) {
			changes = append(changes, "took revocations from another card of "+card.title())
		}
	}
	for _, card := range earlier.Partners {
		if t.Card(card.Area) == nil {
			changes = append(changes, "expelled "+card.title())
		}
	}
	return strings.Join(changes, "; ")
}

// ChangesSince says for the audit log what a node takes from a later card. It had followed `earlier`, which may be
// nil, beyond the card in a trust file.
func (s *SignedCard) ChangesSince(earlier *SignedCard, file *Trust) string {
	taken, known := *cmp.Or(file.with(s).Card(s.card.Area), s.card), cmp.Or(file.with(earlier).Card(s.card.Area), &Card{})
	followed := fmt.Sprintf("followed card %d of %s", s.Serial(), taken.title())
	if taken.Area != "" { // An area must not choose what the service's log is filled with.
		return followed
	}
	taken.Authorities = known.Authorities // Those are the operator's to admit.
	return strings.Join(append([]string{followed}, taken.changesSince(known)...), "; ")
}

func (c *Card) hasAuthorityBeyond(other *Card) bool {
	return slices.ContainsFunc(c.Authorities, func(authority string) bool { return !slices.Contains(other.Authorities, authority) })
}

func (c *Card) changesSince(earlier *Card) (changes []string) {
	if c.hasAuthorityBeyond(earlier) {
		changes = append(changes, "added a new authority")
	}
	if earlier.hasAuthorityBeyond(c) {
		changes = append(changes, "retired the old authority")
	}
	for _, member := range c.Replicas {
		if !slices.Contains(earlier.Replicas, member) {
			changes = append(changes, fmt.Sprintf("moved %s to %s", member.Name, member.API))
		}
	}
	for _, serial := range c.Revoked {
		if !slices.Contains(earlier.Revoked, serial) {
			changes = append(changes, "revoked certificate "+serial)
		}
	}
	return changes
}

func (c *Card) title() string { return cmp.Or(c.Area, "the coordination service") }
