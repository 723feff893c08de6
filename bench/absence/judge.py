"""Judges a version as one long plan without times, on the forecasts that the day itself loaded.

So nothing that rolls a horizon or keeps a standing vote takes part in the verdict. Only one area's
plan is decoded at a time: those of sixty areas take gigabytes.
"""

import gzip
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np
from tieline.client.results import flows_by_tie
from tieline.reference.audit import audit
from tieline.study import Result, load_study, write_result
from tieline.study.documents import write_json
from tieline.v1.coordinator_pb2 import Run

from bench.absence.record import Version, first_period
from bench.days.judge import spliced
from bench.days.world import Document, cut, encoded
from bench.main_job import objections

TOLERANCE_MW = 0.01
_RAMPS = "ramp_up_limit", "ramp_down_limit", "ramp_shutdown_limit"


class Verdict(NamedTuple):
    faults: list[str]
    cost: float | None  # of the periods that the run could change


def answer_file(folder: Path, version: int, area: str) -> Path:
    """It has the `plan` and the `flows` that the area served for this version."""
    return folder / f"answers/{version}/{area}.json.gz"


@dataclass(frozen=True)
class Judge:
    folder: Path
    study: Path
    horizon: int
    checker: str | None

    def verdict(self, version: Version, before: Run, yesterday: Run) -> Verdict:
        """`yesterday` is the last version before the roll, or this one if that is yet to come."""
        run, grid = version.run, json.loads((self.study / "grid.json").read_bytes())
        first, known = self._first(run), self._first(before) + self.horizon
        past, periods = first + run.request.from_period, first + self.horizon
        earlier = flows_by_tie(yesterday.flows)
        was, flows = (
            spliced(earlier, self._first(r), flows_by_tie(r.flows)) for r in (before, run)
        )
        faults = ["the past flows have changed"] * (cut(was, 0, past) != cut(flows, 0, past))
        with TemporaryDirectory(dir=self.folder) as scratch:
            study, out, plans = Path(scratch, "study"), Path(scratch, "result"), {}
            write_json(study / "grid.json", cut(grid, 0, periods))
            for area in grid["areas"]:
                old, new = (self._story(area, each, yesterday) for each in (before, run))
                ties = [name for name, t in grid["ties"].items() if area in (t["from"], t["to"])]
                if cut(old, 0, past) != cut(new, 0, past):
                    faults.append(f"the past of {area} has changed")
                if new["flows"] != {tie: flows[tie] for tie in ties}:
                    faults.append(f"{area} serves other flows than the coordinator")
                if area in run.absent and cut(new, 0, known) != old:
                    faults.append(f"{area} was absent, but its flows or its plan have changed")
                file = json.loads((self.study / f"areas/{area}.json").read_bytes())
                file["demand"] = version.demand_mw.get(area, file["demand"])
                for unit, mw in _measured_mw(version, area).items():
                    generator, plan = file["thermal_generators"][unit], new["plan"]["thermal"][unit]
                    faults += (f"{area}/{unit} {f}" for f in broken_ramps(generator, plan, mw))
                    _allow_for_errors(generator, plan, mw)
                write_json(study / f"areas/{area}.json", cut(file, 0, periods))
                plans[area] = encoded(new["plan"])
            write_result(out, result := Result(None, flows, plans))
            faults += objections(self.checker, study, out)
            loaded = load_study(study)
            faults += map(str, audit(loaded, result).violations)
            return Verdict(faults, audit(loaded, result, past, result).cost)

    def _first(self, run: Run) -> int:
        return first_period(run, self.horizon)

    def _story(self, area: str, run: Run, yesterday: Run) -> Document:
        story = self._read(area, run)
        if first := self._first(run):
            story = spliced(self._read(area, yesterday), first, story)
        return story

    def _read(self, area: str, run: Run) -> Document:
        packed = answer_file(self.folder, run.version, area).read_bytes()
        answer: Document = json.loads(gzip.decompress(packed))
        del answer["plan"]["start"], answer["plan"]["initial"]
        return answer


def _measured_mw(version: Version, area: str) -> dict[str, dict[int, float]]:
    """By unit and period. A later measurement of the same time corrects the one before."""
    units: dict[str, dict[int, float]] = {}
    for each in version.measurements:
        if each.area == area:
            units.setdefault(each.unit, {})[each.period] = each.mw
    return units


def broken_ramps(unit: Document, plan: Document, measured_mw: dict[int, float]) -> Iterator[str]:
    """A period ramps from the output that was measured before it, and any other from the plan."""
    on, mw, reserve_mw = (np.array(plan[key], float) for key in ("on", "mw", "reserve_mw"))
    was_on = np.append(unit["unit_on_t0"], on[:-1])
    was_mw = np.append(unit["power_output_t0"], mw[:-1])
    was_mw[list(measured_mw)] = list(measured_mw.values())
    rise_mw = mw - was_mw - (on - was_on) * unit["power_output_minimum"]
    stop_mw = (was_mw + np.append(0, reserve_mw[:-1])) * (was_on > on)
    for limit, used_mw in zip(_RAMPS, (rise_mw + reserve_mw, -rise_mw, stop_mw), strict=True):
        for period in np.flatnonzero(used_mw > unit[limit] + TOLERANCE_MW):
            yield f"passes its {limit} in period {period}"


def _allow_for_errors(unit: Document, plan: Document, measured_mw: dict[int, float]) -> None:
    """The other checkers would ramp from the plan. `broken_ramps` has judged the true limits."""
    error_mw = max(abs(mw - plan["mw"][period - 1]) for period, mw in measured_mw.items())
    unit |= {limit: unit[limit] + error_mw for limit in _RAMPS}
