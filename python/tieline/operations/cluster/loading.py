"""Giving the coordinator the grid, and each gateway its own area's files.

Digests record what was loaded, so that a run need not contact any gateway, nor check the study
again, unless its scenario's files have changed.
"""

from __future__ import annotations

import hashlib
import json
import logging
from collections.abc import Callable, Container
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING

from tieline.client import Access, BadRequestError, Coordinator, Gateway, accepting
from tieline.client.results import ask_gateways
from tieline.client.sizes import check_sizes
from tieline.common import files
from tieline.operations.cluster import leaving, unrecorded
from tieline.operations.cluster.layout import Cluster
from tieline.operations.cluster.unrecorded import Verdict
from tieline.v1.coordinator_pb2 import CheckInputRequest

# tieline.study is slow to import, so the functions that need it import it themselves.
if TYPE_CHECKING:
    from tieline.study import Study

log = logging.getLogger(__name__)

# It stands for the study's digest while the study is being loaded, and matches no files.
_PARTLY_LOADED = "partly loaded"


@dataclass
class _Loaded:
    study: str = ""
    # Every scenario that came from the study's folder. An empty digest means that it is due again.
    scenarios: dict[str, str] = field(default_factory=dict)
    ties: list[str] = field(default_factory=list)
    # False if the study was loaded by a release whose areas did not yet have to accept their ties.
    accepted: bool = False
    # By scenario and area, the digests of the patches that came from the study. The others are the
    # operators' own. An empty digest means that the area may have any of the study's.
    patches: dict[str, dict[str, str]] = field(default_factory=dict)
    # By area, the digests of the study's files that were loaded. Operators may have revised them.
    # An empty digest means that the file is due, and an earlier release recorded none.
    areas: dict[str, str] = field(default_factory=dict)

    @classmethod
    def read(cls, cluster: Cluster) -> _Loaded:
        loaded = cls()
        with suppress(FileNotFoundError):
            loaded = cls(**json.loads((cluster.folder / "loaded.json").read_bytes()))
            loaded.patches = json.loads((cluster.folder / "loaded-patches.json").read_bytes())
            recorded = json.loads((cluster.folder / "loaded-areas.json").read_bytes())
            # An earlier release may have loaded another study since, and left this file as it was.
            loaded.areas = recorded.get(loaded.study, {})
        with suppress(FileNotFoundError):
            seen = json.loads((cluster.folder / "loaded-scenarios.json").read_bytes())
            for name, digest in loaded.scenarios.items():
                # This release empties a digest before it changes it, so an earlier one did this.
                if digest and seen.get(name) and digest != seen[name]:
                    loaded.patches.pop(name, None)
        return loaded

    def write(self, cluster: Cluster) -> None:
        fields = asdict(self)  # An earlier release could not read loaded.json with the patches.
        files.write_json(cluster.folder / "loaded-patches.json", fields.pop("patches"))
        files.write_json(cluster.folder / "loaded-areas.json", {self.study: fields.pop("areas")})
        files.write_json(cluster.folder / "loaded-scenarios.json", self.scenarios)
        files.write_json(cluster.folder / "loaded.json", fields)


@dataclass(frozen=True)
class CheckedStudy:
    """A study, and the digest that its files had just before they were read."""

    digest: str
    study: Study

    @classmethod
    def read(cls, folder: Path, scenario: str | None = None) -> CheckedStudy:
        return cls(_digest(folder, scenario), _loadable(folder, scenario))

    def area_digests(self) -> dict[str, str]:
        return {a: hashlib.sha256(file).hexdigest() for a, file in self.study.area_json.items()}

    def patch_digests(self) -> dict[str, str]:
        patches = self.study.patch_json
        return {a: hashlib.sha256(patch).hexdigest() for a, patch in patches.items() if patch}

    def areas_new_to(self, cluster: Cluster) -> list[str]:
        return [area for area in self.study.grid.areas if area not in cluster.areas]


def _loadable(folder: Path, scenario: str | None, only: list[str] | None = None) -> Study:
    """Reads and checks a study whose files are to be sent to gateways."""
    from tieline.study import load_study

    study = load_study(folder, scenario, only)
    check_sizes(study.patch_json if scenario else study.area_json, scenario or "")
    return study


