"""The shared limits that hold an area's ties, as far as the coordinator shows them."""

from dataclasses import replace

from tieline.area.explain.facts import Binding, Explanation, figure, known
from tieline.v1.border_pb2 import ReachedLimits

_HIDDEN = "Shared limits that may hold your ties, but weigh others' too and so are hidden"


def with_shared_limits(so_far: Explanation, limits: ReachedLimits) -> Explanation:
    if not limits.periods:  # An old what-if has lost its grid.
        return so_far
    period = limits.periods[so_far.period]
    reached = [
        Binding(each.limit, "shared", figure(each.limit_mw), known(each.shadow_per_mwh))
        for each in period.reached
    ]
    notes = so_far.notes + [f"{_HIDDEN}: {period.hidden}."] * bool(period.hidden)
    return replace(so_far, binding=so_far.binding + reached, notes=notes)
