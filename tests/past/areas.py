"""The two ways to take an area through a history: its worker's code alone, or a real cluster."""

import json
from contextlib import contextmanager
from dataclasses import replace
from math import inf
from typing import Any

import numpy as np
from tieline.area.model.inputs import AreaInputs
from tieline.study import parse_area

from tests.adapter.price_taker import brief_of, by_built_in_solver
from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, write_json
from tests.past.files import (
    FIRST_STATE,
    PERIODS,
    PLANT,
    STORES,
    area_file,
    measured,
    patch_of,
    time,
)
from tests.past.model import HOUR

HOURS, LIMIT_MW = 400, 800


class Worker:
    """It is given every statement, as a gateway would record it."""

    can_adopt = can_lapse = True
    limit_mw = LIMIT_MW

    def __init__(self, form, *, has_times=True):
        self.form, self.has_times = form, has_times
        self.load(FIRST_STATE, 0)
        self.measurements, self.outages = [], []
        self.base = self.tail = None
        self.published = set[int]()  # the hours that a version has planned
        self.versions = []

    def load(self, stated, hour, plant=PLANT):
        start, hours = (hour, HOURS) if self.has_times else (None, PERIODS)
        self.file = area_file(self.form, stated, start, hours, plant)

    def measure(self, measurement):
        self.measurements.append(measurement)

    def withdraw(self, name):
        i = max(i for i, each in enumerate(self.measurements) if each.name == name)
        self.measurements[i] = replace(self.measurements[i], is_withdrawn=True)

    def record(self, outage):
        self.outages.append(outage)

    def take_back(self, outage):
        self.outages = [
            o for o in self.outages if (o.name, o.begins) != (outage.name, outage.begins)
        ]

    def repair(self, outage):
        self.take_back(outage)
        self.record(outage)

    def run(self, start, first, prices, scenario, back_to):
        if back_to:
            self.base, self.published = self.versions[back_to - 1]
        self.base, self.tail = (
            self._plan(self.base, start, first, prices, scenario, self.tail),
            None,
        )
        self.published = self.published | {*range(start + first, start + PERIODS)}
        self.versions.append((self.base, self.published))
        return json.loads(self.base.to_json())

    def adopt(self, start, first, prices):
        self.tail = self._plan(self.tail or self.base, start, first, prices)
        return json.loads(self.tail.to_json())

    def _moment(self, minute):
        return time(minute) if self.has_times else minute // HOUR

    def _plan(self, base, start, first, prices, scenario=(), tail=None):
        events: dict[str, Any] = {"units": {}, "stores": {}}
        outages: dict[str, Any] = {}
        for each in self.measurements:
            entry = {"measured": measured(each, self._moment), "withdrawn": each.is_withdrawn}
            events["stores" if each.name in STORES else "units"].setdefault(each.name, []).append(
                entry
            )
        for each in self.outages:
            entry = dict.fromkeys(("from", "x-actual_from"), self._moment(each.begins))
            if each.until < inf:
                entry |= {"until": self._moment(each.until), "x-stamped": each.is_stamped}
            outages.setdefault(each.name, []).append(entry)
        file = self.file | {"x-events": events, "recorded_outages": outages}
        patches = (patch_of(self.form, m.name, measured(m, self._moment)) for m in scenario)
        patch = b"".join(json.dumps(each).encode() for each in patches)
        brief = brief_of(first, start if self.has_times else None, self.limit_mw)
        brief.unscheduled[:] = [t for t in range(first) if start + t not in self.published]
        brief.rolled = start - 1 in self.published
        self.given = brief, json.dumps(file).encode(), patch
        read = parse_area("a", *self.given)
        given = AreaInputs.over_horizon("a", read, brief, base, tail=tail)
        return by_built_in_solver(given, np.array(prices[first:]))


class Cluster:
    """Its operator uses the command. The other area's costs are the prices."""

    has_times = True
    can_adopt = can_lapse = False  # Periods can go without a plan only as the clock passes them.

    def __init__(self, folder, form):
        self.rig, self.folder, self.form = Rig(folder, 1), folder, form
        for generated in self.rig.study.glob("scenarios/**/*.json"):
            generated.unlink()

    @contextmanager
    def running(self):
        ties = {"t": {"from": NORTH, "to": BASIN, "limit_mw": LIMIT_MW}}
        grid = {"periods": PERIODS, "start": time(0), "areas": [NORTH, BASIN], "ties": ties}
        write_json(self.rig.study / "grid.json", grid)
        write_json(self.rig.study / f"areas/{BASIN}.json", _market(0, [10] * PERIODS))
        write_json(
            self.rig.study / f"areas/{NORTH}.json", area_file(self.form, FIRST_STATE, 0, HOURS)
        )
        write_json(self.rig.study / "scenarios/doubt/grid.json", {})
        with self.rig.running():
            yield self

    def _revise(self, document, *options, area=NORTH):
        write_json(path := self.folder / "revision.json", document)
        self.rig("revise", path, "--area", area, "--json", *options).json()

    def _outage(self, outage, *options):
        begins = time(outage.begins)
        self.rig(
            "outage", outage.name, "--area", NORTH, "--json", "--from", begins, *options
        ).json()

    def load(self, stated, hour, plant):
        self._revise(area_file(self.form, stated, hour, HOURS, plant))

    def measure(self, measurement):
        self._revise(patch_of(self.form, measurement.name, measured(measurement)), "--patch")

    def withdraw(self, name):
        self._revise(patch_of(self.form, name, None), "--patch")

    def record(self, outage):
        self._outage(outage, *(("--until", time(outage.until)) if outage.until < inf else ()))

    def take_back(self, outage):
        self._outage(outage, "--over", "--until", time(outage.begins))

    def repair(self, outage):
        self._outage(outage, "--over")

    def run(self, start, first, prices, scenario, back_to):
        self._revise(_market(start, prices), area=BASIN)
        out, options = (
            self.rig.new_result(),
            ["--back-to", back_to] if back_to else ["--start", time(start * HOUR)],
        )
        for each in scenario:
            self._revise(patch_of(self.form, each.name, measured(each)), "--scenario", "doubt")
            options += ["--scenario", "doubt"]
        self.rig.run(*options, "--from-period", first, "--out", out).json()
        return json.loads((out / f"dispatch/{NORTH}.json").read_bytes())


def _market(hour, prices):
    unit = unit_document(0, 3 * LIMIT_MW, 1, cost_factor=[max(price, 1) for price in prices])
    unit |= {"must_run": 1, "unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0}
    file = {"start": time(hour * HOUR), "time_periods": PERIODS, "demand": LIMIT_MW, "reserves": 0}
    return file | {"thermal_generators": {"market": unit}, "initial_state": "planned"}