def changed_study(cluster: Cluster) -> CheckedStudy | None:
    """The study, unless it is loaded and its files are unchanged or gone."""
    folder, loaded = Path(cluster.settings.study), _Loaded.read(cluster)
    if loaded.study and (not (folder / "grid.json").exists() or _digest(folder) == loaded.study):
        return None
    return CheckedStudy.read(folder)


def load_checked(cluster: Cluster, checked: CheckedStudy) -> None:
    """Loads the study's own files. Each scenario is then due to be loaded again."""
    for area in checked.areas_new_to(cluster):
        raise BadRequestError(f"grid.json: areas: {area} is new: run `tieline up` to start it")
    ties, areas = list(checked.study.grid.ties), checked.study.grid.areas
    access = replace(cluster.access(), former_areas=tuple({*cluster.areas} - {*areas}))
    with files.locked(cluster.folder / ".load.lock"):
        check_grid(cluster, checked.study)
        loaded = _Loaded.read(cluster)
        loaded.patches |= _unrecorded_patches(cluster, loaded)
        # If this is interrupted, no digest may vouch for the mixture that it leaves.
        scenarios, known = dict.fromkeys(loaded.scenarios, ""), sorted({*ties} & {*loaded.ties})
        digests = _of_others(loaded.areas, areas) | checked.area_digests()
        verdicts = _judge_unrecorded(cluster, loaded, checked.study.area_json)
        unchanged = dict(digests.items() & loaded.areas.items())
        changed = {a for a, digest in loaded.areas.items() if digest and a not in unchanged}
        due = {*loaded.areas, *(a for a in verdicts if verdicts[a] is Verdict.DUE)} - {*unchanged}
        partly, recorded = loaded.study and _PARTLY_LOADED, unchanged | dict.fromkeys(due, "")
        mixed = replace(loaded, study=partly, scenarios=scenarios, areas=recorded)
        replace(mixed, ties=known).write(cluster)
        # Until the coordinator has the new grid, a run may be on either.
        accepting.accept(access, {"": checked.study.grid.message()}, keep_earlier=True)
        # The grid goes first, but no run may meet a new tie before its two areas know of it.
        if areas_first := loaded.study and not set(ties) <= set(loaded.ties):
            kept = _load_areas(cluster, checked.study.area_json, due, changed)
        leaving.agree(cluster, areas)
        _load_grid(cluster, checked.study)
        leaving.record(cluster, areas)
        if not areas_first:
            kept = _load_areas(cluster, checked.study.area_json, due, changed)
        accept_study(cluster)
        replace(mixed, study=checked.digest, ties=ties, accepted=True, areas=digests).write(cluster)
    _tell_of_kept(cluster, {area: verdicts[area] for area in kept if area in verdicts})


def _of_others(digests: dict[str, str], areas: Container[str]) -> dict[str, str]:
    """An area that has left still holds what it was given, and may return."""
    return {area: digest for area, digest in digests.items() if area not in areas}


def _judge_unrecorded(
    cluster: Cluster, loaded: _Loaded, contents: dict[str, bytes]
) -> dict[str, Verdict]:
    folder, written = Path(cluster.settings.study), set[Path]()
    if not (areas := [area for area in contents if area not in loaded.areas]):
        return {}
    if not loaded.study:
        return dict.fromkeys(areas, Verdict.DUE)
    if loaded.study != _PARTLY_LOADED:
        written = unrecorded.written_since(cluster.folder / "loaded.json", folder, _files(folder))

    def judge(gateway: Gateway, area: str) -> Verdict:
        return unrecorded.judge(gateway, folder / f"areas/{area}.json", contents[area], written)

    return ask_gateways(cluster.access(), areas, judge)


def _tell_of_kept(cluster: Cluster, verdicts: dict[str, Verdict]) -> None:
    """A script must not go on to publish from a file that its user may have meant to replace."""
    doubts = []
    for area, verdict in verdicts.items():
        file = Path(cluster.settings.study, f"areas/{area}.json")
        text = (
            f"{area} keeps its file, which may be its operator's revision. To replace it with the "
            f"study's, run `tieline revise {file} --area {area} --dir {cluster.folder}`"
        )
        if verdict is Verdict.UNKNOWN:
            doubts.append(text)
        else:
            log.warning("%s", text)
    if doubts:
        reason = "an earlier release did not record which of the study's files it had loaded"
        raise BadRequestError("\n".join([f"{reason}. This is said only once.", *doubts]))


