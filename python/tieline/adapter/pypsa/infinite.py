"""Infinite capacities, which a file has as the largest number that it can.

Solvers need finite limits, and lose precision on needlessly large ones. So each run has limits that
are ample for its own numbers, whatever patches and earlier runs have made of those.
"""

from collections.abc import Mapping
from typing import Any, TypeVar

import numpy as np

from tieline.common.arrays import Floats
from tieline.study.fields import LARGEST_NUMBER, Model

INFINITE = LARGEST_NUMBER
SIZES = ["p_nom", "s_nom", "e_nom", "max_hours"]
_LEAST_MW, _LEAST_MWH = 1e6, 1e8
_SHARES = {"p_max_pu": 1, "e_max_pu": 1, "s_max_pu": 1, "p_min_pu": -1, "e_min_pu": -1}
_SHARES |= {"ramp_limit_up": 1, "ramp_limit_down": 1}
_POWERS = "p_nom", "p_set", "inflow"
_ENERGIES = "e_initial", "e_set", "state_of_charge_initial", "state_of_charge_set"

_Component = TypeVar("_Component", bound=Model)


class Ample:
    """Room for twice all that a network's finite parts can give, take or hold."""

    def __init__(self, parts: list[dict[str, Any]], hours: float, past: Mapping[str, Floats]):
        def largest(*attributes: str) -> list[float]:
            found = (np.abs(part[name]) for part in parts for name in attributes if name in part)
            return [float(np.max(x, where=x < INFINITE, initial=0)) for x in found]

        mw = sum(largest(*_POWERS))
        mwh = mw * max([1, *largest("efficiency")]) * hours + sum(largest(*_ENERGIES))
        levels = (row for name, row in past.items() if name.endswith(("/e", "/state_of_charge")))
        mwh += sum(np.abs(row[-1:]).sum() for row in levels)
        self._mw, self._mwh = max(_LEAST_MW, 2 * mw), max(_LEAST_MWH, 2 * mwh)

    def applied_to(self, component: _Component) -> _Component:
        """Any share of an infinite capacity but none is infinite too, so none becomes a limit."""
        stated, changes = dict(component), dict[str, Any]()
        for capacity, ample in ("p_nom", self._mw), ("s_nom", self._mw), ("e_nom", self._mwh):
            if stated.get(capacity) == INFINITE:
                changes[capacity] = ample
                for name in _SHARES.keys() & stated.keys():
                    share, sign = stated[name], _SHARES[name]
                    changes[name] = np.where((sign * share > 0) & (sign * share < 1), sign, share)
        if stated.get("max_hours") == INFINITE:
            changes["max_hours"] = self._mwh / ((stated | changes)["p_nom"] or np.inf)
        return component.model_copy(update=changes)


def is_infinite(component: Model) -> bool:
    return any(vars(component).get(size) == INFINITE for size in SIZES)
