"""Carrying the changes that an old copy of a party's folder made blind onto the group's file."""

from dataclasses import replace

from tieline.client.trust import Card, Replica, Trust
from tieline.operations.party import cards


def can_merge(ours: Trust, stored: Trust) -> bool:
    """Not if either has rotated, since the two folders then hold different keys."""
    return ours.own.authorities == stored.own.authorities


def merged(ours: Trust, stored: Trust) -> tuple[Card, tuple[Card, ...]]:
    """The party's own card and its partners, with the changes of both files."""
    blind = [change for digest, change in ours.lineage.items() if digest not in stored.lineage]

    def replica(own: Replica, other: Replica) -> Replica:
        placed = own if f"move {own.name}" in blind else other
        return replace(placed, generation=max(own.generation, other.generation))

    card = replace(
        stored.own,
        serial=max(ours.own.serial, stored.own.serial),
        revoked=tuple(dict.fromkeys((*stored.own.revoked, *ours.own.revoked))),
        replicas=tuple(map(replica, ours.own.replicas, stored.own.replicas)),
    )
    areas = dict.fromkeys(each.area for each in (*stored.partners, *ours.partners))
    partners = (_partner(area, ours.partner(area), stored.partner(area), blind) for area in areas)
    return card, tuple(filter(None, partners))


def _partner(
    area: str | None, own: Card | None, other: Card | None, blind: list[str]
) -> Card | None:
    if f"expel {area or ''}" in blind:
        return own
    if own and other:
        is_same_party = {*own.authorities} & {*other.authorities}
        return own if is_same_party and cards.is_later(own, other) else other
    # To have taken a party's later card is no reason to undo its expulsion.
    return own if f"admit {area or ''}" in blind else other