def check_grid(cluster: Cluster, study: Study) -> None:
    """Asks whether the coordinator would refuse the grid, before anything is changed for it."""
    gone = [area for area in cluster.areas if area not in study.grid.areas]
    with Coordinator(cluster.endpoint()) as coordinator:
        coordinator.check(CheckInputRequest(grid=study.grid.message(), leaving_areas=gone))


def check_scenarios(cluster: Cluster, *, study_changed: bool) -> None:
    """Raises the error of any scenario that is due to be loaded and is unusable."""
    from tieline.study import scenario_names

    folder, loaded = Path(cluster.settings.study), _Loaded.read(cluster)
    for name in scenario_names(folder):
        if study_changed or loaded.scenarios.get(name) != _digest(folder, name):
            _loadable(folder, name)


def _load_grid(cluster: Cluster, study: Study) -> None:
    with Coordinator(cluster.endpoint()) as coordinator:
        if cluster.members != cluster.areas and coordinator.status().files_unconfirmed:
            leaving.remind_coordinator(cluster)
        coordinator.load_grid(study.grid.message())


def accept_study(cluster: Cluster) -> None:
    """Has every area accept the ties in the study's public files, and no others."""
    folder = Path(cluster.settings.study)
    if (folder / "grid.json").exists():
        accepting.accept(cluster.access(), accepting.public_grids(folder))


def accept_after_upgrade(cluster: Cluster) -> None:
    """Accepts the ties of an unchanged study that an earlier release has loaded, and records it."""
    with files.locked(cluster.folder / ".load.lock"):
        _record_areas(cluster)
        if not (loaded := _Loaded.read(cluster)).accepted:
            accept_study(cluster)
            replace(loaded, accepted=True).write(cluster)


def _record_areas(cluster: Cluster) -> None:
    """Makes up for an earlier release, while the study still has the files that it loaded."""
    folder, loaded = Path(cluster.settings.study), _Loaded.read(cluster)
    if not loaded.areas and _digest(folder) == loaded.study:
        from tieline.study import InputError

        # This release may reject a file that the cluster has long since replaced.
        with suppress(BadRequestError, InputError):
            if (checked := CheckedStudy.read(folder)).digest == loaded.study:
                loaded.areas = checked.area_digests()
                loaded.write(cluster)
    if patches := _unrecorded_patches(cluster, loaded):
        replace(loaded, patches=loaded.patches | patches).write(cluster)


def _unrecorded_patches(cluster: Cluster, loaded: _Loaded) -> dict[str, dict[str, str]]:
    """The digests for each scenario that is still as an earlier release loaded it."""
    folder, found = Path(cluster.settings.study), {}
    for name in loaded.scenarios.keys() - loaded.patches.keys():
        if not (folder / "scenarios" / name).is_dir():
            continue
        from tieline.study import InputError

        with suppress(BadRequestError, InputError):
            if (checked := CheckedStudy.read(folder, name)).digest == loaded.scenarios[name]:
                found[name] = checked.patch_digests()
    return found


def reload_public_files(cluster: Cluster) -> None:
    """Loads them although they are unchanged, because a dispatcher may have loaded others since."""
    from tieline.study import load_study

    folder = Path(cluster.settings.study)
    if not (folder / "grid.json").exists():
        return
    with files.locked(cluster.folder / ".load.lock"):
        check_grid(cluster, public := load_study(folder, only=[]))
        _record_areas(cluster)
        _note_lost_patches(cluster)
        accept_study(cluster)
        _load_grid(cluster, public)
        with Coordinator(cluster.endpoint()) as coordinator:
            for name in _Loaded.read(cluster).scenarios:
                if (folder / "scenarios" / name).is_dir() and _is_loaded(cluster, name):
                    coordinator.load_scenario(name, load_study(folder, name, only=[]).grid_patch)


def load_lost(cluster: Cluster) -> None:
    """Gives the study's file to a gateway with a new store, of which the digests do not know."""
    folder, access = Path(cluster.settings.study), cluster.access()
    if not (folder / "grid.json").exists():
        return
    with files.locked(cluster.folder / ".load.lock"):
        statuses = ask_gateways(access, access.areas, lambda gateway, _: gateway.status())
        if blank := [area for area, status in statuses.items() if status.no_file]:
            contents = _loadable(folder, None, blank).area_json
            _load_areas(cluster, {area: contents[area] for area in blank}, blank, blank)
            log.warning("the study's file is loaded for %s, which had none", ", ".join(blank))


