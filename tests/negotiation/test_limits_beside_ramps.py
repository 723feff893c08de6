"""Flat costs, ties that ramp slowly, and flow-based limits that leave at least 5 MW of room."""

from itertools import pairwise
from random import Random

from tieline.reference.audit import audit
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.cluster.rig import write_json

# Each unit's MW and price, and the demand
AREAS = {
    "a0": ([(400, 10), (2000, 1000)], [368, 591, 691, 332, 430, 360, 553, 689, 530, 541, 633, 494]),
    "a1": (
        [(2000, 10), (2000, 1000)],
        [314, 499, 521, 611, 690, 692, 301, 656, 528, 436, 669, 417],
    ),
    "a2": (
        [(2000, 30), (2000, 1000)],
        [315, 311, 313, 632, 577, 304, 495, 651, 410, 516, 671, 314],
    ),
    "a3": ([(2000, 10), (2000, 100)], [553, 583, 419, 476, 418, 646, 412, 689, 535, 448, 311, 513]),
}
# The ends, the ramp and the flow before the horizon
TIES = [
    ("a0", "a1", 100, 94),
    ("a1", "a2", 15, 53),
    ("a2", "a3", 2, -6),
    ("a3", "a0", 40, 0),
    ("a2", "a0", 2, 0),
]
LIMITS = [
    ({"a0": 0.366, "a1": 0.288}, [15.944, 11.624, 7.304, 5, 5, 5, 5, 5, 5, 5, 5, 5]),
    ({"a2": 0.115, "a0": 0.282}, 20),
    ({"a0": 0.05, "a2": 0.066}, 20),
    ({"a2": 0.064, "a1": 0.425}, [33.462, 28.175, 22.888, 20, 20, 20, 20, 20, 20, 20, 20, 20]),
    ({"a2": 0.287, "a0": 0.328}, 5),
    ({"a0": -0.086, "a3": 0.326}, [6.304, 5.652, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5]),
    ({"a1": 0.286, "a0": 0.087}, [15.868, 11.578, 7.288, 5, 5, 5, 5, 5, 5, 5, 5, 5]),
]


def write_area(folder, name, units, demand):
    thermal = {f"u{n}": unit_document(0, *unit) | {"must_run": 1} for n, unit in enumerate(units)}
    area = {"demand": demand, "reserves": 0, "thermal_generators": thermal}
    write_json(folder / f"areas/{name}.json", area | {"time_periods": len(demand)})


def write_grid(folder, periods, areas, ties, limits):
    fields, cable = ("from", "to", "ramp_mw", "flow_t0_mw"), {"kind": "hvdc", "limit_mw": 250}
    ties = {f"t{k}": dict(zip(fields, tie, strict=True)) | cable for k, tie in enumerate(ties)}
    limits = {f"l{n}": {"net_exports": on, "limit_mw": mw} for n, (on, mw) in enumerate(limits)}
    grid = {"periods": periods, "areas": areas, "ties": ties, "limits": limits}
    write_json(folder / "grid.json", grid)


def test_pricing_ends_where_shared_limits_meet_slow_ramps(tmp_path, negotiator):
    for name, (units, demand) in AREAS.items():
        write_area(tmp_path, name, units, demand)
    write_grid(tmp_path, 12, list(AREAS), TIES, LIMITS)
    setting = Setting(negotiator, deadline_s=100, floor=lambda *_: 0.25, floors_only=True)
    run = rehearse(load_study(tmp_path), setting)
    assert run.result, run.reason


def test_a_clearing_survives_more_limits_than_it_has_areas(tmp_path, negotiator):
    """Every area can meet its own demand, and zero flows keep every ramp and limit."""
    random, names, periods = Random(1), [f"a{n}" for n in range(10)], 48
    for name in names:
        demand = [random.randint(300, 700) for _ in range(periods)]
        cheap = random.choice([400, 2000]), random.choice([10, 30, 50])
        write_area(tmp_path, name, [cheap, (2000, random.choice([100, 1000]))], demand)
    pairs = [*pairwise([*names, names[0]]), *(random.sample(names, 2) for _ in range(5))]
    ties = [(*ends, random.choice([2, 15, 40, 100]), 0) for ends in pairs]
    limits = []
    for _ in range(20):
        weights = {name: round(random.uniform(-0.2, 0.45), 3) for name in random.sample(names, 3)}
        limits.append((weights, random.choice([5, 20, 60])))
    write_grid(tmp_path, periods, names, ties, limits)
    setting = Setting(negotiator, floor=lambda *_: 0.25, floors_only=True, improve_for_s=0)
    run = rehearse(study := load_study(tmp_path), setting)
    assert run.result, run.reason
    assert audit(study, run.result).violations == ()
