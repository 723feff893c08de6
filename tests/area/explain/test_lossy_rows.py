import json

import pytest
from tieline.area.explain.explainer import Explainer
from tieline.study.model_file import read_area_source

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
