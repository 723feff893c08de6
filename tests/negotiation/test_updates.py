"""An update is judged on today's files alone, whatever the version before has handed on."""

from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.differential.trial import central_cost
from tests.differential.updates import update_trial

CALM_MW = [150, 160, 180, 200, 190, 170, 220, 240, 230, 200, 180, 160]


@pytest.fixture
def run(tmp_path, negotiator):
    def one(demand_mw, units, limit_mw, base=None, first=0, **more):
        """Returns the run, and the share by which it is dearer than a central solve."""
        tie = {"from": "a", "to": "b", "limit_mw": limit_mw}
        write_json(tmp_path / "grid.json", {"periods": 12, "areas": [*units], "ties": {"t": tie}})
        for name, unit in units.items():
            file = {"time_periods": 12, "demand": demand_mw, "reserves": 0, "shedding_price": 1e4}
            write_json(tmp_path / f"areas/{name}.json", file | {"thermal_generators": {"g": unit}})
        study, past = load_study(tmp_path), base and base.result
        setting = Setting(negotiator, floor=lambda *_: 0.1, floors_only=True, base=base, **more)
        done = rehearse(study, replace(setting, from_period=first))
        assert done.result, done.reason
        cost, least = audit(study, done.result, first, past).cost, central_cost(study, first, past)
        assert cost and least
        return done, cost / least - 1

    return one


def rising(low, high):
    """400 MW whose marginal cost rises from `low` to `high`."""
    points = [
        {"mw": mw, "cost": low * mw + (high - low) * mw * mw / 800} for mw in range(0, 401, 50)
    ]
    return unit_document(0, 400, 0, must_run=1) | {"piecewise_production": points}


def test_a_scarce_morning_does_not_hide_a_wider_tie_in_the_evening(run):
    units = {"a": unit_document(0, 400, 15, must_run=1), "b": unit_document(0, 400, 45, must_run=1)}
    demand_mw = [500] * 8 + [200] * 4
    morning, _ = run(demand_mw, units, 100)
    assert run(demand_mw, units, [100] * 8 + [112] * 4, morning, 8)[1] < 1e-3


def test_engines_trade_as_usual_after_a_scarce_day(run):
    units, engines = {"a": rising(30, 60), "b": rising(40, 90)}, {"bids_only": ("a", "b")}
    scarce, _ = run([3 * mw for mw in CALM_MW], units, 300, improve_for_s=0, **engines)
    assert run(CALM_MW, units, 300, scarce, improve_for_s=0, **engines)[1] < 3e-3


@pytest.mark.parametrize("seed", [2004, 2029, 2031, 2036, 2038, 2109, 3004, 3093])
def test_an_update_is_as_cheap_as_a_central_solve(seed, tmp_path, negotiator):
    assert list(update_trial(seed, tmp_path, negotiator)) == [("published", "")]
