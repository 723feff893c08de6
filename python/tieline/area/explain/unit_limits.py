"""How much each unit can give or take, for a page to compare with a plan that is older."""

from collections.abc import Iterator
from copy import deepcopy
from typing import Protocol, runtime_checkable

import numpy as np

from tieline.common.arrays import Floats
from tieline.study import AreaFile, InputError, parse_area
from tieline.study.documents import Source, validated
from tieline.study.own_file import Start, find_solver
from tieline.study.placing import place
from tieline.study.times import unix_ms
from tieline.v1.border_pb2 import Brief
from tieline.v1.worker_pb2 import GetInputsResponse

# A unit's kind and name as its plan has them, and the most MW that it can take and give
Rating = tuple[str, Floats | float, Floats | float]
_BUILT_IN_KINDS = "thermal", "renewable", "storage"
_PYPSA_KINDS = "generators", "storage_units", "links"


@runtime_checkable
class StatesRatings(Protocol):
    def ratings(self) -> Iterator[Rating]:
        """Over the open periods."""
        ...


def unit_limits(inputs: GetInputsResponse, only_solver: str | None = None) -> dict[str, object]:
    """Over the whole horizon. They are NaN in kept periods, and in those before the file begins."""
    if not inputs.area_json:
        raise InputError("", "version", "its files are no longer kept")
    brief = _from_the_files_start(inputs)
    if brief.from_period >= brief.periods:
        return {}
    name = inputs.area
    file = parse_area(name, brief, inputs.area_json, inputs.patch_json, only_solver, stored=True)
    if isinstance(file, AreaFile):
        ratings = _ratings(place(name, file, brief), brief.from_period)
    elif issubclass(find_solver(file.solver), StatesRatings):
        solver = validated(lambda _: file.open(brief, {}), {}, f"areas/{name}.json")
        assert isinstance(solver, StatesRatings)
        ratings = solver.ratings()
    else:
        return {}
    kept, periods = [np.nan] * brief.from_period, brief.periods - brief.from_period

    def over_horizon(*both: Floats | float) -> list[list[float]]:
        return [kept + np.broadcast_to(mw, periods).tolist() for mw in both]

    kinds = _BUILT_IN_KINDS if isinstance(file, AreaFile) else _PYPSA_KINDS
    return {
        "units": {unit: over_horizon(*both) for unit, *both in ratings},
        "others": dict.fromkeys(kinds, over_horizon(0, 0)),  # those that the file no longer has
    }


def _from_the_files_start(inputs: GetInputsResponse) -> Brief:
    """A new forecast often leaves out the hours that have passed."""
    brief, source = deepcopy(inputs.brief), Source(f"areas/{inputs.area}.json", inputs.area_json)
    if brief.start_unix_ms and (start := Start.model_validate(source.decode()).start):
        first = -((brief.start_unix_ms - unix_ms(start)) // brief.period_ms)
        brief.from_period = max(brief.from_period, first)
    return brief


def _ratings(file: AreaFile, start: int) -> Iterator[Rating]:
    for name, unit in file.thermal_generators.items():
        available_mw = np.inf if unit.available_mw is None else unit.available_mw[start:]
        yield f"thermal/{name}", 0, np.minimum(unit.power_output_maximum, available_mw)
    for name, farm in file.renewable_generators.items():
        yield f"renewable/{name}", 0, farm.power_output_maximum[start:]
    for name, store in file.storage.items():
        yield f"storage/{name}", store.charge_mw[start:], store.discharge_mw[start:]
