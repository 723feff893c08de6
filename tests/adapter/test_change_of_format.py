"""No store is refilled because its area has changed its format."""

import json

import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.study import InputError
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.adapter.price_taker import by_built_in_solver, by_own_model, inputs
from tests.adapter.test_lapses import model_file, pglib, storage_unit


def version(file, base=None, first=0, hour=0):
    """The store is emptied as early as it can be."""
    brief = inputs(pglib(None, 0, 0) | {"time_periods": 24}, base, first, hour, 40).brief
    message = GetInputsResponse(area="a", brief=brief, area_json=json.dumps(file).encode())
    message.base_plan_json, message.brief.rolled = base.to_json() if base else b"", hour > 0
    solve = by_own_model if "model_file" in file else by_built_in_solver
    return solve(AreaInputs.from_message(message), range(90 - first, 82, -1))


def from_hour(hour, file):
    return file | {"start": f"2090-01-01T{hour:02}:00Z"}


@pytest.mark.parametrize(
    ("old", "new", "first", "hour", "field"),
    [
        (model_file, storage_unit, 4, 0, "start"),
        (model_file, storage_unit, 0, 4, "start"),
        (pglib, storage_unit, 0, 4, "start"),
        (storage_unit, pglib, 0, 4, "storage.s.measured"),
    ],
)
def test_the_new_file_must_give_the_present_level(tmp_path, old, new, first, hour, field):
    emptied = version(old(tmp_path, [0] * 8, 40))
    longer = {"time_periods": 24} if new is pglib else {}
    with pytest.raises(InputError, match=f"{field}: .*format"):
        version(new(tmp_path, 0, 40) | longer, emptied, first, hour)
    file = from_hour(4, new(tmp_path, 0, 7) | longer)
    plan = version(file, emptied, first, hour)
    assert plan.flows_mw["t"][first:].sum() == pytest.approx(7, abs=1e-3)
    later = version(file, plan, first + 1, hour)
    assert later.flows_mw["t"][first:].sum() == pytest.approx(7, abs=1e-3)


def test_a_store_does_not_come_back_with_the_level_that_it_had_before_another_format(tmp_path):
    idle = pglib(tmp_path, 0, 40)
    idle["storage"]["s"]["cost_per_mwh"] = 999
    emptied = version(from_hour(2, storage_unit(tmp_path, 0, 40)), version(idle), hour=2)
    plan = version(from_hour(4, pglib(tmp_path, 0, 0)), emptied, hour=4)
    assert plan.flows_mw["t"].sum() == pytest.approx(0, abs=1e-3)
