"""Loading a folder into the groups that some keys reach.

Each group says what has changed in the folder since the last load that it descends from, and
whether that has also changed at the group. Nothing is loaded anywhere if any group has a conflict.
"""

import json
import logging
import os
import secrets
import shlex
import socket
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING

from tieline.client import (
    Access,
    BadRequestError,
    Coordinator,
    Gateway,
    accepting,
    group_client,
    unit_outages,
)
from tieline.client.folders import Folders
from tieline.client.results import ask_gateways
from tieline.client.tickets import ticket
from tieline.common import files
from tieline.operations.cluster.layout import Cluster
from tieline.operations.cluster.lineage import Note
from tieline.operations.cluster.study_files import StudyFiles
from tieline.v1.folder_pb2 import LoadFolderRequest, LoadFolderResponse

if TYPE_CHECKING:
    from tieline.study.changes import Comparison

log = logging.getLogger(__name__)

Part = LoadFolderResponse.Part
Filter = Callable[[Part], bool]

GRID = "grid.json"
_CHANGES = Part.VERDICT_ADD, Part.VERDICT_REPLACE, Part.VERDICT_DELETE
# The coordinator is asked about so many bytes of scenarios at a time.
_BATCH_BYTES = 2 << 20


@dataclass(frozen=True)
class Choices:
    """How conflicts are settled. A path is relative to the study, and stands for all below it."""

    replace: Sequence[str] = ()
    keep: Sequence[str] = ()
    # Parts that are known not to have changed in the folder, although no group has a record of it.
    unchanged: Sequence[str] = ()
    # Load what the folder has and the group has deleted.
    bring_back: bool = False
    # Expelled areas whose gateways are vouched to serve no reads, so that the grid may lack them.
    fenced: Sequence[str] = ()
    # The files are those in force, so the groups only record that the folder descends from them.
    fetched: bool = False
    # It is told how each area's new file differs from the one in force.
    on_change: Callable[[str, "Comparison"], None] = lambda _area, _changes: None


def covers(paths: Iterable[str], part: str) -> bool:
    return any(path == "." or f"{part}/".startswith(f"{path}/") for path in paths)


def _everything(_: Part) -> bool:
    return True


