"""A feasible study of many like units, whose first agreement has a wide gap."""

import math
import random
from dataclasses import replace

from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document

PERIODS = 8


def area(draw):
    units = dict[str, object]()
    for kind in range(3):
        price, least, hours, start = map(
            draw.choice, ([20, 40, 60], [50, 80, 100], [1, 3], [0, 2000])
        )
        unit = unit_document(least, 100, price, time_up_minimum=hours, time_down_minimum=hours)
        unit |= {"unit_on_t0": 1, "power_output_t0": 50, "time_up_t0": 5, "time_down_t0": 0}
        unit["startup"] = [{"lag": hours, "cost": start}]
        points = sorted({least, 100})
        unit["piecewise_production"] = [{"mw": mw, "cost": 1000 + mw * price} for mw in points]
        units |= {f"u{kind}_{number}": unit for number in range(15)}
    demand = [draw.randint(900, 4000) for _ in range(PERIODS)]
    return {"time_periods": PERIODS, "demand": demand, "reserves": 0, "thermal_generators": units}


def on_one_worker(branch, task):
    """Side branches get no turn, and a busy core takes 2 s to decide 45 like units afresh."""
    return math.inf if branch else 2 * task.confirm.afresh


def test_ninety_like_units_commit_at_a_short_deadline(tmp_path, negotiator):
    draw = random.Random("I2")
    ties = {"t": {"from": "a", "to": "b", "limit_mw": draw.choice([60, 300])}}
    write_json(tmp_path / "grid.json", {"periods": PERIODS, "areas": ["a", "b"], "ties": ties})
    for name in "ab":
        write_json(tmp_path / f"areas/{name}.json", area(draw))
    study, setting = load_study(tmp_path), Setting(negotiator, deadline_s=20, floors_only=True)
    run = rehearse(study, replace(setting, floor=lambda *_: 0.05, extra_s=on_one_worker))
    assert run.result, run.reason
    assert audit(study, run.result).valid
