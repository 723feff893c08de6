"""A store as the linear component that solvers take, and its plan from their answer."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.openings import ledgers
from tieline.area.model.plan import StorePlan
from tieline.common.arrays import Floats
from tieline.solvers.problem import Component, InfeasibleAreaError, Quantity, Rule
from tieline.study.series import at_periods
from tieline.study.times import hours

CHARGE, DISCHARGE, RESERVE, LEVEL = StorePlan._fields
# What the final level lacks. A solver's LEVEL includes it, so that it needs no rule of its own.
MISSED = "missed_mwh"
_POWER = "power_mw"
_ROUNDING_MWH = 1e-4


def build_store(inputs: AreaInputs, name: str, bus: int) -> Component:
    """Return the store over the open periods, or raise InfeasibleAreaError."""
    brief, h = inputs.brief, hours(inputs.brief)
    store = at_periods(inputs.file.storage[name], np.arange(brief.from_period, brief.periods))
    gain, drain = h * store.charge_efficiency, h / store.discharge_efficiency  # MWh a MW
    most_in, most_out = store.charge_mw, store.discharge_mw
    zeros, least_mwh = np.zeros_like(most_in), store.minimum_mwh.copy()
    least_mwh[-1] = max(least_mwh[-1], store.least_final_mwh)

    low = high = store.initial_mwh
    for period, rise_mwh in enumerate(gain * most_in + h * store.inflow_mw):
        low = max(low - drain * most_out[period], least_mwh[period])
        high = min(high + rise_mwh, store.capacity_mwh[period])
        if low > high + 1e-9:
            raise InfeasibleAreaError(
                f"store {name} cannot reach the level that it must have after period "
                f"{brief.from_period + period}"
            )

    quantities = {
        DISCHARGE: Quantity(zeros, most_out, h * store.cost_per_mwh, supply_mw=1, bus=bus),
        LEVEL: Quantity(least_mwh, store.capacity_mwh),
    }
    if most_in.any():
        quantities[CHARGE] = Quantity(zeros, most_in, supply_mw=-1, bus=bus)
    if name in inputs.level_prices and least_mwh[-1] > store.minimum_mwh[-1]:
        most_missed_mwh = least_mwh - store.minimum_mwh
        quantities[MISSED] = Quantity(zeros, most_missed_mwh, inputs.level_prices[name])

    def present(weights: dict[str, float]) -> dict[str, float]:
        return {key: weight for key, weight in weights.items() if key in quantities}

    # In MW, like the balance. Its range is the inflow that need not be spilled.
    carried_mw = np.append(store.initial_mwh / h, zeros[1:])
    change = present({LEVEL: 1 / h, MISSED: -1 / h, DISCHARGE: drain / h, CHARGE: -gain / h})
    rules = [Rule(change, {LEVEL: -1 / h}, carried_mw, carried_mw + store.inflow_mw)]
    if most_in.any():
        larger = np.maximum(most_in, most_out).clip(min=1e-9)
        shares = {CHARGE: most_out / larger, DISCHARGE: most_in / larger}
        rules.append(Rule(shares, maximum=most_in * most_out / larger))
    lowest_mwh = store.initial_mwh - np.cumsum(drain * most_out)
    if (
        store.holds_reserve
        and (lowest_mwh - drain * (most_in + most_out) >= store.minimum_mwh).all()
    ):
        # Its level always backs all its spare power, which is then its reserve and needs no rules.
        quantities = {key: replace(q, reserve_mw=-q.supply_mw) for key, q in quantities.items()}
        quantities[_POWER] = Quantity(most_out, most_out, reserve_mw=1)
    elif store.holds_reserve:
        quantities[RESERVE] = Quantity(zeros, most_in + most_out, reserve_mw=1)
        rules.append(Rule(present({RESERVE: 1, DISCHARGE: 1, CHARGE: -1}), maximum=most_out))
        backing = present({LEVEL: 1 / drain, MISSED: -1 / drain, RESERVE: -1})
        rules.append(Rule(backing, minimum=store.minimum_mwh / drain))
    return Component(name, quantities, tuple(rules))


def with_reserve(quantities: dict[str, Floats]) -> dict[str, Floats]:
    """Complete a solver's answer for a store whose reserve is all its spare power."""
    if _POWER not in quantities:
        return quantities
    spare_mw = quantities[_POWER] - quantities[DISCHARGE] + quantities.get(CHARGE, 0)
    return quantities | {RESERVE: spare_mw.clip(min=0)}


def join_stores(
    inputs: AreaInputs, ahead: Mapping[str, Mapping[str, Floats]]
) -> dict[str, StorePlan]:
    """Join the past to each store's quantities. A store keeps its level while it is absent."""
    start, periods, past = inputs.brief.from_period, inputs.brief.periods, inputs.past.storage
    assert inputs.initial or not inputs.file.storage
    plans = {}
    accounts = ledgers(inputs.initial, inputs.base, periods) if inputs.initial else {}
    for name, ledger in accounts.items():
        plan = StorePlan.idle(periods, ledger.openings_mwh[start])
        plan.level_mwh[:start] = ledger.ends_mwh[:start]
        for row, old in zip(plan, past.get(name, ()), strict=False):
            row[:start] = old[:start]
        has_moved = np.any(plan[:-1]) or (plan.level_mwh != ledger.openings_mwh[:-1])[:start].any()
        if name in inputs.file.storage or has_moved:
            plans[name] = plan
    for name in inputs.file.storage:
        for key, row in plans[name]._asdict().items():
            row[start:] = ahead[name].get(key, 0)
        plans[name].level_mwh[start:] -= ahead[name].get(MISSED, 0)
        if inputs.file.storage[name].inflow_mw.any() and not inputs.program:
            plans[name].level_mwh[start:] += spilled_needlessly_mwh(inputs, name, plans[name])
    return plans


def spilled_needlessly_mwh(inputs: AreaInputs, name: str, plan: StorePlan) -> Floats:
    """By open period, in all. A solver may spill whatever is worth nothing within the horizon."""
    store, h, start = inputs.file.storage[name], hours(inputs.brief), inputs.brief.from_period
    net_mw = (
        store.charge_efficiency * plan.charge_mw - plan.discharge_mw / store.discharge_efficiency
    )
    moved_mwh = h * net_mw[start:].cumsum()
    # Only inflow can be spilled, so a level must leave room for what is charged later.
    room_mwh = np.minimum.accumulate((store.capacity_mwh[start:] - moved_mwh)[::-1])[::-1]
    inflow_mwh = h * store.inflow_mw[start:].cumsum()
    kept_mwh = inflow_mwh + np.minimum.accumulate(room_mwh - inflow_mwh).clip(max=store.initial_mwh)
    more_mwh = moved_mwh + kept_mwh - plan.level_mwh[start:]
    return np.where(more_mwh > _ROUNDING_MWH, more_mwh, 0)
