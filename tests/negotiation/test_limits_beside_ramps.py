"""Flat costs, ties that ramp slowly, and flow-based limits that leave at least 5 MW of room."""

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


def test_pricing_ends_where_shared_limits_meet_slow_ramps(tmp_path, negotiator):
    for name, (units, demand) in AREAS.items():
        thermal = {
            f"u{n}": unit_document(0, *unit) | {"must_run": 1} for n, unit in enumerate(units)
        }
        area = {"time_periods": 12, "demand": demand, "reserves": 0, "thermal_generators": thermal}
        write_json(tmp_path / f"areas/{name}.json", area)
    fields, cable = ("from", "to", "ramp_mw", "flow_t0_mw"), {"kind": "hvdc", "limit_mw": 250}
    ties = {f"t{k}": dict(zip(fields, tie, strict=True)) | cable for k, tie in enumerate(TIES)}
    limits = {f"l{n}": {"net_exports": on, "limit_mw": mw} for n, (on, mw) in enumerate(LIMITS)}
    grid = {"periods": 12, "areas": list(AREAS), "ties": ties, "limits": limits}
    write_json(tmp_path / "grid.json", grid)
    setting = Setting(negotiator, deadline_s=100, floor=lambda *_: 0.25, floors_only=True)
    run = rehearse(load_study(tmp_path), setting)
    assert run.result, run.reason
