"""How far the input files reach in time, said before a run is refused for them."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import partial
from typing import Any

from tieline.client import Gateway
from tieline.study import AreaFile, GridFile, InputError, OwnFile, Study, model_file, usual_values
from tieline.study.documents import Source, list_lengths, merge_patch, validated
from tieline.study.for_program import check_for_program
from tieline.study.grid_file import path_of
from tieline.study.own_file import Start
from tieline.study.patch_start import check_same_start, is_dated_by_its_file
from tieline.study.placing import place
from tieline.study.statements import check_stated
from tieline.study.times import DAY_MS, MS, time_text, unix_ms
from tieline.v1.border_pb2 import Brief, Tie
from tieline.v1.coordinator_pb2 import ListTieOutagesResponse, TieSeries

_NAMED = 16  # of the series that run out together; `series_ends` has them all
# A patch without these keys cannot spoil a cost curve or a line.
_CHECKED_KEYS = {"thermal_generators", "network"}


@dataclass
class Outlook:
    """What would have the next run refused, what would a scenario's, and what will a later one."""

    obstacles: list[str] = field(default_factory=list)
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
        if listed.uncovered:
            self.obstacles.append(f"a run would be refused: {listed.uncovered}")
        self.warnings += [f"a scenario would be refused: {why}" for why in listed.unfit_scenarios]

    def add_gateway(self, area: str, gateway: Gateway, listed: ListTieOutagesResponse) -> None:
        """An own solver's file is not opened, since that may need code which only workers have."""
        held, horizon = gateway.area(), _next_horizon(listed)
        source = Source(f"areas/{area}.json", held.json)
        if not source.content:
            return
        try:
            is_own = "solver" in (document := json.loads(source.content.decode(errors="replace")))
            validated(Start.model_validate, document, source.name)
            read = partial(_read_loaded, horizon=horizon, ties=_ties_of(area, listed))
            file = OwnFile(document) if is_own else validated(read, document, source.name)
            if held.for_program and not is_own:
                _check_for_program(source.name, document, horizon)
            if horizon.start_unix_ms:
                self._add_file(source.name, file, horizon)
            if horizon.from_period < horizon.periods:
                _check_reach(area, file, horizon)
            if isinstance(file, OwnFile):
                _check_stated(source.name, file, horizon, _ties_of(area, listed))
        except InputError as error:
            self.obstacles.append(f"a run would be refused: {error}")
            return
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
                    validated(partial(_read_loaded, horizon=horizon), patched, patch.name)
                    if held.for_program:
                        _check_for_program(patch.name, patched, horizon)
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
            if content and is_dated_by_its_file(patch.decode()) and (start := _start_of(file)):
                self._notes.append(
                    f"{patch.name} has no start, so it is for {time_text(start)} alone, "
                    "and will be refused once its file begins at another time."
                )

    def _add_file(self, name: str, file: AreaFile | OwnFile, horizon: Brief) -> None:
        if start := _start_of(file):
            periods = file.time_periods if isinstance(file, AreaFile) else _periods_of(name, file)
            if periods:
                self._add_end(start + periods * horizon.period_ms * MS, name)
        elif isinstance(file, OwnFile) or file.first_varying_series():
            recurs = horizon.periods * horizon.period_ms % DAY_MS == 0
            limit = ", and a run that goes beyond its periods can be refused"
            limit = "" if recurs and isinstance(file, AreaFile) else limit
            self._notes.append(f"{name} has no start, so it begins at midnight UTC{limit}.")


def _read_loaded(document: dict[str, Any], horizon: Brief, ties: Sequence[Tie] = ()) -> AreaFile:
    """A file's form was checked as it was loaded, so the units that are in no doubt are skipped."""
    if isinstance(units := document.get("thermal_generators"), dict):
        outages = (document.get("outages"), document.get("recorded_outages"))
        out = {name for each in outages if isinstance(each, dict) for name in each}
        doubted = {name: unit for name, unit in units.items() if name in out or _is_doubted(unit)}
        document = document | {"thermal_generators": doubted}
    file = AreaFile.over(document, horizon.periods)
    file.check_plannable(Brief(from_period=horizon.from_period, ties=ties))
    return file


