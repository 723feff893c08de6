"""The levels at which each store begins a run, and those that it must keep.

The first comes from its account. The final level always comes from the file, so it cannot drift
down as the horizon rolls.
"""

import math
from collections.abc import Collection
from copy import deepcopy

from tieline.area.model.level_price import level_price, unit_costs
from tieline.area.model.level_reach import SLACK_MWH, Powers, within_reach
from tieline.area.model.openings import Ledger
from tieline.area.model.plan import Initial, Plan
from tieline.study import AreaFile, InputError, OwnFile
from tieline.study.documents import validated
from tieline.study.events import Events
from tieline.study.store import Store
from tieline.study.times import hours, unix_ms
from tieline.v1.border_pb2 import Brief


def has_scheduled_past(brief: Brief) -> bool:
    """Whether a version planned the period before the horizon, or any that the run keeps."""
    return brief.rolled or not {*range(brief.from_period)} <= {*brief.unscheduled}


def _opens_ms(brief: Brief) -> int:
    return brief.start_unix_ms + brief.from_period * brief.period_ms


def check_levels_known(name: str, file: AreaFile, brief: Brief, record: Initial) -> None:
    """For an area without a plan to roll from. `initial_mwh` is the level at the file's own start,
    and to take it for a later one would sell energy that has been used since."""
    if unix_ms(file.start) == _opens_ms(brief):
        return
    scheduled = [*{*range(brief.from_period)} - {*brief.unscheduled}]
    known_from = max(scheduled, default=-1) + 1
    measured = {store: record.accounts[store].measured_at for store in file.storage}
    for store in sorted(s for s, at in measured.items() if at is None or at < known_from):
        reason = (
            "must give the level at the start of the run's first open period, since the area has "
            "no plan that leads there, as after a restore or a change of format, or when it joins"
        )
        raise InputError(f"areas/{name}.json", f"storage.{store}.measured", reason)


def check_levels_stated(area: str, events: Events, brief: Brief, base: Plan) -> None:
    """A plan without accounts does not say where it has counted a measurement, nor how its levels
    changed before its horizon. Only a measurement that needs neither can tell a level then."""
    has_past = bool(brief.from_period or (brief.start_unix_ms and base.start))
    if not has_past or (base.initial and base.initial.accounts):
        return
    shift = (brief.start_unix_ms - unix_ms(base.start)) // brief.period_ms if base.start else 0
    if not (shift or brief.from_period or (base.initial and base.initial.carried)):
        return
    for name in sorted(base.storage):
        measured = events.placed(events.stores.get(name), brief, 0)
        due = sorted(
            m.period for m in measured if m.period <= brief.from_period and not m.withdrawn
        )
        counted = events.unstated.from_period if name in events.unstated.stores else -1
        is_told = due and (due[-1] == brief.from_period or due[-1] + shift > counted)
        if (due or counted >= 0) and not is_told:
            reason = (
                "must give a recent level, since the plan in force is from an earlier release, "
                "which kept no account of it: measure it as the run's first open period begins"
            )
            raise InputError(f"areas/{area}.json", f"storage.{name}.measured", reason)


def check_own_levels_known(name: str, file: OwnFile, brief: Brief, *, has_past: bool) -> None:
    """The same for the formats that have no measurements, and so need a file that begins then.

    Across a gap an area `has_past` levels, but not the periods from its file's start on.
    """
    is_lost = not has_past and has_scheduled_past(brief)
    known_at = deepcopy(brief)
    if has_past and unix_ms(file.start) < _opens_ms(brief):
        known_at.from_period = 0  # From the horizon's start on, its series are held.
    if not (has_past or is_lost or brief.from_period) or unix_ms(file.start) == _opens_ms(known_at):
        return
    source = f"areas/{name}.json"
    is_begun = validated(lambda _: file.first_period(known_at), {}, source) > 0
    unknown = [f"what is left of {b}" for b in file.budgets() if is_begun and (has_past or is_lost)]
    if file.solver == "model-file" and is_begun:
        unknown += ["the state of the model"]
    elif is_lost:
        stores = validated(lambda _: file.stores_with_stated_levels(brief), {}, source)
        unknown = [*(f"the level of {store}" for store in stores), *unknown]
    for what in unknown:
        begins = "first open period" if known_at.from_period else "horizon"
        reason = (
            f"must be the start of the run's {begins}, and the file must give {what} at that time, "
            "since the area has no plan that leads there"
        )
        raise InputError(source, "start", reason)


def carry_stores(
    file: AreaFile,
    brief: Brief,
    record: Initial,
    base: Plan | None,
    known: Collection[str],
    *,
    follows_on: bool,
) -> AreaFile:
    """Return a working copy, in which `initial_mwh` is the level before the first open period.

    The `known` stores' levels were planned. If one that was neither planned nor measured does not
    fit, the file is wrong, and to ease the capacity would sell energy that does not exist.
    """
    stores = {}
    for name, store in file.storage.items():
        ledger = Ledger(name, record, base, brief.periods)
        level_mwh = float(ledger.openings_mwh[brief.from_period])
        levels = {"initial_mwh": level_mwh, "final_mwh": store.least_final_mwh}
        stores[name] = store.model_copy(update=levels)
        is_credible = name in known or store.could_hold(level_mwh)
        has_events = follows_on or file.out(name).any()
        if record.accounts[name].measured_at is not None or (is_credible and has_events):
            stores[name] = _within_reach(stores[name], brief)
    return file.model_copy(update={"storage": stores})


def final_level_prices(
    file: AreaFile, brief: Brief, typical_per_mwh: float | None
) -> dict[str, float]:
    """By store, for a MWh of its level."""
    costs, h = unit_costs(file, brief).values(), hours(brief)
    shedding = math.inf if file.shedding_price is None else file.shedding_price / h
    if (price := level_price(costs, typical_per_mwh, shedding)) is None:
        return {}
    return {name: price * store.discharge_efficiency for name, store in file.storage.items()}


def _within_reach(store: Store, brief: Brief) -> Store:
    h, now = hours(brief), slice(brief.from_period, None)
    powers = Powers(
        rises_mwh=h * (store.charge_efficiency * store.charge_mw + store.inflow_mw)[now],
        falls_mwh=h * store.discharge_mw[now] / store.discharge_efficiency,
    )
    least, most = store.minimum_mwh.copy(), store.capacity_mwh.copy()
    least[now], most[now], high = within_reach(store.initial_mwh, least[now], most[now], powers)
    final_mwh = min(store.least_final_mwh, high - SLACK_MWH)
    limits = {"minimum_mwh": least, "capacity_mwh": most, "final_mwh": final_mwh}
    return store.model_copy(update=limits)