def _note_lost_patches(cluster: Cluster) -> None:
    """Makes a scenario due again if a gateway lacks the study's patch for it.

    A new store declines every run until it has accepted its ties, so this must come before that.
    """
    folder, access = Path(cluster.settings.study), cluster.access()
    held = ask_gateways(access, access.areas, lambda gateway, _: gateway.scenarios().scenarios)
    loaded = _Loaded.read(cluster)
    for name in loaded.scenarios:
        patched = (a for a in held if (folder / f"scenarios/{name}/areas/{a}.json").exists())
        if any(name not in held[area] for area in patched):
            loaded.scenarios[name] = ""
            loaded.write(cluster)


def load_scenarios(cluster: Cluster, *, skip_unusable: bool) -> None:
    """Brings every scenario up to date with the study, and deletes those that have gone."""
    from tieline.study import InputError, scenario_names

    names = {*scenario_names(Path(cluster.settings.study)), *_Loaded.read(cluster).scenarios}
    for name in sorted(names):
        try:
            (_delete_scenario if _has_gone(cluster, name) else load_scenario)(cluster, name)
        except (InputError, BadRequestError) as error:
            if not skip_unusable:
                raise
            log.warning("scenario %s is skipped: %s", name, error)


def _has_gone(cluster: Cluster, scenario: str) -> bool:
    """A cluster may outlive its study's folder, and have scenarios that never came from there."""
    folder = Path(cluster.settings.study)
    came_from_study = (folder / "grid.json").exists() and scenario in _Loaded.read(
        cluster
    ).scenarios
    return came_from_study and not (folder / "scenarios" / scenario).is_dir()


def load_scenario(cluster: Cluster, name: str, check: Callable[[], object] = lambda: None) -> None:
    """Loads a scenario of the study if it is new or changed, unless `check` then objects."""
    folder = Path(cluster.settings.study)
    if _has_gone(cluster, name):
        raise BadRequestError(f"scenario: {name!r} is unknown: {folder} no longer has it")
    if not (folder / "scenarios" / name).is_dir():
        return
    if _is_loaded(cluster, name):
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
        check()
        patches, digests = checked.study.patch_json, checked.patch_digests()
        if name in loaded.scenarios and name not in loaded.patches:  # An earlier release loaded it.
            unchanged = loaded.scenarios[name] == checked.digest
            loaded.patches[name] = digests if unchanged else _settled(cluster, name, checked)
        earlier = loaded.patches.get(name, {})
        due = {area for area in patches if digests.get(area) != earlier.get(area)}
        # An earlier release's `revise` may have replaced a patch that the study no longer has.
        emptied = [area for area in patches if area in due and not patches[area]]
        held = ask_gateways(cluster.access(), emptied, lambda gateway, _: gateway.scenarios())
        _refuse_doubts(cluster, name, [area for area in emptied if name in held[area].unattributed])
        # If this is interrupted, no digest may vouch for the mixture that it leaves.
        loaded.scenarios[name], loaded.patches[name] = "", earlier | dict.fromkeys(due, "")
        loaded.write(cluster)

        def load_patch(gateway: Gateway, area: str) -> None:
            if area in due or (patches[area] and name not in gateway.scenarios().scenarios):
                _load_patch(gateway, name, patches[area])

        # The coordinator goes last, because that is what makes a scenario known.
        ask_gateways(cluster.access(), list(patches), load_patch)
        accepting.accept(cluster.access(), {name: checked.study.grid.message()})
        with Coordinator(cluster.endpoint()) as coordinator:
            coordinator.load_scenario(name, checked.study.grid_patch)
        loaded.scenarios[name] = checked.digest
        loaded.patches[name] = _of_others(earlier, patches) | digests
        loaded.write(cluster)


def _settled(cluster: Cluster, name: str, checked: CheckedStudy) -> dict[str, str]:
    """The record for a changed scenario that has none. It spares the revised patches.

    Any other patch may be its operator's, or a stale one of the study's, and no call returns it.
    """
    areas, digests = list(checked.study.patch_json), checked.patch_digests()
    held = ask_gateways(cluster.access(), areas, lambda gateway, _: gateway.scenarios())
    revised = [area for area in areas if name in held[area].revised]
    patched = [area for area in areas if name in held[area].scenarios]
    _refuse_doubts(cluster, name, [area for area in patched if area not in revised])
    if revised:
        _warn_of_kept(name)
    return {area: digests[area] for area in revised if area in digests}


