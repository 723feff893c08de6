"""Whether the base version's plan still holds on today's data."""

from dataclasses import replace

import numpy as np

from tieline.area.model.build_store import spilled_needlessly_mwh
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Caps
from tieline.area.model.plan import OVERLOAD, SHED, Plan
from tieline.area.model.ramp_start import TOLERATED_MW
from tieline.area.validator import Verdict, validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.area.validator.lines import Branches
from tieline.area.validator.physical import market_flows_mw
from tieline.area.validator.system import injections_mw
from tieline.common.arrays import Floats
from tieline.common.pypsa_plans import PLANNED, KeepsWater, Recounts
from tieline.study.errors import InputError


def verdict_on_old_plan(inputs: AreaInputs, plan: Plan) -> Verdict | None:
    try:
        return validate(inputs, plan)
    except Exception as error:
        # An operator's check need not expect a plan that was made for another file or horizon.
        # If the check is at fault, it fails again on the new plan.
        if not inputs.own or isinstance(error, InputError):
            raise
        return None


def standing_plan(inputs: AreaInputs, targets_mw: Floats) -> tuple[float, Floats] | None:
    """Return the base plan's cost today and its exports, if it is valid and meets the targets."""
    if inputs.base is None:
        return None
    verdict = verdict_on_old_plan(inputs, inputs.base)
    if not verdict or verdict.violations or verdict.cost is None:
        return None
    if may_be_bettered(inputs, inputs.base, verdict):
        return None
    flows, start = inputs.base.flows_mw, inputs.brief.from_period
    exports_mw = np.reshape(
        [
            flows[tie.name][start:] * (1 if tie.from_area == inputs.name else -1)
            for tie in inputs.brief.ties
        ],
        (-1, targets_mw.shape[1]),
    )
    if (np.abs(exports_mw - targets_mw[: len(exports_mw)]) > TOLERATED_MW).any():
        return None
    return verdict.cost, np.vstack([exports_mw, market_flows_mw(inputs, inputs.base)])


def may_be_bettered(inputs: AreaInputs, plan: Plan, verdict: Verdict) -> bool:
    """Whether an old plan misses a final level or sheds load for one, spills water for which there
    is room, is charged for an overload that has gone, or follows from an earlier release's wrong
    counters."""
    if inputs.caps and _passes(inputs.caps, plan, inputs.brief.from_period):
        return True
    faults = _spills, _overstates_overloads, _is_miscounted
    return verdict.misses_a_level or (verdict.valid and any(has(inputs, plan) for has in faults))


def _spills(inputs: AreaInputs, plan: Plan) -> bool:
    if inputs.own:
        engine = inputs.own_solver() if PLANNED in plan.series else None
        return isinstance(engine, KeepsWater) and engine.spills_needlessly(_open(inputs, plan))
    return any(
        spilled_needlessly_mwh(inputs, name, plan.storage[name]).max() > TOLERANCE_MW
        for name, store in inputs.file.storage.items()
        if store.inflow_mw.any()
    )


def _passes(caps: Caps, plan: Plan, first: int) -> bool:
    units = caps.series.keys() & plan.thermal.keys()
    excess_mw = [plan.thermal[name].output_mw[first:] - caps.series[name] for name in units]
    excess_mw.append((plan.shortage(SHED) - caps.mw)[first:])
    return bool(np.max(excess_mw) > TOLERANCE_MW)


def _is_miscounted(inputs: AreaInputs, plan: Plan) -> bool:
    if not (inputs.own and PLANNED in plan.series):
        return False
    engine = inputs.own_solver()
    return isinstance(engine, Recounts) and engine.is_miscounted(_open(inputs, plan))


def _open(inputs: AreaInputs, plan: Plan) -> dict[str, Floats]:
    return {name: row[inputs.brief.from_period :] for name, row in plan.series.items()}


def _overstates_overloads(inputs: AreaInputs, plan: Plan) -> bool:
    gone_mw = plan.shortage(OVERLOAD) - _with_true_overloads(inputs, plan).shortage(OVERLOAD)
    return bool(np.any(gone_mw > TOLERANCE_MW))


def _with_true_overloads(inputs: AreaInputs, plan: Plan) -> Plan:
    """A new rating may have relieved a priced overload."""
    start = inputs.brief.from_period
    # An own solver's plan has none, and no file with a network.
    if not plan.total_shortage_mw(OVERLOAD, start) or (network := inputs.network) is None:
        return plan
    branches = Branches(inputs, network)
    flows_mw = branches.flows_mw(injections_mw(inputs, network, plan), plan.flows_mw)
    total_mw = branches.overloads_mw(flows_mw).sum(axis=0)
    total_mw[:start] = plan.shortage_mw[OVERLOAD][:start]
    return replace(plan, shortage_mw={**plan.shortage_mw, OVERLOAD: total_mw})


def standing_json(inputs: AreaInputs, base_plan_json: bytes) -> bytes:
    """The base plan as this run publishes it: with the `initial` against which it was checked."""
    base = inputs.base
    if base is None or inputs.initial is None:
        return base_plan_json
    return replace(base, initial=inputs.initial).to_json()
