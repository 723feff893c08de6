"""Slow engines whose twins answer the rounds."""

import json
from dataclasses import replace

import pytest
from tieline.area.engines.engine import Bounds
from tieline.area.engines.twin import Twin
from tieline.generate import Networks, Settings, generate
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.real_engines import FILE, write_study
from bench.rehearsal import Setting, rehearse
from bench.twins import APPROXIMATE, add_twins

STUDY = Settings(3, (100, 110), periods=8, seed=3, networks=Networks.SOME, buses=5)
CALL_S = 40


@pytest.fixture
def folder(tmp_path):
    generate(tmp_path, STUDY)
    return tmp_path


def play(negotiator, study, slow=None, **options):
    """Return a valid run with right prices, and its cost."""
    slow = tuple(study.areas) if slow is None else slow
    setting = Setting(
        negotiator,
        floor=lambda area, _: CALL_S if area in slow else 0.25,
        floors_only=True,
        bids_only=() if study.own_solvers else slow,
    )
    setting = replace(setting, **options)
    run = rehearse(study, setting)
    assert run.result, run.reason
    base = setting.base.result if setting.base else None
    verdict = audit(study, run.result, setting.from_period, base, also=wrong_prices)
    assert verdict.violations == ()
    return run, verdict.cost


def least_cost(negotiator, folder):
    return play(negotiator, load_study(folder), slow=(), improve_for_s=0)[1]


def spoil(folder, change):
    add_twins(folder, APPROXIMATE, seed=1)
    path = min(folder.glob("areas/*.twin.json"))
    twin = json.loads(path.read_bytes())
    path.write_text(json.dumps(twin | {"thermal_generators": change(twin["thermal_generators"])}))


@pytest.mark.parametrize("options", [{}, {"bids_only": ()}], ids=["bids", "relaxable"])
def test_relaxations_need_one_call_and_prove_the_gap(negotiator, folder, options):
    least = least_cost(negotiator, folder)
    add_twins(folder, "relaxation", seed=1)
    run, cost = play(negotiator, load_study(folder), improve_for_s=0, **options)
    assert run.seconds < 2 * CALL_S
    assert cost - run.gap_bound <= least
    assert cost < 1.002 * least

    later, _ = play(
        negotiator, load_study(folder, "wind-forecast"), base=run, from_period=2, **options
    )
    assert later.seconds < 3 * CALL_S
    assert later.gap_bound is not None

    searched, _ = play(negotiator, load_study(folder), base=run, **options)
    same, _ = play(negotiator, load_study(folder), base=searched, **options)
    assert same.seconds < CALL_S
    assert same.result.flows_mw == searched.result.flows_mw


@pytest.mark.parametrize("slow", [1, 2])
def test_a_twin_works_beside_quick_areas_and_an_engine_without_one(negotiator, folder, slow):
    areas = tuple((study := load_study(folder)).areas)
    _, cost = play(negotiator, study, areas[:slow], twins=areas[:1], improve_for_s=0)
    assert cost < 1.005 * least_cost(negotiator, folder)


def test_a_twin_is_used_by_a_run_that_follows_one_without(negotiator, folder):
    before, _ = play(negotiator, load_study(folder))
    add_twins(folder, "relaxation", seed=1)
    run, _ = play(negotiator, load_study(folder, "wind-forecast"), base=before, from_period=2)
    assert (before.gap_bound, run.gap_bound is None) == (None, False)
    assert run.seconds < 3 * CALL_S


def test_a_twin_is_not_missed_by_a_run_that_follows_one_with(negotiator, folder):
    study = load_study(folder)
    before, _ = play(negotiator, study, twins=tuple(study.areas))
    run, _ = play(negotiator, load_study(folder, "wind-forecast"), base=before, from_period=2)
    assert run.gap_bound is None


@pytest.mark.parametrize(
    "feature", [{name: True} for name in ("reactances", "storage", "losses", "flow_based")], ids=str
)
def test_twins_meet_the_other_features(negotiator, tmp_path, feature):
    generate(tmp_path, replace(STUDY, **feature))
    study, least = load_study(tmp_path), least_cost(negotiator, tmp_path)
    run, cost = play(negotiator, study, bids_only=(), twins=tuple(study.areas))
    assert cost - run.gap_bound <= least
    assert cost < 1.005 * least


def test_small_engines_take_the_rounds_but_never_end_dearer(negotiator, tmp_path):
    generate(tmp_path, replace(STUDY, generators=(8, 12)))
    add_twins(tmp_path, "relaxation", seed=1)
    firm, firm_cost = play(negotiator, load_study(tmp_path), improve_for_s=0)
    run, cost = play(negotiator, load_study(tmp_path))
    assert firm.seconds < run.seconds < 810
    assert cost - run.gap_bound <= least_cost(negotiator, tmp_path)
    assert run.gap_bound <= firm.gap_bound
    assert cost <= firm_cost + 0.1 * firm.gap_bound  # Residuals are rounded up by so much.


def test_approximate_twins_are_corrected_and_prove_nothing(negotiator, folder):
    least = least_cost(negotiator, folder)
    add_twins(folder, APPROXIMATE, seed=1)
    run, cost = play(negotiator, load_study(folder))
    assert run.gap_bound is None
    assert run.seconds < 5 * CALL_S
    assert cost < 1.002 * least


def _halved(units):
    return dict(list(units.items())[::2])


def _stuck(units):
    resting = {"unit_on_t0": 0, "power_output_t0": 0, "time_down_t0": 1, "time_down_minimum": 9}
    return {name: unit | resting | {"must_run": 1} for name, unit in units.items()}


def _in_other_money(units):
    for unit in units.values():
        for point in unit["piecewise_production"] + unit["startup"]:
            point["cost"] *= 5
    return units


@pytest.mark.parametrize("change", [_halved, _stuck, _in_other_money])
def test_a_very_wrong_twin_costs_time_and_not_money(negotiator, folder, change):
    least = least_cost(negotiator, folder)
    spoil(folder, change)
    run, cost = play(negotiator, load_study(folder))
    assert run.seconds < 810
    assert cost < 1.003 * least


def test_a_bound_that_the_engine_beats_is_withdrawn(negotiator, folder, monkeypatch):
    true = Twin.bounds
    monkeypatch.setattr(Twin, "bounds", lambda *given: Bounds(*[1.05 * true(*given).relaxed] * 2))
    add_twins(folder, "relaxation", seed=1)
    assert play(negotiator, load_study(folder))[0].gap_bound is None


def test_an_mps_model_with_constraints_that_its_twin_lacks(negotiator, tmp_path):
    settings = replace(STUDY, generators=(30, 30), networks=Networks.NONE)
    exact, least = play(negotiator, write_study(tmp_path / "a", settings, "mps", "relaxation"))
    assert exact.seconds < 2 * CALL_S
    run, cost = play(negotiator, study := write_study(tmp_path / "b", settings, "mps", FILE))
    assert least - exact.gap_bound <= cost < 1.005 * least
    play(negotiator, study, base=run, from_period=3)
