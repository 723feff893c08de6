import json
from collections import Counter
from dataclasses import astuple
from functools import cache

import numpy as np
import pytest
from tieline.area.explain.account import Account
from tieline.area.explain.changes import changes
from tieline.area.explain.congestion import congestion
from tieline.area.explain.explainer import Explainer
from tieline.area.explain.published import Border, Published
from tieline.area.explain.ties import tie_states
from tieline.v1.border_pb2 import Brief, EndPrices, Flow, Tie
from tieline.v1.explanation_pb2 import OwnVersion
from tieline.v1.gateway_pb2 import GetPlanResponse

from tests.area.explain.textbook import HOURS, PERIODS, TIES, Textbook, random_area
from tests.catalogue.handmade import unit_document

SEEDS = range(30)
NOON_MS = 1_893_499_200_000  # on 1 January 2030


def tie(name, sign=1, **fields):
    ends = dict(zip(("from_area", "to_area"), "ab"[::sign], strict=True))
    limits = {"limit_mw": [50] * PERIODS, "reverse_limit_mw": [30] * PERIODS}
    fields = ends | limits | fields
    return Tie(name=name, **fields)


def published(area, plan, ties, prices=None, hours=HOURS, **brief):
    message = OwnVersion()
    message.schedule.version, message.schedule.period_minutes = 1, 60 * hours
    message.plan.json, inputs = json.dumps(plan).encode(), message.plan.inputs
    for name, mw in plan["flows"].items():
        ends = prices and EndPrices(from_per_mwh=prices[name], to_per_mwh=prices[name])
        message.schedule.flows.add(tie=name, mw=mw, prices=ends)
    if area:
        inputs.area, inputs.area_json = plan["area"], json.dumps(area).encode()
        period_ms = round(3_600_000 * hours)
        inputs.brief.CopyFrom(Brief(periods=len(mw), period_ms=period_ms, ties=ties, **brief))
    return Published(message)


@cache
def solved(seed, with_prices=True):
    rng = np.random.default_rng(seed)
    flows_mw = {name: rng.uniform(-25, 25, PERIODS).tolist() for name in TIES}
    while not (book := Textbook(random_area(rng.integers(2**32)), flows_mw)).is_feasible:
        pass
    ties = [tie(name, sign, loss_factor=loss) for name, (_, sign, loss) in sorted(TIES.items())]
    prices = {name: book.end_prices(name) for name in TIES} if with_prices else None
    explainer = Explainer(published(book.area, book.plan(), ties, prices))
    return book, [explainer.explain(t) for t in range(PERIODS)]


@pytest.mark.parametrize("with_prices", [True, False])
@pytest.mark.parametrize("seed", SEEDS)
def test_the_prices_are_the_duals_of_an_independent_lp(seed, with_prices):
    book, periods = solved(seed, with_prices)
    for t, found in enumerate(periods):
        shares = book.area["network"]["load_share"]
        prices = {bus: book.price(bus, t) for bus in shares}
        assert found.bus_prices == pytest.approx(prices, rel=1e-5, abs=1e-3)
        assert found.price == pytest.approx(sum(shares[b][t] * prices[b] for b in shares), abs=0.01)
        assert found.reserve_price == pytest.approx(book.price("reserve", t), rel=1e-5, abs=1e-3)
        limits = [row[:-1] for row in book.rows if len(row) == 5 and row[-1] == t]
        priced = {row: price for row in limits if (price := -book.price(*row, t)) > 1e-3}
        binding = {
            (each.name, each.after_loss_of, each.from_bus, each.to_bus): each.shadow_price
            for each in found.binding
        }
        assert binding == pytest.approx(priced, rel=1e-5, abs=1e-3)
        assert not any("end price" in note for note in found.notes)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_unit_is_marginal_if_its_cost_is_the_price_of_its_bus(seed):
    book, periods = solved(seed)
    for name, unit in book.area["thermal_generators"].items():
        mw, costs = np.array([[p["mw"], p["cost"]] for p in unit["piecewise_production"]]).T
        bus = book.area["network"]["generator_bus"][name]
        for t, found in enumerate(periods):
            output_mw = book.lp.val(book.mw[name][t])
            slope = (np.diff(costs) / np.diff(mw))[int(output_mw > mw[1])]
            cost = slope * unit["cost_factor"][t] / HOURS
            listed = [m for m in found.marginal if (m.name, m.kind) == (name, "thermal")]
            assert len(listed) == (abs(cost - book.price(bus, t)) < 1e-4)
            for each in listed:
                assert (each.bus, each.mw, each.cost) == pytest.approx((bus, output_mw, cost))


def test_the_random_areas_have_every_kind_of_cause():
    periods = [found for seed in SEEDS for found in solved(seed)[1]]
    kinds = Counter(each.kind for found in periods for each in (*found.marginal, *found.binding))
    every = "thermal", "reserve", "renewable", "store", "shedding", "line", "contingency"
    assert min(kinds[kind] for kind in every) >= 3, kinds


