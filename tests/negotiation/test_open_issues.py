"""Known issues of the method. Each test asks for the right behaviour, and is expected to fail."""

import json
import math
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.differential.costs import cost_trial
from tests.differential.trial import central_cost
from tests.differential.verdict import HARMLESS
from tests.negotiation.test_mismatched_past import day_ahead
from tests.negotiation.test_when_to_stop import study_of, unit


def known_issue(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@known_issue(
    "known issue W920: Beside a black box at 40 s a call, a tiny study may not be searched in time,"
    " and can then be over 5% too dear, with `wide_gap` set. Give that area a twin, more workers or"
    " a later deadline."
)
def test_a_tiny_study_beside_a_slow_black_box_is_nearly_the_cheapest(tmp_path, negotiator):
    assert dict(cost_trial(7161, tmp_path, negotiator)).keys() <= HARMLESS


@known_issue(
    "known issue H732: Beside an area at 40 s a call, a small study with ramps or reactances can be"
    " refused after 900 s although it has a schedule. Give that area a twin, or a later deadline."
)
@pytest.mark.parametrize(("name", "slow"), [("slow-in-a-loop", "a0"), ("slow-behind-ramps", "a1")])
def test_a_small_study_beside_a_slow_area_is_priced_in_time(name, slow, negotiator):
    setting = Setting(negotiator, floor=lambda area, _: 40 if area == slow else 2, improve_for_s=0)
    study = load_study(Path(__file__).parent / name)
    assert rehearse(study, replace(setting, floors_only=True)).result


@known_issue(
    "known issue H711: A whole day with a few large units, and ties with reactances at several"
    " buses, can take hundreds of rounds to agree. Give it a later deadline, or a shedding price."
)
def test_a_day_with_large_units_in_loops_agrees_in_two_hundred_rounds(tmp_path, negotiator):
    def demand(mw):
        return [mw * (1 - 0.25 * math.cos(math.pi * (hour - 3) / 12)) for hour in range(24)]

    ties = {
        f"t{n}": {"from": "a", "to": "b", "limit_mw": 900, "reactance": reactance}
        for n, reactance in enumerate([0.01, 0.25, 0.02, 0.015])
    }
    small = [unit(220, price, 60, start=900, lasts=6) for price in (35, 50)]
    large = [unit(240, price, 140, start=2000, lasts=8) for price in (40, 45)]
    large.append(unit(900, 20, 320, start=9000, lasts=24, on=0))
    study_of(tmp_path, {}, a=(demand(310), *small), b=(demand(470), *large))
    write_json(tmp_path / "grid.json", {"periods": 24, "areas": ["a", "b"], "ties": ties})
    for path in tmp_path.glob("areas/*.json"):
        area = json.loads(path.read_text())
        del area["shedding_price"]
        area["share_market_flows"] = True
        area["network"] = {
            "load_share": {"x": 0, "y": 0.4, "z": 0.6},
            "lines": {
                "xy": {"from": "x", "to": "y", "reactance": 0.02, "limit_mw": 700},
                "yz": {"from": "y", "to": "z", "reactance": 0.05, "limit_mw": 150},
            },
            "generator_bus": dict(zip(area["thermal_generators"], "xxy", strict=False)),
            "tie_bus": dict(zip(ties, "yzzy", strict=True)),
        }
        write_json(path, area)
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, improve_for_s=0)
    if central_cost(study := load_study(tmp_path)) is None:
        pytest.fail("the study has no schedule")
    assert rehearse(study, replace(setting, deadline_s=200)).result


@known_issue(
    "known issue B57: If a tie's limit or ramp is tightened after a version was published, an end's"
    " first step can pass the ramp by up to 0.25 MW, which is how far its own flow may be from the"
    " published one. Leave so much room in the first open period."
)
def test_an_ends_first_step_keeps_a_ramp_of_a_tenth_of_a_mw(tmp_path, negotiator):
    base = day_ahead(tmp_path, negotiator, {})
    assert base.result
    plan = json.loads(base.result.plan_json["a"])
    plan["flows"]["link"][1] = own_mw = 100.2
    plans = {**base.result.plan_json, "a": json.dumps(plan).encode()}
    base = replace(base, result=replace(base.result, plan_json=plans))
    write_json(tmp_path / "scenarios/later/grid.json", {"ties": {"link": {"ramp_mw": 0.1}}})
    setting = Setting(negotiator, base=base, from_period=2, improve_for_s=0)
    result = rehearse(load_study(tmp_path, "later"), setting).result
    assert result
    assert abs(json.loads(result.plan_json["a"])["flows"]["link"][2] - own_mw) <= 0.105
