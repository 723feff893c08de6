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


@pytest.mark.parametrize("wait_s", [12, 20, 40])
def test_time_slices_and_the_ration_together_slow_a_publishing_run_by_a_twelfth(
    wait_s: int,
) -> None:
    """On one processor, a worker is never idle, and another has an endless what-if."""
    ration, used_s, published_s = Ration(), 0.0, 0.0
    cycle, slice_steps = round((wait_s + 1) / STEP_S), round(1 / STEP_S)
    for step in range(10 * cycle):
        since_slice_s = (step % cycle - slice_steps) * STEP_S
        publishing = not -0.5 <= since_slice_s < 0  # A worker counts as busy for a while longer.
        ration.count(Use(step * STEP_S, used_s, "call"), Demand(1, publishing, 1, since_slice_s))
        used_s += 0 if ration.is_spent() else STEP_S
        published_s += STEP_S if ration.is_spent() and since_slice_s >= 0 else 0
    total_s = 10 * cycle * STEP_S
    assert total_s / published_s - 1 <= 1 / 12 + 1e-9
    assert used_s / total_s == pytest.approx(1 / 13, rel=0.04)


@pytest.mark.parametrize(
    ("share", "crowded", "paused"), [(0.2, True, True), (0.2, False, False), (0.01, True, False)]
)
def test_a_solver_at_idle_priority_is_held_to_its_ration_only_at_a_publishing_runs_cost(
    share: float, crowded: bool, paused: bool
) -> None:
    ration, demand = Ration(), Demand(1, True, 1, since_slice_s=5, crowded=crowded)
    for step in range(10):
        ration.count(Use(step * STEP_S, share * step * STEP_S, "call"), demand)
    assert ration.is_exceeded_at_idle_priority(demand) == paused


@pytest.mark.parametrize(("processors", "solvers"), [(2, 2), (2, 3), (3, 12), (8, 12)])
@pytest.mark.parametrize("share", [0.01, 0.043, 0.1, 0.2])
def test_a_solver_at_idle_priority_does_not_starve_unnoticed_in_time_slices(
    processors: int, solvers: int, share: float
) -> None:
    """The machine has so many foreground solvers that a slice frees no processor."""
    ration, used_s, cycle, paused = Ration(), 0.0, round(13 / STEP_S), False
    for step in range(20 * cycle):
        demand = Demand(processors, True, solvers, step % cycle * STEP_S - 1, crowded=True)
        ration.count(Use(step * STEP_S, used_s, None if paused else "call"), demand)
        if ration.starves:  # It is replaced.
            return
        paused = ration.is_exceeded_at_idle_priority(demand)
        used_s += 0 if paused else share * STEP_S
    assert 0.4 <= used_s / (20 * 13) / demand.due() <= 1.1
