"""A study's folder, checked and in the form in which each group is sent it."""

from __future__ import annotations

import gzip
import hashlib
import logging
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from tieline.client import BadRequestError
from tieline.client.sizes import check_sizes, check_total
from tieline.operations.cluster.lineage import Lineage
from tieline.v1.coordinator_pb2 import GridPatch
from tieline.v1.folder_pb2 import LoadFolderRequest

# tieline.study is slow to import, so the functions that need it import it themselves.
if TYPE_CHECKING:
    from tieline.study import Study

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Scenario:
    digest: str
    grid_patch: GridPatch
    # By area: its patch, and the patched ties that end in it before or after.
    patches: dict[str, bytes]
    ties: dict[str, set[str]]


@dataclass(frozen=True)
class StudyFiles:
    """The digests are those that the files had just before they were read."""

    folder: Path
    lineage: Lineage
    digest: str
    study: Study
    scenarios: dict[str, Scenario] = field(default_factory=dict)

    @classmethod
    def read(cls, folder: Path, areas: Sequence[str] | None = None) -> StudyFiles:
        """Reads the public files and those of some areas, by default all, but no scenario."""
        return cls(folder, Lineage.read(folder), digest_of(folder), _checked(folder, None, areas))

    def read_scenarios(self, *, skip_unusable: bool = False) -> list[str]:
        """Returns those that were skipped."""
        from tieline.study import scenario_names

        skipped = []
        for name in scenario_names(self.folder):
            try:
                self.read_scenario(name)
            except BadRequestError as error:
                if not skip_unusable:
                    raise
                log.warning("scenario %s is skipped: %s", name, error)
                skipped.append(name)
        return skipped

    def read_scenario(self, name: str) -> None:
        """An area that the scenario leaves alone has been checked already."""
        root, own = self.folder / "scenarios" / name, [*self.study.areas]
        digest, patched = digest_of(root), _checked(self.folder, name, [])
        ties: dict[str, set[str]] = {}
        for change in patched.grid_patch.ties:
            for grid in (self.study.grid, patched.grid):
                if tie := grid.ties.get(change.tie.name):
                    for area in (tie.from_area, tie.to_area):
                        ties.setdefault(area, set()).add(change.tie.name)
        concerned = {*ties, *(path.stem for path in root.glob("areas/*"))}
        if areas := [area for area in own if area in concerned]:
            patched = _checked(self.folder, name, areas, self.study)
        self.scenarios[name] = Scenario(digest, patched.grid_patch, patched.patch_json, ties)

    def for_coordinator(self) -> LoadFolderRequest:
        from tieline.study.grid_document import check_whole

        check_whole(self.folder / "grid.json")
        request = LoadFolderRequest(grid=self.study.grid.message())
        for name, scenario in self.scenarios.items():
            request.scenarios[name].grid_patch.CopyFrom(scenario.grid_patch)
        return request

    def for_gateway(self, area: str) -> LoadFolderRequest:
        """It has the area's private files, if they were read, and no tie that is never its own."""
        request = LoadFolderRequest(grid=self.study.grid.message())
        own = {tie.name for tie in request.grid.ties if area in (tie.from_area, tie.to_area)}
        own = own.union(*(scenario.ties.get(area, ()) for scenario in self.scenarios.values()))
        ties = [tie for tie in request.grid.ties if tie.name in own]
        request.grid.ClearField("ties")
        request.grid.ClearField("limits")
        request.grid.ties.extend(ties)
        request.area_gzip = _compressed(self.study.area_json.get(area))
        for name, scenario in self.scenarios.items():
            sent = request.scenarios[name]
            sent.grid_patch.ties.extend(t for t in scenario.grid_patch.ties if t.tie.name in own)
            sent.area_patch_gzip = _compressed(scenario.patches.get(area))
        check_total(area, request.ByteSize())
        return request


def _compressed(content: bytes | None) -> bytes:
    return gzip.compress(content, compresslevel=1, mtime=0) if content else b""


def _checked(
    folder: Path, scenario: str | None, areas: Sequence[str] | None, base: Study | None = None
) -> Study:
    from tieline.study import load_study

    study = load_study(folder, scenario, areas, base)
    check_sizes(study.patch_json if scenario else study.area_json, scenario or "")
    return study


def digest_of(root: Path) -> str:
    """Of a study's own files, or of those in a scenario's folder."""
    models = sorted(path for path in root.glob("areas/*") if path.suffix.lower() in (".lp", ".mps"))
    digest = hashlib.sha256()
    for path in [*root.glob("grid.json"), *sorted(root.glob("areas/*.json")), *models]:
        if path.is_file():
            content = path.read_bytes()
            digest.update(f"{path.relative_to(root)!r} {len(content)} ".encode() + content)
    return digest.hexdigest()
