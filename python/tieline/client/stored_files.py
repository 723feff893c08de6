"""The files that the service holds, written out as a study."""

import hashlib
import json
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from tieline.client import results
from tieline.client.access import Access
from tieline.client.control_room import ControlRoom
from tieline.client.coordinator import Coordinator
from tieline.client.errors import BadRequestError
from tieline.client.gateway import Gateway
from tieline.common import files
from tieline.study.documents import merge_patch
from tieline.study.grid_document import grid_document, patch_document

_DIGESTS = ".written.json"  # of what was last written to a folder, and so may be replaced
_PARTS = "grid.json", "areas/*.json", "scenarios/*/grid.json", "scenarios/*/areas/*.json"


@dataclass(frozen=True)
class StoredFiles:
    """As much of a study as one holder of keys may read."""

    contents: dict[str, bytes] = field(repr=False)  # by their paths in the study
    missing_areas: list[str]
    revisions: dict[str, int] = field(default_factory=dict)  # by area, of files in force
    version: int = 0
    scenario: str = ""  # of that version. The files include its changes.

    def write(self, out: Path, *, overwrite: bool = False) -> None:
        """Other files in the folder stay. So does a study's own, unless it is to be overwritten."""
        written = {}
        with suppress(FileNotFoundError, ValueError):
            written = dict(json.loads((out / _DIGESTS).read_bytes()))
        old = {path.relative_to(out).as_posix(): path for p in _PARTS for path in out.glob(p)}
        others = {("areas", area) for area in self.missing_areas}
        old = {n: path for n, path in old.items() if (path.parent.name, path.stem) not in others}
        for name, path in () if overwrite else old.items():
            content = path.read_bytes()
            if content != self.contents.get(name) and _digest(content) != written.get(name):
                reason = "would be lost. Name another folder, or give --overwrite"
                raise BadRequestError(f"--out: {path} {reason}")
        for name, content in self.contents.items():
            files.write(out / name, content, 0o644 if name.endswith("grid.json") else 0o600)
        for name in old.keys() - self.contents.keys():
            old[name].unlink()
            with suppress(OSError):  # An empty folder would be a scenario.
                for folder in old[name].relative_to(out).parents[:-1]:
                    (out / folder).rmdir()
        files.write_json(out / _DIGESTS, {n: _digest(text) for n, text in self.contents.items()})


def has_written(folder: Path) -> bool:
    return (folder / _DIGESTS).exists()


def read(access: Access, version: int | None) -> StoredFiles:
    return in_force(access) if version is None else of_version(access, version)


def in_force(access: Access) -> StoredFiles:
    """What the next run would start from, with the scenarios."""
    with Coordinator(access.endpoint()) as coordinator:
        if not (grid := coordinator.grid().grid).areas:
            raise BadRequestError("grid.json: has not been loaded")
        contents = {"grid.json": _text(grid_document(grid))}
        for name in coordinator.scenarios().scenarios:
            if (found := coordinator.grid(name)).HasField("patch"):
                contents[f"scenarios/{name}/grid.json"] = _text(patch_document(found.patch))

    def read(gateway: Gateway, area: str) -> tuple[int, dict[str, bytes]]:
        held, names = gateway.area(), gateway.scenarios().scenarios
        own = {f"scenarios/{n}/areas/{area}.json": gateway.area(n).json for n in names}
        return held.revision, own | {f"areas/{area}.json": held.json}

    held = results.ask_gateways(access, [a for a in grid.areas if a in access.gateways], read)
    contents |= {path: text for _, own in held.values() for path, text in own.items() if text}
    revisions = {area: revision for area, (revision, _) in held.items() if revision}
    return StoredFiles(contents, [area for area in grid.areas if area not in revisions], revisions)


def of_version(access: Access, version: int) -> StoredFiles:
    """What its run saw: the grid over its horizon with the ties' outages, and each area's file."""
    if not 0 < version < 2**63:
        raise BadRequestError(f"--version: there is no version {version}")
    with ControlRoom(access.endpoint()) as room:
        detail = room.detail(version)
    if not detail.grid.areas:
        raise BadRequestError(f"--version: there is no version {version}")

    def read(gateway: Gateway, area: str) -> bytes:
        try:
            inputs = gateway.plan_with_files(version).inputs
        except BadRequestError as error:
            raise BadRequestError(f"--version: {area}: {error}") from None
        if not inputs.patch_json:
            return inputs.area_json
        return _text(merge_patch(json.loads(inputs.area_json), json.loads(inputs.patch_json)))

    areas = detail.grid.areas
    held = results.ask_gateways(access, [area for area in areas if area in access.gateways], read)
    contents = {f"areas/{area}.json": text for area, text in held.items()}
    contents["grid.json"] = _text(grid_document(detail.grid))
    missing = [area for area in areas if area not in held]
    return StoredFiles(contents, missing, version=version, scenario=detail.run.request.scenario)


def _text(document: object) -> bytes:
    return json.dumps(document, indent=1).encode() + b"\n"


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
