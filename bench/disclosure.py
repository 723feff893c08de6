"""What an area's answers reveal about its private model. docs/guarantees.md states the results.

It records one ordinary run as the coordinator receives it, and then puts chosen tasks to some
areas, as a curious coordinator could. What it learns is compared with the areas' private files.
Repeat it whenever the method or the border's messages change.
"""

import argparse
import base64
import json
import shlex
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from tieline.area.model.build import study_problem
from tieline.area.tasks.responder import Responder
from tieline.area.tasks.state import State
from tieline.common.arrays import Floats
from tieline.generate import Day, Settings, generate
from tieline.reference.audit import audit
from tieline.solvers.problem import AreaProblem
from tieline.study import Study, load_study
from tieline.v1.border_pb2 import Answer, BoundTask, PriceTask, QuoteTask, Task, Terms
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from bench.disclosure_of_tiny_areas import report
from bench.rehearsal import Setting, build_negotiator, rehearse

# A multiplier this close to a unit's price, relatively, is that price.
EXACT = 1e-9
# Prices that are moved by this factor belong to no unit, so their matches count mere chance.
DECOY = 1.001
INVENTED_LIMIT_MW = 1e6
# An outage shows where the price rises by this share, or exports fall by a quarter of the unit.
NOTICEABLE = 0.001


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1, help="of the generated study")
    parser.add_argument("--day", type=Day, choices=list(Day), default=Day.ORDINARY)
    parser.add_argument("--probed", type=int, default=4, help="how many areas to probe")
    parser.add_argument("--calls", type=int, default=290, help="in each sweep of an area's exports")
    parser.add_argument("--tiny", type=int, default=0, help="measure so many tiny studies instead")


def main(arguments: argparse.Namespace) -> int:
    if arguments.tiny:
        with TemporaryDirectory(prefix="tieline-disclosure-") as scratch:
            seeds = range(arguments.seed, arguments.seed + arguments.tiny)
            print(*report(seeds, build_negotiator(Path(scratch)), Path(scratch)), sep="\n")
        return 0
    with TemporaryDirectory(prefix="tieline-disclosure-") as scratch:
        generate(folder := Path(scratch, "study"), Settings(seed=arguments.seed, day=arguments.day))
        study = load_study(folder)
        heard, costs = record_run(study, Path(scratch))
    for index, area in enumerate(study.areas):
        problem, answers, cost = study_problem(study, area), heard[area], costs[area]
        print(f"{area}: {len(problem.units)} units, {len(problem.lines)} lines, cost {cost:,.0f}")
        print(f"  one run, {len(answers)} calls: {exposed(problem, answers)}")
        largest = max(answer.residual for answer in answers)
        print(f"    its largest residual is {largest / cost:.3%} of the cost")
        if index < arguments.probed:
            price = float(np.median(np.abs(answers[0].multipliers)))
            for line in probe(study, area, price, arguments.calls):
                print(f"  {line}", flush=True)
    return 0


def record_run(study: Study, scratch: Path) -> tuple[dict[str, list[Answer]], dict[str, float]]:
    """Every answer that the coordinator receives in a run, and the cost of each area's plan."""
    received, recorder = scratch / "received", scratch / "recorder"
    paths = (shlex.quote(str(path)) for path in (received, build_negotiator(scratch)))
    recorder.write_text("#!/bin/sh\ntee {} | {}\n".format(*paths))
    recorder.chmod(0o700)
    run = rehearse(study, Setting(recorder))
    if run.result is None:
        raise SystemExit(f"the run was refused: {run.reason}")
    heard = defaultdict(list)
    for event in map(json.loads, received.read_text().splitlines()):
        if "Answer" in event:
            heard[event["Area"]].append(Answer.FromString(base64.b64decode(event["Answer"])))
    return heard, {area: cost or 0 for area, cost in audit(study, run.result).area_costs.items()}


def exposed(problem: AreaProblem, answers: Sequence[Answer]) -> str:
    """Counts the slopes of the units' cost curves that appear among the multipliers."""
    seen = np.unique(np.abs(np.concatenate([answer.multipliers for answer in answers])))

    def count(prices: Floats) -> int:
        ends = (np.searchsorted(seen, prices * (1 + side * EXACT)) for side in (1, -1))
        return int(np.count_nonzero(np.subtract(*ends)))

    slopes = [np.diff(unit.curve_cost) / np.diff(unit.curve_mw) for unit in problem.units]
    found = list(map(count, slopes))
    return (
        f"exact prices of {np.count_nonzero(found)} units, {sum(found)} of {sum(map(len, slopes))} "
        f"segments ({sum(count(prices * DECOY) for prices in slopes)} by chance)"
    )


