"""A feasible study of many like units, whose first agreement has a wide gap."""

import random
import shutil

import pytest

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import Rig, write_json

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


@pytest.mark.xfail(strict=False, reason="known issue H487: no attempt ends before the deadline")
def test_ninety_like_units_commit_at_a_short_deadline(tmp_path, monkeypatch):
    rig, draw = Rig(tmp_path, 1), random.Random("I2")
    # With an explicit --improve-for, the run would publish what it has.
    monkeypatch.setattr(rig, "_up_options", ("--replicas", 1))
    shutil.rmtree(rig.study)
    ties = {"t": {"from": "a", "to": "b", "limit_mw": draw.choice([60, 300])}}
    write_json(rig.study / "grid.json", {"periods": PERIODS, "areas": ["a", "b"], "ties": ties})
    for name in "ab":
        write_json(rig.study / f"areas/{name}.json", area(draw))
    with rig.running():
        done = rig("run", "--deadline", "20s")
    assert done.status == 0, done.stdout + done.stderr
