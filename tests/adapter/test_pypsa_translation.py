"""The built-in solver on translated networks, against PyPSA's own model of them."""

from random import Random

import numpy as np
import pytest
from tieline.area.engines.own.model import OwnModel
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.translated_engine import TranslatedEngine, engine_for_own_file
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator import validate
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import prices_only
from tieline.study import load_study

from bench.rehearsal import Setting, build_negotiator, rehearse
from tests.adapter.example import patch_file
from tests.adapter.test_pypsa import HOURS, PRICES, inputs_of, network, study
from tests.catalogue.handmade import unit_document
from tests.cluster.rig import write_json


def translatable(seed):
    """The network that has one of everything, with a battery as PyPSA-Eur writes one."""
    rng, n = Random(seed), network()
    n.remove("GlobalConstraint", "pipeline")
    n.generators.loc[["coal", "gas"], ["shut_down_cost", "carrier"]] = 0, ""
    n.generators.loc["coal", "ramp_limit_start_up"] = 0.5
    n.generators.loc["coal", "p_init"] = rng.choice([np.nan, 90, 190])
    n.generators.loc["coal", "up_time_before"] = rng.choice([2, 9])
    n.generators_t.p_max_pu["gas"] = [rng.choice([0.2, 0.7, 1]) for _ in range(6)]
    n.generators_t.marginal_cost["gas"] = [rng.uniform(20, 90) for _ in range(6)]
    n.storage_units["cyclic_state_of_charge"] = rng.random() < 0.5
    n.global_constraints["constant"] = rng.choice([10, 99])
    n.links["ramp_limit_up"] = 0.3
    n.add("Generator", "oil", bus="c", p_nom=80, marginal_cost=45, carrier="gas", ramp_limit_up=0.3)
    n.add("Generator", "shedding", bus="c", p_nom=500, marginal_cost=3000)
    n.add("Generator", "dump", bus="a", p_nom=200, p_min_pu=-1, p_max_pu=0, marginal_cost=-9)
    n.add("Generator", "chp", bus="b", p_nom=9, p_set=[3, np.nan] * 3)
    n.add("Load", "roofs", bus="b", p_set=[5, -5] * 3)
    n.add("Bus", "cells")
    n.add("Link", ["in", "out"], bus0=["c", "cells"], bus1=["cells", "c"], p_nom=25, efficiency=0.9)
    n.add("Store", "cells", bus="cells", e_nom=30, e_cyclic=True, standing_loss=0.01)
    return n


def check_same_optimum(inputs, prices):
    """Returns the built-in solver's plan."""
    own, terms = OwnModel(inputs), prices_only(-HOURS * prices[None], 1e6)
    free = own.nothing_fixed()
    best = own.solve(terms, free, integral=True)
    assert validate(inputs, own.plan(best)).violations == ()

    engine = engine_for_own_file(inputs, DEFAULT_SETTINGS)
    assert isinstance(engine, TranslatedEngine)
    exact = PlainRelaxation(engine._problem).commit(terms, free, 60, gap=0)
    assert exact.objective == pytest.approx(best.objective, rel=2e-4, abs=0.01)
    assert engine.bounds(terms.multipliers, 1e6).integral <= best.objective + 0.01
    found = engine.solve(terms, best.on.astype(np.int8))
    verdict = validate(inputs, found.plan())
    assert verdict.violations == ()
    assert verdict.cost == pytest.approx(found.cost)
    income = HOURS * prices @ found.exports_mw[0]
    assert found.cost - income == pytest.approx(best.objective, rel=2e-4, abs=0.01)
    return found.plan()


@pytest.mark.parametrize("seed", range(3))
def test_both_have_the_same_optimum_from_any_period(tmp_path, seed):
    folder = study(tmp_path, translatable(seed))
    plan = check_same_optimum(inputs_of(folder), PRICES)
    later = AreaInputs.from_study(load_study(folder, only=["here"]), "here", 2, plan)
    levels = check_same_optimum(later, PRICES[:4]).series["stores/cells/e"]
    assert levels[-1] == pytest.approx(plan.series["stores/cells/e"][-1])


@pytest.mark.parametrize(
    "series",
    ["generators/coal/p", "generators/oil/p", "storage_units/dam/p_dispatch", "links/ac/p"],
)
def test_an_outage_overrules_ramps_times_and_set_points(tmp_path, series):
    folder, dear = study(tmp_path, translatable(1)), 100 + PRICES
    plan = check_same_optimum(inputs_of(folder), dear)
    outages = {series.split("/")[1]: {"from": 2}}
    patch_file(folder / "areas/here.json", {"recorded_outages": outages})
    later = AreaInputs.from_study(load_study(folder, only=["here"]), "here", 1, plan)
    assert not check_same_optimum(later, dear[1:]).series[series][2:].any()


def test_a_network_supplies_its_losses_on_either_route(tmp_path):
    folder = study(tmp_path / "study", translatable(0))
    patch_file(folder / "grid.json", {"ties": {"tie": {"loss_factor": 0.1}}})
    there = {"demand": 90, "reserves": 0, "thermal_generators": {"g": unit_document(0, 200, 20)}}
    write_json(folder / "areas/there.json", there | {"time_periods": 6})
    loaded = load_study(folder)
    setting = Setting(build_negotiator(tmp_path), improve_for_s=0, processor_limit_s=60)
    run = rehearse(loaded, setting)
    assert run.result, run.reason
    assert audit(loaded, run.result, also=wrong_prices).violations == ()

    patch_file(folder / "areas/here.json", {"generators": {"coal": {"shut_down_cost": 1}}})
    run = rehearse(untranslated := load_study(folder), setting)
    assert run.result, run.reason
    assert audit(untranslated, run.result, also=wrong_prices).violations == ()


def test_a_solved_network_with_a_phase_shift_keeps_pypsas_optimum(tmp_path):
    n = translatable(0)
    n.transformers.loc["ad", "phase_shift"] = 2
    n.stores.loc["cells", ["e_nom_extendable", "e_nom_max"]] = True, 50
    n.add("Generator", "tie", bus="d", p_nom=60, p_min_pu=-1, marginal_cost=PRICES)
    n.optimize(log_to_console=False, include_objective_constant=False, threads=1)
    n.remove("Generator", "tie")
    inputs = inputs_of(study(tmp_path, n))
    assert isinstance(engine_for_own_file(inputs, DEFAULT_SETTINGS), TranslatedEngine)
    own = OwnModel(inputs)
    best = own.solve(prices_only(-HOURS * PRICES[None], 0), own.nothing_fixed(), integral=True)
    assert validate(inputs, own.plan(best)).violations == ()
    assert best.objective == pytest.approx(n.objective, rel=2e-4)
