"""Every end price is a marginal cost of its area's published plan, however the run got there."""

import json
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.solver_choice import BIDS_ONLY, BIDS_ONLY_MILP
from tieline.generate import Settings, generate
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import Study, load_study

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.adapter.example import patch_file
from tests.negotiation.test_awkward_studies import area, play, scarce_hours, study, unit

# Which areas are slow, and which are integer-only.
PACES = [("", ""), ("a", ""), ("b", ""), ("", "a"), ("a", "a"), ("a", "b")]


def right_prices(
    of: Study, run: Rehearsal, first: int = 0, base: Rehearsal | None = None
) -> dict[str, Any]:
    """The run's end prices, once all have been found known and right."""
    assert run.result and run.result.end_prices, run.reason
    end_prices = run.result.end_prices
    assert not any(None in prices for ends in end_prices.values() for prices in ends.values())
    assert (
        audit(of, run.result, first, base.result if base else None, also=wrong_prices).violations
        == ()
    )
    return dict(end_prices)


@pytest.mark.parametrize(("slow", "engines"), PACES)
@pytest.mark.parametrize("hours", [(10, 5000), (5, 300, "ac cb")])
def test_an_area_that_supplies_a_scarce_hour_states_what_that_costs_it(
    hours: Any, slow: str, engines: str, negotiator: Path, tmp_path: Path
) -> None:
    scarce, run = scarce_hours(tmp_path, *hours), None
    for first in (0, 0, 2):  # The later runs may keep the flows.
        base, run = run, play(scarce, negotiator, slow, engines, base=run, from_period=first)
        tie, ends = next(iter(right_prices(scarce, run, first, base).items()))
        assert run.result
        for hour in (4, 5):
            if run.result.flows_mw[tie][hour] > 1:
                assert ends["from"][hour] == pytest.approx(hours[1])


@pytest.mark.parametrize("call_s", [0.1, 2, 6])
def test_both_ends_of_a_scarce_hour_have_its_price_unless_calls_are_slow(
    call_s: float, negotiator: Path, tmp_path: Path
) -> None:
    north = area([5000] * 23 + [10000], unit(10000, 20), unit(2000, 1000, rise=0))
    south = area([6000] * 23 + [10005], unit(10000, 30), shedding_price=20000)
    scarce = study(tmp_path, ["ab"], 2000, a=north, b=south)
    setting = Setting(negotiator, floor=lambda *_: call_s, floors_only=True, improve_for_s=0)
    ends = right_prices(scarce, rehearse(scarce, setting))["ab0"]
    assert (ends["from"][-1], ends["to"][-1]) == pytest.approx((1000, 1000))


def test_a_scarce_hour_that_a_slow_area_oversupplies_shows_what_that_wastes(
    negotiator: Path, tmp_path: Path
) -> None:
    """Its flows are not the best, so its ends differ, and are not said to agree."""
    areas = {
        "a": area([4526, 4342, 10000], unit(10000, 20), unit(2000, 1000, rise=0)),
        "b": area([6027, 6060, 10010], unit(10000, 30), shedding_price=20000),
        "c": area([2856, 3122, 5000], unit(5000, 25), shedding_price=20000),
    }
    scarce = study(tmp_path, ["ab", "bc"], 2000, **areas)
    run = play(scarce, negotiator, slow="a")
    ends = right_prices(scarce, run)["ab0"]
    assert run.result and run.result.prices_agreed
    assert ends["from"][-1] == pytest.approx(1000)
    assert run.result.prices_agreed["ab0"][-1] == (ends["to"][-1] > 950)


def test_an_area_that_sheds_load_states_its_shedding_price(
    negotiator: Path, tmp_path: Path
) -> None:
    north = area([500, 500], unit(1000, 20, rise=0))
    south = area([300, 900], unit(600, 30, rise=0), shedding_price=9000)
    short = study(tmp_path, ["ab"], 100, a=north, b=south)
    ends = right_prices(short, play(short, negotiator))["ab0"]
    assert ends == {"from": pytest.approx([20, 20]), "to": pytest.approx([30, 9000])}


@pytest.mark.parametrize(("slow", "engines"), PACES)
def test_a_plan_that_is_kept_is_priced_on_todays_costs_for_a_mwh(
    slow: str, engines: str, negotiator: Path, tmp_path: Path
) -> None:
    """Its periods are quarter-hours, and its tie is closed in the last."""
    run = None
    for cost in (10, 12):
        (folder := tmp_path / str(cost)).mkdir()
        north, south = (area([500] * 3, unit(1000, price, rise=0)) for price in (cost, 50))
        study(folder, ["ab"], 100, a=north, b=south)
        grid = {"period_minutes": 15, "ties": {"ab0": {"from": "a", "to": "b"}}}
        grid["ties"]["ab0"]["limit_mw"] = [100, 100, 0]  # type: ignore[index]
        patch_file(folder / "grid.json", grid)
        base, run = run, play(quarters := load_study(folder), negotiator, slow, engines, base=run)
        ends = right_prices(quarters, run, 0, base)["ab0"]
        assert ends == {"from": pytest.approx([4 * cost] * 3), "to": pytest.approx([200] * 3)}


@pytest.fixture(scope="module")
def networks(tmp_path_factory: pytest.TempPathFactory) -> Study:
    folder = tmp_path_factory.mktemp("networks")
    generate(folder, Settings(areas=3, generators=(10, 14), ties=4, periods=6, seed=5))
    return load_study(folder)


@pytest.mark.parametrize(
    ("slow", "engine"), [(0, ""), (1, ""), (1, BIDS_ONLY), (0, BIDS_ONLY_MILP)]
)
def test_prices_are_right_with_networks_ramps_and_reserves(
    slow: int, engine: str, networks: Study, negotiator: Path
) -> None:
    first = next(iter(networks.areas))
    run = play(networks, negotiator, first * slow, [first] * bool(engine), engine or BIDS_ONLY)
    right_prices(networks, run)


@pytest.mark.parametrize("factor", [0.9, 1.1])
def test_the_check_finds_a_price_that_is_no_marginal_cost(
    factor: float, negotiator: Path, tmp_path: Path
) -> None:
    north, south = (area([500] * 2, unit(1000, price, rise=0)) for price in (10, 50))
    run = play(full := study(tmp_path, ["ab"], 100, a=north, b=south), negotiator)
    end_prices = json.loads(json.dumps(right_prices(full, run)))
    end_prices["ab0"]["to"] = (np.array([1, factor]) * 50).tolist()
    assert run.result
    (wrong,) = audit(full, replace(run.result, end_prices=end_prices), also=wrong_prices).violations
    assert (wrong.where, wrong.period) == ("end_prices/ab0", 1)


@pytest.mark.parametrize("engines", [0, 1])
def test_prices_are_exact_beside_a_cost_that_dwarfs_the_trade(
    engines: int, negotiator: Path, tmp_path: Path
) -> None:
    """A solver's usual tolerance is a share of the whole cost, as it is in any large area."""
    generate(tmp_path, Settings(areas=2, generators=(25, 30), ties=2, periods=8, seed=2))
    for file in tmp_path.glob("areas/*.json"):
        document, fixed = json.loads(file.read_bytes()), unit(1, 1)
        for point in fixed["piecewise_production"]:
            point["cost"] += 1e9
        document["thermal_generators"]["dear"] = fixed
        if network := document.get("network"):
            network["generator_bus"]["dear"] = next(iter(network["load_share"]))
        file.write_text(json.dumps(document))
    dear = load_study(tmp_path)
    right_prices(dear, play(dear, negotiator, engines=list(dear.areas)[:engines]))