class GroupLoad:
    """One group's share of a load. The coordinator's has no area."""

    def __init__(
        self, access: Access, area: str | None, study: StudyFiles, choices: Choices, wanted: Filter
    ) -> None:
        self.area, self._endpoint, self._study = area, access.endpoint(area), study
        self._keys = self._endpoint.credentials.certificate.resolve().parent
        self._request = study.for_gateway(area) if area else study.for_coordinator()
        self._request.folder, self._request.loader = _on_this_machine(study.folder, self._keys)
        self._request.lineage.extend(study.lineage.of(area))
        self._request.replace.extend(choices.replace)
        self._request.keep.extend([*choices.keep, *choices.unchanged])
        for staying in {*choices.fenced} & {*study.study.grid.areas}:
            raise BadRequestError(f"--fenced: {staying} is still among the areas of {GRID}")
        self._request.fenced_areas.extend(() if area else choices.fenced)
        self._request.bring_back, self._mark = choices.bring_back, ""
        self._request.fetched = choices.fetched
        with Folders(self._endpoint) as group:
            self._all_parts = {part.path: part for part in self._ask(group)}
        self.parts = {path: part for path, part in self._all_parts.items() if wanted(part)}
        self._due = {path: part for path, part in self.parts.items() if not part.settled}

    def _ask(self, group: Folders) -> Iterator[Part]:
        for batch in self._batches():
            response = group.load(self._with_only(batch))
            self._mark, self._request.first_load = response.mark, response.first_load
            others = self._request.scenarios.keys() - {*batch}
            yield from (part for part in response.parts if _scenario_of(part.path) not in others)

    def _batches(self) -> Iterator[list[str]]:
        batch, size = list[str](), 0
        for name, scenario in sorted(self._request.scenarios.items()):
            if size > _BATCH_BYTES and not self.area:
                yield batch
                batch, size = [], 0
            batch.append(name)
            size += scenario.ByteSize()
        yield batch

    def _with_only(self, scenarios: Iterable[str]) -> LoadFolderRequest:
        whole = self._request
        return LoadFolderRequest(
            folder=whole.folder,
            loader=whole.loader,
            lineage=whole.lineage,
            id=whole.id,
            made_ns=self._study.lineage.parts_made_ns(self.area),
            noted_ns=whole.noted_ns,
            grid=whole.grid,
            area_gzip=whole.area_gzip,
            scenarios={n: whole.scenarios[n] for n in scenarios if n in whole.scenarios},
            replace=whole.replace,
            keep=whole.keep,
            bring_back=whole.bring_back,
            fenced_areas=whole.fenced_areas,
            first_load=whole.first_load,
            fetched=whole.fetched,
        )

    def verdict(self, path: str) -> Part.Verdict.ValueType:
        return self.parts.get(path, Part()).verdict

    def conflicts(self) -> Iterator[tuple[str, str]]:
        """Each path that stops the load, and why."""
        for path, part in self.parts.items():
            if part.verdict == Part.VERDICT_CONFLICT:
                source = part.loaded_from or "another command"
                yield path, f"{self._name(path)} came from {source}: {part.difference}"
        file = f"areas/{self.area}.json"
        stays = self.verdict(file) == Part.VERDICT_KEEP and not covers(self._request.keep, file)
        if self.area and stays and self.verdict(GRID) in _CHANGES:
            from tieline.client import revising  # slow to import

            with Gateway(self._endpoint) as gateway:
                if misfit := revising.misfit(gateway, self._study.study.brief(self.area)):
                    yield file, f"{self._name(file)} does not fit the new grid: {misfit}"

    def check_patches(self) -> None:
        """A patch counts its periods from its folder's file, which may not be the one in force."""
        file = self._all_parts.get(f"areas/{self.area}.json")
        if not self.area or not file or not file.verdict or self.verdict(file.path) in _CHANGES:
            return
        new = Part.VERDICT_ADD, Part.VERDICT_REPLACE
        if paths := [p for p in self.parts if self._is_private(p) and self.verdict(p) in new]:
            from tieline.study.documents import Source  # slow to import
            from tieline.study.patch_start import check_same_day

            with Gateway(self._endpoint) as gateway:
                in_force = Source("the file in force", gateway.area().json)
            own = Source(file.path, self._study.study.area_json[self.area])
            for path in paths:
                check_same_day(Source(path, self._private(path)), own, in_force)

    def review(self, choices: Choices) -> None:
        path = f"areas/{self.area}.json"
        if not self.area or self.verdict(path) not in (Part.VERDICT_ADD, Part.VERDICT_REPLACE):
            return
        from tieline.client import reviewing  # slow to import

        new, grid = json.loads(self._private(path)), self._study.study.grid
        with Gateway(self._endpoint) as gateway:
            # Periods of another length cannot be compared.
            is_alike = grid.period_ms in (file.period_ms for file in gateway.acceptance().files)
            held = gateway.area()
            old = json.loads(held.json or b"{}") if is_alike else {}
        option = "" if covers(choices.replace, path) else f"--replace {path} to `tieline load`"
        if changes := reviewing.review(path, old, new, grid.period_ms, grid.periods, option=option):
            choices.on_change(self.area, changes)
        reviewing.warn_of(path, new)
        if b'outages"' in held.json or unit_outages.STATED in new:
            from tieline.client import revising  # slow to import

            revising.check_lines_of_new(held, new)

    def _private(self, path: str) -> bytes:
        """The folder's file or patch, if it has that."""
        if scenario := _scenario_of(path):
            found = self._study.scenarios.get(scenario)
            return found.patches.get(self.area or "", b"") if found else b""
        return self._study.study.area_json[self.area or ""]

    def is_due(self) -> bool:
        return bool(self._due)

    def knows_folder(self) -> bool:
        return not self._request.first_load

    def identify(self, note: Note) -> None:
        self._request.id, self._request.noted_ns = note.id, note.at_ns

    def _name(self, path: str) -> str:
        if not self.area:
            return "what the coordinator has"
        return f"what {self.area} has" + ("" if self._is_private(path) else " accepted")

    def _is_private(self, path: str) -> bool:
        return f"/{path}".endswith(f"/areas/{self.area}.json")

    def accept_early(self) -> None:
        """Accepts the new ties beside the old ones, for as long as a run may be on either."""
        self.load(lambda part: part.path == GRID, keep_earlier=True)

    def load(self, now: Filter = _everything, *, keep_earlier: bool = False) -> None:
        """Loads some of the parts that are still due. A gateway changes them together."""
        if not (parts := [part for part in self._due.values() if now(part)]):
            return
        with Folders(self._endpoint) as group:
            for part in parts:
                if part.foreign and part.verdict in (Part.VERDICT_REPLACE, Part.VERDICT_DELETE):
                    self._save(group, part)
                if self._is_private(part.path) and part.verdict in _CHANGES:
                    self._warn_of_outages(part)
            for step in [parts] if self.area else [[part] for part in parts]:
                request = self._with_only(_scenario_of(part.path) for part in step)
                if not self.area and step[0].path != GRID:
                    request.grid.ClearField("ties")  # A patch needs only the grid's start.
                    request.grid.ClearField("limits")
                request.parts.extend(part.path for part in step)
                request.keep_earlier = keep_earlier
                request.MergeFrom(LoadFolderRequest(ticket=ticket(self._mark)))
                self._mark = group.load(request).mark
        for part in parts:
            if not (keep_earlier and part.path == GRID):
                del self._due[part.path]
            if part.verdict == Part.VERDICT_DELETE and self._matters(part):
                log.warning("%s is deleted, because the folder no longer has it", part.path)

    def withdraw_earlier(self) -> None:
        """Has the next `load` end what `accept_early` began, in this command or an earlier one."""
        if GRID in self.parts:
            self._due[GRID] = self.parts[GRID]

    def _matters(self, part: Part) -> bool:
        """A scenario's accepted ties come and go with the grid's limits."""
        return not self.area or part.path == GRID or self._is_private(part.path)

    def _save(self, group: Folders, part: Part) -> None:
        """Keeps a copy of somebody else's part. The group refuses to replace a later one."""
        request = self._with_only([_scenario_of(part.path)])
        request.show = part.path
        if content := b"".join(each.in_force_json for each in group.load(request).parts):
            name = part.path.removesuffix(".json").replace("/", "-")[:50]
            unique = f"{datetime.now(UTC):%Y%m%dT%H%M%SZ}-{secrets.token_hex(4)}"
            copy = self._keys / f"revision-{unique}-{name}.json"
            if not os.access(self._keys, os.W_OK):  # They may be a mounted secret.
                copy = Path.home() / ".local/state/tieline" / copy.name
            files.write(copy, content, 0o600, noted=False)
            log.warning("%s: %s until now is kept as %s", part.path, self._name(part.path), copy)
        part.foreign = False  # Accepted ties are loaded in two steps.

    def _warn_of_outages(self, part: Part) -> None:
        """Of those that a new file ends, and of those that it cannot bring."""
        new = self._private(part.path)
        if unit_outages.RECORDED.encode() in new:
            unit_outages.warn_of_copied(part.path, json.loads(new))
        if part.verdict == Part.VERDICT_REPLACE and not _scenario_of(part.path):
            with Gateway(self._endpoint) as gateway:
                held = gateway.area().json
            if b'outages"' in held:
                unit_outages.warn_of_replacing(json.loads(held), json.loads(new))

    def kept(self) -> list[str]:
        """The parts in which the group goes on differing from the folder."""
        kept = (part for part in self.parts.values() if part.verdict == Part.VERDICT_KEEP)
        return [part.path for part in kept if self._matters(part)]

    def confirm(self) -> None:
        """Lets a restored group publish again, unless it was restored during this load."""
        if self._request.area_gzip or not self.area:
            with group_client(self.area, self._endpoint) as group:
                group.confirm_files(self._mark)


