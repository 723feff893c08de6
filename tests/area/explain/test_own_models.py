import json

import numpy as np
import pytest
from tieline.area.engines.own.model import OwnModel
from tieline.area.explain.explainer import Explainer
from tieline.solvers.relaxation import prices_only
from tieline.study.model_file import read_area_source

from tests.adapter.test_pypsa import HOURS, LIMIT_MW, PRICES, inputs_of, network, study
from tests.adapter.test_pypsa_translation import translatable
from tests.area.explain.test_explainer import published


def explained(folder, end_prices):
    model = OwnModel(inputs := inputs_of(folder))
    best = model.solve(prices_only(-HOURS * PRICES[None], 0), model.nothing_fixed(), integral=True)
    file = read_area_source(folder / "areas/here.json").decode()
    plan = json.loads(model.plan(best).to_json())
    explainer = Explainer(published(file, plan, inputs.brief.ties, end_prices, HOURS))
    return plan, [explainer.explain(t) for t in range(len(PRICES))]


def test_a_pypsa_network_has_pypsas_own_prices(tmp_path):
    n = translatable(1)
    n.generators["committable"], n.lines["s_nom"] = False, [35, 200]
    n.generators.loc[["coal", "gas"], ["p_min_pu", "ramp_limit_start_up"]] = 0, np.nan
    n.generators.loc["coal", ["p_init", "ramp_limit_shut_down"]] = 90, np.nan
    folder = study(tmp_path, n)
    n.add("Generator", "tie", bus="d", p_nom=LIMIT_MW, p_min_pu=-1, marginal_cost=PRICES)
    n.optimize(log_to_console=False, include_objective_constant=False, threads=1)
    prices = n.buses_t.marginal_price[[*"abcd"]]
    _, periods = explained(folder, {"tie": prices["d"]})
    for found, (_, expected) in zip(periods, prices.iterrows(), strict=True):
        assert found.bus_prices == pytest.approx(dict(expected), rel=1e-5)
        is_congested = np.ptp(expected.to_numpy()) > 1e-6
        assert [each.name for each in found.binding] == ["lines/ab"] * int(is_congested)
    assert any(found.binding for found in periods)
    assert ("coal", 35) in {(each.name, each.cost) for found in periods for each in found.marginal}


def test_a_network_that_pypsa_itself_solves_has_its_full_lines_and_no_prices(tmp_path):
    n = network()
    n.lines["s_nom"] = [70, 200]
    plan, periods = explained(study(tmp_path, n), None)
    is_full = [abs(mw) > 69.99 for mw in plan["series"]["lines/ab/s"]]
    assert any(is_full)
    assert [any(b.name == "lines/ab/s" for b in found.binding) for found in periods] == is_full
    assert not any(found.price or found.bus_prices or found.marginal for found in periods)
