"""Where ties have reactances, a price is what more demand at its bus costs the joined network."""

import json
from copy import deepcopy
from dataclasses import replace

import numpy as np
import pytest
from tieline.area.engines import translated_engine
from tieline.area.explain.account import Account
from tieline.area.explain.explainer import Explainer
from tieline.area.explain.published import Published
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Networks, Settings
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study
from tieline.study.documents import write_json
from tieline.v1.border_pb2 import EndPrices
from tieline.v1.explanation_pb2 import OwnVersion

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.negotiation.meshed_studies import PERIODS, meshed_files, optimum

pytestmark = pytest.mark.usefixtures("named_engines")


def study_of(folder, files):
    for name, document in files.items():
        write_json(folder / name, document)
    return load_study(folder)


def played(study, negotiator, **setting):
    usual = Setting(negotiator, floor=lambda *_: 0.1, floors_only=True, improve_for_s=0)
    run = rehearse(study, replace(usual, **setting))
    assert run.result, run.reason
    return run


def published(study, result, area):
    message, brief = OwnVersion(), AreaInputs.from_study(study, area).brief
    message.schedule.version, message.plan.json = 1, result.plan_json[area]
    for tie in brief.ties:
        ends = {end: np.array(row, float) for end, row in result.end_prices[tie.name].items()}
        prices = EndPrices(from_per_mwh=ends["from"], to_per_mwh=ends["to"])
        message.schedule.flows.add(tie=tie.name, mw=result.flows_mw[tie.name], prices=prices)
    message.plan.inputs.area, message.plan.inputs.area_json = area, study.area_json[area]
    message.plan.inputs.brief.CopyFrom(brief)
    return Published(message)


def area(demand_mw, units, **more):
    fleet = {name: unit_document(0, 1000, price) for name, price in units.items()}
    needs = {"time_periods": 1, "demand": demand_mw, "reserves": 0}
    return needs | {"thermal_generators": fleet, "share_market_flows": True} | more


def two_ties():
    """The tie at N is full, and takes two thirds of a MW from N to b, and a third from S.

    So S is halfway between N and b. Hydro at 10 and oil at 60 are marginal, and the gas is idle.
    """
    network = {
        "load_share": {"N": 0, "S": 1},
        "lines": {"l": {"from": "N", "to": "S", "reactance": 0.1, "limit_mw": 2000}},
        "generator_bus": {"hydro": "N", "gas": "S"},
        "tie_bus": {"n": "N", "s": "S"},
    }
    tie = {"from": "a", "to": "b", "reactance": 0.1}
    ties = {"n": tie | {"limit_mw": 100}, "s": tie | {"limit_mw": 900}}
    return {
        "grid.json": {"periods": 1, "areas": ["a", "b"], "ties": ties},
        "areas/a.json": area(200, {"hydro": 10, "gas": 40}, network=network),
        "areas/b.json": area(800, {"oil": 60}),
    }


def test_a_full_tie_raises_the_price_at_the_other_tie(negotiator, tmp_path):
    study = study_of(tmp_path, two_ties())
    result = played(study, negotiator).result
    prices = [result.end_prices[tie][end][0] for tie in "ns" for end in ("from", "to")]
    assert prices == pytest.approx([10, 60, 35, 60], rel=0.01)
    assert audit(study, result, also=wrong_prices).violations == ()

    own = published(study, result, "a")
    found = Explainer(own).explain(0)
    assert found.bus_prices == pytest.approx({"N": 10, "S": 35}, rel=0.01)
    assert found.price == pytest.approx(35, rel=0.01)
    assert [each.name for each in found.marginal] == ["hydro"]
    assert not any("not its published" in note for note in found.notes)
    # The loop takes 50 MW back from b to S, against the prices.
    incomes = [trade.congestion_income for trade in Account(own).trades]
    assert incomes == pytest.approx([100 * (60 - 10), -50 * (60 - 35)], rel=0.02)


def test_the_check_rejects_an_areas_own_marginal_cost(negotiator, tmp_path):
    study = study_of(tmp_path, two_ties())
    result = played(study, negotiator).result
    prices = result.end_prices | {"s": {"from": [10], "to": [60]}}
    (violation,) = audit(study, replace(result, end_prices=prices), also=wrong_prices).violations
    assert (violation.rule, violation.where) == ("price", "end_prices/s")


def cost_of_more(files, name, bus, t, mw):
    """For each MWh, by a programme that shares nothing with the product. Nothing links periods."""
    more = deepcopy(files)
    own = more[f"areas/{name}.json"]
    shares, demand_mw = own["network"]["load_share"], own["demand"][t]
    for each, share in shares.items():
        shares[each] = [share] * PERIODS
        shares[each][t] = (share * demand_mw + mw * (each == bus)) / (demand_mw + mw)
    own["demand"][t] += mw
    cost = optimum(more, t)
    return mw * np.inf if cost is None else (cost - optimum(files, t)) / mw


