"""From a `pypsa.Network` to an area's file."""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa import attributes
from tieline.adapter.pypsa.equivalents import simplify, without_transformer_types
from tieline.adapter.pypsa.file import COMPONENTS, NetworkFile
from tieline.adapter.pypsa.shedding import stated_shedding
from tieline.study import InputError
from tieline.study.documents import Source, parse, write_whole
from tieline.study.times import time_text

if TYPE_CHECKING:
    import pypsa

_ON_EXPANSION = (
    "tech_capacity_expansion_limit",
    "transmission_expansion_cost_limit",
    "transmission_volume_expansion_limit",
)
_FOR_ANY_SOLVER = "twin", "always_finishes"  # Whoever loads the file checks these keys.
_ON_GROWTH = ["max_growth", "max_relative_growth"]


def write_area(
    network: "pypsa.Network",
    path: Path | str,
    tie_bus: Mapping[str, str],
    *,
    shedding: Iterable[str] | None = None,
    **keys: Any,
) -> None:
    """Write a network, whose snapshots are the grid's periods, with the bus of each tie.

    `shedding` names the generators that stand for shed load, by default those of the carrier
    `load`. `keys` are further keys of the file, such as `share_market_flows`.
    It raises InputError, and writes nothing, if the network uses what the adapter cannot check.
    """
    for item in _unoptimised(network):
        reason = f"are not supported, as in {item}. If it was, call fix_optimal_capacities first"
        raise InputError(str(path), "extendable capacities that have not been optimised", reason)
    network = _copy(network)
    without_transformer_types(network)
    network.optimize.fix_optimal_capacities()
    network.calculate_dependent_values()  # a standard type gives a line its reactance
    constraints = network.global_constraints
    network.remove("GlobalConstraint", constraints.index[constraints.type.isin(_ON_EXPANSION)])
    has_budgets = not network.global_constraints.empty
    hours = np.unique(
        network.snapshot_weightings[["objective", "stores", *["generators"] * has_budgets]]
    )
    # PyPSA divides flows by resistance on any other carrier, even on one called "electricity".
    carriers, lines = network.buses.carrier, network.lines
    is_dc = (lines.bus0.map(carriers) == "DC") & (lines.bus1.map(carriers) == "DC")
    lines.loc[is_dc, "x"] = lines.r[is_dc]
    not_ac = carriers.index[carriers != "AC"]
    ends = (branches[["bus0", "bus1"]] for branches in (lines[~is_dc], network.transformers))
    for field, used in {
        "investment_periods": network.has_periods,
        "scenarios": network.has_scenarios,
        "processes": not network.processes.empty,
        "snapshot_weightings that differ": len(hours) > 1,
        "lines and transformers at buses whose carrier is not AC": any(
            buses.isin(list(not_ac)).any(axis=None) for buses in ends
        ),
        "quadratic costs": any(
            np.any(table.get("marginal_cost_quadratic", 0))
            for c in network.components
            for table in (c.static, c.dynamic)
        ),
        "piecewise curves": any(
            not curves.empty for c in network.components for curves in c.piecewise.values()
        ),
    }.items():
        if used:
            raise InputError(str(path), field, "are not supported")

    simplify(network)
    document = {"solver": "pypsa", "snapshot_hours": float(hours[0]), "tie_bus": dict(tie_bus)}
    document |= {kind: _members(network, kind, str(path)) for kind in COMPONENTS}
    factors = network.carriers.select_dtypes("number").drop(columns=_ON_GROWTH)
    document["carriers"] = (
        factors.where(np.isfinite(factors), 0).drop("", errors="ignore").to_dict("index")
    )
    if start := _start(network.snapshots, timedelta(hours=float(hours[0])), str(path)):
        document["start"] = time_text(start)
    document |= stated_shedding(network, shedding, document | keys, str(path))
    source = Source(str(path), json.dumps(document | keys).encode())
    periods = len(network.snapshots)

    def check(file: dict[str, Any]) -> None:
        own = {key: value for key, value in file.items() if key not in _FOR_ANY_SOLVER}
        NetworkFile.read(Area(own, [*tie_bus], periods, 0, hours[0], {}))

    parse(check, source)
    write_whole(Path(path), source.content)


