"""A store that is out gives nothing, and takes only what nothing else can, such as a flood."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tieline.adapter.pypsa.allowances import Aim, Allowances, Range
from tieline.adapter.pypsa.as_component import ComponentDraft
from tieline.adapter.pypsa.file import Generator, NetworkFile
from tieline.adapter.pypsa.history import History
from tieline.common.arrays import Bools, Floats
from tieline.solvers.builder import Builder
from tieline.solvers.components import add_components
from tieline.solvers.problem import Component
from tieline.solvers.program import InfeasibleError, Program

# A MWh above another store's limit or set point, in MWh that a store takes while it is out
_OVERFILLING = 1e3


def forced_inflows_mw(
    file: NetworkFile, history: History, out: Mapping[str, Bools]
) -> dict[str, Floats]:
    """The least that these stores must take while they are out, and as late as possible.

    It is one linear programme over all that is off the grid, which takes or gives anything.
    """
    forced = {name: np.zeros(len(periods)) for name, periods in out.items()}
    grid = file.grid_buses()
    if not (out := {name: out[name] for name in sorted(out) if file.stores[name].bus not in grid}):
        return forced
    periods = len(next(iter(out.values())))
    valley = _off_grid(file, history, out, periods)
    quantities = {
        name: replace(each, price=_OVERFILLING * name.endswith(" over"))
        for name, each in valley.quantities.items()
    }
    for k, (name, is_out) in enumerate(out.items()):
        given = quantities[series := f"stores/{name}/p"]
        # The weights differ, so that every machine finds the same answer.
        price = -is_out.astype(float) * (np.linspace(1.1, 1, periods) + k / 1e3)
        quantities[series] = replace(given, maximum=given.maximum * ~is_out, price=price)
    variables = add_components(
        builder := Builder(), [replace(valley, quantities=quantities)], periods
    )
    try:
        values = Program(builder, money_unit=1, presolve=True).solve().values
    except InfeasibleError:  # The run will say where.
        return forced
    flows = dict(zip(quantities, values[variables], strict=True))
    return forced | {name: (-flows[f"stores/{name}/p"] * out[name]).clip(0) for name in out}


def _off_grid(
    file: NetworkFile, history: History, out: Mapping[str, Bools], periods: int
) -> Component:
    """No level has a floor that could make a store charge, and the others' ceilings are soft."""
    grid, limits, aims, none = file.grid_buses(), {}, {}, np.full(periods, np.nan)
    for series, store in file.levels().items():
        (low, high), before = store.range_mwh, history.level_before(series, store)
        floor, ceiling = min(low.min(), before, 0), max(high.max(), before)
        if series in (f"stores/{name}/e" for name in out):
            floor, high = floor - 1e3 * max(ceiling, 1), np.maximum(high, before)
        else:
            high = np.fmin(high, store.set_mwh)
        limits[series] = Range(np.full(periods, floor), np.full(periods, ceiling))
        aims[series] = Aim(none, high, _OVERFILLING)
    allowances = Allowances({}, limits, aims)
    draft = ComponentDraft(file, history, allowances, dict.fromkeys(grid, 0), periods)
    loads_mw = {bus: np.zeros(periods) for bus in file.buses}
    for load in file.loads.values():
        loads_mw[load.bus] += load.p_set
    for name, generator in file.generators.items():
        if generator.bus not in grid:
            draft.add_generator(f"generators/{name}/p", _free_to_stop(generator, none))
    for name, link in file.links.items():
        if not {link.bus0, link.bus1} <= grid:
            draft.add_link(f"links/{name}/p", link)
    for name, unit in file.storage_units.items():
        if unit.bus not in grid:
            draft.add_storage_unit(f"storage_units/{name}", unit)
    for name, store in file.stores.items():
        if store.bus not in grid:  # An outage takes the place of a set point.
            p_set = np.where(out.get(name, False), np.nan, store.p_set)
            draft.add_store(f"stores/{name}", store.model_copy(update={"p_set": p_set}))
    return draft.finished(loads_mw)


def _free_to_stop(generator: Generator, none: Floats) -> Generator:
    if not generator.committable:
        return generator
    ramps = ("ramp_limit_up", "ramp_limit_down")
    update = {"p_min_pu": generator.p_min_pu.clip(max=0), "p_max_pu": generator.p_max_pu.clip(0)}
    unlimited = dict.fromkeys(("ramp_limit_start_up", "ramp_limit_shut_down"))
    return generator.model_copy(update={**update, **dict.fromkeys(ramps, none), **unlimited})
