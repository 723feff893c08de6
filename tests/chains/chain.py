"""Runs on a real cluster, each judged against the history of the committed versions."""

import json
import re
import shutil
from collections import Counter
from collections.abc import Mapping
from contextlib import nullcontext
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from tests.chains import limits
from tests.chains.central import cheapest, wrong_prices
from tests.chains.cluster import LocalCluster
from tests.chains.frozen import as_begun, cannot_follow, may_be_unfit
from tests.chains.history import SCHEDULE, History, Period, read_periods, with_plan_of
from tests.chains.problem import TOLERANCE_MW, Problem, giving_way, problem_of, without_final_levels
from tests.chains.system import FORECAST_PERIODS, PERIOD_HOURS, SHEDDING_PRICE, Measurement, System
from tests.cluster.rig import write_json

# A run without any schedule need not be proved so, and may last until its deadline.
HOPELESS_DEADLINE_S = 4
# So may one that no vote covers. This is time enough to declare the area absent, and commit.
UNCOVERED_DEADLINE_S = 25
# On a busy machine a what-if may get no processor time at all (docs/architecture.md). So one that
# is late is at fault only if it has had far more rounds than it should need.
WHAT_IF_DEADLINE_S, STALLED_ROUNDS = 30, 100
# The worth of a plan's tolerance at the dearest price.
COST_TOLERANCE = TOLERANCE_MW * SHEDDING_PRICE
# No bound is stated for a plan that an area makes alone. It is allowed this share of its cost.
UNSTATED_GAP = 0.01
MOST_VOID_NUMBERS = 97


@dataclass(frozen=True)
class Request:
    base: History
    shift: int = 0
    first: int = 0
    what_if: bool = False
    scenario: System | None = None
    held: str = ""  # the area that has no worker
    absent: str = ""  # the area that is out of reach
    improve_for_s: int = 0
    reopens: bool = False  # whether the held area has a new plan, which nobody has read
    # Why the run need not go on without that area, and for each cause a pattern of its refusal.
    uncovered: Mapping[str, str] = field(default_factory=dict)

    @property
    def frozen(self) -> str:
        return self.held or self.absent

    @property
    def offset(self) -> int:
        return self.base.offset + self.shift


