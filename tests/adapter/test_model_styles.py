"""However a model file is written and named, it agrees with the built-in format."""

from datetime import datetime, timedelta
from random import Random

import numpy as np
import pytest
from tieline.area.validator import validate

from tests.adapter.model_styles import FIXED_COST, STYLES, System, Unit, built_in, model_file
from tests.adapter.price_taker import PERIODS, START, by_built_in_solver, by_own_model, inputs

DAYS = 4


def story(rng):
    """Each run's hour, first open period and prices, and for how long units have tripped."""
    gap = rng.choice([0, 1, 2, 3, 5, 2 * PERIODS])
    for day in range(DAYS):
        tripped = (
            {rng.choice("ab"): rng.choice([4, PERIODS])} if day > 1 and rng.random() < 0.5 else {}
        )
        # After a lapse, the day's first periods have passed with no plan.
        lapse = rng.choice([0, 0, 1, 3]) if day and not tripped else 0
        for first in lapse, rng.randint(lapse + 1, PERIODS - 1):
            level = rng.choice([15, 50, 90])
            prices = np.array([level + rng.uniform(-14, 40) for _ in range(first, PERIODS)])
            prices[rng.randrange(len(prices))] = rng.choice([2, 60, 4000]) + rng.random()
            yield day * PERIODS if day else -gap, first, prices, tripped


def run_through(seed, file_of, solve):
    """The net cost, exports and shed load of each run."""
    plan = None
    outages: dict[str, list[dict[str, int]]] = {"a": [], "b": []}
    system, runs = System.random(Random(seed)), [*story(Random(seed))]
    start = (datetime.fromisoformat(START) + timedelta(hours=runs[0][0])).isoformat()
    for hour, first, prices, tripped in runs:
        since = hour - runs[0][0]
        for name, periods in () if first else tripped.items():
            outages[name].append({"from": since, "until": since + periods})
        file = file_of(system, start, (-runs[0][0], DAYS), outages, tripped, hour)
        given = inputs(file, plan, first, hour, limit_mw=1000)
        plan = solve(given, prices)
        exports_mw = plan.flows_mw["t"][first:]
        net_cost = validate(given, plan).paid_cost - prices @ exports_mw
        yield [net_cost, plan.total_shortage_mw("shed_mw", first), *exports_mw]


@pytest.mark.parametrize("seed", range(12))
def test_every_style_agrees_with_the_built_in_format_through_rolls_gaps_and_trips(tmp_path, seed):
    right = [*run_through(seed, lambda *given: built_in(*given[:4]), by_built_in_solver)]
    for name, style in STYLES.items():

        def file(system, start, _days, _outages, tripped, hour, style=style):
            # A daily file cannot have a horizon that ends before midnight.
            return model_file(
                tmp_path, style, system, tripped, **{"start": start} if hour < 0 else {}
            )

        for run, (cost, *rest) in enumerate(run_through(seed, file, by_own_model)):
            assert [cost - FIXED_COST, *rest] == pytest.approx(right[run], abs=0.5), (name, run)


@pytest.mark.parametrize("gap", range(1, 7))
def test_a_unit_that_has_just_stopped_rests_in_a_gap_before_it_ramps(tmp_path, gap):
    system = System({"a": Unit(20, 200, 15, 30, 1, 4, 50, 20)}, [0] * PERIODS, [0] * PERIODS)
    start = (datetime.fromisoformat(START) - timedelta(hours=gap)).isoformat()

    def exports_mw(solve, before, after):
        plan = solve(inputs(before, hour=-gap, limit_mw=1000), [49] * 3 + [90] * 3 + [-900] * 2)
        return solve(inputs(after, plan, hour=PERIODS, limit_mw=1000), 90).flows_mw["t"]

    files = (model_file(tmp_path, STYLES["Pyomo"], system, **own) for own in ({"start": start}, {}))
    right = exports_mw(by_built_in_solver, *[built_in(system, start, (gap, 1), {})] * 2)
    assert exports_mw(by_own_model, *files) == pytest.approx(right, abs=0.01)
