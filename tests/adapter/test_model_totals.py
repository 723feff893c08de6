"""An objective that adds other terms to a total."""

import json

import pytest
from tieline.area.explain.account import Account
from tieline.study.model_file import read_area_source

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


@pytest.mark.parametrize("first", [0, 1])
def test_a_total_beside_other_terms_counts_only_the_planned_periods(first, tmp_path):
    (tmp_path / "a.lp").write_text(MODEL)
    file = {"solver": "model-file", "model_file": "a.lp", "exports": {"t": "export_{t}"}}
    (tmp_path / "a.json").write_text(json.dumps(file | {"stores": [], "typical_price": 80}))
    series = {"gas_{t}": 100, "shed_{t}": 0, "export_{t}": 0, "z": 16_000, "over": 50}
    plan = {"area": "a", "flows": {"t": [0, 0]}, "series": {n: [x, x] for n, x in series.items()}}
    link = tie("t", limit_mw=[10] * 2, reverse_limit_mw=[10] * 2)
    loaded = read_area_source(tmp_path / "a.json").decode()
    version = published(loaded, plan, [link], hours=1, from_period=first)
    version._message.plan.inputs.base_plan_json = json.dumps(plan).encode()
    assert Account(version).cost == pytest.approx(8000 * (2 - first) + 5 * 50)
