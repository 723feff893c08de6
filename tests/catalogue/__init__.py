"""Named studies that are hard in one way each, for tests and benchmarks.

    FEASIBLE["transit"](Settings(areas=4, generators=(20, 40), seed=7)).write(folder)

A feasible study comes with a witness. An infeasible one is a near miss of a feasible one.
"""

from collections.abc import Callable

from tieline.generate import GeneratedStudy, Settings
from tieline.generate.draft import Draft
from tieline.generate.files import finish

from tests.catalogue import edges, infeasible, kinds
from tests.catalogue.tiny import TINY

__all__ = ["FEASIBLE", "INFEASIBLE_IN_RELAXATION", "INFEASIBLE_WITH_INTEGERS", "TINY"]

Maker = Callable[[Settings], GeneratedStudy]


def _finished(draft: Callable[[Settings], Draft]) -> Maker:
    return lambda settings: finish(draft(settings))


FEASIBLE: dict[str, Maker] = {
    "plain": _finished(kinds.plain),
    "lumpy": _finished(kinds.lumpy),
    "congested": _finished(kinds.congested),
    "large-networks": _finished(kinds.large_networks),
    "hvdc-ramps": _finished(kinds.hvdc_ramps),
    "parallel-ties": _finished(kinds.parallel_ties),
    "one-way-and-zero": _finished(kinds.one_way_and_zero),
    "forced-flow": _finished(kinds.forced_flow),
    "no-generators": _finished(kinds.no_generators),
    "no-ties": _finished(kinds.no_ties),
    "transit": _finished(kinds.transit),
    "money-up": _finished(kinds.money_up),
    "money-down": _finished(kinds.money_down),
    "one-dear-area": _finished(kinds.one_dear_area),
    "quarter-hours": _finished(kinds.quarter_hours),
    # Only just feasible.
    "exact-tie": _finished(edges.exact_tie),
    "exact-ramp": _finished(edges.exact_ramp),
    "forced-export": _finished(edges.forced_export),
    "unique-commitment": _finished(edges.unique_commitment),
    "joint-commitment": _finished(edges.joint_commitment),
}

INFEASIBLE_IN_RELAXATION: dict[str, Maker] = {
    "tie-too-small": infeasible.tie_too_small,
    "ramp-too-slow": infeasible.ramp_too_slow,
    "surplus-too-large": infeasible.surplus_too_large,
    "transit-blocked": infeasible.transit_blocked,
    "short-together": infeasible.short_together,
}

INFEASIBLE_WITH_INTEGERS: dict[str, Maker] = {
    "between-blocks": infeasible.between_blocks,
    "between-joint-blocks": infeasible.between_joint_blocks,
}
