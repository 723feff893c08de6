"""One seed: a cold run and an intraday one, each judged against a central solve."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.reference.audit import audit, starting_flows
from tieline.reference.central.solve import joint_limits
from tieline.reference.prices import wrong_prices
from tieline.solvers.plain.joint import JointLimit, JointModel
from tieline.solvers.plain.search import Effort
from tieline.solvers.problem import AreaProblem, InfeasibleAreaError, Need
from tieline.solvers.program import InfeasibleError
from tieline.study import Result, Study, load_study, read_result, write_result

from bench.main_job import objections
from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.differential.levels import Misses
from tests.differential.shadow_prices import wrong_shadow_prices
from tests.differential.studies import Draw

Finding = tuple[str, str]  # its kind, and what was seen

MISS_ALLOWANCE = 0.001  # of the cost


def trial(
    seed: int, folder: Path, negotiator: Path, checker: str | None = None
) -> Iterator[Finding]:
    """Every call takes one simulated second, so a seed repeats up to the processor limit."""
    draw = Draw(seed)
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, processor_limit_s=10)
    setting = replace(setting, improve_for_s=draw.pick(0, 0, 0, 15))
    for place in folder / "cold", folder / "intraday":
        draw.write(place / "study")
        study = load_study(place / "study")
        run = rehearse(study, setting)
        yield from _judge(study, setting, run)
        if not run.result:
            return
        write_result(place / "result", run.result)
        yield from judge_levels_and_ask(checker, draw, setting, place)
        setting = replace(setting, base=run, from_period=draw.pick(*range(draw.periods)))
        draw.revise(setting.from_period)


def _judge(study: Study, setting: Setting, run: Rehearsal) -> Iterator[Finding]:
    first, base = setting.from_period, setting.base.result if setting.base else None
    least = central_cost(study, first, base)
    if not run.result:
        reason = run.reason or ""
        if "no agreement exists" in reason or "no schedule" in reason:
            yield "proved" if least is None else "false proof", reason
        elif "fail" in reason or "unusable" in reason:
            yield "failure", reason
        else:
            yield "unproved" if least is None else "unfinished", f"{reason}, in round {run.rounds}"
        return
    yield "published", ""
    verdict = audit(study, run.result, first, base, also=wrong_prices)
    for violation in verdict.violations:
        yield "wrong price" if violation.rule == "price" else "invalid result", str(violation)
    for text in wrong_shadow_prices(study.grid, run.result, first):
        yield "wrong price", text
    if verdict.cost is not None and least is not None and run.gap_bound is not None:
        excess = verdict.cost - least
        if excess > run.gap_bound + 1e-6 * abs(least) + 0.01:
            yield "false bound", f"{run.gap_bound:.6g}, but {least:.8g} is {excess:.6g} cheaper"


def judge_levels_and_ask(
    checker: str | None, draw: Draw, setting: Setting, place: Path
) -> Iterator[Finding]:
    """Another checker knows no priced overloads, and no final level that gives way."""
    study, result = place / "study", place / "result"
    if setting.base and (misses := Misses(draw, read_result(result))).mwh:
        yield from judge_misses(load_study(study), setting, misses)
        misses.excused().write(study := place / "study-with-levels-reached")
    if not any("overload_price" in area.get("network", ()) for area in draw.areas.values()):
        for text in objections(checker, study, result):
            yield "invalid result", text


def judge_misses(study: Study, setting: Setting, misses: Misses) -> Iterator[Finding]:
    """A level rightly gives way if it would cost more than its price to come any nearer."""
    assert setting.base
    first = setting.from_period
    problems = _problems(study, first, setting.base.result)
    missing, refilling = (
        _optimum(misses.allowed(problems, priced=priced), joint_limits(study, first))
        for priced in (False, True)
    )
    assert missing, "the central solve cannot reach the result's levels"
    assert refilling
    saving = missing.cost + misses.least_penalty - refilling.cost
    if saving > MISS_ALLOWANCE * abs(missing.cost):
        yield "needless miss", f"of {misses.mwh} MWh: to come nearer saves {saving:.6g}"
    else:
        yield "level gave way", ""


class Optimum(NamedTuple):
    """The cheapest schedule of the open periods."""

    cost: float
    shed_mw: float  # summed over areas and periods


def central_cost(study: Study, first: int = 0, base: Result | None = None) -> float | None:
    optimum = central_optimum(study, first, base)
    return optimum.cost if optimum else None


def central_optimum(study: Study, first: int = 0, base: Result | None = None) -> Optimum | None:
    """None if there is no schedule."""
    try:
        return _optimum(_problems(study, first, base), joint_limits(study, first))
    except InfeasibleAreaError:
        return None


def _problems(study: Study, first: int, base: Result | None) -> dict[str, AreaProblem]:
    def inputs(area: str) -> AreaInputs:
        if not base:
            return AreaInputs.from_study(study, area)
        plan = Plan.from_json(area, study.grid.periods, base.plan_json[area])
        starting = starting_flows(study, area, first, base)
        return AreaInputs.from_study(study, area, first, plan, starting)

    return {area: build_problem(inputs(area)) for area in study.areas}


def _optimum(problems: Mapping[str, AreaProblem], limits: Sequence[JointLimit]) -> Optimum | None:
    try:
        model = JointModel(problems, limits)
        best = model.dispatch(model.commit(model.nothing_fixed(), Effort(60, 1e-7, 1)))
    except InfeasibleError:
        return None
    shed_mw = sum(
        float(mw.sum())
        for area, problem in problems.items()
        for relief, mw in zip(problem.reliefs, best.areas[area].relief_mw, strict=True)
        if relief.need == Need.DEMAND
    )
    return Optimum(best.cost, shed_mw)
