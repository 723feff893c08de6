"""How far the input files reach in time, and what their scenarios and statements lack."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any

from tieline.client import Gateway
from tieline.study import AreaFile, GridFile, InputError, OwnFile, Study, model_file
from tieline.study.documents import Source, merge_patch, validated
from tieline.study.fitness import periods_of, read_held, start_of_file
from tieline.study.grid_file import path_of
from tieline.study.patch_start import check_same_start, is_dated_by_its_file
from tieline.study.statements import check_stated
from tieline.study.times import DAY_MS, MS, time_text
from tieline.v1.border_pb2 import Brief, Tie
from tieline.v1.coordinator_pb2 import ListTieOutagesResponse, TieSeries
from tieline.v1.gateway_pb2 import GetAreaResponse

_NAMED = 16  # of the series that run out together; `series_ends` has them all
# A patch without these keys cannot spoil a cost curve or a line.
_CHECKED_KEYS = {"thermal_generators", "network"}


@dataclass
class Outlook:
    """When the series run out, and what would have a scenario refused."""

    warnings: list[str] = field(default_factory=list)
    _notes: list[str] = field(default_factory=list)
    _ends: dict[datetime, list[str]] = field(default_factory=dict)

    def notes(self) -> list[str]:
        now, notes = datetime.now(UTC), []
        for end, names in sorted(self._ends.items()):
            more = f" and {len(names) - _NAMED} more" if len(names) > _NAMED else ""
            tense = "ran" if end <= now else "run"
            listed = ", ".join(names[:_NAMED])
            notes.append(f"These series {tense} out at {time_text(end)}: {listed}{more}.")
        return notes + self._notes

    def series_ends(self) -> dict[str, str]:
        return {name: time_text(end) for end, names in self._ends.items() for name in names}

    def add_study(self, study: Study) -> None:
        """A study without a start time has no hours that a series could lack."""
        grid = study.grid
        if not grid.start:
            return
        if study.scenario:
            self._add_patches(study)
            return
        self._add_lists(grid, "grid.json", grid.lists())
        for area, file in study.areas.items():
            self._add_file(f"areas/{area}.json", file, study.brief(area))

    def add_grid(self, listed: ListTieOutagesResponse) -> None:
        for each in listed.series_ends:
            folder = f"scenarios/{each.scenario}/" if each.scenario else ""
            self._add_end(each.end.ToDatetime(UTC), _name(f"{folder}grid.json", each.series))
        self.warnings += [f"a scenario would be refused: {why}" for why in listed.unfit_scenarios]

    def add_gateway(
        self, area: str, gateway: Gateway, held: GetAreaResponse, horizon: Brief
    ) -> None:
        """For a file that can be read."""
        source = Source(f"areas/{area}.json", held.json)
        is_own = "solver" in (document := json.loads(source.content.decode(errors="replace")))
        if horizon.start_unix_ms:
            file = read_held(source.name, document, horizon, for_program=False)
            self._add_file(source.name, file, horizon)
        dated = Source(source.name, json.dumps({"start": document.get("start")}).encode())
        checked_keys = _CHECKED_KEYS | {"storage"} if held.for_program else _CHECKED_KEYS
        for scenario in gateway.scenarios().scenarios:
            patch = Source(
                f"scenarios/{scenario}/{source.name}", gateway.area(scenario).json or b"{}"
            )
            try:
                changes = patch.decode()
                if not (is_own or "solver" in changes) and checked_keys & changes.keys():
                    patched = merge_patch(document, changes)
                    read_held(patch.name, patched, horizon, for_program=held.for_program)
                if b"start" in patch.content:
                    check_same_start(dated, patch)
            except InputError as error:
                self.warnings.append(f"a scenario would be refused: {error}")

    def _add_end(self, end: datetime, name: str) -> None:
        self._ends.setdefault(end, []).append(name)

    def _add_lists(self, grid: GridFile, file: str, lists: list[TieSeries]) -> None:
        assert grid.start
        for series in (series for series in lists if not series.HasField("usual")):
            end = grid.start + grid.series_periods * grid.period_ms * MS
            self._add_end(end, _name(file, series))

    def _add_patches(self, study: Study) -> None:
        folder = f"scenarios/{study.scenario}"
        self._add_lists(study.grid, f"{folder}/grid.json", [*study.grid_patch.listed_series])
        for area, content in study.patch_json.items():
            patch, file = Source(f"{folder}/areas/{area}.json", content), study.areas[area]
            if content and is_dated_by_its_file(patch.decode()) and (start := start_of_file(file)):
                self._notes.append(
                    f"{patch.name} has no start, so it is for {time_text(start)} alone, "
                    "and will be refused once its file begins at another time."
                )

    def _add_file(self, name: str, file: AreaFile | OwnFile, horizon: Brief) -> None:
        if start := start_of_file(file):
            periods = file.time_periods if isinstance(file, AreaFile) else periods_of(name, file)
            if periods:
                self._add_end(start + periods * horizon.period_ms * MS, name)
        elif isinstance(file, OwnFile) or file.first_varying_series():
            recurs = horizon.periods * horizon.period_ms % DAY_MS == 0
            limit = ", and a run that goes beyond its periods can be refused"
            limit = "" if recurs and isinstance(file, AreaFile) else limit
            self._notes.append(f"{name} has no start, so it begins at midnight UTC{limit}.")


def check_statements(area: str, held: GetAreaResponse, horizon: Brief, ties: Sequence[Tie]) -> None:
    """An own solver's file that was loaded by an earlier release may lack what runs now need."""
    name, file = f"areas/{area}.json", OwnFile(json.loads(held.json.decode(errors="replace")))
    if "solver" not in file.document:
        return
    undated = Brief(periods=horizon.periods, period_ms=horizon.period_ms, ties=ties)

    def check(document: dict[str, Any]) -> None:
        engine = file.check(undated) if file.solver == model_file.SOLVER and ties else None
        check_stated(document, engine, has_times=bool(horizon.start_unix_ms))

    validated(check, file.document, name)


def _name(file: str, series: TieSeries) -> str:
    return f"{path_of(series)} of {file}"