class FolderLoad:
    """A load that no group has objected to. Making one changes nothing."""

    def __init__(
        self,
        access: Access,
        groups: Sequence[str | None],
        study: StudyFiles,
        choices: Choices,
        wanted: Filter = _everything,
    ) -> None:
        with ThreadPoolExecutor() as pool:
            self.groups = [
                *pool.map(lambda a: GroupLoad(access, a, study, choices, wanted), groups)
            ]
        self.gateways = [group for group in self.groups if group.area]
        self._check(choices)
        if conflicts := [conflict for group in self.groups for conflict in group.conflicts()]:
            raise BadRequestError(_conflict_message(conflicts))
        self.at_gateways(GroupLoad.check_patches)
        self.at_gateways(lambda gateway: gateway.review(choices))
        self._lineage, self._replaces = study.lineage, bool(choices.replace)

    def begin(self) -> None:
        """Notes the load in the folder first, so that no interruption leaves the folder behind."""
        if due := [group for group in self.groups if group.is_due()]:
            note = self._lineage.extend((group.area for group in due), replaces=self._replaces)
            for group in due:
                group.identify(note)

    def _check(self, choices: Choices) -> None:
        paths = [path for group in self.groups for path in group.parts]
        for option, given in (("--replace", choices.replace), ("--keep", choices.keep)):
            for choice in given:
                if not any(covers([choice], path) for path in paths):
                    raise BadRequestError(
                        f"{option}: {choice} is no part of this load. Give a path within the "
                        "study, such as grid.json, areas/AREA.json or scenarios/NAME"
                    )
        for path in paths:
            if covers(choices.replace, path) and covers(choices.keep, path):
                raise BadRequestError(f"--replace and --keep: both cover {path}")

    def at_gateways(self, step: Callable[[GroupLoad], None]) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(step, self.gateways))

    def finish(self, *, confirm: bool) -> list[str]:
        """Returns the parts that were kept."""
        for group in self.groups if confirm else ():
            group.confirm()
        kept = sorted({path for group in self.groups for path in group.kept()})
        for path in kept:
            log.warning(
                "%s stays as another command left it. `tieline load --replace %s` would undo that",
                path,
                shlex.quote(path),
            )
        return kept


