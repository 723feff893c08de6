"""What the keys in one folder can reach: a party's, a person's, or all of a local cluster's."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Self

from tieline.client import followed_revocations
from tieline.client.endpoint import Credentials, Endpoint
from tieline.client.errors import BadRequestError
from tieline.client.trust import FILE, Card, Trust

# In a local cluster's folder, once an area has left it.
FORMER_AREAS = "former-areas.json"


@dataclass(frozen=True)
class Access:
    """The coordinator, some areas' gateways, or both. A real party has one gateway at most."""

    folder: Path
    coordinator: Endpoint | None = None
    gateways: Mapping[str, Endpoint] = field(default_factory=dict)
    former_areas: tuple[str, ...] = ()  # Their gateways hold only the plans of earlier versions.

    @classmethod
    def open(cls, folder: Path) -> Self:
        local = folder / "credentials"
        if (folder / FILE).exists():
            return cls._of_one_party(folder)
        if not (local / "coordination").is_dir():
            raise BadRequestError(
                f"--dir: {folder} has no credentials: see `tieline up` or `tieline enrol`"
            )
        areas = (cls._of_one_party(party) for party in sorted(local.glob("areas/*")))
        gateways = {area: at for access in areas for area, at in access.gateways.items()}
        listed = folder / FORMER_AREAS
        former = tuple(json.loads(listed.read_bytes())) if listed.exists() else ()
        return cls(folder, cls._of_one_party(local / "coordination").coordinator, gateways, former)

    @classmethod
    def _of_one_party(cls, folder: Path) -> Self:
        trust = Trust.read(folder)
        area, coordination = trust.own.area, trust.partner(None)
        roles = ["operator"] if area else ["dispatcher", "reader"]
        role = next((role for role in roles if (folder / f"{role}.key").exists()), roles[0])
        keys = Credentials(folder / "ca.pem", folder / f"{role}.pem", folder / f"{role}.key")
        if area is None:
            return cls(folder, _followed(folder, trust.own, keys))
        to_coordinator = replace(keys, ca=folder / "coordination-ca.pem")
        dialled = _dialled(folder, trust, coordination) if coordination else None
        coordinator = _followed(folder, dialled, to_coordinator) if dialled else None
        return cls(folder, coordinator, {area: _followed(folder, trust.own, keys)})

    @property
    def areas(self) -> list[str]:
        """The areas whose gateways we can reach, except those that have left."""
        return [area for area in self.gateways if area not in self.former_areas]

    def endpoint(self, area: str | None = None) -> Endpoint:
        """An area's gateway, or for None the coordinator."""
        if found := self.gateways.get(area) if area else self.coordinator:
            return found
        raise BadRequestError(
            f"--dir: {self.folder} has no credentials for {area or 'the coordinator'}"
        )

    def is_one_area(self) -> bool:
        """Whether these are an area's keys alone, which see only that area's ties."""
        if len(self.gateways) != 1:
            return False
        own = self.endpoint(self.areas[0]).credentials.certificate
        return not self.coordinator or self.coordinator.credentials.certificate == own

    def own_area(self, area: str | None = None) -> str:
        """The area that was named, which may be left out by one who holds a single area's keys."""
        if area in self.gateways or (area is None and len(self.gateways) == 1):
            return area or self.areas[0]
        if not self.gateways:
            raise BadRequestError(f"--dir: {self.folder} has no area's credentials")
        raise BadRequestError(f"--area: must be one of {', '.join(self.areas)}")

    def group_of(self, replica: str) -> str | None:
        """The area whose gateway has a replica, or None if the coordinator has it."""
        for area, endpoint in [(None, self.coordinator), *self.gateways.items()]:
            if endpoint and replica in endpoint.addresses:
                return area
        raise BadRequestError(f"--node: {self.folder} knows no replica named {replica!r}")


def _followed(folder: Path, card: Card, keys: Credentials) -> Endpoint:
    return replace(card.endpoint(keys), reread=partial(_reread, folder, card.area, keys))


def _reread(folder: Path, area: str | None, keys: Credentials) -> Endpoint | None:
    trust = Trust.read(folder)
    card = trust.own if trust.own.area == area else trust.partner(area)
    return _dialled(folder, trust, card).endpoint(keys) if card else None


def _dialled(folder: Path, trust: Trust, card: Card) -> Card:
    return followed_revocations.applied(folder, trust.as_dialled(card))
