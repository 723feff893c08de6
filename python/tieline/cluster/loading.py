"""Giving the coordinator the grid, and each gateway its own area's files.

Digests record what was loaded, so that a run need not contact any gateway, nor check the study
again, unless its scenario's files have changed.
"""

from __future__ import annotations

import hashlib
import json
import logging
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from tieline import files
from tieline.client import Access, BadRequestError, Coordinator, Gateway
from tieline.client.results import ask_gateways
from tieline.cluster.layout import Cluster

# tieline.study is slow to import, so the functions that need it import it themselves.
if TYPE_CHECKING:
    from tieline.study import Study

log = logging.getLogger(__name__)


@dataclass
class _Loaded:
    study: str = ""
    scenarios: dict[str, str] = field(default_factory=dict)
    ties: list[str] = field(default_factory=list)

    @classmethod
    def read(cls, cluster: Cluster) -> _Loaded:
        try:
            return cls(**json.loads((cluster.folder / "loaded.json").read_bytes()))
        except FileNotFoundError:
            return cls()

    def write(self, cluster: Cluster) -> None:
        files.write_json(cluster.folder / "loaded.json", asdict(self))


@dataclass(frozen=True)
class CheckedStudy:
    """A study, and the digest that its files had just before they were read."""

    digest: str
    study: Study

    @classmethod
    def read(cls, folder: Path, scenario: str | None = None) -> CheckedStudy:
        from tieline.study import load_study

        return cls(_digest(folder, scenario), load_study(folder, scenario))

    def areas_new_to(self, cluster: Cluster) -> list[str]:
        return [area for area in self.study.grid.areas if area not in cluster.areas]


def changed_study(cluster: Cluster) -> CheckedStudy | None:
    """The study, unless it is loaded and its files are unchanged or gone."""
    folder, loaded = Path(cluster.settings.study), _Loaded.read(cluster)
    if loaded.study and (not (folder / "grid.json").exists() or _digest(folder) == loaded.study):
        return None
    checked = CheckedStudy.read(folder)
    for area in set(cluster.areas) - set(checked.study.grid.areas):
        raise BadRequestError(f"{folder / 'grid.json'}: areas: lacks this cluster's {area}")
    return checked


def load_checked(cluster: Cluster, checked: CheckedStudy) -> None:
    """Loads the study's own files. Each scenario is then due to be loaded again."""
    for area in checked.areas_new_to(cluster):
        raise BadRequestError(f"grid.json: areas: {area} is new: run `tieline up` to start it")
    ties = list(checked.study.grid.ties)
    with files.locked(cluster.folder / ".load.lock"):
        # The grid goes first, because the coordinator may refuse it. But no run may meet a new tie
        # before the areas at its ends know of it.
        loaded = _Loaded.read(cluster)
        if areas_first := loaded.study and not set(ties) <= set(loaded.ties):
            _load_areas(cluster, checked.study.area_json)
        with Coordinator(cluster.endpoint()) as coordinator:
            coordinator.load_grid(checked.study.grid.message())
        if not areas_first:
            _load_areas(cluster, checked.study.area_json)
        _Loaded(checked.digest, ties=ties).write(cluster)


def load_scenarios(cluster: Cluster) -> None:
    """Loads the scenarios that are new or changed, and warns of those that are unusable."""
    from tieline.study import InputError, scenario_names

    for name in scenario_names(Path(cluster.settings.study)):
        try:
            load_scenario(cluster, name)
        except (InputError, BadRequestError) as error:
            log.warning("scenario %s is skipped: %s", name, error)


def load_scenario(cluster: Cluster, name: str) -> None:
    """Loads a scenario if the study's folder has it, and it is new or changed."""
    folder = Path(cluster.settings.study)
    if not (folder / "scenarios" / name).is_dir() or _is_loaded(cluster, name):
        return
    with files.locked(cluster.folder / ".load.lock"):
        if _is_loaded(cluster, name):
            return
        checked, loaded = CheckedStudy.read(folder, name), _Loaded.read(cluster)
        if _digest(folder) != loaded.study:
            raise BadRequestError(
                f"{folder}: has changed, so scenario {name} would patch other files than the "
                "cluster holds: run `tieline load`"
            )
        # If this is interrupted, no digest may vouch for the mixture that it leaves.
        loaded.scenarios.pop(name, None)
        loaded.write(cluster)
        # The grid goes last, because it is what makes a scenario known.
        _load_areas(cluster, checked.study.patch_json, name)
        with Coordinator(cluster.endpoint()) as coordinator:
            coordinator.load_grid(checked.study.grid.message(), name)
        loaded.scenarios[name] = checked.digest
        loaded.write(cluster)


def load_own_part(access: Access, folder: Path) -> list[str]:
    """Loads an area's files or else the grid, with every scenario, and says which it was."""
    from tieline.client import revising
    from tieline.study import load_study, scenario_names
    from tieline.study.documents import Source

    # Bad input must be found before anything is loaded.
    studies = [load_study(folder, name, access.areas) for name in [None, *scenario_names(folder)]]
    for area in access.areas:
        with Gateway(access.endpoint(area)) as gateway:
            revising.replace_file(gateway, Source(f"areas/{area}.json", studies[0].area_json[area]))
            for study in studies[1:]:
                gateway.load_area(study.patch_json[area], study.scenario)
    if not access.areas:
        with Coordinator(access.endpoint()) as coordinator:
            for study in studies:
                coordinator.load_grid(study.grid.message(), study.scenario)
    return access.areas or ["grid"]


def _is_loaded(cluster: Cluster, scenario: str) -> bool:
    digest = _digest(Path(cluster.settings.study), scenario)
    return _Loaded.read(cluster).scenarios.get(scenario) == digest


def _load_areas(cluster: Cluster, contents: dict[str, bytes], scenario: str = "") -> None:
    from tieline.client.revising import load_keeping_outages

    def load(gateway: Gateway, area: str) -> int:
        if scenario:
            return gateway.load_area(contents[area], scenario)
        return load_keeping_outages(gateway, contents[area])

    ask_gateways(cluster.access(), cluster.areas, load)


def _digest(study: Path, scenario: str | None = None) -> str:
    """Of the study's own files, or of one scenario's patches."""
    root = study / "scenarios" / scenario if scenario else study
    digest = hashlib.sha256()
    for path in [*root.glob("grid.json"), *sorted(root.glob("areas/*.json"))]:
        if path.is_file():
            content = path.read_bytes()
            digest.update(f"{path.relative_to(root)!r} {len(content)} ".encode() + content)
    return digest.hexdigest()
