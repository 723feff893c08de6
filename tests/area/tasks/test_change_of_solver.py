"""A run that keeps a past which another kind of file has planned."""

import json
from pathlib import Path
from typing import Any

import pytest
from tieline.area.tasks.responder import Responder
from tieline.study import load_study
from tieline.v1.border_pb2 import Answer, ConfirmTask, Task
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import write_json

MODEL = "Min\n gas_0 + gas_1\nst\n b0: gas_0 - link_0 = 50\n b1: gas_1 - link_1 = 50\nEnd"
FILES: dict[str, dict[str, Any]] = {
    "model": {
        "solver": "model-file",
        "model_file": "own.lp",
        "typical_price": 1,
        "exports": {"link": "link_{t}"},
    },
    "units": {
        "time_periods": 2,
        "demand": 50,
        "reserves": 0,
        "thermal_generators": {"gas": unit_document(0, 100, 1)},
    },
}


def confirm(folder: Path, kind: str, from_period: int = 0, base: bytes = b"") -> FinishJobRequest:
    ties = {"link": {"from": "own", "to": "town", "limit_mw": 10}}
    write_json(folder / "grid.json", {"periods": 2, "areas": ["own", "town"], "ties": ties})
    write_json(folder / "areas/own.json", FILES[kind])
    (folder / "areas/own.lp").write_text(MODEL)
    study = load_study(folder, only=["own"])
    inputs = GetInputsResponse(
        area="own",
        brief=study.brief("own", from_period),
        area_json=study.area_json["own"],
        base_plan_json=base,
    )
    zeros = [0.0] * (2 - from_period)
    exact = ConfirmTask(targets_mw=zeros, multipliers=zeros, premiums=[10.0] * len(zeros))
    task = Task(typical_price=1, confirm=exact)
    return Responder(inputs, "model-file" if kind == "model" else "default").answer(Job(task=task))


@pytest.mark.parametrize(("old", "new"), [("model", "units"), ("units", "model")])
def test_a_past_that_the_new_file_cannot_keep_is_bad_input(
    tmp_path: Path, old: str, new: str
) -> None:
    base = confirm(tmp_path, old).plan_json
    assert json.loads(base)["flows"] == {"link": [0, 0]}
    assert confirm(tmp_path, old, 1, base).plan_json
    refused = confirm(tmp_path, new, 1, base)
    assert refused.answer.status == Answer.STATUS_BAD_INPUT
    assert "run from period 0" in refused.failure
    assert "start the horizon at the next period" in refused.failure  # It rewrites no past hour.
    assert confirm(tmp_path, new, 0, base).plan_json
