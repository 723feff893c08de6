"""Rewriting a network in the attributes that a file has, so that its dispatch stays the same."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

import numpy as np

if TYPE_CHECKING:
    import pypsa

# In the place of infinity, unless the network's own numbers are larger. Solvers need finite
# limits, and lose precision on needlessly large ones.
_AMPLE = {"p_nom": 1e6, "s_nom": 1e6, "e_nom": 1e8}
_SHARES = {"p_max_pu": 1, "e_max_pu": 1, "s_max_pu": 1, "p_min_pu": -1, "e_min_pu": -1}
_SHARES |= {"ramp_limit_up": 1, "ramp_limit_down": 1}


def without_transformer_types(network: "pypsa.Network") -> None:
    """PyPSA puts a type's rating in the place of an optimised one, whenever it calculates.

    The reactance, which is per unit of the rating, stays what it was in the optimisation.
    """
    network.calculate_dependent_values()
    static = network.transformers
    is_sized = static.s_nom_extendable & (static.type != "")
    static.loc[is_sized, "x"] *= static.s_nom_opt / static.s_nom
    static.loc[is_sized, "type"] = ""


def simplify(network: "pypsa.Network") -> None:
    """Change a network whose dependent values have been calculated."""
    _in_megawatts(network)
    ample = _ample(network)
    for kind in ("Generator", "Link", "Line", "Store", "StorageUnit"):
        static = network.components[kind].static
        for capacity in static.columns.intersection(list(_AMPLE)):
            _without_limits(network, kind, static.index[np.isinf(static[capacity])])
            static[capacity] = static[capacity].replace(np.inf, ample[capacity])
    units = network.storage_units
    ample_hours = ample["e_nom"] / units.p_nom.where(units.p_nom > 0, np.inf)
    units["max_hours"] = units.max_hours.mask(np.isposinf(units.max_hours), ample_hours)
    for components in network.components:
        static = components.static  # Once they are built, modules matter only if each has a status.
        for size in static.columns.intersection([f"{capacity}_mod" for capacity in _AMPLE]):
            static[size] *= static.get("committable", 0)
    for kind in ("Line", "Transformer"):
        _angles_as_ratings(network, kind)
    network.transformers["x"] *= network.transformers.tap_ratio
    network.transformers["tap_ratio"] = 1.0


def _ample(network: "pypsa.Network") -> dict[str, float]:
    """Room for twice all that the network's finite parts can give, take or hold."""

    def total(kind: str, *attributes: str) -> float:
        components, found = network.components[kind], 0.0
        for attribute in attributes:
            for table in (components.static[[attribute]].T, components.dynamic.get(attribute)):
                if table is not None:
                    found += table.abs().replace(np.inf, 0).max().sum()
        return found

    mw = total("Load", "p_set") + total("StorageUnit", "p_nom", "inflow") + total("Store", "p_set")
    mw += total("Generator", "p_nom", "p_set") + total("Link", "p_nom", "p_set")
    rates = network.get_switchable_as_dense("Link", "efficiency").abs().to_numpy()
    mwh = mw * rates.max(initial=1) * network.snapshot_weightings.stores.sum()
    mwh += total("Store", "e_initial", "e_set")
    mwh += total("StorageUnit", "state_of_charge_initial", "state_of_charge_set")
    return {
        name: max(least, 2 * (mwh if name == "e_nom" else mw)) for name, least in _AMPLE.items()
    }


def _without_limits(network: "pypsa.Network", kind: str, names: Iterable[str]) -> None:
    """Any share of an infinite capacity but none is infinite too, so none may become a limit."""
    components = network.components[kind]
    for attribute in components.static.columns.intersection(list(_SHARES)):
        sign, dynamic = _SHARES[attribute], components.dynamic.get(attribute, {})
        for name in names:
            if 0 < sign * components.static.at[name, attribute] < 1:
                components.static.at[name, attribute] = sign
            if name in dynamic:
                is_share = (sign * dynamic[name]).between(0, 1, inclusive="neither")
                dynamic[name] = dynamic[name].mask(is_share, sign)


def _in_megawatts(network: "pypsa.Network") -> None:
    """A `sign` gives the unit of power, such as the kW in which PyPSA sheds load."""
    loads, generators = network.components["Load"], network.components["Generator"]
    _scale(loads, "p_set", -loads.static.sign)
    loads.static["sign"] = -1.0
    static = generators.static
    is_limited = static.carrier.isin(network.global_constraints.carrier_attribute)
    mw = static.sign.where((static.sign > 0) & ~is_limited, 1)
    for attribute in ("p_nom", "p_set", "p_init", "efficiency"):
        _scale(generators, attribute, mw)
    _scale(generators, "marginal_cost", 1 / mw)
    static["sign"] /= mw


def _scale(components: Any, attribute: str, factors: Any) -> None:
    components.static[attribute] *= factors
    for name in factors.index[factors != 1]:
        if name in components.dynamic.get(attribute, ()):
            components.dynamic[attribute][name] *= factors[name]


def _angles_as_ratings(network: "pypsa.Network", kind: str) -> None:
    """A limit on a branch's angle is one on its flow. With a phase shift it must never bind."""
    components = network.components[kind]
    static = components.static
    ratings_pu = network.get_switchable_as_dense(kind, "s_max_pu")
    shifts = network.get_switchable_as_dense("Transformer", "phase_shift").abs().max()
    for name, branch in static[np.isfinite(static.v_ang_max)].iterrows():
        shift = 0 if kind == "Line" else shifts[name]
        radians = abs(branch.x_pu_eff) * branch.s_nom  # at its nominal flow
        applies = radians and (kind != "Line" or branch.carrier == "AC")
        most_pu = np.radians(branch.v_ang_max - shift) / radians if applies else np.inf
        if most_pu < ratings_pu[name].max():
            if shift:
                continue
            if name in components.dynamic["s_max_pu"]:
                components.dynamic["s_max_pu"][name] = ratings_pu[name].clip(upper=most_pu)
            static.loc[name, "s_max_pu"] = most_pu
        static.loc[name, "v_ang_max"] = np.inf
