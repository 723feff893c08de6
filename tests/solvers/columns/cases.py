"""Random units and areas that are small but awkward."""

from dataclasses import replace

import numpy as np
from numpy.random import Generator
from tieline.solvers.problem import (
    AreaProblem,
    Line,
    Need,
    Relief,
    Renewable,
    Startup,
    TieEnd,
    Unit,
)
from tieline.solvers.relaxation import Terms


def random_unit(rng: Generator, periods: int, *, odd_startups: bool = False, bus: int = 0) -> Unit:
    """Limits bind, coincide or forbid. Only with `odd_startups` can an earlier stop matter."""
    low = float(rng.choice([0, 20, rng.uniform(5, 80)]))
    span = float(rng.choice([0, 60, rng.uniform(10, 150)], p=[0.1, 0.3, 0.6]))

    def limit() -> float:
        return float(rng.choice([0, span / 3, rng.uniform(0, span), 999], p=[0.1, 0.2, 0.4, 0.3]))

    curve_mw = np.unique([0, span, *rng.uniform(0, span, rng.integers(4))])
    slopes = np.sort(rng.uniform(10, 50, len(curve_mw) - 1))
    min_down, on = int(rng.integers(1, 4)), bool(rng.integers(2))
    held = np.arange(periods) < rng.integers(3)
    return Unit(
        name="unit",
        bus=bus,
        minimum_mw=low,
        maximum_mw=low + span,
        ramp_up_mw=limit(),
        ramp_down_mw=limit(),
        startup_limit_mw=low + limit(),
        shutdown_limit_mw=low + span if on and not held[0] else low + limit(),
        min_up_periods=int(rng.integers(1, 5)),
        min_down_periods=min_down,
        curve_mw=curve_mw,
        curve_cost=low * rng.uniform(15, 45) + np.cumsum([0, *slopes * np.diff(curve_mw)]),
        startups=_startups(rng, periods, min_down, odd_startups),
        initially_on=on,
        initial_mw=on * (low + span * float(rng.choice([0, 1, rng.random()]))),
        must_be_on=held & on,
        must_be_off=held & (not on),
    )


def after_a_gap(rng: Generator, unit: Unit) -> Unit:
    """It may have risen before period 0, or have started."""
    least_mw = max(unit.initial_mw, unit.minimum_mw)
    return replace(unit, initial_most_mw=least_mw + rng.random() * (unit.maximum_mw - least_mw))


def _startups(rng: Generator, periods: int, min_down: int, odd: bool) -> tuple[Startup, ...]:
    first_lag = min_down + odd * rng.integers(4)
    lags = (first_lag + np.cumsum([0, *rng.integers(1, 5, rng.integers(3))])).tolist()
    costs = rng.uniform(0, 800, len(lags)).tolist()
    costs = costs if odd else sorted(costs)
    time, down_before = np.arange(1, periods + 1), rng.integers(6)
    warm = (
        Startup(cost, lag, colder, time + down_before <= colder - 1, time >= colder)
        for cost, lag, colder in zip(costs, lags, lags[1:], strict=False)
    )
    return (*warm, Startup(costs[-1], lags[-1], lags[-1], time > 0, time < 0))


def random_area(rng: Generator, *, odd_startups: bool = False) -> AreaProblem:
    """It may have no units, no ties, no network, or one period; and it may well be short."""
    periods, buses = int(rng.choice([1, 2, 7, 12])), int(rng.choice([1, 1, 2, 6]))

    def bus() -> int:
        return int(rng.integers(buses))

    def series(low: float, high: float) -> np.ndarray:
        return rng.uniform(low, high, periods)

    units = [
        random_unit(rng, periods, odd_startups=odd_startups, bus=bus())
        for _ in range(rng.choice([0, 1, 6, 12], p=[0.1, 0.1, 0.4, 0.4]))
    ]
    size_mw = 30 + sum(unit.maximum_mw for unit in units)
    ends = [(index, int(rng.integers(index))) for index in range(1, buses)]
    ends += [(0, buses - 1), (1, buses // 2 - 1)] * (buses > 1)
    ties = [
        TieEnd(
            f"tie-{index}",
            bus(),
            -series(0.2, 0.4) * size_mw,
            series(0, 0.3) * size_mw * (rng.random(periods) > 0.1),
            series(0.1, 0.2) * size_mw if rng.random() < 0.5 else None,
            -3.0 if rng.random() < 0.5 else None,
        )
        for index in range(rng.integers(4))
    ]
    problem = AreaProblem(
        periods=periods,
        demand_mw=series(0.3, 0.45) * size_mw,
        reserve_mw=series(0, 0.03) * size_mw * rng.integers(2),
        load_share=rng.dirichlet(np.ones(buses)),
        lines=tuple(Line(*pair, rng.uniform(0.01, 1), series(0.1, 0.3) * size_mw) for pair in ends),
        units=tuple(units),
        renewables=tuple(
            Renewable("wind", bus(), series(0, 2), series(2, 0.2 * size_mw))
            for _ in range(rng.integers(4))
        ),
        ties=tuple(ties),
    )
    # Cheap enough to be used. A stream of their own leaves every other draw as it is.
    own = rng.spawn(1)[0]
    reliefs = (
        Relief("shed", Need.DEMAND, problem.demand_mw, own.uniform(20, 100)),
        Relief("short", Need.RESERVE, problem.reserve_mw, own.uniform(0, 20)),
    )
    return replace(problem, reliefs=tuple(each for each in reliefs if own.random() < 0.3))


def random_terms(rng: Generator, problem: AreaProblem) -> Terms:
    shape = (len(problem.ties), problem.periods)
    return Terms(
        targets_mw=rng.uniform(-60, 60, shape),
        multipliers=-rng.uniform(15, 50, shape),
        tie_weights=rng.uniform(0, 0.3, shape) * rng.choice([0, 1, 1e4]),
        net_weights=rng.uniform(0, 0.3, problem.periods) * rng.integers(2),
        pin_price=float(rng.choice([0, 0, 500])),
        shortfall_price=1e4,
    )
