"""The benefit report over random histories, and over some whose gain is worked out by hand.

With the tie closed, or against the published flows, an area gains nothing. PAST_SEEDS=100:300 plays
other histories.
"""

import json
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from random import Random

import pytest
from tieline.area.explain import baseline
from tieline.area.explain.benefit import Tally
from tieline.area.explain.other_flows import ClosedTies, StatedSchedule
from tieline.area.explain.published import Published
from tieline.area.explain.term import Term
from tieline.area.validator import validate
from tieline.common.pypsa_plans import PLANNED
from tieline.study.forecast.flows import StatedFlows
from tieline.study.forecast.patch import Axis
from tieline.v1.explanation_pb2 import OwnVersion

from tests.adapter.price_taker import brief_of, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.catalogue.handmade import unit_document
from tests.past.areas import HOURS, Worker
from tests.past.files import PERIODS, PLANT, TABLES, time
from tests.past.history import History
from tests.past.model import HOUR, Measurement, Outage
from tests.past.test_histories import FORMATS, seeds

START = datetime(2090, 1, 1, tzinfo=UTC)
OIL_PER_MWH = 100


def version_of(plan, brief, area_json, patch_json, prices):
    version = OwnVersion()
    version.schedule.version, version.plan.json = 1, json.dumps(plan).encode()
    flow = version.schedule.flows.add(tie="t", mw=plan["flows"]["t"])
    flow.prices.from_per_mwh[:] = flow.prices.to_per_mwh[:] = prices
    held = version.plan.inputs
    held.area, held.area_json, held.patch_json = "a", area_json, patch_json
    held.brief.CopyFrom(brief)
    return version


