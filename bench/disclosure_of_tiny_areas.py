"""What an ordinary run of a tiny study reveals of its units, with alternatives and without.

A unit's price is revealed if a multiplier equals it, or the cost of a MW between two alternatives
that differ in one period. Its size is revealed if two answers' net exports in one period differ
by its minimum, its maximum or the range between them. No unit is named either way.
"""

import base64
import json
import shlex
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from tieline.area.engines.alternatives import ranges_of, value_of
from tieline.area.engines.terms import TermsReader
from tieline.area.model.build import study_problem
from tieline.common.arrays import Floats
from tieline.solvers.losses import loss_shares
from tieline.solvers.problem import AreaProblem
from tieline.study import Study, load_study
from tieline.v1.border_pb2 import Answer, Task

from bench.rehearsal import Setting, rehearse
from tests.differential.lumpy import LumpyDraw

SAME_MW, SAME_SHARE = 1e-3, 1e-3
ROUGH_MW = 0.03  # A blur that only just hides a size from the finer match does not pass this one.
# Figures that are moved by this factor belong to no unit, so their matches count mere chance.
DECOY = 1.013

Call = tuple[Task, Answer]


def report(seeds: range, negotiator: Path, scratch: Path) -> Iterator[str]:
    for title, without in ("without alternatives", ("proofs",)), ("with them", ()):
        total = count(seeds, negotiator, scratch, without)
        yield (
            f"{title}, of {total['units']} units: "
            + ", ".join(
                f"{total[what]} by {what} ({total['chance ' + what]} by chance)"
                for what in ("price", "size", "rough size", "either")
            )
        )


def count(
    seeds: Sequence[int], negotiator: Path, scratch: Path, without: tuple[str, ...]
) -> Counter[str]:
    setting = Setting(negotiator, floor=lambda *_: 0.25, floors_only=True, without=without)
    total = Counter[str]()
    for seed in seeds:
        LumpyDraw(seed).write(folder := scratch / f"{seed}{len(without)}")
        study = load_study(folder)
        for area, calls in record(study, setting, scratch).items():
            total += revealed(study_problem(study, area), calls)
    return total


def record(study: Study, setting: Setting, scratch: Path) -> dict[str, list[Call]]:
    """Every task that the coordinator sends, with its answer."""
    received, sent, recorder = (scratch / name for name in ("received", "sent", "recorder"))
    paths = (shlex.quote(str(path)) for path in (received, setting.negotiator, sent))
    recorder.write_text("#!/bin/sh\ntee {} | {} | tee {}\n".format(*paths))
    recorder.chmod(0o700)
    rehearse(study, replace(setting, negotiator=recorder))
    tasks = {
        (call["Area"], call["Branch"], call["Round"]): call["Task"]
        for standing in map(json.loads, sent.read_text().splitlines())
        for call in standing["Calls"] or ()
        if call["Task"]
    }
    calls = defaultdict(list)
    for event in map(json.loads, received.read_text().splitlines()):
        if "Answer" in event:
            task = base64.b64decode(tasks[event["Area"], event["Branch"], event["Round"]])
            answer = Answer.FromString(base64.b64decode(event["Answer"]))
            calls[event["Area"]].append((Task.FromString(task), answer))
    return calls


def revealed(problem: AreaProblem, calls: Sequence[Call]) -> Counter[str]:
    answers = [answer for _, answer in calls if answer.exports_mw]
    multipliers = np.abs([price for answer in answers for price in answer.multipliers])
    prices = np.append(multipliers, _prices_between_alternatives(problem, calls))
    draws_mw = np.reshape([_draw_mw(problem, a) for a in answers], (-1, problem.periods))
    levels_mw = [np.unique(column.round(4)) for column in draws_mw.T]

    def is_step(mw: float, same_mw: float) -> bool:
        above = (
            np.searchsorted(each, each + mw + side * same_mw)
            for each in levels_mw
            for side in (-1, 1)
        )
        return any((low != high).any() for low, high in zip(above, above, strict=True))

    found = Counter(units=len(problem.units))
    for unit in problem.units:
        slopes = np.diff(unit.curve_cost) / np.diff(unit.curve_mw)
        sizes_mw = unit.minimum_mw, unit.maximum_mw, unit.maximum_mw - unit.minimum_mw
        for prefix, factor in ("", 1), ("chance ", DECOY):
            price = any(np.isclose(prices, factor * s, rtol=SAME_SHARE).any() for s in slopes)
            size, rough = (
                any(is_step(factor * mw, same_mw) for mw in sizes_mw if mw)
                for same_mw in (SAME_MW, ROUGH_MW)
            )
            seen = {"price": price, "size": size, "rough size": rough, "either": price or size}
            found.update(prefix + what for what, is_seen in seen.items() if is_seen)
    return found


def _draw_mw(problem: AreaProblem, answer: Answer) -> Floats:
    exports_mw = np.reshape(answer.exports_mw, (-1, problem.periods))
    return np.asarray((exports_mw + loss_shares(problem.ties) * np.abs(exports_mw)).sum(axis=0))


def _prices_between_alternatives(problem: AreaProblem, calls: Sequence[Call]) -> Floats:
    """Each one's cost is known to the coordinator, apart from a constant."""
    reader, costs, draws = TermsReader.of(problem), [], []
    for task, answer in calls:
        if task.HasField("alternative") and answer.exports_mw:
            ranges, exports_mw = (
                ranges_of(task.alternative, reader),
                reader.table(answer.exports_mw),
            )
            residual = task.expected_residual + answer.residual_change
            costs.append(residual - value_of(ranges, problem.ties, exports_mw))
            draws.append(_draw_mw(problem, answer))
    draws_mw = np.reshape(draws, (-1, problem.periods))
    apart_mw = draws_mw[:, None] - draws_mw
    in_one = (np.abs(apart_mw) > SAME_MW).sum(axis=-1) == 1
    return np.asarray(np.subtract.outer(costs, costs)[in_one] / apart_mw.sum(axis=-1)[in_one])
