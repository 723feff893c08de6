"""Rewriting a network in the attributes that a file has, so that its dispatch stays the same."""

from typing import TYPE_CHECKING, Any

import numpy as np

from tieline.adapter.pypsa.infinite import INFINITE, SIZES

if TYPE_CHECKING:
    import pypsa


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
    for components in network.components:
        static = components.static
        for size in static.columns.intersection(SIZES):
            static[size] = static[size].replace(np.inf, INFINITE)
        # Once they are built, modules matter only if each has a status.
        for size in static.columns.intersection([f"{capacity}_mod" for capacity in SIZES]):
            static[size] *= static.get("committable", 0)
    network.lines.loc[network.lines.carrier != "AC", "v_ang_max"] = np.inf  # PyPSA ignores it.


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
