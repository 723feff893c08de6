"""What an area's gateway knows the coordination service to have revoked since it was admitted."""

import json
from collections.abc import Iterable
from dataclasses import asdict, replace
from pathlib import Path

from tieline.client.errors import BadRequestError
from tieline.client.trust import Card
from tieline.common import files

FILE = "coordination-revoked.json"


def applied(folder: Path, card: Card) -> Card:
    """A card, with those revocations if it is the service's."""
    if card.area is not None or not (path := folder / FILE).exists():
        return card
    try:
        return _joined(card, Card.of(json.loads(path.read_bytes())))
    except (ValueError, KeyError, TypeError) as error:
        raise BadRequestError(f"{path}: is damaged, so delete it: {error!r}") from None


def note(folder: Path, admitted: Card, documents: Iterable[bytes]) -> None:
    """Keeps what the gateway's replicas have sent. Revocations only accumulate."""
    card = known = applied(folder, admitted)
    for document in map(json.loads, filter(None, documents)):
        for envelope in (document, *document.get("earlier", ())):
            later = Card.of(envelope["signed"]["card"])
            revoked = *later.revoked, *document.get("revoked", ())
            card = _joined(card, replace(later, revoked=revoked))
    if card != known:
        files.write(folder / FILE, json.dumps(asdict(card)).encode(), noted=False)


def _joined(card: Card, other: Card) -> Card:
    """A service that has been founded anew numbers its certificates from the start."""
    if not {*card.authorities} & {*other.authorities}:
        return card
    generations = {replica.name: replica.generation for replica in other.replicas}
    replicas = (
        replace(r, generation=max(r.generation, generations.get(r.name, 0))) for r in card.replicas
    )
    revoked = dict.fromkeys([*card.revoked, *other.revoked])
    return replace(card, revoked=tuple(revoked), replicas=tuple(replicas))
