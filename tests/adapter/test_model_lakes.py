"""However a model file writes a lake, it trades as the built-in format's does, from run to run."""

import os
from dataclasses import replace
from datetime import datetime, timedelta
from itertools import product
from random import Random
from typing import NamedTuple

import numpy as np
import pytest
from tieline.adapter.model_file.past import NOTED, OPENING

from tests.adapter.price_taker import PERIODS, START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_openings import packed

FULL_MWH, TURBINE_MW, DAYS = 40_000, 60, 4
SEEDS = range(*map(int, os.environ.get("LAKE_SEEDS", "0:2").split(":")))


class Style(NamedTuple):
    at: str
    opening: str  # a variable that is "numbered", "named" or "negative", or a "number"
    fixed_by: str  # a "row" or a "bound"
    balances: str  # each follows the one before in a "chain", or they are "sums" since the opening
    ending: str  # a "bound" or a "number", or as it began: by a "row", a "final" or a "cycle"
    is_dated: bool
    mwh: float

    @property
    def is_possible(self):
        has_variable, is_chain = self.opening != "number", self.balances == "chain"
        return (
            (self.at == "end" or self.opening in ("numbered", "number"))
            and (has_variable or (self.ending in ("bound", "number") and not self.is_dated))
            and (is_chain or self.ending not in ("number", "cycle"))
            and (self.ending != "cycle" or self.opening == "numbered")
        )


OPTIONS = (
    ["end", "beginning"],
    ["numbered", "named", "negative", "number"],
    ["row", "bound"],
    ["chain", "sums"],
    ["bound", "number", "row", "final", "cycle"],
    [False, True],
    [1, FULL_MWH],
)
STYLES = [style for style in map(Style._make, product(*OPTIONS)) if style.is_possible]


class Run(NamedTuple):
    day: int
    first: int
    inflow: list[int]  # the forecast for the whole day
    prices: list[float]


def story(rng):
    """A day may be skipped, and may begin with a lapse. Each run has a new forecast."""
    for day in 0, 1, rng.choice([2, 3]):
        first = rng.choice([0, 0, 1, 3]) if day else 0
        for period in first, first + 1, rng.randint(first + 1, PERIODS - 1):
            prices = [rng.uniform(20, 90) for _ in range(period, PERIODS)]
            if rng.random() < 0.5:  # An empty lake then stays empty.
                prices.sort(reverse=True)
            yield Run(day, period, [rng.randint(5, 40) for _ in range(PERIODS)], prices)


def model(folder, style, run, opens_mwh, final_mwh):
    """A model with a start, or with a cycle, leaves its opening free after the first run."""
    first, shift = int(style.opening != "negative"), style.at == "beginning"
    hours = range(first, first + len(run.inflow))
    last = hours[-1]
    level = {t: f"lake_{t + shift}".replace("-", "_") for t in (first - 1, *hours)}
    opening = level[first - 1] = "lake_init" if style.opening == "named" else level[first - 1]
    if style.ending == "cycle":
        opening = level[first - 1] = level[last] = opening if shift else level[last]
    numbers = {opening: opens_mwh} if style.opening == "number" else {}
    numbers |= {level[last]: final_mwh} if style.ending == "number" else {}
    store = {"mwh": style.mwh, "at": style.at}
    for key, t, name in ("first", 0, opening), ("last", -1, level[last]):
        store |= {f"{key}_inflow": run.inflow[t] / style.mwh} if name in numbers else {}

    rows = [f"hydro_{t} - out_{t} = 0" for t in hours]
    for t in hours:
        since = t if style.balances == "chain" else first
        levels = {level[t]: 1, level[since - 1]: -1}
        mwh = sum(run.inflow[since - first : t + 1 - first])
        mwh -= sum(x * numbers.get(name, 0) for name, x in levels.items())
        terms = [f"{x:+} {name}" for name, x in levels.items() if name not in numbers]
        terms += [f"+ {1 / style.mwh} hydro_{s}" for s in range(since, t + 1)]
        rows.append(f"{' '.join(terms)} = {mwh / style.mwh}")
    bounds = [f"hydro_{t} <= {TURBINE_MW}" for t in hours]
    bounds += [f"{name} <= {FULL_MWH / style.mwh}" for name in {*level.values()} - {*numbers}]
    is_free = (style.is_dated or style.ending == "cycle") and (run.day or run.first)
    if not (is_free or opening in numbers):
        fixed = f"{opening} = {opens_mwh / style.mwh}"
        bounds = [b for b in bounds if style.fixed_by == "row" or b.split()[0] != opening]
        (rows if style.fixed_by == "row" else bounds).append(fixed)
    rows += {
        "bound": [f"{level[last]} >= {final_mwh / style.mwh}"],
        "row": [f"{level[last]} - {opening} >= 0"],
        "final": [f"lake_final - {level[last]} = 0", f"lake_final - {opening} >= 0"],
    }.get(style.ending, [])
    carried = {"named": {opening: "lake_{t}"}, "negative": {"lake__{-t}": "lake_{t}"}}
    fields = {"stores": {"lake_{t}": store}, "carried": carried.get(style.opening, {})}
    if style.is_dated:
        day = timedelta(hours=run.day * PERIODS)
        fields["start"] = (datetime.fromisoformat(START) + day).isoformat()
    costs = " + ".join(f"hydro_{t}" for t in hours)
    return packed(folder, costs, sorted(rows), "\n".join(sorted(bounds)), **fields)


