"""The rules and the cost of stores."""

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Miss
from tieline.area.model.plan import Plan, StorePlan
from tieline.area.validator.findings import Findings
from tieline.common.arrays import Bools, Floats
from tieline.study.store import Store
from tieline.study.times import hours


def check_stores(findings: Findings, inputs: AreaInputs, plan: Plan) -> None:
    for name, store in inputs.file.storage.items():
        done, item = plan.storage[name], [f"storage/{name}"]
        for rule, excess_mw, message in _powers(store, done):
            findings.limit(rule, item, excess_mw, message)
        for rule, excess_mwh, message in _levels(inputs, name, done):
            if rule != "storage_final" or name not in inputs.level_prices:
                findings.limit(rule, item, excess_mwh, message, "MWh")


def missed_levels(inputs: AreaInputs, plan: Plan) -> dict[str, Miss]:
    missed = {}
    for name, price in inputs.level_prices.items():
        mwh = inputs.file.storage[name].least_final_mwh - float(plan.storage[name].level_mwh[-1])
        missed[name] = Miss(max(mwh, 0), price * max(mwh, 0))
    return missed


def storage_costs(inputs: AreaInputs, plan: Plan) -> Floats:
    """By period."""
    costs = (
        store.cost_per_mwh * plan.storage[name].discharge_mw.clip(min=0)
        for name, store in inputs.file.storage.items()
    )
    return hours(inputs.brief) * sum(costs, np.zeros(inputs.brief.periods))


def _powers(store: Store, plan: StorePlan) -> list[tuple[str, Floats, str]]:
    charge, discharge, reserve, _ = plan
    limits = np.array([store.charge_mw, store.discharge_mw])
    busy = np.divide([charge, discharge], limits, out=np.zeros_like(limits), where=limits > 0)
    overtime = (busy.sum(axis=0) - 1) * limits.max(axis=0)
    spare = (store.discharge_mw - discharge + charge) * store.holds_reserve
    return [
        ("storage_power", -np.min([charge, discharge, reserve], axis=0), "has a negative power"),
        ("storage_power", charge - store.charge_mw, "charges beyond its limit"),
        ("storage_power", discharge - store.discharge_mw, "discharges beyond its limit"),
        ("storage_time", overtime, "charge and discharge overfill the period"),
        ("storage_reserve", reserve - spare, "reserve exceeds what it may hold"),
    ]


def _kept_inflow_mwh(inputs: AreaInputs, store: Store, plan: StorePlan) -> Floats:
    charge, discharge, _, level = plan
    h, before = hours(inputs.brief), np.roll(level, 1)
    before[inputs.brief.from_period] = store.initial_mwh
    added = h * (store.charge_efficiency * charge - discharge / store.discharge_efficiency)
    return np.asarray(level - before - added)


def _passed(inputs: AreaInputs) -> Bools:
    """The periods of a lapse that an earlier release's run has planned. In them a store could write
    off what it charged, and get back at once what a measurement had found it to have lost."""
    brief, until_ms = inputs.brief, inputs.initial.unplanned_until_unix_ms if inputs.initial else 0
    return np.arange(brief.periods) < (until_ms - brief.start_unix_ms) // max(brief.period_ms, 1)


def _levels(inputs: AreaInputs, name: str, plan: StorePlan) -> list[tuple[str, Floats, str]]:
    store = inputs.file.storage[name]
    h, reserve, level = hours(inputs.brief), plan.reserve_mw, plan.level_mwh
    kept_inflow = _kept_inflow_mwh(inputs, store, plan)
    lacking = np.zeros_like(level)
    lacking[-1] = store.least_final_mwh - level[-1]
    passed = _passed(inputs)
    minimum_mwh, written_off = (
        store.minimum_mwh * ~passed,
        passed * h * store.charge_efficiency * store.charge_mw,
    )
    excess_mwh = kept_inflow - h * store.inflow_mw
    if inputs.initial and inputs.brief.from_period in inputs.initial.store_openings(name):
        excess_mwh[inputs.brief.from_period] *= ~passed[inputs.brief.from_period]
    usable_mwh = (level - minimum_mwh).clip(min=0)
    unbacked = h * reserve / store.discharge_efficiency - usable_mwh
    return [
        ("storage_balance", excess_mwh, "its level exceeds what came in"),
        ("storage_spill", -kept_inflow - written_off, "its spill exceeds its inflow"),
        ("storage_level", minimum_mwh - level, "its level is under its minimum"),
        ("storage_level", level - store.capacity_mwh, "its level exceeds its capacity"),
        ("storage_final", lacking, "misses its final level"),
        ("storage_reserve", unbacked, "its reserve exceeds what is stored"),
    ]
