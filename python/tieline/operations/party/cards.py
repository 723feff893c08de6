"""card.json, the one file that passes between parties: a card, and its authorities' signatures."""

import base64
import json
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from pydantic import TypeAdapter, ValidationError

from tieline.client import BadRequestError
from tieline.client.signatures import has_signed
from tieline.client.trust import Card, Trust, compact
from tieline.common import files
from tieline.operations.party.authority import Authority

T = TypeVar("T")

# Every admitted card is copied into the trust file, which must fit in one record of the store.
# This is room for about 350 revoked certificates that are still valid, at each of 60 areas.
_MOST_BYTES = 16 << 10
_MOST_REVOKED = 10_000  # See identity/revocations.go, whose rule this is.
_MOST_SERIAL_DIGITS = 40


@dataclass(frozen=True)
class _Signed:
    signatures: tuple[str, ...] = ()  # in base64


def read_card(path: Path) -> Card:
    """Reads the card that another party has sent."""
    card = _read(path, Card)
    try:
        keys = authority_keys(card)
    except (ValueError, UnsupportedAlgorithm):
        raise BadRequestError(f"{path}: authorities: must be certificates in PEM") from None
    if len(keys) not in (1, 2) or not all(isinstance(k, ec.EllipticCurvePublicKey) for k in keys):
        raise BadRequestError(f"{path}: authorities: must be one or two, with elliptic-curve keys")
    if card.area == "" or not 0 <= card.serial < 2**63:
        raise BadRequestError(f"{path}: area or serial: is out of range")
    return card


def read_signatures(path: Path) -> tuple[str, ...]:
    return _read(path, _Signed).signatures


def write_card(path: Path, card: Card, signers: Iterable[Authority]) -> None:
    files.write_json(path, asdict(card) | {"signatures": _signatures(card, signers)})


def for_partners(card: Card, signers: Iterable[Authority]) -> dict[str, object]:
    """The form in which a replica passes a card on: exactly what is signed, and by whom."""
    return {"signed": json.loads(_message(card)), "signatures": _signatures(card, signers)}


def _signatures(card: Card, signers: Iterable[Authority]) -> list[str]:
    return [base64.b64encode(s.signature(_message(card))).decode() for s in signers]


def is_too_large(card: Card) -> bool:
    return bool(card.area) and len(compact(asdict(card))) > _MOST_BYTES


def check_admissible(card: Card, signatures: Iterable[str], partners: Iterable[Card]) -> None:
    """Refuses a card that would let one of the admitted parties speak for another."""
    if is_too_large(card):
        raise BadRequestError(
            f"the card is larger than {_MOST_BYTES} bytes. If it lists many revocations, its owner "
            "can drop the expired ones by running the last `tieline party revoke` again, or end "
            "them all with `tieline party rotate` and `retire`"
        )
    for known in partners:
        if known.area == card.area:
            _check_update(card, signatures, known)
        elif any(key in authority_keys(known) for key in authority_keys(card)):
            raise BadRequestError(f"the card names {card.title}, but has {known.title}'s authority")


def is_later(card: Card, known: Card) -> bool:
    """No rotation goes back, so a retirement outranks a serial, which a copy may have used."""
    return _retires(card, known) or (card.serial > known.serial and not _retires(known, card))


def why_not_later(card: Card, known: Card) -> str:
    if _retires(known, card):
        return "the card has an authority whose retirement has been admitted already"
    return f"the card has serial {card.serial}, and {known.serial} has been admitted already"


def _retires(card: Card, rotating: Card) -> bool:
    return [pem in card.authorities for pem in rotating.authorities] == [False, True]


def revokes_more(card: Card, known: Card, trust: Trust) -> bool:
    """Whether a card revokes something that neither the admitted one nor another has."""
    omitted = {*card.revoked} - {*known.revoked}
    asked = {r.name: r.generation for r in trust.as_dialled(known).replicas}
    if any(r.generation > asked.get(r.name, r.generation) for r in card.replicas):
        return True
    return not omitted <= {*trust.still_revoked.get(card.area or "", ())}


def still_revoked(
    partners: Iterable[Card], earlier: list[Trust], outranked: Card | None = None
) -> dict[str, list[str]]:
    """What the partners' other cards revoked, and theirs now omit, as one from a backup may.

    If there is no room, the lowest serial numbers go, and nodes refuse all below a full list.
    """
    kept = {}
    for card in partners:
        name, serials = card.area or "", {*card.revoked}
        for trust, known in _of_its_party(card, earlier):
            serials |= {*trust.still_revoked.get(name, ()), *known.revoked}
        if outranked and outranked.area == card.area:
            serials |= {*outranked.revoked}
        possible = (serial for serial in serials if len(serial) <= _MOST_SERIAL_DIGITS)
        ranked = sorted(possible, key=lambda serial: (len(serial), serial))
        if len(ranked) >= _MOST_REVOKED:
            kept[name] = ranked[-_MOST_REVOKED:]
        elif omitted := [serial for serial in ranked if serial not in card.revoked]:
            kept[name] = omitted
    return kept


def generations(
    partners: Iterable[Card], earlier: list[Trust], outranked: Card | None = None
) -> dict[str, int]:
    """By replica, where another of its party's cards has a higher generation than the admitted one.

    That cuts off no valid certificate, since clients can ask for one by its serial number.
    """
    kept = {}
    for card in partners:
        others = [trust.as_dialled(known) for trust, known in _of_its_party(card, earlier)]
        others += [outranked] if outranked and outranked.area == card.area else []
        for own in card.replicas:
            stated = (
                r.generation for other in others for r in other.replicas if r.name == own.name
            )
            if (highest := max(stated, default=0)) > own.generation:
                kept[own.name] = highest
    return kept


def _of_its_party(card: Card, earlier: list[Trust]) -> Iterator[tuple[Trust, Card]]:
    """The files that have admitted a card with one of this one's authorities, and those cards."""
    for trust in earlier:
        if (known := trust.partner(card.area)) and {*known.authorities} & {*card.authorities}:
            yield trust, known


def authority_keys(card: Card) -> list[object]:
    return [x509.load_pem_x509_certificate(pem.encode()).public_key() for pem in card.authorities]


def _check_update(card: Card, signatures: Iterable[str], known: Card) -> None:
    if not any(has_signed(known, _message(card), s) for s in signatures):
        raise BadRequestError(
            f"the card names {card.title}, but is not signed by the authority that was admitted "
            "under that name. If that party has told you that it has lost its key, run "
            "`tieline party expel` first, and then admit the card as a new one"
        )


def _message(card: Card) -> bytes:
    # The wrapper keeps a signature of a card from passing for one of a trust file.
    return compact({"card": asdict(card)})


def _read(path: Path, shape: type[T]) -> T:
    try:
        return TypeAdapter(shape).validate_json(path.read_text("utf-8-sig"))
    except UnicodeDecodeError:
        raise BadRequestError(f"{path}: is not UTF-8 text: save it with that encoding") from None
    except ValidationError as errors:
        first = errors.errors()[0]
        field = ".".join(map(str, first["loc"])) or "the document"
        raise BadRequestError(f"{path}: {field}: {first['msg']}") from None
