"""What a worker hands in must fit the gateway's store, as `storable` in gateway/jobs.go has it."""

from dataclasses import replace

import numpy as np
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.tasks.state import State

WRITE_BYTES = 16 << 20


def test_the_result_of_a_large_area_with_every_unit_at_a_fraction_can_be_stored() -> None:
    units, ties, periods, random = 800, 20, 384, np.random.default_rng(1)
    flows_mw = 1000 * random.random((ties, periods))
    thermal = {
        f"unit-{n}": UnitPlan(np.ones(periods, bool), *500 * random.random((2, periods)))
        for n in range(units)
    }
    plan = Plan("north", {f"tie-{k}": mw for k, mw in enumerate(flows_mw)}, thermal, {}).to_json()
    state = replace(
        State.blank(units, ties, periods),
        on=random.random((units, periods)) < 0.5,
        exports_mw=flows_mw,
        plan=np.frombuffer(plan, np.uint8),
    )
    assert len(plan) / 2 <= WRITE_BYTES / 2
    assert len(state.to_bytes()) + len(plan) / 2 <= WRITE_BYTES * 3 / 4
