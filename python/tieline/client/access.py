"""What one holder of keys can reach, as its `client.json` says. docs/formats.md has the fields.

The file is read without pydantic, whose import would double the time that a command takes to start.
"""

import json
import os
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from tieline.client.endpoint import Credentials, Endpoint
from tieline.client.errors import BadRequestError

FILE = "client.json"


@dataclass(frozen=True)
class Access:
    """The coordinator, some areas' gateways, or both. A real party has one gateway at most."""

    folder: Path
    coordinator: Endpoint | None = None
    gateways: Mapping[str, Endpoint] = field(default_factory=dict)

    @classmethod
    def open(cls, folder: Path) -> Self:
        path = folder / FILE
        try:
            document = json.loads(path.read_bytes())
        except (FileNotFoundError, NotADirectoryError):
            raise BadRequestError(f"--dir: {folder} has no {FILE}: see `tieline up`") from None
        except ValueError as error:
            raise BadRequestError(f"{path}: is not JSON: {error}") from None
        groups = _Object(path, "", document)
        gateways = groups.child("gateways") if "gateways" in groups else _Object(path, "", {})
        return cls(
            folder,
            _endpoint(groups.child("coordinator")) if "coordinator" in groups else None,
            {area: _endpoint(gateways.child(area)) for area in gateways},
        )

    def write(self) -> None:
        """Names the keys by relative paths, so that they can be moved with the folder."""
        document: dict[str, object] = {}
        if self.coordinator:
            document["coordinator"] = self._describe(self.coordinator)
        if self.gateways:
            document["gateways"] = {area: self._describe(at) for area, at in self.gateways.items()}
        (self.folder / FILE).write_text(json.dumps(document, indent=2) + "\n")

    @property
    def areas(self) -> list[str]:
        """The areas whose gateways we can reach."""
        return list(self.gateways)

    def endpoint(self, area: str | None = None) -> Endpoint:
        """An area's gateway, or for None the coordinator."""
        if found := self.gateways.get(area) if area else self.coordinator:
            return found
        missing = f"gateways.{area}" if area else "coordinator"
        raise BadRequestError(f"{self.folder / FILE}: {missing}: is needed for this, and missing")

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
            raise BadRequestError(f"{self.folder / FILE}: gateways: has no area's keys")
        raise BadRequestError(f"--area: must be one of {', '.join(self.areas)}")

    def group_of(self, replica: str) -> str | None:
        """The area whose gateway has a replica, or None if the coordinator has it."""
        for area, endpoint in [(None, self.coordinator), *self.gateways.items()]:
            if endpoint and replica in endpoint.addresses:
                return area
        raise BadRequestError(f"--node: {self.folder / FILE} has no replica named {replica!r}")

    def _describe(self, endpoint: Endpoint) -> dict[str, object]:
        keys = endpoint.credentials
        files = {"ca": keys.ca, "cert": keys.certificate, "key": keys.key}
        tls = {name: os.path.relpath(path, self.folder) for name, path in files.items()}
        return {"replicas": dict(endpoint.addresses), "tls": tls}


class _Object(dict[str, Any]):
    """A JSON object that knows where it is, so that an error can name the field."""

    def __init__(self, path: Path, where: str, value: object) -> None:
        self.path, self.where = path, where
        if not isinstance(value, dict):
            raise self.error("", "must be an object")
        super().__init__(value)

    def child(self, name: str) -> "_Object":
        return _Object(self.path, f"{self.where}.{name}", self.get(name))

    def text(self, name: str) -> str:
        if not isinstance(value := self.get(name), str) or not value:
            raise self.error(name, "must be a string")
        return value

    def error(self, name: str, reason: str) -> BadRequestError:
        where = f"{self.where}.{name}".strip(".") or "the document"
        return BadRequestError(f"{self.path}: {where}: {reason}")


def _endpoint(group: _Object) -> Endpoint:
    replicas, tls = group.child("replicas"), group.child("tls")
    if not replicas:
        raise replicas.error("", "must name at least one")
    files = (group.path.parent / tls.text(name) for name in ("ca", "cert", "key"))
    return Endpoint({name: replicas.text(name) for name in replicas}, Credentials(*files))