def _refuse_doubts(cluster: Cluster, name: str, areas: list[str]) -> None:
    if doubts := [
        f"{area} keeps its patch. To give it up for the study's files, run `tieline scenarios "
        f"--delete {name} --dir {cluster.organisation(area)}`. To keep it, run `tieline revise "
        f"PATCH --scenario {name} --area {area} --dir {cluster.folder}` with its file."
        for area in areas
    ]:
        reason = f"scenario {name} has changed, and an earlier release did not record whose patches"
        raise BadRequestError("\n".join([f"{reason} it had.", *doubts, "Then run `tieline load`."]))


def _load_patch(gateway: Gateway, scenario: str, patch: bytes) -> None:
    """A study that has no patch for the area deletes only one that came from a study."""
    held = gateway.scenarios()
    if patch or scenario not in held.revised:
        gateway.load_area(patch, scenario, mark=held.mark)
    else:
        _warn_of_kept(scenario)


def _warn_of_kept(scenario: str) -> None:
    log.warning("the patch that `revise` loaded for scenario %s stays in force", scenario)


def _delete_scenario(cluster: Cluster, name: str) -> None:
    with files.locked(cluster.folder / ".load.lock"):
        loaded = _Loaded.read(cluster)
        loaded.scenarios[name] = ""
        loaded.write(cluster)
        delete_scenario(cluster.access(), name)
        del loaded.scenarios[name]
        if left := _of_others(loaded.patches.pop(name, {}), cluster.members):
            loaded.patches[name] = left
        loaded.write(cluster)
    log.warning("scenario %s is deleted, because the study no longer has it", name)


def delete_scenario(access: Access, name: str) -> None:
    """Deletes all of a scenario that the keys reach."""
    # The coordinator goes first, so that no new run meets the scenario with some patches missing.
    if not access.is_one_area():
        with Coordinator(access.endpoint()) as coordinator:
            coordinator.delete_scenario(name)
    ask_gateways(access, access.areas, lambda gateway, _: gateway.delete_scenario(name))
    accepting.withdraw(access, name)


def load_own_part(access: Access, folder: Path) -> list[str]:
    """Loads an area's files or else the grid, and says which it was.

    The scenarios become those of the folder: the others are deleted, except for revised patches
    and those that may be: see `refuse_unattributed`.
    An area also accepts the public files' ties, and does only that if there are no private ones.
    A group that was restored from a backup may publish again once it has its own files.
    """
    from tieline.client import revising
    from tieline.study import scenario_names

    # Bad input must be found before anything is loaded.
    names, areas = scenario_names(folder), access.areas if (folder / "areas").exists() else []
    study, *scenarios = [_loadable(folder, name, areas) for name in [None, *names]]
    accepting.check_periods(access, study.grid.message())
    grids = {each.scenario: each.grid.message() for each in [study, *scenarios]}
    if not areas:
        accepting.accept(access, grids)
    for area in areas:
        with Gateway(access.endpoint(area)) as gateway:
            # A new store declines every run until it accepts grid.json, so its patches go first.
            if not (is_new := all(file.scenario for file in gateway.acceptance().files)):
                gateway.accept_ties(grids)
            mark = gateway.scenarios().mark  # A restore from here on may lose what is loaded.
            # If it was given the public files first, only the lack of a file still stops its runs.
            if not (file_last := not is_new and not gateway.area().json):
                revising.load_keeping_outages(gateway, study.area_json[area])
            for scenario in scenarios:
                patch = scenario.patch_json[area]
                if patch or scenario.scenario not in gateway.scenarios().unattributed:
                    _load_patch(gateway, scenario.scenario, patch)
            if file_last:
                revising.load_keeping_outages(gateway, study.area_json[area])
            if is_new:
                gateway.accept_ties(grids)
            _end_load(gateway, names, mark)
    if not access.areas:
        with Coordinator(access.endpoint()) as coordinator:
            mark = coordinator.scenarios().mark
            coordinator.load_grid(study.grid.message())
            for scenario in scenarios:
                coordinator.load_scenario(scenario.scenario, scenario.grid_patch)
            _end_load(coordinator, names, mark)
    return areas or ["accepted ties" if access.areas else "grid"]