def _check_for_program(name: str, document: dict[str, Any], horizon: Brief) -> None:
    check_for_program(
        name, validated(partial(AreaFile.over, periods=horizon.periods), document, name)
    )


def _check_stated(name: str, file: OwnFile, horizon: Brief, ties: list[Tie]) -> None:
    """A file that was loaded by an earlier release may lack what runs now need."""
    undated = Brief(periods=horizon.periods, period_ms=horizon.period_ms, ties=ties)

    def check(document: dict[str, Any]) -> None:
        engine = file.check(undated) if file.solver == model_file.SOLVER and ties else None
        check_stated(document, engine, has_times=bool(horizon.start_unix_ms))

    validated(check, file.document, name)


def _check_reach(area: str, file: AreaFile | OwnFile, horizon: Brief) -> None:
    name = f"areas/{area}.json"
    if isinstance(file, AreaFile):
        place(area, file, horizon)
    else:
        validated(lambda _: file.check_reach(horizon), file.document, name)
        if horizon.start_unix_ms and (start := _start_of(file)):
            _check_dates(name, file, start, horizon)


def _check_dates(name: str, file: OwnFile, start: datetime, horizon: Brief) -> None:
    """Only an operator's own code knows which lists of its format are series."""
    first = validated(lambda _: file.first_open_period(horizon), file.document, name)
    periods = _periods_of(name, file) if file.solver in ("pypsa", model_file.SOLVER) else 0
    if 0 < periods < first + horizon.periods - horizon.from_period:
        end = time_text(start + periods * horizon.period_ms * MS)
        raise InputError(name, "", f"has no data from {end}, and the horizon goes on")


def _is_doubted(unit: Any) -> bool:
    try:
        return bool(unit["piecewise_production"][0]["mw"] > unit["power_output_minimum"])
    except (LookupError, TypeError):
        return True


def _ties_of(area: str, listed: ListTieOutagesResponse) -> list[Tie]:
    return [tie for tie in listed.next_grid.ties if area in (tie.from_area, tie.to_area)]


def _name(file: str, series: TieSeries) -> str:
    return f"{path_of(series)} of {file}"


def _start_of(file: AreaFile | OwnFile) -> datetime | None:
    return file.start if isinstance(file, AreaFile) else Start.model_validate(file.document).start


def _next_horizon(listed: ListTieOutagesResponse) -> Brief:
    """That of a run without options. It has no open period if the run would have to roll."""
    grid = listed.next_grid
    horizon = Brief(periods=listed.periods, period_ms=round(listed.period_minutes * 60_000))
    horizon.day_ms = grid.day.ToMilliseconds() or DAY_MS
    if listed.HasField("start"):
        horizon.start_unix_ms = listed.start.ToMilliseconds()
        begun = -((horizon.start_unix_ms - unix_ms(datetime.now(UTC))) // horizon.period_ms)
        horizon.from_period = min(max(begun, 0), horizon.periods)
    return horizon


def _periods_of(name: str, file: OwnFile) -> int:
    """The periods of a model's exports, or of its lists. An own format's may be no series."""
    if file.solver != model_file.SOLVER:
        lengths = filter(None, list_lengths(usual_values.without_them(file.document)))
        return (min if file.solver == "pypsa" else max)(lengths, default=0)
    from tieline.adapter.model_file.file import ModelFile
    from tieline.adapter.model_file.reading import read_model

    def count(document: dict[str, Any]) -> int:
        model = ModelFile.from_document(document)
        numbered = read_model(model.model_file, model.packed_model, model.period_pattern).numbered
        return min((len(numbered.get(series, ())) for series in model.exports.values()), default=0)

    return validated(count, file.document, name)
