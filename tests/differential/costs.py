"""Runs with default options, whose costs are judged against a central solve."""

import json
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.reference.audit import audit
from tieline.study import Study, load_study

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.differential.lumpy import LumpyDraw
from tests.differential.shadow_prices import prices_unlike_savings, wrong_shadow_prices
from tests.differential.studies import Document
from tests.differential.trial import Finding, central_cost, central_optimum
from tests.differential.verdict import BLACK_BOX

KINDS = "quick", "slow", "engine", "twin"
QUICK_CALL_S = 0.25
SLOWEST_CALL_S = 40.0
CALLS_S = {"quick": [QUICK_CALL_S], "slow": [4.0, SLOWEST_CALL_S]}
DEAR_SHARES = {"": 0.005, BLACK_BOX: 0.05}  # of the optimum
SHED_MW = 0.5  # by so much the ends of a tie may differ
# Of the value traded, as the manual has them.
KEPT_SHARE, GOOD_ENOUGH_SHARE = 0.002, 0.005


def cost_trial(
    seed: int, folder: Path, negotiator: Path, periods: int | None = None
) -> Iterator[Finding]:
    """A quarter of the seeds have each kind of area, and a third of those are scarce."""
    draw = LumpyDraw(seed, periods, scarce=_is_scarce(seed))
    setting, study = setting_for(seed, draw, negotiator), written(draw, folder / "lumpy")
    run, optimum = rehearse(study, setting), central_optimum(study)
    if optimum is None:
        return
    if (cost := _cost(study, run)) is None:
        yield "invalid result" if run.result else "unfinished", f"{run.reason}, lumpy"
        return
    kind, least = KINDS[seed % len(KINDS)], optimum.cost
    call_s = max(setting.floor(area, 0) for area in study.areas)
    # No method is known that proves such a study in time, so it is held to a lower standard.
    row = BLACK_BOX if call_s == SLOWEST_CALL_S and kind != "twin" else ""
    yield "published", ""
    yield "costed" + row, ""
    seen = f"{kind} at {call_s:g} s, {cost / least - 1:.1%} too dear after {run.seconds:.0f} s"
    if cost > (1 + DEAR_SHARES[row]) * least:
        yield "dear" + row if run.wide_gap else "dear without a flag", seen
    if not row and kind != "engine":  # That engine proves no bound.
        yield ("unproven", seen) if run.wide_gap else ("proven", "")
    if run.gap_bound is not None and cost - least > run.gap_bound + 1e-6 * least + 0.01:
        yield "false bound", seen
    if (needless_mw := shed_mw(run) - optimum.shed_mw) > SHED_MW and cost > least:
        yield "needless shedding" + row, f"{needless_mw:.1f} MW, {seen}"


def linear_trial(seed: int, folder: Path, negotiator: Path) -> Iterator[Finding]:
    """Neither an earlier version nor a limit that never binds may make a run much dearer."""
    draw = LumpyDraw(seed, scarce=_is_scarce(seed), linear=True)
    setting = setting_for(seed, draw, negotiator)
    loose = draw.grid["ties"][draw.pick(*draw.grid["ties"])]
    loose["limit_mw"] = sum(max(area["demand"]) for area in draw.areas.values()) * 1.5
    base = rehearse(written(draw, folder / "base"), setting)
    draw.revise(0)
    study = written(draw, folder / "revised")
    cold, warm = (rehearse(study, replace(setting, base=earlier)) for earlier in (None, base))
    loose["limit_mw"] *= 100
    widened = written(draw, folder / "widened")
    wide = rehearse(widened, setting)
    for run in base, cold, warm, wide:
        yield "published" if run.result else "unfinished", f"{run.reason}, linear"
    if (reference := _cost(study, cold)) is None:
        return
    kept_share = KEPT_SHARE if KINDS[seed % len(KINDS)] != "slow" else GOOD_ENOUGH_SHARE
    for kind, cost, share in [
        ("dearer when warm", _cost(study, warm), kept_share),
        ("dearer under a wider limit", _cost(widened, wide), GOOD_ENOUGH_SHARE),
    ]:
        traded, leeway = value_traded(study, cold)
        if cost is not None and cost - reference > share * traded + leeway:
            yield kind, f"{KINDS[seed % len(KINDS)]}, by {cost - reference:.0f} of {traded:.0f}"


def price_trial(seed: int, folder: Path, negotiator: Path) -> Iterator[Finding]:
    """A shadow price is what one more MW saves."""
    draw = LumpyDraw(seed, linear=True)
    draw.grid["period_minutes"], limited = 60, draw.pick(*draw.grid["ties"])
    draw.grid["ties"][limited]["ramp_mw"] = draw.pick(10, 20, 50)
    limit: Document = {"ties": {limited: draw.pick(1, -1)}, "limit_mw": draw.series(5, 80)}
    draw.grid["limits"] = {"cut": limit}
    setting = Setting(negotiator, floor=lambda *_: QUICK_CALL_S, floors_only=True)
    study = written(draw, folder / "priced")
    run = rehearse(study, setting)
    yield "published" if run.result else "unfinished", f"{run.reason}, priced"
    limit_mw = limit["limit_mw"]

    def cost_with(_name: str, period: int, more_mw: float) -> float:
        limit["limit_mw"] = [mw + more_mw * (t == period) for t, mw in enumerate(limit_mw)]
        return central_cost(written(draw, folder / "repriced")) or np.inf

    if run.result:
        unexplained = wrong_shadow_prices(study.grid, run.result, 0)
        for text in *unexplained, *prices_unlike_savings(run.result, cost_with):
            yield "wrong price", text


def _is_scarce(seed: int) -> bool:
    return seed // len(KINDS) % 3 == 0


def setting_for(seed: int, draw: LumpyDraw, negotiator: Path) -> Setting:
    kind, chosen = KINDS[seed % len(KINDS)], draw.pick(*draw.areas)
    call_s = draw.pick(*CALLS_S.get(kind, [0.5, 4, SLOWEST_CALL_S]))
    return Setting(
        negotiator,
        floor=lambda area, _: call_s if area == chosen else QUICK_CALL_S,
        floors_only=True,
        bids_only=(chosen,) if kind in ("engine", "twin") else (),
        twins=(chosen,) if kind == "twin" else (),
    )


def written(draw: LumpyDraw, folder: Path) -> Study:
    draw.write(folder)
    return load_study(folder)


def _cost(study: Study, run: Rehearsal) -> float | None:
    """None unless the run has a valid result."""
    verdict = audit(study, run.result, 0, None) if run.result else None
    return verdict.cost if verdict and not verdict.violations else None


def shed_mw(run: Rehearsal, first: int = 0) -> float:
    assert run.result
    plans = map(json.loads, run.result.plan_json.values())
    return float(sum(sum(plan.get("shed_mw", [])[first:]) for plan in plans))


def value_traded(study: Study, run: Rehearsal, first: int = 0) -> tuple[float, float]:
    """The net exports at their border prices, and what a plan gains by leaning on its tolerance."""
    assert run.result
    assert run.prices
    traded = 0.0
    for area in study.areas:
        ties = {
            name: tie
            for name, tie in study.grid.ties.items()
            if area in (tie.from_area, tie.to_area)
        }
        flows_mw = {name: np.array(run.result.flows_mw[name][first:]) for name in ties}
        net_mw = sum(mw if ties[name].from_area == area else -mw for name, mw in flows_mw.items())
        traded += np.nansum(np.abs(net_mw * np.mean([run.prices[name] for name in ties], 0))) / 2
    return traded, float(TOLERANCE_MW * np.nansum(np.abs(list(run.prices.values()))))
