"""Tiny studies whose optimum is known, and which a run that stops too soon makes far too dear."""

import json
from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.differential.trial import central_cost


def unit(most, price, least=0, **changes):
    ramps = ("ramp_up_limit", "ramp_down_limit", "ramp_startup_limit", "ramp_shutdown_limit")
    on, lasts, start = changes.pop("on", 1), changes.pop("lasts", 1), changes.pop("start", 0)
    return {
        "must_run": int(not least),
        "power_output_minimum": least,
        "power_output_maximum": most,
        **dict.fromkeys(ramps, most),
        **dict.fromkeys(("time_up_minimum", "time_down_minimum"), lasts),
        "unit_on_t0": on,
        "power_output_t0": least * on,
        "time_up_t0": 5 * on,
        "time_down_t0": 5 - 5 * on,
        "startup": [{"lag": lasts, "cost": start}],
        "piecewise_production": [{"mw": mw, "cost": mw * price} for mw in (least, most)],
    } | changes


def tie(ends, limit_mw, **more):
    return {ends: {"from": ends[0], "to": ends[1], "limit_mw": limit_mw} | more}


def study_of(folder, ties, limits=None, **areas):
    periods = len(areas["a"][0])
    grid = {"periods": periods, "areas": list(areas), "ties": ties, "limits": limits or {}}
    write_json(folder / "grid.json", grid)
    for name, (demand, *units) in areas.items():
        area = {"time_periods": periods, "demand": demand, "reserves": 0, "shedding_price": 3000}
        generators = {f"g{n}": each for n, each in enumerate(units)}
        write_json(folder / f"areas/{name}.json", area | {"thermal_generators": generators})
    return load_study(folder)


def cost_and_shed_mw(study, run):
    assert run.result, run.reason
    verdict = audit(study, run.result, 0, None)
    assert not verdict.violations
    plans = map(json.loads, run.result.plan_json.values())
    return verdict.cost, sum(sum(plan.get("shed_mw") or []) for plan in plans)


@pytest.fixture
def setting(negotiator):
    return Setting(negotiator, floor=lambda *_: 0.5, floors_only=True)


@pytest.fixture
def dear_at_first(tmp_path):
    """Its first agreement sheds 21 MW, and costs half as much again as the optimum."""
    return study_of(
        tmp_path,
        tie("ab", 9999, loss_factor=0.02) | tie("bc", 9999) | tie("ac", 9999, loss_factor=0.02),
        a=([280, 370], unit(300, 65, 150, on=0), unit(50, 75, 25, start=500, lasts=2)),
        b=([300, 290], unit(400, 75, 240, start=2000, on=0)),
        c=([290, 160], unit(100, 85, 30, start=500, lasts=3), unit(300, 85, 150, start=500)),
    )


def test_a_short_deadline_is_used_to_better_the_first_agreement(dear_at_first, setting):
    run = rehearse(dear_at_first, replace(setting, deadline_s=40))
    cost, shed_mw = cost_and_shed_mw(dear_at_first, run)
    assert cost < 1.05 * (central_cost(dear_at_first) or 0)
    assert shed_mw < 0.5


@pytest.mark.parametrize(
    "kind",
    [
        {"floor": lambda area, _: 4 if area == "a" else 0.25},
        {"bids_only": ("a",)},
        {"bids_only": ("a",), "twins": ("a",)},
    ],
    ids=["slow", "engine", "twin"],
)
def test_an_area_that_plans_only_whole_starts_the_unit_that_saves_shedding(kind, tmp_path, setting):
    """Without its large unit, 450 MW must meet the last hour's 460. At its minimum of 90 MW that
    unit costs 21,600, and b's makes the other 970 MWh for 29,100."""
    study = study_of(
        tmp_path,
        tie("ab", 100, ramp_mw=50),
        a=(
            [140, 120, 110],
            unit(150, 80, 90, start=500),
            unit(50, 85, 15, start=500, on=0, lasts=3),
        ),
        b=([210, 310, 350], unit(400, 30, 160, on=0, lasts=2)),
    )
    cost, shed_mw = cost_and_shed_mw(study, rehearse(study, replace(setting, **kind)))
    assert cost < 1.05 * 50_700
    assert shed_mw < 0.5


@pytest.mark.parametrize("limit_mw", [400, 40_000])
def test_a_limit_that_never_binds_does_not_excuse_shedding(limit_mw, tmp_path, setting):
    def with_peak(mw):
        return study_of(
            tmp_path,
            tie("ab", limit_mw) | tie("bc", limit_mw) | tie("ac", limit_mw),
            {"row": {"net_exports": {"a": 0.5, "b": -0.5}, "limit_mw": 300}},
            a=([100] * 48, unit(600, 50)),
            b=([200] * 47 + [mw], unit(100, 40)),
            c=([50] * 48, unit(50, 45)),
        )

    base, study = rehearse(with_peak(200), setting), with_peak(204)
    assert cost_and_shed_mw(study, rehearse(study, replace(setting, base=base)))[1] < 0.5


def test_a_ramping_tie_uses_a_widened_limit_and_the_gap_stays_narrow(tmp_path, setting):
    def limited_to(mw):
        return study_of(
            tmp_path,
            tie("ab", 300, ramp_mw=20),
            {"cut": {"ties": {"ab": 1}, "limit_mw": [mw] + [250] * 5}},
            a=([100] * 6, unit(600, 20)),
            b=([400] * 6, unit(600, 20, cost_factor=[1] + [5] * 5)),
        )

    base = rehearse(limited_to(10), setting)
    run = rehearse(limited_to(20), replace(setting, base=base))
    assert run.result
    assert run.result.flows_mw["ab"] == pytest.approx([20, 40, 60, 80, 100, 120], abs=0.25)
    assert not run.wide_gap
