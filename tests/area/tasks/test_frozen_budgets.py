"""A long model's past, as the tail of a standing vote carries it."""

import json

import pytest
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import ConfirmTask, Task
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.adapter.test_openings import packed
from tests.area.tasks.test_frozen import FILE, PERIODS, brief, confirmed, plan_of, tail


def file(folder, second_mw):
    rows = [f"b{t}: gas_{t} - out_{t} = {second_mw if t == 1 else 30}" for t in range(15)]
    total = " + ".join(f"gas_{t}" for t in range(15))
    fields = {"start": FILE["start"], "exports": {"ab": "out_{t}"}, "stores": []}
    return packed(folder, total, [*rows, f"fuel: {total} <= 9000"], **fields)


def replanned(file, base, first):
    count = PERIODS - first
    confirm = ConfirmTask(targets_mw=[20] * count, multipliers=[0] * count, premiums=[1e3] * count)
    inputs = GetInputsResponse(area="a", brief=brief([20] * PERIODS, first=first))
    inputs.area_json, inputs.base_plan_json = json.dumps(file).encode(), base
    job = Job(task=Task(confirm=confirm, typical_price=50))
    return Responder(inputs, "model-file").answer(job).plan_json


def test_a_tail_that_is_used_again_carries_no_outdated_past(tmp_path):
    old, new = file(tmp_path, 80), file(tmp_path, 10)
    hint = tail(old, base := confirmed(old, "model-file"), "model-file").plan_json
    base = replanned(new, replanned(new, base, 1), 2)
    series = plan_of(tail(new, base, "model-file", hint))["series"]
    assert series["history/2030-01-01T00:00:00Z/gas_1"][-1] == pytest.approx(10 + 20)
