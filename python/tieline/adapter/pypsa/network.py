"""From an area's file and its past to the PyPSA network of the open periods."""

import logging
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd

from tieline.adapter import Area
from tieline.adapter.pypsa.file import (
    COMPONENTS,
    Component,
    Generator,
    GlobalConstraint,
    NetworkFile,
    StorageUnit,
    Store,
    level_at_start,
)
from tieline.common.arrays import Floats
from tieline.common.named_code import import_without_settings

if TYPE_CHECKING:
    import pypsa
else:
    pypsa = import_without_settings("pypsa", ".env")

pypsa.options.api.legacy_string_dtype = False
# It would warn of carriers and resistances, which play no part here.
logging.getLogger("pypsa.consistency").setLevel(logging.ERROR)


def build_network(file: NetworkFile, area: Area) -> pypsa.Network:
    """The area without its ties."""
    network, past = pypsa.Network(), area.past
    network.set_snapshots(
        range(area.periods), default_snapshot_weightings=float(file.snapshot_hours)
    )
    for kind, class_name in COMPONENTS.items():
        members = {
            name: dict(component)
            | _carried_over(f"{kind}/{name}", component, past, file.snapshot_hours)
            for name, component in getattr(file, kind).items()
        }
        if members:
            network.add(class_name, list(members), **_columns(members))
    if file.carriers:
        table = pd.DataFrame(file.carriers, dtype=float).T.fillna(0)
        network.add("Carrier", list(file.carriers), **{str(name): table[name] for name in table})
    for name, constraint in file.global_constraints.items():
        network.global_constraints.loc[name, "constant"] -= _spent(file, constraint, area)
    return network


def _spent(file: NetworkFile, constraint: GlobalConstraint, area: Area) -> float:
    """How much of a budget the file's periods before the open ones have used."""
    spent, hours = 0.0, file.snapshot_hours
    for series, component, weight in file.counted(constraint):
        if series not in area.past:
            continue
        if isinstance(component, Generator):
            spent += weight * hours * area.past[series][::-1][: area.from_period].sum()
        else:
            (level_mwh,) = _carried_over(
                series.rpartition("/")[0], component, area.past, hours
            ).values()
            spent += weight * (level_at_start(series, component, area) - level_mwh)
    return spent


def _columns(members: dict[str, dict[str, Any]]) -> dict[str, Any]:
    """Each attribute for all members at once, since PyPSA takes its time over each `add`."""
    columns: dict[str, Any] = {}
    for attribute, first in next(iter(members.values())).items():
        values = {name: member[attribute] for name, member in members.items()}
        if not isinstance(first, np.ndarray):
            columns[attribute] = [np.nan if value is None else value for value in values.values()]
        elif (table := pd.DataFrame(values)).notna().any(axis=None):
            columns[attribute] = table
    return columns


def _carried_over(
    item: str, component: Component, past: Mapping[str, Floats], hours: float
) -> dict[str, Any]:
    """The initial conditions that the past replaces. A component that is new keeps its own."""
    match component:
        case Generator() if f"{item}/p" in past:
            status = past.get(f"{item}/status", np.ones(1))
            return {"p_init": past[f"{item}/p"][-1]} | _times_before(component, status)
        case StorageUnit() if f"{item}/state_of_charge" in past:
            attribute, level_mwh = "state_of_charge_initial", past[f"{item}/state_of_charge"][-1]
        case Store() if f"{item}/e" in past:
            attribute, level_mwh = "e_initial", past[f"{item}/e"][-1]
        case _:
            return {}
    # PyPSA applies no standing loss to an initial level, and a re-run must not gain energy by that.
    return {attribute: level_mwh * (1 - component.standing_loss[0]) ** hours}


def _times_before(generator: Generator, status: Floats) -> dict[str, int]:
    down = generator.down_time_before
    up = 0 if down else generator.up_time_before
    if not up and not down:
        down = generator.min_down_time  # PyPSA takes it to have been off for ever
    for on in status:
        up, down = (up + 1, 0) if on else (0, down + 1)
    return {"up_time_before": up, "down_time_before": down}