class Chain:
    """A broken promise raises AssertionError. The folder's chain.log tells the story."""

    def __init__(
        self, folder: Path, cluster: LocalCluster, system: System, deadline_s: int
    ) -> None:
        self.cluster, self.system, self.counts = cluster, system, Counter[str]()
        self.versions = [History()]  # those that every area can still build on
        self._folder, self._deadline_s = folder, deadline_s
        self._write(system)

    @property
    def latest(self) -> History:
        return self.versions[-1]

    def note_followed(self, history: History) -> None:
        """Any run that builds on that version continues this, also one that goes back to it."""
        self.versions = [history if v.version == history.version else v for v in self.versions]

    def pass_over_void_numbers(self) -> None:
        """After a restore, a version after those that votes allowed repeats the latest."""
        number = self.cluster.command("schedule", "--json").json()["version"]
        assert 0 <= number - self.latest.version <= MOST_VOID_NUMBERS + 1, number
        self.versions[-1] = replace(self.latest, version=number)

    def load(self, system: System) -> None:
        self._write(system)
        self.cluster.command("load")
        self.system = system

    def revise(self, area: str, system: System) -> None:
        """Gives the area its demand in that system, and leaves the study's folder as it is."""
        patch = self._folder / "revision.json"
        write_json(patch, {"demand": system.files()[f"areas/{area}.json"]["demand"]})
        self.cluster.command("revise", patch, "--patch", "--area", area)
        self.system = system

    def measure(self, area: str, measured: Mapping[str, Measurement], *, as_table: bool) -> None:
        """A withdrawn one must be the last that was stated, and needs a patch."""
        system, patch = self.system, dict[str, Any]()
        rows = ["unit,at,on,mw,since,level_mwh"]
        for name, each in measured.items():
            fields: dict[str, Any] = {"at": system.when(each.period)}
            if state := each.state:
                since = system.when(each.period - state.periods)
                fields |= {"on": int(state.on), "mw": state.mw, "since": since}
            else:
                fields["level_mwh"] = each.level_mwh
            table = patch.setdefault("thermal_generators" if state else "storage", {})
            table[name] = {"measured": None if each.withdrawn else fields}
            rows.append(",".join([name, *(str(fields.get(f, "")) for f in rows[0].split(",")[1:])]))
            self.system = self.system.with_measurement(name, each)
        self.cluster.note(f"{area} measures {patch}")
        if as_table:
            (path := self._folder / "units.csv").write_text("\n".join(rows))
            self.cluster.command("revise", path, "--area", area, "--decimal", "point")
        else:
            write_json(path := self._folder / "revision.json", patch)
            self.cluster.command("revise", path, "--patch", "--area", area)
        self.counts["measurements"] += len(measured)

    def record_outage(self, name: str, outage: range) -> None:
        system = self.system
        until = ["--until", system.when(outage.stop)] if outage.stop < FORECAST_PERIODS else []
        self._outage(name, outage, *until)
        self.system = system.with_outages(name, (*system.outages()[name], outage))

    def cancel_outage(self, name: str, outage: range) -> None:
        self._outage(name, outage, "--over", "--until", self.system.when(outage.start))
        others = tuple(each for each in self.system.outages()[name] if each != outage)
        self.system = self.system.with_outages(name, others)

    def _outage(self, name: str, outage: range, *options: str) -> None:
        owner = ["--area", area] if (area := self.system.owner(name)) else []
        begins = self.system.when(outage.start)
        self.cluster.command("outage", name, *owner, "--from", begins, *options)

    def try_to_load(self, system: System, excuse: str) -> None:
        """The service may decline the change, with a reason that contains the excuse."""
        self._write(system)
        done = self.cluster.command("load", statuses=(0, 2))
        if done.status:
            assert excuse in done.stderr, f"load was rejected: {done.stderr}"
            self.counts["changes declined"] += 1
            self._write(self.system)
        else:
            self.system = system

    def run(self, request: Request) -> bool:
        """Says whether the run had a result."""
        system = request.scenario or self.system
        if system.lacks_limits(request.offset):
            self._expect_rejection(request, "limit_mw: has no number for")
            return False
        problem = problem_of(system, request.base, request.offset, request.first, request.frozen)
        tail = self.tail(request.frozen, request.shift) if request.frozen else []
        if request.frozen and may_be_unfit(problem, request.base, request.frozen):
            unfit = {"it is measured off its plan": "does not cover|for a run that opens at"}
            request = replace(request, uncovered={**request.uncovered, **unfit})
        held = [*request.base.periods[problem.periods.start :], *tail]
        around = held, request.frozen, TOLERANCE_MW * bool(request.frozen)
        best = cheapest(problem, *around)
        feasible = bool(best or cheapest(without_final_levels(problem), *around))
        self.counts["runs"] += 1
        out = self._folder / f"result-{self.counts['runs']}"
        deadline = f"{self._deadline_for(request, feasible=feasible)}s"
        options = "--deadline", deadline, "--out", out, *self._options(request)
        with self.cluster.without(request.absent) if request.absent else nullcontext():
            report = self.cluster.run(*options)
        if request.absent and report["version"]:
            self.cluster.command("schedule", "--version", report["version"], "--out", out)
        shutil.rmtree(self.cluster.study / "scenarios", ignore_errors=True)
        for name, each in (*problem.units.items(), *problem.ties.items(), *problem.stores.items()):
            self.cluster.note(f"  {name}: {each}")
        self.cluster.note(f"  {report}")
        self.counts[report["refusal"] or report["outcome"]] += 1
        if report["outcome"] == "refused":
            self._judge_refusal(request, report, feasible=feasible)
            return False

        present = {name: tie.sign for name, tie in system.ties.items() if not tie.removed}
        signs = {name: tie.sign for name, tie in system.ties.items()} | request.base.signs | present
        periods = read_periods(out, signs)
        published = read_periods(out, signs, published=True)
        kept = list(request.base.published[request.offset : problem.periods.start])
        assert published[: request.first] == kept, f"the past was {kept}, and is now {published}"
        if request.frozen and request.shift:
            problem = as_begun(problem, request.base, periods[request.first :])
        self._judge(request, problem, periods, best, report)
        self._judge_prices(request, problem, periods[request.first :], out)
        if not request.what_if:
            assert report["version"] == self.latest.version + 1, report
            stated = {name: unit.initial for name, unit in system.units.items()}
            origin = request.base.origin if problem.periods.start else stated
            stitched = (*problem.past.periods[: request.offset], *periods)
            levels = {name: store.initial_mwh for name, store in system.stores.items()}
            levels = request.base.first_levels_mwh if problem.periods.start else levels
            place = report["version"], request.offset, request.first
            told = (*problem.past.published[: request.offset], *published)
            lapses = frozenset(p for p in problem.past.lapses if p <= request.offset)
            facts = problem.past.counted, lapses, problem.past.checkpoints
            version = History(*place, stitched, origin, signs, levels, told, *facts)
            self.versions.append(replace(version, data=problem.past.data))
            self._count_corrections(problem)
        return True

    def _count_corrections(self, problem: Problem) -> None:
        for *_, last in filter(None, problem.past.counted.values()):
            if last.start == problem.periods.start and (last.state or last.level_mwh is not None):
                kind = "units" if last.state else "stores"
                self.counts[
                    f"{kind} that began from {'a measurement' if last.measurement else 'an outage'}"
                ] += 1

    def tail(self, area: str, shift: int) -> list[Period]:
        """The flows that the area was asked to confirm for the periods that a roll adds."""
        if not shift:
            return []
        tails, signs = self.cluster.tails(area), self.latest.signs
        return [
            Period(
                flows_mw={(tie, SCHEDULE): signs[tie] * mw[t] for tie, mw in tails.items() if mw}
            )
            for t in range(shift)
        ]

    def _expect_rejection(self, request: Request, reason: str) -> None:
        self.counts["runs"] += 1
        self.counts["beyond the ties' limits"] += 1
        options = self._options(request)
        if request.scenario:  # Or the run would load it, and so change something before it failed.
            self.cluster.command("load")
        done = self.cluster.command("run", "--deadline", "1m", *options, statuses=(2,))
        shutil.rmtree(self.cluster.study / "scenarios", ignore_errors=True)
        assert reason in done.stderr, f"the run was rejected for another reason: {done.stderr}"

    def _deadline_for(self, request: Request, *, feasible: bool) -> int:
        if request.frozen and (request.uncovered or not feasible):
            return UNCOVERED_DEADLINE_S
        if not feasible:
            return HOPELESS_DEADLINE_S
        return min(self._deadline_s, WHAT_IF_DEADLINE_S) if request.what_if else self._deadline_s

    def _judge_refusal(self, request: Request, report: Any, *, feasible: bool) -> None:
        late = report["refusal"] == "deadline"
        blamed = re.search(rf"{request.frozen} [a-z ]+, and cannot be held: (.*)", report["reason"])
        if request.frozen and blamed and (late or report["refusal"] == "area_failed"):
            causes = [why for why, said in request.uncovered.items() if re.search(said, blamed[1])]
            assert causes or not feasible, f"the refusal gives a false reason: {report['reason']}"
            self.counts.update(f"refused since {why}" for why in causes)
            return
        if feasible and late and request.what_if and report["rounds"] < STALLED_ROUNDS:
            self.counts["what-ifs that got no processor time"] += 1
            return
        assert not feasible, f"a feasible run was refused: {report['reason']}"
        assert late or report["refusal"] == "no_agreement", report

    def _judge(
        self,
        request: Request,
        problem: Problem,
        periods: list[Period],
        best: list[Period] | None,
        report: Any,
    ) -> None:
        kept, planned = periods[: request.first], periods[request.first :]
        past = list(request.base.periods[request.offset : problem.periods.start])
        assert kept == past, f"the areas followed {past}, but are said to have followed {kept}"
        relaxed, penalty = giving_way(problem, planned[-1], problem.system.areas)
        broken = limits.violations(relaxed, planned)
        assert not broken, f"a limit is broken: {'; '.join(broken)}"
        trips = [each.trip for each in problem.units.values()]
        trips += [each.trip for each in problem.ties.values()]
        self.counts["forced trips"] += sum(trip is not None for trip in trips)
        assert report["held"] == [request.held] * bool(request.held), report
        assert report["absent"] == [request.absent] * bool(request.absent), report
        if request.frozen:
            self._judge_frozen(request, problem, planned, report)
            self._judge_costs_around(request, problem, planned, report["frozen_gap_bound"])
            return
        best = best or cheapest(relaxed, slack_mw=TOLERANCE_MW)
        if not best and _widest_mismatch_mw(planned) > TOLERANCE_MW:
            self.counts["schedules that exist only within the ties' tolerance"] += 1
            return
        assert best, "the central solve found no schedule, but the run did"
        assert report["gap_bound"] is not None, f"there is no bound: {report['gap_note']}"
        penalty -= giving_way(problem, best[-1], problem.system.areas)[1]  # if it must miss one too
        saving = limits.cost(problem, planned) + penalty - limits.cost(problem, best)
        self.cluster.note(f"  a central solve saves {saving:.2f}: {best}")
        assert saving <= report["gap_bound"] + COST_TOLERANCE, (
            f"the bound is false: it is {report['gap_bound']:.1f}, and {saving:.1f} can be saved"
        )
        self.counts["bounds"] += 1

    def _judge_costs_around(
        self, request: Request, problem: Problem, planned: list[Period], bound: float | None
    ) -> None:
        """Each side of the frozen flows has a rival that keeps that side's final levels."""
        area, system = request.frozen, problem.system
        if_others_keep, own_penalty = giving_way(problem, planned[-1], [area])
        if_area_keeps, others_penalty = giving_way(problem, planned[-1], {*system.areas} - {area})

        def saving(own: list[Period], others: list[Period]) -> float:
            rival = [with_plan_of(area, system, *pair) for pair in zip(own, others, strict=True)]
            return limits.cost(problem, planned) - limits.cost(problem, rival)

        # With any slack, a neighbour that sheds load would gain in every period.
        if bound is not None:
            if not (best := cheapest(if_others_keep, planned, area)):
                relaxed, _ = giving_way(problem, planned[-1], system.areas)
                best, others_penalty = cheapest(relaxed, planned, area), 0
            if best:
                saved = saving(planned, best) + others_penalty
                assert saved <= bound + COST_TOLERANCE, f"the frozen bound {bound} is below {saved}"
                self.counts["frozen bounds"] += 1
        in_doubt = request.reopens or own_penalty > COST_TOLERANCE
        if in_doubt and (best := cheapest(if_area_keeps, planned, area)):
            saved = saving(best, planned) + own_penalty
            own = [with_plan_of(area, system, period, Period()) for period in planned]
            assert saved <= UNSTATED_GAP * limits.cost(problem, own) + COST_TOLERANCE, (
                f"{area} could save {saved} with a plan that keeps its final levels"
            )

    def _judge_frozen(
        self, request: Request, problem: Problem, planned: list[Period], report: Any
    ) -> None:
        area, system = request.frozen, problem.system
        ties = [name for name, tie in system.ties.items() if area in tie.ends]  # removed ones too
        units = [name for name, unit in system.units.items() if unit.area == area]
        stores = [name for name, store in system.stores.items() if store.area == area]
        for old, new in zip(request.base.periods[problem.periods.start :], planned, strict=False):
            assert all(new.flow_mw(tie) == old.flow_mw(tie) for tie in ties), "frozen flows moved"
            if request.reopens:  # It has a plan of its own, which is judged by limits and cost.
                continue
            assert all(new.running.get(u) == old.running.get(u) for u in units), "its plan changed"
            assert all(new.storing.get(s) == old.storing.get(s) for s in stores), "a store changed"
        broken = cannot_follow(problem, request.base, area, planned)
        assert not broken, f"the frozen plan ignores a measurement: {'; '.join(sorted(broken))}"
        assert report["gap_bound"] is None, report
        kind = "absent" if request.absent else "held"
        self.counts[f"{kind} across a roll" if request.shift else kind] += 1

    def _judge_prices(
        self, request: Request, problem: Problem, planned: list[Period], result: Path
    ) -> None:
        end_prices = json.loads((result / "schedule.json").read_bytes())["end_prices"]
        for area in problem.system.areas:
            prices = {
                name: end_prices[name][end][request.first :]
                for name, each in problem.ties.items()
                for end, at in zip(("from", "to"), each.tie.ends[:: each.tie.sign], strict=True)
                if at == area
            }
            if area == request.absent:  # If it has planned again, its plan states them.
                plan = json.loads((result / f"dispatch/{area}.json").read_bytes())
                stated = plan.get("x-end_prices", {})
                ties = stated.keys() & problem.ties.keys()  # A removed one stays for its past.
                prices |= {name: stated[name][request.first :] for name in ties}
            if any(None in series for series in prices.values()):
                # It has those of the version before, and none for a tail.
                assert area == request.frozen, f"{area} has unknown prices: {prices}"
                self.counts[f"frozen areas without prices, in a roll by {request.shift}"] += 1
                continue
            per_period = {
                tie: [PERIOD_HOURS * p for p in per_mwh] for tie, per_mwh in prices.items()
            }
            wrong = wrong_prices(problem, area, planned, per_period)
            assert not wrong, f"{area} has wrong prices at {wrong}: {prices}"
            self.counts["areas with right prices"] += 1
            self.counts["frozen areas with right prices"] += area == request.frozen

    def _options(self, request: Request) -> list[object]:
        options: list[object] = ["--improve-for", f"{request.improve_for_s}s"]
        if request.base.version != self.latest.version:
            options += ["--back-to", request.base.version]
        if request.shift:
            options += ["--start", self.system.when(request.offset)]
        if request.first:
            options += ["--from-period", request.first]
        if request.scenario:
            name, files = f"scenario-{self.counts['runs']}", self.system.files()
            for path, file in request.scenario.files().items():
                if patch := _difference(files[path], file):
                    self.cluster.note(f"{name} patches {path} with {patch}")
                    write_json(self.cluster.study / "scenarios" / name / path, patch)
                    options += ["--scenario", name]
        return options + ["--what-if"] * request.what_if + ["--allow-hold"] * bool(request.frozen)

    def _write(self, system: System) -> None:
        for path, file in system.files().items():
            write_json(self.cluster.study / path, file)


def _widest_mismatch_mw(periods: list[Period]) -> float:
    gaps_mw = (mw - p.flow_mw(tie) for p in periods for (tie, _), mw in p.flows_mw.items())
    return max(map(abs, gaps_mw), default=0)


def _difference(old: dict[str, Any], new: dict[str, Any]) -> dict[str, Any]:
    """The JSON Merge Patch that turns one document into the other."""
    return dict.fromkeys(old.keys() - new.keys()) | {
        key: _difference(old[key], value) if isinstance(old.get(key), dict) else value
        for key, value in new.items()
        if old.get(key) != value
    }