class Reporting(Worker):
    """It has demand, and oil and a sink for what its plant cannot do. It keeps its versions."""

    can_adopt = False

    def __init__(self, form, limit_mw, demand_mw):
        if form == "pypsa":
            pytest.importorskip("pypsa", reason="`make test` installs it")
        self.limit_mw, self.demand_mw = limit_mw, demand_mw
        self.lineage, self.lineages = [], []
        super().__init__(form)

    def load(self, stated, hour, plant=PLANT):
        super().load(stated, hour, plant)
        units = self.file[TABLES[self.form][0]]
        if self.form == "pypsa":
            units["oil"] = {"bus": "x", "p_nom": 2000, "marginal_cost": OIL_PER_MWH}
            units["sink"] = {"bus": "x", "p_nom": 2000, "p_min_pu": -1, "p_max_pu": 0}
        else:
            on = {"must_run": 1, "unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0}
            units["oil"] = unit_document(0, 2000, OIL_PER_MWH, **on)
            sink = {"charge_mw": 2000, "discharge_mw": 0, "capacity_mwh": 1e6, "initial_mwh": 0}
            self.file["storage"]["sink"] = sink

    def run(self, start, first, prices, scenario=(), back_to=0):
        demand_mw = self.demand_mw()
        if self.form == "pypsa":
            self.file["loads"] = {"town": {"bus": "x", "p_set": demand_mw}}
        else:
            self.file["demand"] = demand_mw
        plan = super().run(start, first, prices, scenario, back_to)
        version = version_of(plan, *self.given, prices)
        self.lineage = [
            *(self.lineages[back_to - 1] if back_to else self.lineage),
            (start, version),
        ]
        self.lineages.append(self.lineage)
        return plan

    def terms(self):
        found, end = [], HOURS
        for start, version in reversed(self.lineage):
            published = Published(version)
            periods = range(published.brief.from_period, min(end - start, PERIODS))
            if periods:
                found.append(Term(published, periods, published.brief.ties))
                end = start + periods.start
        return found[::-1]


def tally_of(terms, others=None):
    tally = Tally(others or ClosedTies(), None, UTC)
    for term in terms:
        tally.add(term)
    assert not [entry.apart for entry in tally.entries if entry.apart]
    return tally


def published_flows(terms):
    hour = timedelta(hours=1)
    mw = {
        (term.time_of(t) - START) // hour: term.borders[0].flow_mw[t]
        for term in terms
        for t in term.periods
    }
    return StatedSchedule(StatedFlows("", Axis(START, hour, HOURS, ""), {"t": mw}), ())


def played(form, seed):
    """An even seed has the tie closed."""
    rng = Random(seed)
    area = Reporting(form, 150 * (seed % 2), lambda: [rng.uniform(50, 600) for _ in range(HOURS)])
    History(area, seed, revises=seed % 3 == 0).play(30)
    terms = area.terms()
    return terms, published_flows(terms) if area.limit_mw else None


@FORMATS
@seeds(4)
def test_a_placebo_gains_nothing(form, seed, monkeypatch):
    terms, others = played(form, seed)
    tally = tally_of(terms, others)
    assert [entry.gain for entry in tally.entries] == pytest.approx([0] * len(tally.entries))

    def checked(term, inputs):
        """It then goes on as the real plan did, in case another was just as cheap."""
        own, real = (
            plan(term, inputs),
            replace(term.published.plan, initial=inputs.initial),
        )
        assert own
        verdict = validate(inputs, real)
        # A report cannot tell whether a run counted the empty kept periods of a first plan.
        assert not [each for each in verdict.violations if PLANNED not in each.message]
        assert verdict.cost == pytest.approx(validate(term.inputs, term.published.plan).cost)
        assert validate(inputs, own.plan).cost == pytest.approx(verdict.cost, rel=0.01, abs=1)
        return replace(own, plan=real)

    # A baseline that plans for itself must come to the real runs' problems, too.
    plan = baseline._planned
    monkeypatch.setattr(baseline, "_planned", checked)
    for shortcut in "_are_alike", "_has_no_news":
        monkeypatch.setattr(baseline, shortcut, lambda *_: False)
    tally = tally_of(terms, others)
    assert sum(entry.gain for entry in tally.entries) == pytest.approx(0, abs=0.1)
    assert all(abs(mwh) < 0.01 for mwh in tally.baseline.extra_stored_mwh.values())


def importer(form, *parts):
    """It needs 300 MW, and really imports all of that for nothing. Alone, it uses these parts."""
    area = Reporting(form, 300, lambda: 300)
    units, stores = (area.file[table] for table in TABLES[form])
    for name in {"coal", "gas", "lake", "pump"} - {*parts}:
        del (units if name in units else stores)[name]
    return area


def baseline_cost(area, since_hour=0):
    entries = tally_of(area.terms()).entries
    return sum(e.baseline_cost for e in entries if e.start >= START + timedelta(hours=since_hour))


FREE = [0.0] * PERIODS
# Coal costs 10. It stops and starts at 100 MW, ramps by as much, and rests for three hours.
COAL_BACK_MW = [100, 200, 300]


def cost_of(coal_mw):
    return sum(10 * mw + OIL_PER_MWH * (300 - mw) for mw in coal_mw)


@FORMATS
def test_the_baseline_does_not_foresee_a_trip(form):
    area = importer(form, "coal")
    area.run(0, 0, FREE)
    area.record(Outage("coal", 4 * HOUR, 5 * HOUR))
    area.run(0, 4, FREE)
    assert baseline_cost(area) == pytest.approx(cost_of([300] * 4 + [0] * 3 + [100]))


@FORMATS
def test_a_trip_that_is_told_late_stops_a_unit_that_only_the_baseline_ran(form):
    area = importer(form, "coal")
    area.run(0, 0, FREE)
    area.run(0, 7, FREE)
    area.record(Outage("coal", 6 * HOUR, 6 * HOUR + 10))
    area.run(8, 0, FREE)
    assert baseline_cost(area, 8) == pytest.approx(cost_of([0, *COAL_BACK_MW, *[300] * 4]))


@FORMATS
def test_a_unit_that_is_measured_as_planned_keeps_the_baselines_own_course(form):
    area = importer(form, "coal")
    area.run(0, 0, FREE)
    area.measure(Measurement("coal", 5 * HOUR, None, 2 * HOUR))
    area.run(0, 5, FREE)
    assert baseline_cost(area) == pytest.approx(cost_of([300] * 8))


@FORMATS
def test_a_unit_that_is_measured_off_against_its_plan_is_off_in_the_baseline(form):
    area = importer(form, "coal")
    area.run(0, 0, [50.0] * PERIODS)
    area.measure(Measurement("coal", 3 * HOUR, None, 2 * HOUR))
    area.run(0, 3, FREE)
    assert baseline_cost(area) == pytest.approx(cost_of([300] * 3 + [0, 0, *COAL_BACK_MW]))


@FORMATS
def test_water_that_is_found_reaches_the_baseline(form):
    """The lake has 200 MWh and an inflow of 10 MW. Really it is kept, and alone it replaces oil."""
    area, dear = importer(form, "lake"), [-1.0] * PERIODS
    area.run(0, 0, dear)
    area.run(8, 0, dear)
    without = baseline_cost(area)
    assert without == pytest.approx(OIL_PER_MWH * (16 * 300 - 200 - 16 * 10))
    planned_mwh = tally_of(area.terms()).baseline.extra_stored_mwh["lake"]
    area.measure(Measurement("lake", 16 * HOUR, planned_mwh + 25))
    area.run(16, 0, dear)
    assert baseline_cost(area, 16) == pytest.approx(OIL_PER_MWH * (8 * 290 - 25))


@pytest.mark.parametrize("limit_mw", [0, 30])
def test_a_model_files_baseline_carries_its_own_lake_across_a_roll(tmp_path, limit_mw):
    """It needs 30 MW, and imports what it may. Alone, it spends its 300 MWh before any gas."""
    rows = [f"b{t}: g_{t} + hydro_{t} - out_{t} = 30" for t in range(16)]
    for t in range(16):
        rows += [f"w{t}: lake_{t} + hydro_{t} " + (f"- lake_{t - 1} = 0" if t else "= 300")]
    costs = " + ".join(f"100 g_{t} + hydro_{t}" for t in range(16))
    bounds = "\n".join(f"out_{t} free" for t in range(16))
    file = packed(tmp_path, costs, rows, bounds, start=time(0), stores={"lake_{t}": {}})
    base, terms = None, []
    for hour, periods in (0, range(3)), (0, range(3, 8)), (8, range(8)):
        given = inputs(file, base, periods.start, hour, limit_mw)
        base, brief = by_own_model(given), brief_of(periods.start, hour, limit_mw)
        held = json.loads(base.to_json()), brief, json.dumps(file).encode(), b""
        terms.append(Term(Published(version_of(*held, FREE)), periods, brief.ties))
    entries = tally_of(terms).entries
    alone = 300 + 100 * (16 * 30 - 300)
    assert sum(entry.baseline_cost for entry in entries) == pytest.approx(alone)
    assert sum(entry.gain for entry in entries) == pytest.approx(alone * bool(limit_mw))