def probe(study: Study, area: str, price: float, calls: int) -> list[str]:
    problem = study_problem(study, area)
    low = np.array([np.full(problem.periods, tie.minimum_mw.min()) for tie in problem.ties])
    high = np.array([np.full(problem.periods, tie.maximum_mw.max()) for tie in problem.ties])
    within = Questioner(study, area, price, (low, high))
    # What a gateway now declines, for comparison. The sweep covers the area's whole range.
    beyond = Questioner(
        study, area, price, (0 * low - INVENTED_LIMIT_MW, 0 * low + INVENTED_LIMIT_MW)
    )
    demand_mw, capacity_mw = problem.demand_mw, sum(unit.maximum_mw for unit in problem.units)
    least, most = (0 * low + mw / len(low) for mw in (-demand_mw, capacity_mw - demand_mw / 2))
    return [
        f"its ties carry {-low[:, 0].sum() / demand_mw.max():.0%} of its peak demand",
        f"accepted limits, {calls} calls: {exposed(problem, within.sweep(low, high, calls))}",
        f"    a chosen residual is {within.residual_share():.0%} of the cost of going alone",
        f"    one call shows its spare capacity in {within.periods_below(high)} periods",
        f"invented limits, {calls} calls: {exposed(problem, beyond.sweep(least, most, calls))}",
        f"    a chosen residual is {beyond.residual_share():.0%} of the cost of going alone",
        outage_in_first_answer(study, area, problem),
    ]


def outage_in_first_answer(study: Study, area: str, problem: AreaProblem) -> str:
    """Compares a run's first answer with and without a large, cheap unit for some periods."""
    free = (unit for unit in problem.units if not unit.must_be_on.all())
    units = sorted(free, key=lambda unit: unit.curve_cost[-1] / unit.maximum_mw)
    unit = max(units[: 1 + len(units) // 4], key=lambda unit: unit.maximum_mw)
    since, until = problem.periods // 2, 3 * problem.periods // 4
    patch = json.dumps({"outages": {unit.name: {"from": since, "until": until}}}).encode()
    shape = len(problem.ties), problem.periods
    opening = Job(task=Task(quote=QuoteTask(targets_mw=np.zeros(shape).ravel())))
    before, after = (
        Responder(_inputs(study, area, each)).answer(opening).answer for each in (b"", patch)
    )
    fall_mw = np.subtract(before.exports_mw, after.exports_mw).reshape(shape).sum(0)
    rise = np.subtract(before.multipliers, after.multipliers).reshape(shape).mean(0)
    dearer = rise > NOTICEABLE * np.median(np.abs(before.multipliers))
    shows = dearer | (fall_mw > unit.maximum_mw / 4)
    during = np.count_nonzero(shows[since:until])
    return (
        f"an outage of {unit.maximum_mw:.0f} MW shows in the first answer in {during} of its "
        f"{until - since} periods, and in {np.count_nonzero(shows) - during} others; "
        f"exports fall by up to {fall_mw[since:until].max():.0f} MW"
    )


class Questioner:
    """Puts tasks to one area, whose ties have these limits on export and no ramps."""

    def __init__(
        self, study: Study, area: str, price: float, limits: tuple[Floats, Floats]
    ) -> None:
        inputs = _inputs(study, area)
        for tie, low, high in zip(inputs.brief.ties, *limits, strict=True):
            forward, reverse = (high, -low) if tie.from_area == area else (-low, high)
            tie.limit_mw[:], tie.reverse_limit_mw[:], tie.ramp_mw[:] = forward, reverse, []
        self._responder, self._price, self._zeros = Responder(inputs), price, 0 * limits[0]
        self._state = b""

    def sweep(self, low_mw: Floats, high_mw: Floats, calls: int) -> list[Answer]:
        """Holds the exports near each of a series of levels."""
        weights = 20 * self._price / (high_mw - low_mw).sum(0) + self._zeros
        levels = np.linspace(low_mw, high_mw, calls)
        return [self._ask(_price_task(mw, self._zeros - self._price, weights)) for mw in levels]

    def residual_share(self) -> float:
        """Asks what the area would save if imports were free, as a share of its cost alone."""
        self._ask(_price_task(self._zeros, self._zeros - self._price, self._zeros + self._price))
        answer = self._ask(Task(bound=BoundTask(multipliers=self._zeros.ravel())))
        return answer.residual / State.from_bytes(self._state).cost

    def periods_below(self, high_mw: Floats) -> int:
        """At a price far above any unit's, an area that exports less than it may has no more."""
        answer = self._ask(
            _price_task(high_mw, self._zeros - 100 * self._price, self._zeros + 1e-6)
        )
        return int(np.sum(np.reshape(answer.exports_mw, high_mw.shape).sum(0) < high_mw.sum(0) - 1))

    def _ask(self, task: Task) -> Answer:
        task.typical_price = self._price
        reply = self._responder.answer(Job(task=task, state=self._state))
        if reply.answer.status != Answer.STATUS_SOLVED:
            raise SystemExit(reply.failure)
        self._state = reply.state
        return reply.answer


def _inputs(study: Study, area: str, patch: bytes = b"") -> GetInputsResponse:
    file = study.area_json[area]
    return GetInputsResponse(area=area, brief=study.brief(area), area_json=file, patch_json=patch)


def _price_task(targets_mw: Floats, multipliers: Floats, tie_weights: Floats) -> Task:
    terms = Terms(
        targets_mw=targets_mw.ravel(),
        multipliers=multipliers.ravel(),
        tie_weights=tie_weights.ravel(),
        net_weights=tie_weights[0],
    )
    return Task(price=PriceTask(terms=terms))
