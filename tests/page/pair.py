"""Two areas that are small enough for their schedule to be worked out by hand.

Each has 200 MW of demand. Coal in `a` costs 20 and oil in `b` 90, so `a` exports all that it may:
50 MW on each of two ties, with coal at 300 MW.
"""

from contextlib import contextmanager

from tests.cluster.rig import write_json
from tests.page.room import Room

PERIODS = 4
OWN = "--gateway", "--area", "a"
TIE = {"from": "a", "to": "b", "limit_mw": 50, "reverse_limit_mw": 50}


def grid(shared_mw=150, **one):
    return {
        "periods": PERIODS,
        "areas": ["a", "b"],
        "ties": {"one": TIE | one, "two": TIE},
        "limits": {"border": {"ties": {"one": 1, "two": 1}, "limit_mw": shared_mw}},
    }


def unit(per_mwh):
    ramps = "up", "down", "startup", "shutdown"
    return {f"ramp_{ramp}_limit": 400 for ramp in ramps} | {
        "must_run": 0,
        "power_output_minimum": 0,
        "power_output_maximum": 400,
        "power_output_t0": 100,
        "unit_on_t0": 1,
        "time_up_t0": 1,
        "time_down_t0": 0,
        "time_up_minimum": 1,
        "time_down_minimum": 1,
        "startup": [{"lag": 1, "cost": 0}],
        "piecewise_production": [{"mw": 0, "cost": 0}, {"mw": 400, "cost": 400 * per_mwh}],
    }


def area(**per_mwh):
    return {
        "time_periods": PERIODS,
        "demand": [200] * PERIODS,
        "reserves": [0] * PERIODS,
        "thermal_generators": {name: unit(cost) for name, cost in per_mwh.items()},
        "renewable_generators": {},
    }


@contextmanager
def running_pair(scratch, own=None, write=None):
    """With one version. `own` replaces the file of `a`, and `write` may change any in the study."""
    room = Room(scratch, 1, "--replicas", 1)
    room.study = room.study.with_name("pair")
    write_json(room.study / "grid.json", grid())
    write_json(room.study / "areas/a.json", own or area(coal=20, peak=300))
    write_json(room.study / "areas/b.json", area(oil=90))
    if write:
        write(room.study)
    with room.running():
        room.run().json()
        yield room