@pytest.mark.parametrize("seed", range(8))
def test_every_bus_has_its_price_under_shifters_and_contingencies(seed, negotiator, tmp_path):
    files = json.loads(json.dumps(meshed_files(seed), default=int))
    for name in files["grid.json"]["areas"]:  # The programme knows no unit commitment.
        for unit in files[f"areas/{name}.json"]["thermal_generators"].values():
            unit |= {"must_run": 1}
    study, t = study_of(tmp_path, files), PERIODS - 1
    result = played(study, negotiator).result
    for name in study.areas:
        ties = study.brief(name).ties
        if not any(tie.HasField("reactance") for tie in ties):
            continue
        found = Explainer(published(study, result, name)).explain(t)
        network = files[f"areas/{name}.json"]["network"]
        at_ties = [(network["tie_bus"][tie.tie], tie.price) for tie in found.ties]
        prices = [*found.bus_prices.items(), *at_ties]
        assert len(prices) == len(network["load_share"]) + len(ties)
        for bus, price in prices:
            least, most = (cost_of_more(files, name, bus, t, mw) for mw in (-1, 1))
            assert least - 0.05 * abs(least) - 0.1 <= price <= most + 0.05 * abs(most) + 0.1


def triangle(north):
    """Two thirds of what the north sends south takes the direct tie, which is full. A MWh more
    in the middle is then best made half in the north at 10, and half in the south at 50."""
    tie = {"limit_mw": 1000, "reactance": 0.1}
    ties = {
        "direct": tie | {"from": "north", "to": "south", "limit_mw": 100},
        "in": tie | {"from": "north", "to": "middle"},
        "out": tie | {"from": "middle", "to": "south"},
    }
    return {
        "grid.json": {"periods": 1, "areas": ["middle", "north", "south"], "ties": ties},
        "areas/north.json": north,
        "areas/middle.json": area(30, {"peaker": 90}),
        "areas/south.json": area(400, {"oil": 50}),
    }


def assert_priced_as_a_triangle(result):
    prices = [result.end_prices[tie][end][0] for tie in ("in", "out") for end in ("from", "to")]
    assert prices == pytest.approx([10, 30, 30, 50], rel=0.02)


def valley():
    gas = {"min_mw": 0, "max_mw": 1000, "per_mwh": 10, "per_hour": 0}
    file = {"solver": "valley:Valley", "demand_mw": [50], "lake_mwh": 0, "gas": gas}
    return file | {"single_bus": True, "share_market_flows": True}


@pytest.mark.parametrize(
    "setting",
    [
        {"bids_only": ("north",)},
        {"bids_only": ("north",), "twins": ("north",)},
        {"floor": lambda name, _: 40 if name == "north" else 0.1},
    ],
    ids=["engine", "twin", "slow"],
)
def test_an_area_with_a_file_is_priced_whatever_plans_it(setting, negotiator, tmp_path):
    study = study_of(tmp_path, triangle(area(50, {"coal": 10})))
    assert_priced_as_a_triangle(played(study, negotiator, **setting).result)


@pytest.mark.parametrize("can_relax", [True, False])
def test_an_own_solver_takes_part(can_relax, negotiator, tmp_path, monkeypatch):
    study = study_of(tmp_path, triangle(valley()))
    monkeypatch.setattr("valley.Valley.can_relax", can_relax)
    assert_priced_as_a_triangle(played(study, negotiator).result)


def test_a_slow_own_solver_is_not_waited_for_and_no_price_is_guessed(negotiator, tmp_path):
    study = study_of(tmp_path, triangle(valley()))
    run = played(study, negotiator, floor=lambda name, _: 40 if name == "north" else 0.1)
    assert sum(line.task == "dispatch" for line in run.history) == 1
    assert run.result.end_prices["in"] == {"from": [None], "to": [None]}
    found = Explainer(published(study, run.result, "middle")).explain(0)
    assert found.price is None


@pytest.mark.parametrize("translates", [True, False])
def test_a_pypsa_network_is_priced_by_either_route(translates, negotiator, tmp_path, monkeypatch):
    pytest.importorskip("pypsa", reason="`make test` installs it")
    from tests.catalogue.mixed_study import MixedStudy

    settings = Settings(
        2, (8, 10), ties=4, periods=3, seed=3, networks=Networks.ALL, buses=6, reactances=True
    )
    study = load_study(MixedStudy(tmp_path, settings, count=1).folder)
    if not translates:
        monkeypatch.setattr(translated_engine, "Translates", type(None))
    result = played(study, negotiator).result
    assert "null" not in json.dumps(result.end_prices)
    assert audit(study, result, also=wrong_prices).violations == ()
    lower = {
        tie: {end: [0.9 * price for price in row] for end, row in ends.items()}
        for tie, ends in result.end_prices.items()
    }
    assert audit(study, replace(result, end_prices=lower), also=wrong_prices).violations


def test_kept_plans_have_todays_prices(negotiator, tmp_path):
    base = played(study_of(tmp_path / "before", files := two_ties()), negotiator)
    files["areas/b.json"] = area(800, {"oil": 64})
    study = study_of(tmp_path / "after", files)
    result = played(study, negotiator, base=base).result
    assert result.flows_mw == base.result.flows_mw
    assert result.end_prices["s"]["from"] == pytest.approx([37], rel=0.01)
    found = Explainer(published(study, result, "a")).explain(0)
    assert found.bus_prices["S"] == pytest.approx(37, rel=0.01)