def built_in(run, opens_mwh, final_mwh):
    lake = {"discharge_mw": TURBINE_MW, "charge_mw": 0, "capacity_mwh": FULL_MWH}
    lake |= {"initial_mwh": opens_mwh, "final_mwh": final_mwh, "inflow_mw": run.inflow * DAYS}
    file = {"start": START, "time_periods": DAYS * PERIODS, "demand": 0, "reserves": 0}
    return file | {"thermal_generators": {}, "storage": {"lake": lake}}


def traded(runs, file_of, solve):
    """Each run's exports. A file is made from the run and the latest plan."""
    plan = None
    for run in runs:
        given = inputs(file_of(run, plan), plan, run.first, run.day * PERIODS, limit_mw=1000)
        plan = solve(given, np.array(run.prices))
        yield plan.flows_mw["t"]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("ending", OPTIONS[4])
def test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps(tmp_path, ending, seed):
    rng = Random(seed)
    runs, opens_mwh, final_mwh = [*story(rng)], *rng.choice([(0, 0), (200, 90), (100, 150)])
    openings_mwh = {0: opens_mwh}

    def reference(run, plan):
        if run.day not in openings_mwh:
            openings_mwh[run.day] = plan.storage["lake"].level_mwh[-1]
        is_stated = ending in ("bound", "number")
        return built_in(run, opens_mwh, final_mwh if is_stated else openings_mwh[run.day])

    right = [*traded(runs, reference, by_built_in_solver)]
    for style in rng.sample([style for style in STYLES if style.ending == ending], 8):

        def file(run, _, style=style):
            return model(tmp_path, style, run, opens_mwh, final_mwh)

        try:
            for number, exports_mw in enumerate(traded(runs, file, by_own_model)):
                assert exports_mw == pytest.approx(right[number], abs=0.01), runs[number]
        except Exception as error:
            error.add_note(str(style))
            raise


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("ending", OPTIONS[4])
def test_the_styles_of_a_longer_model_agree_as_the_horizon_rolls_through_it(tmp_path, ending, seed):
    rng, steps = Random(seed), [(0, 0), (0, 2), (1, 5), (8, 0), (8, 0), (13, 5)]
    forecasts = [[rng.randint(5, 25) for _ in range(3 * PERIODS)] for _ in steps]
    prices = [rng.uniform(20, 90) for _ in range(3 * PERIODS)]

    def exports_mw(style):
        plan = None
        for (hour, first), inflow in zip(steps, forecasts, strict=True):
            file = model(tmp_path, style, Run(0, 0, inflow, []), 200, 200)
            given = inputs(file, plan, first, hour, limit_mw=1000)
            plan = by_own_model(given, prices[hour + first : hour + PERIODS])
            yield from plan.flows_mw["t"]

    right = [*exports_mw(Style("end", "numbered", "bound", "chain", "bound", is_dated=True, mwh=1))]
    for style in rng.sample([s for s in STYLES if s.ending == ending and s.is_dated], 4):
        assert [*exports_mw(style)] == pytest.approx(right, abs=0.01), style


@pytest.mark.parametrize("ending", OPTIONS[4])
def test_a_plan_that_did_not_note_its_opening_goes_on_in_repeated_runs(tmp_path, ending):
    """The second run finds that series, with zeros for the kept periods."""
    run = Run(0, 0, [20] * PERIODS, [*range(90, 10, -10)])
    for style in (s for s in STYLES if s[-3:] == (ending, False, 1) and s.fixed_by == "row"):
        file = model(tmp_path, style, run, 200, 90)
        first = by_own_model(inputs(file, hour=0, limit_mw=1000), run.prices)
        series = {n: x for n, x in first.series.items() if not n.startswith((OPENING, NOTED))}
        plan = replace(first, series=series)
        for _ in range(2):
            plan = by_own_model(inputs(file, plan, 2, hour=0, limit_mw=1000), run.prices[2:])
            assert plan.flows_mw["t"] == pytest.approx(first.flows_mw["t"], abs=0.01), style
