"""A committable generator as the built-in solver's thermal unit, with exactly PyPSA's rules."""

import numpy as np

from tieline.adapter.pypsa.file import Generator
from tieline.adapter.pypsa.history import History
from tieline.area.model.build_unit import derated
from tieline.area.model.outage_rules import Course
from tieline.area.model.translation import UntranslatableError
from tieline.common.arrays import Floats
from tieline.solvers.problem import NOISE_MW, InfeasibleAreaError, Startup, Unit


def as_unit(
    name: str, generator: Generator, bus: int, history: History, outage: Course, hours: float
) -> Unit:
    """Raise UntranslatableError if no unit has the same schedules at the same costs."""
    item, periods = f"generators.{name}", len(generator.p_max_pu)
    for field in ("p_min_pu", "start_up_cost", "ramp_limit_up", "ramp_limit_down"):
        if len(np.unique(getattr(generator, field))) > 1:
            raise UntranslatableError(f"{item}.{field} varies")
    if generator.shut_down_cost.any():
        raise UntranslatableError(f"{item} has a shut_down_cost")
    if generator.p_min_pu[0] < 0 or not np.isnan(generator.p_set).all():
        raise UntranslatableError(f"{item} is committable, and has a negative p_min_pu or a p_set")

    low = float(generator.p_nom * generator.p_min_pu[0])
    high = max(float(generator.p_nom * generator.p_max_pu.max()), low)
    up, start = _ramps_mw(item, generator, "ramp_limit_up", "ramp_limit_start_up")
    down, stop = _ramps_mw(item, generator, "ramp_limit_down", "ramp_limit_shut_down")
    held = 0 if outage.trips_at == 0 else history.periods_on(name, generator)
    initial_mw = history.latest.get(f"generators/{name}/p", generator.p_init) if held > 0 else 0.0
    if (held > 0 and up == down == np.inf) or np.isnan(initial_mw or 0):
        initial_mw = None
    if initial_mw is None and stop < low:
        raise UntranslatableError(f"{item} has no p_init, and can stop only in the first period")
    if held > 0 and initial_mw is not None:
        if not low - NOISE_MW <= initial_mw <= high + NOISE_MW:
            raise UntranslatableError(f"{item} begins outside its range")
        initial_mw = min(max(initial_mw, low), high)

    most_mw = high if initial_mw is None else None
    if (
        initial_mw is not None
        and held
        and (after := history.after_gap.get(name))
        and after.reach_mw
    ):
        most_mw = min(max(after.reach_mw[1], low), high)

    least = generator.min_up_time if held > 0 else generator.min_down_time
    is_kept = np.arange(periods) < least - abs(held)
    is_kept[0] |= (initial_mw or 0) > stop + 1e-6
    is_unavailable = outage.must_be_off | (generator.p_nom * generator.p_max_pu < low)
    curve_mw = np.unique([0, high - low])
    price, standing_cost, factor = _costs(item, generator)
    always = np.ones(periods, bool)
    unit = Unit(
        name=name,
        bus=bus,
        minimum_mw=low,
        maximum_mw=high,
        ramp_up_mw=min(up, high),
        ramp_down_mw=min(down, high),
        startup_limit_mw=min(start, high),
        shutdown_limit_mw=min(stop, high),
        min_up_periods=min(max(generator.min_up_time, 1), periods + 1),
        min_down_periods=min(max(generator.min_down_time, 1), periods + 1),
        curve_mw=curve_mw,
        curve_cost=hours * (standing_cost + price * (low + curve_mw)),
        startups=(Startup(float(generator.start_up_cost[0]), 1, 1, always, ~always),),
        initially_on=held > 0,
        initial_mw=low if initial_mw is None else initial_mw,
        must_be_on=outage.must_be_on | (is_kept & (held > 0) & (outage.trips_at is None)),
        must_be_off=(is_kept & (held < 0)) | is_unavailable,
        trips_at=outage.trips_at or None,
        cost_factor=factor,
        initial_most_mw=most_mw,
    )
    try:
        return derated(unit, generator.p_nom * generator.p_max_pu, 0)
    except InfeasibleAreaError:
        raise UntranslatableError(f"{item} cannot come down to its p_max_pu") from None


def _ramps_mw(item: str, generator: Generator, running: str, switching: str) -> tuple[float, float]:
    """One way's limits, while it runs and as it switches."""
    while_on, at_switch = float(getattr(generator, running)[0]), getattr(generator, switching)
    if np.isnan(while_on) and at_switch is None:
        return np.inf, np.inf
    while_on = 1 if np.isnan(while_on) else while_on
    at_switch = 1 if at_switch is None else at_switch
    # PyPSA would then also demand a least output at the opposite switch.
    if at_switch > generator.p_min_pu[0] + while_on + 1e-9:
        raise UntranslatableError(f"{item}.{switching} is above p_min_pu plus {running}")
    return generator.p_nom * while_on, generator.p_nom * at_switch


def _costs(item: str, generator: Generator) -> tuple[float, float, Floats | None]:
    """The mean costs of a MWh and of an hour on, and a factor on both if they vary."""
    costs = np.array([generator.marginal_cost, generator.stand_by_cost])
    means = costs.mean(axis=1)
    if not np.ptp(costs, axis=1).any():
        return costs[0, 0], costs[1, 0], None
    factor = means @ costs / (means @ means or 1)
    if (factor < 0).any() or not np.allclose(np.outer(means, factor), costs, rtol=1e-9, atol=0):
        raise UntranslatableError(f"{item} has costs that do not vary by one positive factor")
    return means[0], means[1], factor