def _unoptimised(network: "pypsa.Network") -> Iterator[str]:
    """A network that was read from a file has no model, but has results for all that it had.

    Those are zeros for a plant that was added just before it was saved. So only the operator knows
    whether one with a size of its own is really to have none.
    """
    model = vars(network).get("_model")
    for components in network.components:
        static = components.static
        for capacity in static.columns.intersection(["p_nom", "s_nom", "e_nom"]):
            if f"{capacity}_extendable" not in static:
                continue
            is_chosen = static[f"{capacity}_opt"] >= 0.999 * static[f"{capacity}_min"] - 1e-3
            if model is not None:
                variable = f"{components.name}-{capacity}"
                chosen = model[variable].indexes["name"] if variable in model.variables else []
            else:
                results = ("p", "p0", "e", "state_of_charge")
                chosen = [name for r in results for name in components.dynamic.get(r, ())]
                chosen = static.index[static.index.isin(chosen) & (static[capacity] == 0)]
            is_chosen &= static.index.isin(chosen) | (static[f"{capacity}_opt"] > 0)
            is_open = static[f"{capacity}_extendable"] & static.active
            for name in static.index[is_open & ~(is_chosen & network.is_solved)]:
                yield f"{components.list_name}.{name}"


def _copy(network: "pypsa.Network") -> "pypsa.Network":
    """PyPSA cannot copy the solver that an optimised network holds, so this leaves that out."""
    model = vars(network).pop("_model", None)
    vars(network)["_model"] = None
    try:
        return network.copy()
    finally:
        vars(network)["_model"] = model


def _start(snapshots: Iterable[Any], period: timedelta, file: str) -> datetime | None:
    """The first snapshot's time, if they are times. They must then be one period apart."""
    times = [getattr(snapshot, "start_time", snapshot) for snapshot in snapshots]
    if not isinstance(first := times[0], datetime):
        return None
    for earlier, later in pairwise(times):
        if abs(later - earlier - period) > timedelta(seconds=1):
            reason = f"{later} follows {earlier}, but their snapshot_weightings say {period}"
            raise InputError(file, "snapshots", reason)
    return first.astimezone(UTC) if first.tzinfo else first.replace(tzinfo=UTC)


def _members(network: "pypsa.Network", kind: str, file: str) -> dict[str, dict[str, Any]]:
    """The active members of one list, each with the inputs that differ from PyPSA's defaults."""
    components = network.components[COMPONENTS[kind]]
    static, defaults = components.static, components.defaults
    inputs = defaults.default[defaults.status.str.startswith("Input")]
    counted = attributes.COUNTED.get(kind, set())
    ignored = list(
        {*attributes.IDLE, *attributes.ALSO_IDLE.get(kind, ()), *attributes.ABSORBED} - counted
    )
    ignored += _of_unused_ends(static, inputs.index)
    unsupported = attributes.UNSUPPORTED.union(attributes.ALSO_UNSUPPORTED.get(kind, ()))
    members: dict[str, dict[str, Any]] = {
        name: {} for name in (static.index[static.active] if "active" in static else static.index)
    }
    for attribute, default in inputs.drop(ignored, errors="ignore").items():
        varying = components.dynamic.get(attribute, {})
        if len(varying):  # PyPSA goes by the times, and a table may have others or another order.
            varying = varying.reindex(network.snapshots)
        for name, member in members.items():
            values = np.asarray(varying[name] if name in varying else static.at[name, attribute])
            unset = values != values  # NaN
            if not ((values == default) | unset & (default != default)).all():
                if attribute in unsupported:
                    raise InputError(file, f"{kind}.{name}.{attribute}", "is not supported")
                member[attribute] = np.where(unset, np.array(None), values).tolist()
    return members


def _of_unused_ends(static: Any, names: Iterable[str]) -> list[str]:
    """Once one link has had a third end, all have its attributes, such as `efficiency2`."""
    unused = {
        end[1]
        for column in static.columns
        if (end := re.fullmatch(r"bus([2-9]|\d\d)", column))
        and not static[column][static.active].fillna("").astype(bool).any()
    }
    return [name for name in names if re.sub(r"\D", "", name) in unused]
