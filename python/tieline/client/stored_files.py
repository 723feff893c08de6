"""The files that the service holds, written out as a study."""

import hashlib
import json
import logging
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from tieline.client import results
from tieline.client.access import Access
from tieline.client.control_room import ControlRoom
from tieline.client.coordinator import Coordinator
from tieline.client.errors import BadRequestError
from tieline.client.gateway import Gateway
from tieline.study.documents import Source, is_public, merge_patch, write_in_study
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import check_file_name
from tieline.study.grid_document import (
    SEEN_BY,
    as_seen_by,
    grid_document,
    patch_document,
    with_notes_of,
)
from tieline.study.grid_file import parse_grid
from tieline.study.usual_values import STAMP
from tieline.v1.coordinator_pb2 import Grid

log = logging.getLogger(__name__)

_DIGESTS = ".written.json"  # of what was last written to a folder, and so may be replaced
_PATCHES_STAY = (
    "scenarios/*/grid.json stay as they were, and may be outdated: only a dispatcher can fetch them"
)
_PARTS = "grid.json", "areas/*.json", "scenarios/*/grid.json", "scenarios/*/areas/*.json"


@dataclass(frozen=True)
class StoredFiles:
    """As much of a study as one holder of keys may read."""

    contents: dict[str, bytes] = field(repr=False)  # by their paths in the study
    missing_areas: list[str]
    revisions: dict[str, int] = field(default_factory=dict)  # by area, of files in force
    version: int = 0
    scenario: str = ""  # of that version. The files include its changes.

    @property
    def areas(self) -> list[str]:
        """Those whose files it has."""
        own = (name.removeprefix("areas/") for name in self.contents if name.startswith("areas/"))
        return [name.removesuffix(".json") for name in own]

    def write(self, out: Path, *, overwrite: bool = False) -> None:
        """Other files in the folder stay. So does a study's own, unless it is to be overwritten."""
        written: dict[str, str] = {}
        with suppress(FileNotFoundError, ValueError):
            written = dict(json.loads((out / _DIGESTS).read_bytes()))
        old = {path.relative_to(out).as_posix(): path for p in _PARTS for path in out.glob(p)}
        old = {n: p for n, p in old.items() if is_public(n) or p.stem not in self.missing_areas}
        new = self.contents
        seen_by = json.loads(new["grid.json"]).get(SEEN_BY)
        if seen_by and (whole := _whole_grid(out / "grid.json")):
            any_import = {STAMP: None}  # Each operator's own import may have made the same grid.
            if as_seen_by(seen_by, whole) | any_import == json.loads(new["grid.json"]) | any_import:
                if any(is_public(name) and name != "grid.json" for name in old):
                    log.warning(_PATCHES_STAY)
                old = {name: path for name, path in old.items() if not is_public(name)}
                new = {name: text for name, text in new.items() if not is_public(name)}
            else:  # Even if `files` wrote them, these credentials cannot fetch them again.
                written = {name: digest for name, digest in written.items() if not is_public(name)}
        if "grid.json" in old and "grid.json" in new:
            new = new | {"grid.json": _with_own_notes(old["grid.json"], new["grid.json"])}
        for name, path in () if overwrite else old.items():
            content = path.read_bytes()
            if content != new.get(name) and _digest(content) != written.get(name):
                reason = "would be lost. Name another folder, or give --overwrite"
                raise BadRequestError(f"--out: {path} {reason}")
        for name, content in new.items():
            write_in_study(out, name, content)
        for name in old.keys() - new.keys():
            old[name].unlink()
            with suppress(OSError):  # An empty folder would be a scenario.
                for folder in old[name].relative_to(out).parents[:-1]:
                    (out / folder).rmdir()
        written = {name: digest for name, digest in written.items() if name not in old}
        written |= {name: _digest(content) for name, content in new.items()}
        write_in_study(out, _DIGESTS, _text(written))


def _whole_grid(path: Path) -> Grid | None:
    with suppress(InputError):
        if SEEN_BY not in (source := Source.read(path)).decode():
            return parse_grid(source).message()
    return None


def _with_own_notes(path: Path, content: bytes) -> bytes:
    with suppress(InputError):
        grid = json.loads(content)
        if (noted := with_notes_of(Source.read(path).decode(), grid)) != grid:
            return _text(noted)
    return content


def has_written(folder: Path) -> bool:
    return (folder / _DIGESTS).exists()


def read(access: Access, version: int | None) -> StoredFiles:
    return in_force(access) if version is None else of_version(access, version)


def in_force(access: Access) -> StoredFiles:
    """What the next run would start from, with the scenarios."""
    with Coordinator(access.endpoint()) as coordinator:
        if not (grid := coordinator.grid().grid).areas:
            raise BadRequestError("grid.json: has not been loaded")
        contents = {"grid.json": _grid_text(access, grid)}
        for name in _fit_for_folders(coordinator.scenarios().scenarios):
            if (found := coordinator.grid(name)).HasField("patch"):
                contents[f"scenarios/{name}/grid.json"] = _text(patch_document(found.patch))

    def read(gateway: Gateway, area: str) -> tuple[int, dict[str, bytes]]:
        held, names = gateway.area(), _fit_for_folders(gateway.scenarios().scenarios)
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
    contents["grid.json"] = _grid_text(access, detail.grid)
    missing = [area for area in areas if area not in held]
    return StoredFiles(contents, missing, version=version, scenario=detail.run.request.scenario)


def _grid_text(access: Access, grid: Grid) -> bytes:
    area = access.own_area() if access.is_one_area() else None
    return _text(as_seen_by(area, grid) if area else grid_document(grid))


def _fit_for_folders(scenarios: Iterable[str]) -> list[str]:
    """Earlier releases took any name through the API."""
    fit = []
    for name in scenarios:
        try:
            fit.append(check_file_name(name))
        except FieldError as error:
            log.warning("A scenario is left out, because %s.", error)
    return fit


def _text(document: object) -> bytes:
    return json.dumps(document, indent=1).encode() + b"\n"


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