def _conflict_message(conflicts: list[tuple[str, str]]) -> str:
    reasons = dict(reversed(conflicts))  # Every area may say the same of grid.json.
    paths = [shlex.quote(path) for path in sorted(reasons)]
    return "\n".join(
        [
            "this load could undo a change that was made elsewhere, so nothing was loaded:",
            *(f"  {path}: {reason}" for path, reason in sorted(reasons.items())),
            "To take the folder's, run `tieline load` again with --replace "
            + " --replace ".join(paths),
            "To leave what is in force and load the rest, run it with --keep "
            + " --keep ".join(paths),
            "`tieline audit` shows who changed what.",
        ]
    )


def _on_this_machine(*paths: Path) -> list[str]:
    """A path need not be valid text."""
    names = (f"{socket.gethostname()}:{path.resolve()}" for path in paths)
    return [name.encode(errors="backslashreplace").decode() for name in names]


def _scenario_of(path: str) -> str:
    return path.split("/")[1] if path.startswith("scenarios/") else ""


def load_own_part(
    access: Access, folder: Path, choices: Choices | None = None
) -> tuple[list[str], list[str]]:
    """Loads a party's folder, and returns what that loads and which of its parts were kept.

    A dispatcher loads the grid. An operator accepts its ties, and loads its area's files unless the
    folder has only public ones. A restored group may publish again once it has its own files.
    """
    from tieline.client.stored_files import has_written  # slow to import

    choices = choices or Choices()
    areas = access.areas if (folder / "areas").exists() else []
    study = StudyFiles.read(folder, areas)
    study.read_scenarios()
    if choices.fenced and access.areas:
        raise BadRequestError("--fenced: needs a dispatcher's credentials")
    accepting.check_periods(access, study.study.grid.message())
    choices = replace(choices, replace=[*choices.replace, *_local_studys(access, study, choices)])
    if access.areas and has_written(folder) and not covers(choices.replace, GRID):
        load = _accepting_nothing_new(access, study, choices)
    else:
        load = FolderLoad(access, [*access.areas] or [None], study, choices)
    load.begin()
    for group in load.groups:
        if group.area:
            group.withdraw_earlier()
        group.load()
    return areas or ["accepted ties" if access.areas else "grid"], load.finish(confirm=True)


def _accepting_nothing_new(access: Access, study: StudyFiles, choices: Choices) -> FolderLoad:
    """The grid that `tieline files` writes is the dispatcher's word, and not the operator's."""
    if covers(choices.keep, GRID):
        others = replace(choices, keep=[path for path in choices.keep if path != GRID])
        return FolderLoad(access, access.areas, study, others, lambda part: part.path != GRID)
    load = FolderLoad(access, access.areas, study, choices)
    if any(gateway.verdict(GRID) == Part.VERDICT_REPLACE for gateway in load.gateways):
        raise BadRequestError(
            f"{GRID}: came from `tieline files`, and its ties differ from what `tieline accepted` "
            f"shows, so nothing was loaded. Accept them with --replace {GRID}, or load the rest "
            f"with --keep {GRID}"
        )
    return load


def _local_studys(access: Access, study: StudyFiles, choices: Choices) -> list[str]:
    """The public files of a local cluster's own study, which its dispatcher's new folder succeeds.

    Whoever runs such a cluster is every party, and that study still has those files.
    """
    home = access.folder.resolve().parent.parent
    if access.areas or study.lineage.ids or not Cluster.is_in(home):
        return []
    cluster = Cluster.open(home)
    if access.folder.resolve() != cluster.organisation(None):
        return []
    (own,) = _on_this_machine(Path(cluster.settings.study))
    parts = GroupLoad(access, None, study, choices, _everything).parts.values()
    conflicts = (part for part in parts if part.verdict == Part.VERDICT_CONFLICT)
    return [part.path for part in conflicts if part.foreign and part.loaded_from == own]


def delete_scenario(access: Access, name: str) -> None:
    """Deletes all of a scenario that the keys reach."""
    # The coordinator goes first, so that no new run meets the scenario with some patches missing.
    if not access.is_one_area():
        with Coordinator(access.endpoint()) as coordinator:
            coordinator.delete_scenario(name)
    ask_gateways(access, access.areas, lambda gateway, _: gateway.delete_scenario(name))
    accepting.withdraw(access, name)


def unconfirmed_groups(access: Access) -> list[str | None]:
    """Of the areas that the keys can load, and None for the coordinator, those that wait for it."""
    found: list[str | None] = []
    if not access.is_one_area():
        with Coordinator(access.endpoint()) as coordinator:
            found += [None] * coordinator.status().files_unconfirmed
    statuses = ask_gateways(access, access.areas, lambda gateway, _: gateway.status())
    return found + [area for area, status in statuses.items() if status.files_unconfirmed]
