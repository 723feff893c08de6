"""A model file is asked for what it must state, and no sooner. Its stored plans need none of it."""

import json
import re
from dataclasses import replace
from random import Random

import numpy as np
import pytest
from tieline.area.explain.account import Account
from tieline.area.explain.explainer import Explainer
from tieline.area.explain.published import Published
from tieline.area.validator import validate
from tieline.common.solver_interface import GAP
from tieline.study import InputError
from tieline.study.documents import merge_patch
from tieline.v1.explanation_pb2 import OwnVersion

from tests.adapter.model_styles import FINAL_MWH, STYLES, System, Unit, model_file
from tests.adapter.price_taker import PERIODS, by_own_model, inputs
from tests.adapter.test_model_new_days import (
    BALANCE,
    FROM_THE_SECOND,
    HOURS,
    OPENED_BY_A_NUMBER,
    daily,
    going_on,
    valley,
)
from tests.adapter.test_openings import lake

SYSTEM = System.random(Random(0))._replace(units={"a": Unit(20, 200, 15, 30, 3, 3, 50, 100)})
KEYS = "shedding", "stores", "carried", "totals"


def without(file, *keys):
    return {key: value for key, value in file.items() if key not in keys}


@pytest.mark.parametrize("style", STYLES.values(), ids=STYLES)
def test_no_line_can_be_left_out_of_a_study_with_times(tmp_path, style):
    file = model_file(tmp_path, style, SYSTEM)
    lake = style.series("lake")
    patches: list[object] = [{key: None} for key in KEYS if key in file]
    patches += [{"carried": {name: None}} for name in file["carried"]]
    patches += [{"stores": {lake: {f: None}}} for f in file["stores"][lake] if "inflow" in f]
    patches += [{"stores": {lake: {"at": None}}}] * (style.lake_at == "beginning")
    patches += [{"stores": {lake: {"mwh": None}}}] * (style.per_mwh != 1)
    for patch in patches:
        with pytest.raises(InputError, match=rf"a\.json: ({'|'.join(KEYS)})"):
            inputs(merge_patch(file, patch), hour=0)
    by_own_model(inputs(without(file, "shedding", "stores", "carried"), limit_mw=900))


def test_one_error_has_all_the_lines_and_they_are_enough(tmp_path):
    file = model_file(tmp_path, STYLES["Pyomo"], SYSTEM)
    with pytest.raises(InputError) as raised:
        inputs(without(file, "shedding", "carried") | {"stores": ["lake({t})"]}, hour=0)
    text = re.sub(r"INFLOW_\w+", "0", str(raised.value)).replace('"RULE"', '"stays"')
    for key in '"lake({t})": {"first', '"carried": {', '"shedding": {}':
        name, _, rest = text[text.index(key) :].partition(": ")
        line = {json.loads(name): json.JSONDecoder().raw_decode(rest)[0]}
        file |= {"stores": line} if "lake" in key else line
    assert file["carried"]["mw_a(_{-t})"]["from"] == "mw_a({t})"
    inputs(file, hour=0)


@pytest.mark.parametrize("first_ramp", [["coal_3 <= 110"], ["coal_3 - 0.1 size <= 0"], []], ids=str)
def test_an_initial_state_that_is_a_number_or_left_out_is_asked_for(tmp_path, first_ramp):
    ramps = [f"coal_{t} - coal_{t - 1} <= 10" for t in HOURS[1:]]
    rows = [BALANCE, *ramps, *first_ramp, "coal_{t} - size <= 0", "coal_3 + coal_4 - over <= 150"]
    file = daily(tmp_path, rows, "size = 1100", carried={"size": "as_stated", "over": "as_stated"})
    with pytest.raises(InputError, match=r'reach back to coal_\{t\}.*"coal_\{t\}": "as_stated"'):
        inputs(file, hour=0)
    inputs(merge_patch(file, {"carried": {"coal_{t}": "as_stated"}}), hour=0)


