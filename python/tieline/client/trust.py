"""A party's trust.json: whom its nodes and people trust, and where the replicas are.

It is read without pydantic or cryptography, whose import would double a command's starting time.
"""

import hashlib
import json
import re
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any, Self

from tieline.client.endpoint import Credentials, Endpoint
from tieline.client.errors import BadRequestError
from tieline.common import files

FILE = "trust.json"


@dataclass(frozen=True)
class Replica:
    """A member of a group. Its certificates are numbered, and clients ask for `generation`."""

    name: str
    api: str
    peer: str
    generation: int = 1


@dataclass(frozen=True)
class Card:
    """What one party says of itself, all of it public. The coordination service has no area."""

    area: str | None
    serial: int
    authorities: tuple[str, ...]  # in PEM, oldest first
    revoked: tuple[str, ...]  # serial numbers, in hexadecimal
    replicas: tuple[Replica, ...]

    @classmethod
    def of(cls, fields: dict[str, Any]) -> Self:
        replicas = tuple(Replica(**replica) for replica in fields["replicas"])
        lists = tuple(fields["authorities"]), tuple(fields["revoked"])
        return cls(fields["area"], fields["serial"], *lists, replicas)

    @property
    def title(self) -> str:
        return self.area or "the coordination service"

    @property
    def fingerprint(self) -> str:
        """Short enough to be read out over the telephone."""
        digits = hashlib.sha256(compact(asdict(self))).hexdigest()[:32]
        return "-".join(digits[i : i + 4] for i in range(0, len(digits), 4))

    def endpoint(self, credentials: Credentials) -> Endpoint:
        names = {r.name: server_name(i, r.generation) for i, r in enumerate(self.replicas)}
        addresses = {r.name: r.api for r in self.replicas}
        return Endpoint(addresses, credentials, names, revoked=frozenset(self.revoked))


def server_name(replica: int, generation: int) -> str:
    """A name that a replica's certificates have from this generation on.

    gRPC for Python checks no revocations, but it does check the name that it asks for.
    """
    return f"generation-{generation}.replica-{replica}.tieline.invalid"


def generation_in(host: str) -> int:
    """The inverse of `server_name`, or 0 for any other name."""
    found = re.fullmatch(r"generation-([0-9]+)\..*\.tieline\.invalid", host)
    return int(found[1]) if found else 0


def compact(document: object) -> bytes:
    """The form of a document that is signed."""
    return json.dumps(document, separators=(",", ":")).encode()


@dataclass(frozen=True)
class Renewal:
    """A later certificate for a key that its holder already has."""

    name: str
    generation: int
    certificate: str  # in PEM, with its chain


@dataclass(frozen=True)
class Trust:
    """A party's own card and those that it has admitted, signed by its authority."""

    own: Card
    partners: tuple[Card, ...]
    document: bytes
    renewals: tuple[Renewal, ...] = ()  # oldest first
    ancestors: tuple[str, ...] = ()  # the digests of the files that led to this one, oldest first
    changes: tuple[str, ...] = ("",)  # what made each of those, and then this one
    # By partner, what its other cards revoked and its latest omits.
    still_revoked: dict[str, tuple[str, ...]] = field(default_factory=dict, compare=False)
    # By a partner's replica, its generation on another card, if that is higher.
    generations: dict[str, int] = field(default_factory=dict, compare=False)

    @classmethod
    def parse(cls, document: bytes, source: object) -> Self:
        try:
            cards = json.loads(document)["trust"]
            partners = tuple(map(Card.of, cards["partners"]))
            renewals = tuple(Renewal(**fields) for fields in cards.get("renewals", ()))
            origin = tuple(cards.get("ancestors", ())), tuple(cards.get("changes", [""]))
            kept = {name: tuple(each) for name, each in cards.get("still_revoked", {}).items()}
            beside = kept, dict(cards.get("generations", {}))
            return cls(Card.of(cards["own"]), partners, document, renewals, *origin, *beside)
        except (ValueError, KeyError, TypeError, AttributeError) as error:
            raise BadRequestError(f"{source}: is not a trust file: {error!r}") from None

    @classmethod
    def read(cls, folder: Path) -> Self:
        try:
            return cls.parse((folder / FILE).read_bytes(), folder / FILE)
        except (FileNotFoundError, NotADirectoryError):
            hint = "see `tieline up`, `tieline party found` or `tieline enrol`"
            raise BadRequestError(f"{folder}: has no {FILE}: {hint}") from None

    @property
    def signed(self) -> bytes:
        return compact(json.loads(self.document)["trust"])

    @property
    def lineage(self) -> dict[str, str]:
        """The changes that made this file and each of its ancestors, by digest."""
        digests = *self.ancestors, hashlib.sha256(self.signed).hexdigest()[:16]
        return dict(zip(digests, self.changes, strict=True))

    def partner(self, area: str | None) -> Card | None:
        return next((card for card in self.partners if card.area == area), None)

    def as_dialled(self, card: Card) -> Card:
        """A card, with the generations and the revocations of its party's other cards."""
        replicas = (
            replace(r, generation=max(r.generation, self.generations.get(r.name, 0)))
            for r in card.replicas
        )
        revoked = *card.revoked, *self.still_revoked.get(card.area or "", ())
        return replace(card, revoked=revoked, replicas=tuple(replicas))

    def write(self, folder: Path) -> None:
        """Also writes the authorities as gRPC and curl want them."""
        files.write(folder / "ca.pem", "".join(self.own.authorities).encode())
        if coordination := self.partner(None):
            files.write(folder / "coordination-ca.pem", "".join(coordination.authorities).encode())
        files.write(folder / FILE, self.document)