def load_restored(cluster: Cluster) -> None:
    """Gives the study to each group that was restored from a backup, whatever the digests say."""
    access = cluster.access()
    for area in (restored := unconfirmed_groups(access)):
        own = replace(access, gateways={area: access.endpoint(area)} if area else {})
        load_own_part(own, Path(cluster.settings.study))
    refuse_unattributed(access, [area for area in restored if area])


def refuse_unattributed(access: Access, areas: list[str]) -> None:
    """Fails after a load that kept patches which may be stale, so that no script relies on them.

    It comes last, so that a restored group need not wait for the answer before it publishes.
    """
    held = ask_gateways(access, areas, lambda gateway, _: gateway.scenarios().unattributed)
    if doubts := [
        f"{area} keeps its patch for scenario {name}. With that area's credentials, run `tieline "
        f"scenarios --delete {name}` to give it up, or `tieline revise PATCH --scenario {name}`."
        for area in areas
        for name in held[area]
    ]:
        reason = "the files are loaded, but an earlier release did not record whose these are:"
        raise BadRequestError("\n".join([reason, *doubts]))


def unconfirmed_groups(access: Access) -> list[str | None]:
    """Of the areas that the keys can load, and None for the coordinator, those that wait for it."""
    found: list[str | None] = []
    if not access.is_one_area():
        with Coordinator(access.endpoint()) as coordinator:
            found += [None] * coordinator.status().files_unconfirmed
    statuses = ask_gateways(access, access.areas, lambda gateway, _: gateway.status())
    return found + [area for area, status in statuses.items() if status.files_unconfirmed]


def _end_load(group: Coordinator | Gateway, kept: list[str], mark: str) -> None:
    revised = _delete_all_but(group, kept)
    # This stops an earlier load's requests that are still on their way. One may just have arrived.
    group.confirm_files(mark)
    _delete_all_but(group, [*kept, *revised])


def _delete_all_but(group: Coordinator | Gateway, kept: list[str]) -> list[str]:
    """It spares the unattributed patches too, and the revised ones, whose names it returns."""
    held = group.scenarios()
    for name in sorted({*held.scenarios, *held.outdated} - {*kept, *held.unattributed}):
        if name in held.revised:
            _warn_of_kept(name)
        else:
            group.delete_scenario(name)
            log.warning("scenario %s is deleted, because the study does not have it", name)
    return [*held.revised]


def _is_loaded(cluster: Cluster, scenario: str) -> bool:
    digest = _digest(Path(cluster.settings.study), scenario)
    if _Loaded.read(cluster).scenarios.get(scenario) != digest:
        return False
    with Coordinator(cluster.endpoint()) as coordinator:  # A dispatcher may have deleted it.
        return scenario in coordinator.scenarios().scenarios


def _load_areas(
    cluster: Cluster, contents: dict[str, bytes], due: Container[str], changed: Container[str]
) -> list[str]:
    """A file that has not changed in the study must not undo its operator's revision.

    It returns the areas that keep their files. After an upgrade or an interrupted load, a file may
    be due without being known to have changed.
    """
    from tieline.client import revising

    def load(gateway: Gateway, area: str) -> bool:
        if area not in due:
            if not (misfit := revising.misfit(gateway, contents[area])):
                return False
            log.warning(
                "the study's file replaces that of %s, which does not fit: %s", area, misfit
            )
        held = None if area in changed else gateway.area()
        if held and held.revision > 1 and held.json != contents[area]:
            copy = cluster.organisation(area) / f"revision-{held.revision}.json"
            files.write(copy, held.json, mode=0o600)
            log.warning("the file of %s that is replaced is kept as %s", area, copy)
        revising.load_keeping_outages(gateway, contents[area])
        return True

    replaced = ask_gateways(cluster.access(), [*contents], load)
    return [area for area in contents if not replaced[area]]


def _digest(study: Path, scenario: str | None = None) -> str:
    """Of the study's own files, or of one scenario's patches."""
    root = study / "scenarios" / scenario if scenario else study
    digest = hashlib.sha256()
    for path in _files(root):
        content = path.read_bytes()
        digest.update(f"{path.relative_to(root)!r} {len(content)} ".encode() + content)
    return digest.hexdigest()


def _files(root: Path) -> list[Path]:
    models = sorted([*root.glob("areas/*.lp"), *root.glob("areas/*.mps")])
    paths = [*root.glob("grid.json"), *sorted(root.glob("areas/*.json")), *models]
    return [path for path in paths if path.is_file()]
