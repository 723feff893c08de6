"""The judge of a day finds faults that are planted in a handmade one."""

import gzip
from copy import deepcopy

import pytest
from tieline.study.documents import write_json
from tieline.v1.border_pb2 import Flow
from tieline.v1.coordinator_pb2 import Run

from bench.absence.judge import Judge, answer_file
from bench.absence.record import DAWN, Measurement, Version
from bench.days.world import encoded
from tests.catalogue.handmade import unit_document

PERIODS, OPEN = 4, 2


def verdict(folder, outputs_mw, *, measured_mw=None, absent=(), served_mw=0):
    """Of a second version, after one in which a's units made 50 MW each throughout."""
    ties = {"ab": {"from": "a", "to": "b", "limit_mw": 10}}
    write_json(folder / "grid.json", {"periods": PERIODS, "areas": ["a", "b"], "ties": ties})
    running = {"unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0, "power_output_t0": 50}
    units = {
        "slow": unit_document(0, 100, 10, ramp_up_limit=10, ramp_down_limit=10, **running),
        "quick": unit_document(0, 100, 20, **running),
    }
    file = {"time_periods": PERIODS, "demand": [100] * PERIODS, "reserves": 0}
    runs = [Run(version=n, flows=[Flow(tie="ab", mw=[0] * PERIODS)]) for n in (1, 2)]
    for run in runs:
        run.start.FromDatetime(DAWN)
    runs[1].request.from_period = OPEN
    runs[1].absent.extend(absent)
    for area in "ab":
        write_json(folder / f"areas/{area}.json", file | {"thermal_generators": deepcopy(units)})
        for version in 1, 2:
            is_new = (area, version) == ("a", 2)
            slow_mw = outputs_mw if is_new else [50] * PERIODS
            thermal = {
                name: {"on": [1] * PERIODS, "mw": mw, "reserve_mw": [0] * PERIODS}
                for name, mw in (("slow", slow_mw), ("quick", [100 - mw for mw in slow_mw]))
            }
            plan = {"area": area, "start": "", "initial": {}, "thermal": thermal, "renewable": {}}
            answer = {
                "flows": {"ab": [0, 0, 0, served_mw * is_new]},
                "plan": plan | {"flows": {"ab": [0] * PERIODS}},
            }
            answer_file(folder, version, area).parent.mkdir(parents=True, exist_ok=True)
            answer_file(folder, version, area).write_bytes(gzip.compress(encoded(answer)))
    measured = [Measurement("a", "slow", OPEN, measured_mw)] if measured_mw else []
    judge = Judge(folder, folder, PERIODS, None)
    return judge.verdict(Version(runs[1], {}, measured), runs[0], runs[1])


def test_a_plan_may_ramp_from_a_measurement(tmp_path):
    faults, cost = verdict(tmp_path, [50, 50, 65, 75], measured_mw=55)
    assert not faults
    assert cost == pytest.approx(10 * (65 + 75 + 100) + 20 * (35 + 25 + 100))


@pytest.mark.parametrize(
    ("outputs_mw", "events", "fault"),
    [
        ([50, 55, 55, 55], {}, "the past of a has changed"),
        ([50, 50, 65, 65], {}, "ramp"),
        ([50, 50, 60, 60], {"measured_mw": 45}, "passes its ramp_up_limit in period 2"),
        ([50, 50, 55, 68], {"measured_mw": 45}, "passes its ramp_up_limit in period 3"),
        ([50, 50, 55, 55], {"absent": ["a"]}, "a was absent, but"),
        ([50, 50, 50, 50], {"served_mw": 1}, "a serves other flows"),
    ],
)
def test_a_planted_fault_is_found(tmp_path, outputs_mw, events, fault):
    [found] = verdict(tmp_path, outputs_mw, **events).faults
    assert fault in found
