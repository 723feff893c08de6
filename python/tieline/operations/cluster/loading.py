"""Loading a local cluster's study, on behalf of every party.

The groups decide what is loaded, as for any folder. loaded.json only spares `up` and `run` from
reading the study again, and from asking any gateway, while its files stay as they are.
"""

import json
import logging
import os
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass, field, fields, replace
from pathlib import Path
from typing import Self

from tieline.client import BadRequestError, Coordinator, results
from tieline.common import files
from tieline.operations.cluster import leaving
from tieline.operations.cluster.folder_load import (
    GRID,
    Choices,
    FolderLoad,
    GroupLoad,
    Part,
    covers,
)
from tieline.operations.cluster.layout import Cluster
from tieline.operations.cluster.study_files import StudyFiles, digest_of
from tieline.v1.coordinator_pb2 import CheckInputRequest

log = logging.getLogger(__name__)


@dataclass
class _Loaded:
    """The digests of the files that were last loaded whole."""

    study: str = ""
    scenarios: dict[str, str] = field(default_factory=dict)
    # False in a folder from before the groups kept a record of each load.
    recorded: bool = False
    # An absent area has missed a load, so the digests do not vouch for its gateway.
    partial: bool = False

    @classmethod
    def read(cls, cluster: Cluster) -> Self:
        path = cluster.folder / "loaded.json"
        saved = json.loads(path.read_bytes()) if path.exists() else {}
        return cls(**{each.name: saved[each.name] for each in fields(cls) if each.name in saved})

    def write(self, cluster: Cluster) -> None:
        files.write_json(cluster.folder / "loaded.json", asdict(self))

    def without_changes(self, study: str, scenarios: dict[str, str]) -> Self:
        """If a load is interrupted, no digest may vouch for the mixture that it leaves."""
        same = {n: old if scenarios.get(n) == old else "" for n, old in self.scenarios.items()}
        return replace(self, study=study if study == self.study else "", scenarios=same)

    def unchanged_parts(self, study: StudyFiles) -> list[str]:
        """What the digests show of a load that the groups have no record of."""
        if self.recorded:
            return []
        same = (n for n, own in study.scenarios.items() if own.digest == self.scenarios.get(n))
        return [GRID, "areas"] * (study.digest == self.study) + [f"scenarios/{n}" for n in same]


def _folder(cluster: Cluster) -> Path:
    return Path(cluster.settings.study)


def _has_study(cluster: Cluster) -> bool:
    """A cluster may outlive its study's folder."""
    return (_folder(cluster) / GRID).exists()


def changed_study(cluster: Cluster) -> StudyFiles | None:
    """The study, unless it is loaded and its own files are unchanged or gone."""
    loaded = _Loaded.read(cluster)
    if loaded.study and (not _has_study(cluster) or digest_of(_folder(cluster)) == loaded.study):
        return None
    return StudyFiles.read(_folder(cluster))


def is_due(cluster: Cluster) -> bool:
    """Whether a study whose own files are unchanged has anything else to load."""
    from tieline.study import scenario_names  # slow to import

    folder, loaded = _folder(cluster), _Loaded.read(cluster)
    scenarios = {name: digest_of(folder / "scenarios" / name) for name in scenario_names(folder)}
    is_whole = loaded.recorded and not loaded.partial
    return _has_study(cluster) and not (is_whole and scenarios == loaded.scenarios)


def new_areas(cluster: Cluster, study: StudyFiles) -> list[str]:
    return [area for area in study.study.grid.areas if area not in cluster.areas]


def check_grid(cluster: Cluster, study: StudyFiles, fenced: Sequence[str] = ()) -> None:
    """Asks whether the coordinator would refuse the grid, before anything is changed for it."""
    grid = study.study.grid
    left = [area for area in cluster.areas if area not in (*cluster.members, *grid.areas)]
    gone = [*left, *leaving.must_agree(cluster, grid.areas), *fenced]
    with Coordinator(cluster.endpoint()) as coordinator:
        coordinator.check(CheckInputRequest(grid=grid.message(), leaving_areas=gone))


def load(cluster: Cluster, study: StudyFiles, choices: Choices) -> list[str]:
    """What `tieline load` does with a study and its scenarios. It returns the parts that stay."""
    return _load(cluster, study, choices, skipped=[]).finish(confirm=True)


def load_unattended(cluster: Cluster, study: StudyFiles) -> None:
    """What `tieline up` does. It skips an unusable scenario, and confirms no restored group."""
    skipped = study.read_scenarios(skip_unusable=True)
    _load(cluster, study, Choices(), skipped).finish(confirm=False)


