"""An objective that adds other terms to a total."""

import json

import pytest
from tieline.area.explain.account import Account
from tieline.study.model_file import read_area_source

from tests.adapter.price_taker import START, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.area.explain.test_explainer import published, tie

MODEL = """Minimize
 z + 3000 shed_1 + 3000 shed_2 + 5 over
Subject To
 total: - z + 80 gas_1 + 80 gas_2 = 0
 budget: gas_1 + gas_2 - over = 150
 balance_1: gas_1 + shed_1 - export_1 = 100
 balance_2: gas_2 + shed_2 - export_2 = 100
End
"""


SOFT_BALANCE = """Minimize
 20 gas_1 + 80 gas_2 + 1000 short
Subject To
 made_up: shift_1 + shift_2 + short = 0
 balance_1: gas_1 - shift_1 - export_1 = 100
 balance_2: gas_2 - shift_2 - export_2 = 100
Bounds
 -50 <= shift_1 <= 50
 -50 <= shift_2 <= 50
End
"""


def cost_of_the_second_period(folder, model, series, totals=None):
    (folder / "a.lp").write_text(model)
    file = {"solver": "model-file", "model_file": "a.lp", "exports": {"t": "export_{t}"}}
    file["totals"] = totals or ({"z": "total"} if "z" in series else {})
    (folder / "a.json").write_text(json.dumps(file | {"stores": [], "typical_price": 80}))
    plan = {"area": "a", "flows": {"t": [0, 0]}, "series": series | {"export_{t}": [0, 0]}}
    link = tie("t", limit_mw=[10] * 2, reverse_limit_mw=[10] * 2)
    loaded = read_area_source(folder / "a.json").decode()
    version = published(loaded, plan, [link], hours=1, from_period=1)
    version._message.plan.inputs.base_plan_json = json.dumps(plan).encode()
    return Account(version).cost


def test_a_total_beside_other_terms_counts_only_the_planned_periods(tmp_path):
    series = {"gas_{t}": [100] * 2, "shed_{t}": [0] * 2, "z": [16_000] * 2, "over": [50] * 2}
    assert cost_of_the_second_period(tmp_path, MODEL, series) == pytest.approx(8000 + 5 * 50)


def test_a_priced_slack_is_not_taken_for_a_total(tmp_path):
    series = {"gas_{t}": [150, 50], "shift_{t}": [50, -50], "short": [0, 0]}
    assert cost_of_the_second_period(tmp_path, SOFT_BALANCE, series) == pytest.approx(80 * 50)


@pytest.mark.parametrize(
    ("objective", "total"),
    [("z + 1000 short", ""), ("z", "+ 1000 short")],
    ids=["beside a total", "in a total"],
)
def test_nor_where_all_other_costs_are_in_a_total(tmp_path, objective, total):
    rows = f"{objective}\nSubject To\n total: - z + 20 gas_1 + 80 gas_2 {total} = 0"
    model = SOFT_BALANCE.replace("20 gas_1 + 80 gas_2 + 1000 short\nSubject To", rows)
    series = {"gas_{t}": [150, 50], "shift_{t}": [50, -50], "short": [0, 0], "z": [7000] * 2}
    assert cost_of_the_second_period(tmp_path, model, series) == pytest.approx(80 * 50)


def test_nor_is_what_a_contract_lacks(tmp_path):
    model = MODEL.replace("gas_1 + gas_2 - over = 150", "gas_1 + gas_2 + over = 230")
    series = {"gas_{t}": [100] * 2, "shed_{t}": [0] * 2, "z": [16_000] * 2, "over": [30] * 2}
    assert cost_of_the_second_period(tmp_path, model, series) == pytest.approx(8000 + 5 * 30)


def test_a_free_total_may_have_earnings_in_it(tmp_path):
    model = MODEL.replace("+ 80 gas_1", "- 10 gas_1").replace("End", "Bounds\n z free\nEnd")
    series = {"gas_{t}": [100] * 2, "shed_{t}": [0] * 2, "z": [7000] * 2, "over": [50] * 2}
    assert cost_of_the_second_period(tmp_path, model, series) == pytest.approx(8000 + 5 * 50)


def test_a_total_with_a_bound_of_zero_may_have_earnings_too(tmp_path):
    model = MODEL.replace("+ 80 gas_1", "- 10 gas_1")
    series = {"gas_{t}": [100] * 2, "shed_{t}": [0] * 2, "z": [7000] * 2, "over": [50] * 2}
    assert cost_of_the_second_period(tmp_path, model, series) == pytest.approx(8000 + 5 * 50)


def test_two_totals_of_free_costs_count_only_the_planned_periods(tmp_path):
    rows = [f"b{t}: gas_{t} - export_{t} = 100" for t in (1, 2)]
    series = {"gas_{t}": [100] * 2}
    for name, price in ("fuel", 60), ("wear", 10):
        rows += [f"{name}{t}: {name}_{t} - {price} gas_{t} = 0" for t in (1, 2)]
        rows += [f"all_{name}: {name} - {name}_1 - {name}_2 = 0"]
        series |= {name: [200 * price] * 2, name + "_{t}": [100 * price] * 2}
    free = [f"{name}_{t} free" for name in ("fuel", "wear") for t in (1, 2)]
    model = "\n".join(["Min", "fuel + wear", "st", *rows, "Bounds", *free, "End"])
    assert cost_of_the_second_period(
        tmp_path, model, series, {"{cost}": "all_{cost}"}
    ) == pytest.approx(70 * 100)


def test_a_model_that_is_longer_than_the_horizon_keeps_its_water_value(tmp_path):
    hours = range(1, 17)
    rows = [f"b{t}: gas_{t} + hydro_{t} - out_{t} = 200" for t in hours]
    rows += [f"w{t}: lake_{t} - lake_{t - 1} + hydro_{t} = 0" for t in hours]
    costs = " + ".join(f"40 gas_{t}" for t in hours) + " - 100 lake_end"
    file = packed(
        tmp_path,
        costs,
        [*rows, "e: lake_end - lake_16 = 0"],
        "lake_0 = 900",
        start=START,
        totals={},
    )
    assert by_own_model(inputs(file, hour=0)).series["hydro_{t}"] == pytest.approx(0)