@pytest.mark.parametrize(
    ("patch", "message"),
    [
        ({"carried": {"mw_a_0": {"from": "mw_b_{t}"}}}, "from: 'mw_b_{t}' is no series"),
        ({"carried": {"mw_a_0": {"lag": 2}}}, "mw_a_0: is 1 periods before the first"),
        ({"carried": {"mw_a_0": {"in_a_gap": None}}}, "mw_a_0.in_a_gap: is missing"),
        ({"carried": {"mw_a_0": {"in_a_gap": "stay"}}}, 'in_a_gap: must be "stays"'),
        ({"carried": {"mw_a_0": {"in_a_gap": {"move_by": 1}}}}, "did you mean 'moves_by'"),
        ({"carried": {"mw_a_0": {"form": "x"}}}, "form: is an unknown field"),
        ({"carried": {"mw_a_0": {"from": "on_a_{t}"}}}, "belongs to the series mw_a_{t}"),
        ({"carried": {"mw_a_3": "lake_{t}"}}, "belongs to the series mw_a_{t}"),
        ({"carried": {"mw_c_0": "as_stated"}}, "mw_c_0: is no variable before the first period"),
        ({"carried": {"mw_a_{t}": "lake_{t}"}}, "is a whole series"),
        ({"stores": {"lake_{t}": {"at": "start"}}}, "at: "),
        ({"stores": {"lake_{t}": {"at": "end"}}}, "stores.lake_{t}"),
        ({"stores": {"hydro_{t}": {"first_inflow": 0}}}, "hydro_{t}"),
        ({"stores": "lake_{t}"}, "stores: must be an object"),
        ({"totals": {"mw_a_3": "r1"}}, "is no variable without a period"),
        ({"totals": {"mw_a_0": "r0"}}, "'r0' is no equation that has this variable"),
    ],
)
def test_a_statement_that_the_model_contradicts_is_rejected(tmp_path, patch, message):
    with pytest.raises(InputError, match=re.escape(message)):
        inputs(merge_patch(model_file(tmp_path, STYLES["PuLP"], SYSTEM), patch), hour=0)


@pytest.mark.parametrize("name", ["Pyomo", "GAMS", "linopy", "random"])
@pytest.mark.parametrize("kind", ["mw", "on", "start", "stop"])
def test_two_units_lines_cannot_be_swapped(tmp_path, name, kind):
    style, twins = STYLES[name], SYSTEM._replace(units=dict.fromkeys("ab", SYSTEM.units["a"]))
    file = model_file(tmp_path, style, twins)
    own, other = (style.series(f"{kind}_{unit}") for unit in "ab")
    inputs(file, hour=0)
    for line in (line for line in file["carried"].values() if isinstance(line, dict)):
        line["from"] = {own: other, other: own}.get(line["from"], line["from"])
    with pytest.raises(InputError, match=r"carried\..*from: .*in its place"):
        inputs(file, hour=0)


def as_stored(plan, style):
    """Earlier builds had no variable for a last level that is a number, and at first no marks."""
    name = style.series("lake")
    series = {n: row.copy() for n, row in plan.series.items() if not n.startswith("history/")}
    if "last" in style.numbers and style.lake_at == "end":
        series[name][-1] = 0
    elif "last" in style.numbers:
        del series[style.name("lake", PERIODS)]
    return replace(plan, series=series)


@pytest.mark.parametrize("style", STYLES.values(), ids=STYLES)
def test_a_stored_plan_rolls_once_the_lines_are_added(tmp_path, style):
    file = model_file(tmp_path, style, SYSTEM)
    first = as_stored(by_own_model(inputs(file, hour=0, limit_mw=900), 70), style)
    second = by_own_model(inputs(file, first, hour=PERIODS, limit_mw=900), 70)
    assert first.series[style.series("hydro")].sum() / style.per_mw > sum(SYSTEM.inflow) + 149
    used_mwh = second.series[style.series("hydro")].sum() / style.per_mw
    assert used_mwh == pytest.approx(FINAL_MWH + sum(SYSTEM.inflow) - FINAL_MWH, abs=0.01)


