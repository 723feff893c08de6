"""Passes power through the area, in on one tie and out on another, without changing its dispatch.

This takes no optimisation, so a slow area can do it in every round. border.proto defines the task.
"""

from dataclasses import replace

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import OVERLOAD, Plan
from tieline.area.validator.lines import Branches
from tieline.area.validator.system import injections_mw
from tieline.common.arrays import Floats

_NOISE_MW = 1e-4
_HALVINGS = 5


def with_transit(
    inputs: AreaInputs, plan: Plan, exports_mw: Floats, targets_mw: Floats
) -> tuple[Plan, Floats]:
    """Move the plan's exports toward the targets, as far as the area's lines and the ties' limits
    and ramps allow. Return the new plan and its exports. Each period keeps its balance."""
    aims_mw = _aims_mw(inputs, exports_mw, targets_mw)
    # A tie with losses keeps its direction, so that what it draws is linear in its flow.
    directions = np.sign(np.where(exports_mw, exports_mw, aims_mw))
    draws = 1 + directions * [[tie.loss_factor / 2] for tie in inputs.brief.ties]
    aims_mw[(draws != 1) & (directions * aims_mw < 0)] = 0
    transit_mw = _balanced(draws * (aims_mw - exports_mw)) / draws
    transit_mw *= _within_ties(inputs, exports_mw, transit_mw)
    shares = _within_lines(inputs, plan, _with_exports(inputs, plan, exports_mw + transit_mw))
    exports_mw = exports_mw + transit_mw * _within_ramps(inputs, plan, transit_mw, shares)
    return with_true_overloads(inputs, _with_exports(inputs, plan, exports_mw)), exports_mw


def _signs(inputs: AreaInputs) -> Floats:
    """[tie, 1]: what turns a flow into the area's export, and back."""
    return np.array([[1.0 if tie.from_area == inputs.name else -1.0] for tie in inputs.brief.ties])


def _aims_mw(inputs: AreaInputs, exports_mw: Floats, targets_mw: Floats) -> Floats:
    """The targets have another net export than the plan. The ties without a ramp make up for that
    as far as they can, because the others' targets may change as fast as their ramps allow."""
    ties, start = inputs.brief.ties, inputs.brief.from_period
    lacking_mw = exports_mw.sum(axis=0) - targets_mw.sum(axis=0)
    directions = np.sign(lacking_mw) * _signs(inputs)
    forward_mw = np.array([tie.limit_mw[start:] for tie in ties])
    reverse_mw = np.array([tie.reverse_limit_mw[start:] for tie in ties])
    room_mw = np.where(directions > 0, forward_mw, reverse_mw) - np.sign(lacking_mw) * targets_mw
    room_mw = room_mw.clip(0, np.abs(lacking_mw)) * [[not tie.ramp_mw] for tie in ties]
    needed_mw = np.maximum(room_mw.sum(axis=0), np.abs(lacking_mw)).clip(min=_NOISE_MW)
    return np.asarray(targets_mw + lacking_mw * room_mw / needed_mw)


def _balanced(moves_mw: Floats) -> Floats:
    """Shorten the rises or the falls of each period until they cancel."""
    rises_mw, falls_mw = moves_mw.clip(min=0), -moves_mw.clip(max=0)
    sums_mw = np.maximum([rises_mw.sum(axis=0), falls_mw.sum(axis=0)], np.finfo(float).tiny)
    of_rises, of_falls = sums_mw.min(axis=0) / sums_mw
    return np.asarray(rises_mw * of_rises - falls_mw * of_falls)


def _with_exports(inputs: AreaInputs, plan: Plan, exports_mw: Floats) -> Plan:
    start = inputs.brief.from_period
    flows_mw = {
        tie.name: np.append(plan.flows_mw[tie.name][:start], mw)
        for tie, mw in zip(inputs.brief.ties, _signs(inputs) * exports_mw, strict=True)
    }
    return replace(plan, flows_mw=flows_mw)