def surplus(north):
    """The north's power costs -20, and goes round by the link and back by the full tie. A link that
    could also burn it, by carrying power both ways at once, would take all that is left."""
    tie = {"from": "north", "to": "south"}
    ties = {
        "ac": tie | {"limit_mw": 50, "reactance": 0.1},
        "dc": tie | {"limit_mw": 2000, "loss_factor": 0.04},
    }
    return {
        "grid.json": {"periods": 1, "areas": ["north", "south"], "ties": ties},
        "areas/north.json": north,
        "areas/south.json": area(100, {"oil": 40}),
    }


def assert_priced_as_a_surplus(result):
    prices = [result.end_prices[tie][end][0] for tie in ("ac", "dc") for end in ("from", "to")]
    assert prices == pytest.approx([-20, -20 * 1.02 / 0.98, -20 * 1.02, -20 * 1.02], rel=0.005)


@pytest.mark.parametrize(
    "setting",
    [{}, {"bids_only": ("north",)}, {"bids_only": ("north",), "twins": ("north",)}],
    ids=["solver", "engine", "twin"],
)
def test_no_price_counts_on_burning_energy_in_a_tie(setting, negotiator, tmp_path):
    study = study_of(tmp_path, surplus(area(880, {"wind": -20})))
    result = played(study, negotiator, **setting).result
    assert_priced_as_a_surplus(result)
    assert audit(study, result, also=wrong_prices).violations == ()
    for name, price in ("north", -20), ("south", -20 * 1.02 / 0.98):
        found = Explainer(published(study, result, name)).explain(0)
        assert found.price == pytest.approx(price, rel=0.005)
        assert not any("not its published" in note for note in found.notes)

    burnt = {tie: {"from": [0], "to": [0]} for tie in result.end_prices}
    assert audit(study, replace(result, end_prices=burnt), also=wrong_prices).violations


def test_an_own_solver_has_negative_prices_beside_a_tie_with_losses(negotiator, tmp_path):
    files = surplus(area(880, {"wind": -20}))
    files["areas/south.json"] = valley() | {"demand_mw": [100]}
    assert_priced_as_a_surplus(played(study_of(tmp_path, files), negotiator).result)


def test_a_store_carries_no_shortfalls_price_to_a_far_period(negotiator, tmp_path):
    """The ties bring 200 MW, and 0.6 MW more within their tolerance, which the first and the last
    hour need between them. So the store's energy is worth whatever a shortfall is charged."""
    tie = {"from": "a", "to": "b", "reactance": 0.1}
    ties = {"p": tie | {"limit_mw": 100}, "q": tie | {"limit_mw": 500}}
    store = {"discharge_mw": 50, "capacity_mwh": 20, "initial_mwh": 20, "final_mwh": 0}
    small = {"gas": unit_document(0, 10, 40)}
    files = {
        "grid.json": {"periods": 8, "areas": ["a", "b"], "ties": ties},
        "areas/a.json": area(100, {"coal": 10}, time_periods=8),
        "areas/b.json": area([220.3, *[150] * 6, 220.3], {}, time_periods=8)
        | {"thermal_generators": small, "storage": {"lake": store}},
    }
    prices = played(study_of(tmp_path, files), negotiator).result.end_prices["p"]["to"]
    assert [prices[0], prices[-1]] == [None, None]
    assert prices[3:5] == pytest.approx([10, 10], rel=0.01)


@pytest.mark.parametrize(("reactance", "limit_mw"), [(10, 6.3), (2, 30)])
def test_no_price_overlooks_a_weak_tie_that_is_full(tmp_path, negotiator, reactance, limit_mw):
    def with_line(demand_mw, units, at_x, at_y):
        network = {
            "load_share": {"x": 0.5, "y": 0.5},
            "lines": {"l": {"from": "x", "to": "y", "reactance": 0.05, "limit_mw": 5000}},
            "generator_bus": {at_x: "x", at_y: "y"},
            "tie_bus": {"t0": "x", "t1": "y", "weak": "x"},
        }
        fleet = {name: unit_document(0, *figures) for name, figures in units.items()}
        return area(demand_mw, {}, network=network, thermal_generators=fleet)

    strong = {"from": "a", "to": "b", "reactance": 0.09, "limit_mw": 2000}
    weak = strong | {"reactance": reactance, "limit_mw": limit_mw}
    ties = {"t0": strong, "t1": strong, "weak": weak}
    files = {
        "grid.json": {"periods": 1, "areas": ["a", "b"], "ties": ties},
        "areas/a.json": with_line(500, {"hydro": (1500, 10), "gas": (500, 80)}, "hydro", "gas"),
        "areas/b.json": with_line(2000, {"oil": (3000, 60), "peak": (500, 120)}, "peak", "oil"),
    }
    result = played(study := study_of(tmp_path, files), negotiator).result
    assert audit(study, result, also=wrong_prices).violations == ()