def two_units(cheap_mw, dear_mw, flow_mw=(0,) * PERIODS, hour=0, with_files=True, **more):
    start = f"2030-01-01T{12 + hour}:00:00Z"
    units = {"cheap": unit_document(0, 100, 10), "dear": unit_document(0, 100, 30)}
    thermal = {
        name: {"on": [int(each > 0) for each in mw], "mw": mw, "reserve_mw": 0}
        for name, mw in zip(units, (cheap_mw, dear_mw), strict=True)
    }
    demand_mw = (np.add(cheap_mw, dear_mw) + flow_mw).tolist()
    area = {"time_periods": PERIODS, "demand": demand_mw, "reserves": 0, "start": start}
    area |= {"thermal_generators": units, "outages": more.pop("outages", {})}
    plan = {"area": "a", "flows": {"ba": flow_mw}, "thermal": thermal, "start": start}
    ties, start_ms = [tie("ba", -1, **more)], NOON_MS + hour * 3_600_000
    return published(with_files and area, plan, ties, hours=1, start_unix_ms=start_ms)


@pytest.mark.parametrize("with_files", [True, False])
def test_changes_are_between_like_times_and_name_what_replaced_a_unit(with_files):
    earlier = two_units([10, 20, 30, 40], [0] * 4, with_files=with_files)
    outages = {"cheap": {"from": 1, "until": 2}}
    now = two_units([20, 0, 40, 50], [0, 28, 0, 0], [0, 7, 0, 0], hour=1, outages=outages)
    causes = [("outage", "cheap", 0, 1, None), ("demand", "a", 30, 35, None)]
    assert list(map(astuple, changes(now, earlier, 1) or [])) == [
        *causes * with_files,
        ("export", "ba", 0, -7, None),
        ("thermal", "cheap", 30, 0, "stopped"),
        ("thermal", "dear", 0, 28, "started"),
    ]
    assert [changes(now, earlier, t) for t in (0, 2, 3)] == [[], [], None]


def test_a_tie_says_what_holds_it():
    def holds(flow_mw, **fields):
        version = two_units([60] * 4, [0] * 4, flow_mw, **fields)
        return [tie_states(version, t)[0].held_by for t in range(PERIODS)]

    assert holds([49.8, 31, -29.9, 0]) == ["limit", None, "limit", None]
    assert holds([0, 1, 11, 12], ramp_mw=[10] * 4) == [None, "ramp", "ramp", None]
    limits = {"limit_mw": [0, 0, 9, 9], "reverse_limit_mw": [0, 9, 0, 9]}
    assert holds([0] * 4, **limits) == ["outage", "limit", "limit", None]


def test_congestion_income_is_what_the_two_buses_settle():
    """Of 100 MW at the middle, one bus gives 102 MW at 10, and the other takes 98 MW at 50."""
    prices = EndPrices(from_per_mwh=[10.2, 49, np.nan, np.nan], to_per_mwh=[49, 10.2, 3, 3])
    flow = Flow(mw=[100, -100, 0, 1], prices=prices)
    for area in "ab":
        found = congestion(Border.of(area, tie("ab", loss_factor=0.04), flow), period_hours=0.5)
        settled = (98 * 50 - 102 * 10) / 2
        assert found.income == pytest.approx([settled, settled, 0, np.nan], nan_ok=True)
        assert found.loss_mwh == pytest.approx([2, 2, 0, 0.02])
        assert found.loss_cost[:3] == pytest.approx([10 + 50, 10 + 50, 0])


def test_money_rests_on_the_published_prices_after_an_absent_area_has_planned_again():
    """It stated 20, and now exports 100 MW from a unit at 40. Its neighbour's price is 50."""
    units = {"spare": unit_document(0, 300, 40)}
    area = {"time_periods": 1, "demand": [100], "reserves": 0, "thermal_generators": units}
    plan = {
        "area": "a",
        "thermal": {"spare": {"on": [1], "mw": [200], "reserve_mw": [0]}},
        "flows": {"ab": [100]},
        "x-end_prices": {"ab": [40]},
    }
    held = GetPlanResponse(json=json.dumps(plan).encode())
    held.inputs.area, held.inputs.area_json = "a", json.dumps(area).encode()
    ties = [tie("ab", limit_mw=[100], reverse_limit_mw=[100])]
    held.inputs.brief.CopyFrom(Brief(periods=1, period_ms=3_600_000, ties=ties))
    message = OwnVersion(plan=held)
    prices = EndPrices(from_per_mwh=[20], to_per_mwh=[50])
    message.schedule.flows.add(tie="ab", mw=[100], prices=prices)
    version = Published(message)
    [trade] = Account(version).trades
    assert (trade.income, trade.congestion_income) == (100 * 35, 100 * 30)
    found = Explainer(version).explain(0)
    assert astuple(found.ties[0]) == ("ab", "b", 100, 20, 50, "limit", 100 * 30)
    assert found.price == pytest.approx(40)
    assert ["planned again" in note for note in found.notes] == [True]