def _within_ties(inputs: AreaInputs, exports_mw: Floats, transit_mw: Floats) -> Floats:
    """The share of a transit, in each open period, at which the first tie is full.

    The lines are tried only so far. Otherwise an answer could give away a limit that no flows on
    the accepted ties would ever meet.
    """
    ties, start = inputs.brief.ties, inputs.brief.from_period
    forward_mw = np.array([tie.limit_mw[start:] for tie in ties])
    reverse_mw = np.array([tie.reverse_limit_mw[start:] for tie in ties])
    limits_mw = np.where(transit_mw * _signs(inputs) > 0, forward_mw, reverse_mw)
    spare_mw = (limits_mw + _NOISE_MW - np.sign(transit_mw) * exports_mw).clip(min=0)
    needed_mw = np.where(np.abs(transit_mw) > _NOISE_MW, np.abs(transit_mw), np.nan)
    return np.asarray(np.fmin.reduce(spare_mw / needed_mw, axis=0, initial=1))


def _within_lines(inputs: AreaInputs, plan: Plan, moved: Plan) -> Floats:
    """The share of the way to `moved`, in each open period, at which the first line is full."""
    network, start = inputs.file.network and inputs.network, inputs.brief.from_period
    if network is None:
        return np.ones(inputs.brief.periods - start)
    branches = Branches(inputs, network)
    flows_mw = np.array(
        [branches.flows_mw(injections_mw(inputs, network, p), p.flows_mw) for p in (plan, moved)]
    )
    shares = np.fmin.reduce(_until_full(flows_mw, branches.limits_mw), axis=0, initial=1)
    for line, _, period, after_mw in branches.contingencies.breaches(flows_mw):
        low_mw, high_mw = branches.contingencies.emergency_mw[:, line, period]
        limits_mw = np.where(after_mw[1] > after_mw[0], high_mw, -low_mw)
        np.fmin.at(shares, period, _until_full(after_mw, limits_mw))
    return np.asarray(shares[start:])


def with_true_overloads(inputs: AreaInputs, plan: Plan) -> Plan:
    """A transit or a new rating may have relieved a priced overload."""
    start = inputs.brief.from_period
    # An own solver's plan has none, and no file with a network.
    if not plan.total_shortage_mw(OVERLOAD, start) or (network := inputs.network) is None:
        return plan
    branches = Branches(inputs, network)
    flows_mw = branches.flows_mw(injections_mw(inputs, network, plan), plan.flows_mw)
    total_mw = branches.overloads_mw(flows_mw).sum(axis=0)
    total_mw[:start] = plan.shortage_mw[OVERLOAD][:start]
    return replace(plan, shortage_mw={**plan.shortage_mw, OVERLOAD: total_mw})


def _until_full(flows_mw: Floats, limits_mw: Floats) -> Floats:
    """The share of the way between two flows at which each meets its limit, or NaN if never."""
    before_mw, after_mw = flows_mw
    change_mw = after_mw - before_mw
    spare_mw = (limits_mw + _NOISE_MW - np.sign(change_mw) * before_mw).clip(min=0)
    needed_mw = np.where(np.abs(change_mw) > _NOISE_MW**2, np.abs(change_mw), np.nan)
    return np.asarray(spare_mw / needed_mw)


def _within_ramps(inputs: AreaInputs, plan: Plan, transit_mw: Floats, shares: Floats) -> Floats:
    """Halve the shares of the periods on both sides of a broken ramp, and in the end make them
    zero. The plan itself keeps the ramps, so this ends."""
    start, ties = inputs.brief.from_period, inputs.brief.ties
    initial_mw = [[tie.flow_t0_mw if tie.HasField("flow_t0_mw") else np.nan] for tie in ties]
    flows_mw = np.hstack([initial_mw, [plan.flows_mw[tie.name] for tie in ties]])
    steps_mw = np.diff(flows_mw)[:, start:]
    ramps_mw = np.array([tie.ramp_mw or [np.inf] * inputs.brief.periods for tie in ties])
    allowed_mw = np.maximum(ramps_mw[:, start:] + _NOISE_MW, np.abs(steps_mw))
    while True:
        moved_mw = np.diff(_signs(inputs) * shares * transit_mw, prepend=0)
        broken = (np.abs(steps_mw + moved_mw) > allowed_mw).any(axis=0)
        if not broken.any():
            return shares
        shares = np.where(broken | np.append(broken[1:], False), shares / 2, shares)
        shares[shares < 2.0**-_HALVINGS] = 0
