"""From an area's file and its past to the PyPSA network of the open periods."""

import logging
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd

from tieline.adapter import Area
from tieline.adapter.pypsa.allowances import Allowances
from tieline.adapter.pypsa.file import (
    COMPONENTS,
    Component,
    Generator,
    Link,
    NetworkFile,
    StorageUnit,
    Store,
)
from tieline.adapter.pypsa.history import History
from tieline.common.named_code import import_without_settings

if TYPE_CHECKING:
    import pypsa
else:
    pypsa = import_without_settings("pypsa")

pypsa.options.api.legacy_string_dtype = False
# It would warn of carriers and resistances, which play no part here.
logging.getLogger("pypsa.consistency").setLevel(logging.ERROR)


def build_network(
    file: NetworkFile, area: Area, history: History, allowances: Allowances
) -> pypsa.Network:
    """The area without its ties."""
    network = pypsa.Network()
    network.set_snapshots(
        range(area.periods), default_snapshot_weightings=float(file.snapshot_hours)
    )
    for kind, class_name in COMPONENTS.items():
        members = {
            name: dict(component)
            | _carried_over(kind, name, component, file, history)
            | _lifted(kind, name, component, allowances)
            for name, component in getattr(file, kind).items()
        }
        if members:
            network.add(class_name, list(members), **_columns(members))
    if file.carriers:
        table = pd.DataFrame(file.carriers, dtype=float).T.fillna(0)
        network.add("Carrier", list(file.carriers), **{str(name): table[name] for name in table})
    for name in file.global_constraints:
        network.global_constraints.loc[name, "constant"] -= _spent(file, name, history)
    return network


def _spent(file: NetworkFile, name: str, history: History) -> float:
    """With the first open period's standing losses, which PyPSA will not see."""
    spent = history.spent[name]
    for series, component, weight in file.counted(file.global_constraints[name]):
        if not isinstance(component, Generator) and series in history.latest:
            spent += weight * history.latest[series] * (1 - _kept(component, file))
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
    kind: str, name: str, component: Component, file: NetworkFile, history: History
) -> dict[str, Any]:
    """The initial conditions that the past replaces. A component that is new keeps its own."""
    item, latest = f"{kind}/{name}", history.latest
    match component:
        case Generator() if f"{item}/p" in latest or (component.committable and history.lapse):
            on = history.periods_on(name, component)
            times = {"up_time_before": max(on, 0), "down_time_before": max(-on, 0)}
            return {"p_init": history.output_before(f"{item}/p", component)} | times
        case Link() if f"{item}/p" in latest:
            return {"p_init": latest[f"{item}/p"]}
        case StorageUnit() if f"{item}/state_of_charge" in latest:
            attribute, level_mwh = "state_of_charge_initial", latest[f"{item}/state_of_charge"]
        case Store() if f"{item}/e" in latest:
            attribute, level_mwh = "e_initial", latest[f"{item}/e"]
        case _:
            return {}
    return {attribute: level_mwh * _kept(component, file)}


def _lifted(kind: str, name: str, component: Component, allowances: Allowances) -> dict[str, Any]:
    """Takes out the rules in whose place model.py puts the allowances."""
    item, aims = f"{kind}/{name}", allowances.aims
    match component:
        case Generator(committable=True) if allowances.courses[name].trips_at is not None:
            return {"up_time_before": component.min_up_time + 1}
        case StorageUnit() if f"{item}/state_of_charge" in aims:
            return {"state_of_charge_set": np.nan * component.state_of_charge_set}
        case Store() if f"{item}/e" in aims:
            return {"e_set": np.nan * component.e_set}
    return {}


def _kept(store: Component, file: NetworkFile) -> float:
    """PyPSA applies no standing loss to an initial level, and a re-run must not gain by that."""
    return float((1 - dict(store)["standing_loss"][0]) ** file.snapshot_hours)