@pytest.mark.parametrize("style", STYLES.values(), ids=STYLES)
@pytest.mark.parametrize("kept", [0, 3])
def test_a_stored_version_reads_without_them(tmp_path, style, kept):
    file = model_file(tmp_path, style, SYSTEM)
    base = by_own_model(inputs(file, hour=0, limit_mw=900), 70)
    base = by_own_model(inputs(file, base, hour=PERIODS, limit_mw=900), 70) if kept else base
    plan = by_own_model(given := inputs(file, base, kept, hour=PERIODS, limit_mw=900), 70)
    lake, message = style.series("lake"), OwnVersion()
    listed = {"stores": [lake], "first_inflows": {lake: 9} if "first" in style.numbers else {}}
    message.plan.json, sources = as_stored(plan, style).to_json(), message.plan.inputs
    sources.area, sources.base_plan_json = "a", as_stored(base, style).to_json()
    sources.area_json = json.dumps(without(file, *KEYS) | listed).encode()
    sources.brief.CopyFrom(given.brief)
    message.schedule.flows.add(tie="t", mw=plan.flows_mw["t"])
    assert Account(Published(message)).cost == pytest.approx(validate(given, plan).paid_cost)
    assert Explainer(Published(message)).explain(PERIODS - 1)


def test_a_stored_version_would_have_gone_alone_from_the_level_that_it_took_over(tmp_path):
    """The first day leaves 200 MWh of 1,000, so oil must give 600 on the second."""
    rows = ["hydro_{t} + oil_{t} - out_{t} = 100", "lake_{t} - lake_{s} + hydro_{t} = 0"]
    stated = lake(mwh=1) | {"carried": {"lake_2": "lake_{t}"}}
    file = daily(tmp_path, rows, "lake_2 = 1000", "200 oil_{t}", **stated)
    base = by_own_model(inputs(file, hour=0))
    plan = by_own_model(given := inputs(file, base, hour=PERIODS))
    message = OwnVersion()
    message.plan.json, sources = plan.to_json(), message.plan.inputs
    sources.area, sources.base_plan_json = "a", base.to_json()
    sources.area_json = json.dumps(without(file, *KEYS)).encode()
    sources.brief.CopyFrom(given.brief)
    message.schedule.flows.add(tie="t", mw=plan.flows_mw["t"])
    assert Account(Published(message)).alone.cost == pytest.approx(600 * 200)


def with_a_lapse(plan):
    """Periods 2 and 3 had no plan, and each series has kept its last value."""
    held = {name: np.append(row[:2], [row[1]] * 6) for name, row in plan.series.items()}
    return replace(plan, series=held | {GAP: 2.0 * (np.arange(PERIODS) == 3)})


@pytest.mark.parametrize("rows", OPENED_BY_A_NUMBER.values(), ids=OPENED_BY_A_NUMBER)
def test_a_lake_keeps_its_level_through_such_a_gap(tmp_path, rows):
    at = "beginning" if FROM_THE_SECOND[0] in rows else "end"
    file = valley(tmp_path, [*rows, "all: lake_8 >= 700"], **lake(at=at, mwh=1, first_inflow=0))
    plan = with_a_lapse(by_own_model(inputs(file, hour=0)))
    for first in 4, 5:
        plan = by_own_model(inputs(file, plan, first, hour=0))
        assert plan.series["hydro_{t}"][4:7].sum() == pytest.approx(1500 - 2 * 200 - 700)


@pytest.mark.parametrize(("rule", "mw"), [("stays", 110), ({"moves_by": 10}, 130), ("zero", 10)])
def test_a_gap_may_end_within_the_models_day(tmp_path, rule, mw):
    rows = [BALANCE, "coal_{t} - coal_{s} <= 10"]
    file = daily(tmp_path, rows, "coal_2 = 80", carried=going_on("coal", rule=rule))
    plan = by_own_model(inputs(file, hour=0, limit_mw=300), 50)
    later = by_own_model(inputs(file, with_a_lapse(plan), 4, hour=0, limit_mw=300), 50)
    assert later.series["coal_{t}"][4] == pytest.approx(mw)