def _load(cluster: Cluster, study: StudyFiles, choices: Choices, skipped: list[str]) -> FolderLoad:
    for area in new_areas(cluster, study):
        raise BadRequestError(f"grid.json: areas: {area} is new: run `tieline up` to start it")
    unusable = [f"scenarios/{name}" for name in skipped]
    with files.locked(cluster.folder / ".load.lock"):
        loaded = _Loaded.read(cluster)
        settled = replace(choices, unchanged=loaded.unchanged_parts(study))
        absent = _absent(cluster, study)
        load = _ask(cluster, study, absent, settled, lambda part: not covers(unusable, part.path))
        if load.groups[0].verdict(GRID) != Part.VERDICT_KEEP:
            check_grid(cluster, study, choices.fenced)
        digests = {name: scenario.digest for name, scenario in study.scenarios.items()}
        if loaded.recorded:
            loaded.without_changes(study.digest, digests).write(cluster)
        load.begin()
        _carry_out(cluster, study, load)
        scenarios = dict.fromkeys(skipped, "") | digests
        _Loaded(study.digest, scenarios, recorded=True, partial=bool(absent)).write(cluster)
    return load


def _absent(cluster: Cluster, study: StudyFiles) -> list[str]:
    """They must not hold up the others' files, any more than their runs."""
    absent = results.absent_now(cluster.access(), [*study.study.grid.areas])
    for area in absent:
        log.warning("%s is out of reach, and gets its files with the next `up` or `load`", area)
    return absent


def _ask(
    cluster: Cluster,
    study: StudyFiles,
    absent: list[str],
    choices: Choices,
    wanted: Callable[[Part], bool],
) -> FolderLoad:
    areas = [area for area in study.study.grid.areas if area not in absent]
    return FolderLoad(cluster.access(), [None, *areas], study, choices, wanted)


def _carry_out(cluster: Cluster, study: StudyFiles, load: FolderLoad) -> None:
    """No run may meet a tie that its areas do not know, or a scenario that lacks their patches."""
    coordinator, grid = load.groups[0], study.study.grid
    coordinator.load(lambda part: part.verdict == Part.VERDICT_DELETE)
    if coordinator.verdict(GRID) != Part.VERDICT_KEEP:
        with Coordinator(cluster.endpoint()) as client:
            adds_ties = not {*grid.ties} <= {*client.tie_outages().ties}
            if cluster.members != cluster.areas and client.status().files_unconfirmed:
                leaving.remind_coordinator(cluster)

        def prepare(gateway: GroupLoad) -> None:
            # A new store declines every run until it accepts ties, so its patches come with them.
            if adds_ties or gateway.verdict(GRID) == Part.VERDICT_ADD:
                gateway.load(keep_earlier=True)
            else:
                gateway.accept_early()

        load.at_gateways(prepare)
        leaving.agree(cluster, grid.areas)
        coordinator.load(lambda part: part.path == GRID)
        leaving.record(cluster, grid.areas)
    load.at_gateways(GroupLoad.withdraw_earlier)
    load.at_gateways(GroupLoad.load)
    coordinator.load()


def _check_unpatched(check: Callable[[], object], patch: Path) -> None:
    """The check sees the grid without the patch, so it cannot judge what the patch changes."""
    from tieline.study.documents import Source  # slow to import

    try:
        check()
    except BadRequestError as error:
        changes = Source(str(patch), patch.read_bytes()).decode() if patch.exists() else {}
        changed = (f"{key}.{name}" for key in ("ties", "limits") for name in changes.get(key) or ())
        if not any(f"grid.json: {field}." in str(error) for field in changed):
            raise


def load_scenario(cluster: Cluster, name: str, check: Callable[[], object] = lambda: None) -> None:
    """Loads a scenario of the study if it is new or changed, unless `check` then objects."""
    folder, path = _folder(cluster), f"scenarios/{name}"
    if not os.path.isdir(folder / path):  # noqa: PTH112  (Path raises for a name that is too long)
        if _has_study(cluster) and name in _Loaded.read(cluster).scenarios:
            raise BadRequestError(f"scenario: {name!r} is unknown: {folder} no longer has it")
        return
    with Coordinator(cluster.endpoint()) as coordinator:
        is_known = name in coordinator.scenarios().scenarios
    loaded = _Loaded.read(cluster)
    if is_known and not loaded.partial and loaded.scenarios.get(name) == digest_of(folder / path):
        return
    with files.locked(cluster.folder / ".load.lock"):
        study, loaded = StudyFiles.read(folder), _Loaded.read(cluster)
        study.read_scenario(name)
        if study.digest != loaded.study:
            raise BadRequestError(
                f"{folder}: has changed, so scenario {name} would patch other files than the "
                "cluster holds: run `tieline load`"
            )
        _check_unpatched(check, folder / path / "grid.json")
        # To ask for a scenario that has been deleted is to want it back.
        absent, choices = _absent(cluster, study), Choices(bring_back=not is_known)
        loaded.partial |= bool(absent)
        load = _ask(cluster, study, absent, choices, lambda part: covers([path], part.path))
        loaded.scenarios[name] = ""
        loaded.write(cluster)
        load.begin()
        load.at_gateways(GroupLoad.load)
        load.groups[0].load()
        loaded.scenarios[name] = study.scenarios[name].digest
        loaded.write(cluster)
    load.finish(confirm=False)
