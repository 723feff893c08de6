"""What a what-if's solver is due of a machine whose processors are all busy."""

import pytest
from tieline.area.worker.ration import Demand, Ration, Use

STEP_S = 0.05


def account(demand: Demand, share: float, call_s: float, rationed: bool) -> tuple[float, bool]:
    """What part of a minute a solver computes that can get `share`, and whether it ever starves."""
    ration, total_s, starved, steps = Ration(), 0.0, False, round(60 / STEP_S)
    calls = [object() for _ in range(steps)]
    for step in range(steps):
        ration.count(Use(step * STEP_S, total_s, calls[step // round(call_s / STEP_S)]), demand)
        starved |= ration.starves
        total_s += 0 if rationed and ration.is_spent() else share * STEP_S
    return total_s / 60, starved


@pytest.mark.parametrize(("processors", "solvers"), [(1, 1), (3, 2), (8, 12), (32, 60)])
def test_rationed_solvers_together_take_a_thirteenth_from_publishing_runs(
    processors: int, solvers: int
) -> None:
    each, _ = account(Demand(processors, True, solvers), 1, 60, rationed=True)
    assert each * solvers == pytest.approx(processors / 13, rel=0.04)
    assert account(Demand(processors, False, solvers), 1, 60, rationed=True)[0] == pytest.approx(1)


@pytest.mark.parametrize(
    ("demand", "share", "call_s", "starves"),
    [
        (Demand(3, False, 3), 0.02, 60, True),
        (Demand(3, True, 3), 0.02, 1, True),
        (Demand(3, False, 3), 0.6, 60, False),
        (Demand(32, False, 72), 32 / 72, 60, False),  # they only compete with each other
        (Demand(32, True, 60), 4 / 60, 60, False),  # in their eighth of the machine
        (Demand(3, False, 1), 0.02, STEP_S, False),  # each call is over before the next look
    ],
)
def test_a_solver_starves_only_if_it_is_kept_from_its_due(
    demand: Demand, share: float, call_s: float, starves: bool
) -> None:
    assert account(demand, share, call_s, rationed=False)[1] == starves


def test_a_program_that_is_counted_twice_does_not_cost_minutes_of_pause() -> None:
    """One that ends during a look is missed, and then shows up again in its parent's time."""
    ration, demand = Ration(), Demand(3, True, 6)
    for step, used_s in enumerate([60, 0, *[60] * round(15 / STEP_S)]):
        ration.count(Use(step * STEP_S, used_s, None), demand)
    assert not ration.is_spent()
