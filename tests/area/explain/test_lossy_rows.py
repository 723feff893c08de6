import json
from datetime import datetime

import pytest
from tieline.area.explain.explainer import Explainer
from tieline.study.model_file import read_area_source
from tieline.study.times import unix_ms

from tests.area.explain.test_explainer import published, tie

MODEL = """Minimize
 20 coal_1 + 40 gas_1
Subject To
 balance_1: coal_1 + gas_1 - export_1 = {demand}
Bounds
 coal_1 <= 705
 export_1 free
End
"""


# Each end supplies half of the 4% that is lost, so the area makes 710 MW either way.
@pytest.mark.parametrize(("mw", "demand", "end_price"), [(500, 200, 40.8), (-500, 1200, 39.2)])
def test_a_models_rows_are_priced_with_its_half_of_the_losses(tmp_path, mw, demand, end_price):
    (tmp_path / "a.lp").write_text(MODEL.format(demand=demand))
    file = {"solver": "model-file", "model_file": "a.lp", "exports": {"t": "export_{t}"}}
    (tmp_path / "a.json").write_text(json.dumps(file | {"stores": [], "typical_price": 30}))
    plan = {"area": "a", "version": 1, "flows": {"t": [mw]}}
    plan["series"] = {"coal_{t}": [705], "gas_{t}": [5], "export_{t}": [mw + 10]}
    link = tie("t", limit_mw=[500], reverse_limit_mw=[500], loss_factor=0.04)
    loaded = read_area_source(tmp_path / "a.json").decode()
    (balance,) = (
        Explainer(published(loaded, plan, [link], {"t": [end_price]}, 1)).explain(0).binding
    )
    assert balance.shadow_price == pytest.approx(40)


def test_a_dated_models_rows_are_those_of_the_horizons_hours(tmp_path):
    """The model has three hours, with gas at 60, 70 and 80. The horizon has the last two."""
    rows = "".join(f" balance_{t}: gas_{t} - export_{t} = 100\n" for t in range(3))
    costs = "60 gas_0 + 70 gas_1 + 80 gas_2"
    (tmp_path / "a.lp").write_text(f"Minimize\n {costs}\nSubject To\n{rows}End\n")
    file = {"solver": "model-file", "model_file": "a.lp", "exports": {"t": "export_{t}"}}
    file |= {"stores": [], "start": "2030-01-01T00:00:00Z"}
    (tmp_path / "a.json").write_text(json.dumps(file | {"typical_price": 70}))
    plan = {"area": "a", "version": 1, "flows": {"t": [10] * 2}, "start": "2030-01-01T01:00:00Z"}
    plan["series"] = {"gas_{t}": [110] * 2, "export_{t}": [10] * 2}
    link = tie("t", limit_mw=[10] * 2, reverse_limit_mw=[10] * 2)
    loaded, prices = read_area_source(tmp_path / "a.json").decode(), {"t": [70, 80]}
    start = unix_ms(datetime.fromisoformat("2030-01-01T01:00:00Z"))
    version = published(loaded, plan, [link], prices, 1, start_unix_ms=start, base_version=1)
    before = plan | {
        "start": file["start"],
        "initial": {"carried": False, "flows": {}, "thermal": {}},
    }
    version._message.plan.inputs.base_plan_json = json.dumps(before).encode()
    explainer = Explainer(version)
    found = [[(row.name, row.shadow_price) for row in explainer.explain(t).binding] for t in (0, 1)]
    assert found == [[("balance_1", 70)], [("balance_2", 80)]]
