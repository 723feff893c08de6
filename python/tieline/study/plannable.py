"""What a well-formed file must not leave to guesswork, if anything is to be planned with it.

The file of a stored version is not held to these rules, so that the version can still be read.
"""

from collections.abc import Collection, Iterator

import numpy as np

from tieline.common.arrays import Bools
from tieline.common.power_flow import topologies
from tieline.study.errors import FieldError
from tieline.study.network import Network

CURVE_TOLERANCE_MW = 0.01


def check_curve(unit: str, first_mw: float, minimum_mw: float) -> None:
    """Nothing says what an output below the curve's first point costs."""
    if first_mw - minimum_mw > CURVE_TOLERANCE_MW + 1e-9:
        reason = (
            f"begins at {first_mw:.10g} MW, above power_output_minimum: "
            f"add a point for {minimum_mw:.10g} MW"
        )
        raise FieldError(reason, "thermal_generators", unit, "piecewise_production")


def check_zero_limits(network: Network, meshed_ties: Collection[str]) -> None:
    """A line without flow holds its two buses at one angle, which blocks the rest of its loop.

    An area cannot see where ties with reactances lead, so any on both sides may close a loop.
    """
    for name, closed, period in _zero_limits(network):
        beyond = network.cut_off_without(name, closed)
        sides = {bus in beyond: tie for tie, bus in network.tie_bus.items() if tie in meshed_ties}
        if not beyond:
            blocked = "the others on its loop: if it is out of service, set `in_service` to 0 then"
        elif len(sides) == 2:
            blocked = (
                f"any loop through ties {sides[False]!r} and {sides[True]!r}: while it is out of "
                "service, the ties on one side of it must have no reactance in grid.json"
            )
        else:
            continue
        reason = f"is 0 in period {period}, which does not disconnect the line but blocks"
        raise FieldError(f"{reason} {blocked}", "network", "lines", name, "limit_mw")


def _zero_limits(network: Network) -> Iterator[tuple[str, Bools, int]]:
    """Each line in service without capacity, with all in service then and the first period."""
    names, is_zero = list(network.lines), network.limits_mw() == 0
    for closed, periods in topologies(network.in_service()) if is_zero.any() else ():
        for line in np.flatnonzero(closed & is_zero[:, periods].any(axis=1)):
            yield names[line], closed, periods[is_zero[line, periods].argmax()]
