"""An engine that is an external program: its files, and all the ways in which it may fail."""

import json
import os
import signal
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.responder import Responder
from tieline.area.tasks.standing import standing_plan
from tieline.area.worker.config import WorkerConfig
from tieline.client import BadRequestError
from tieline.external.messages import PlanRequest, schema
from tieline.external.program import ExternalProgram
from tieline.operations.cluster.processes import is_alive
from tieline.study import load_study
from tieline.v1.border_pb2 import Answer, ConfirmTask, Task
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from tests.adapter.example import ENGINES
from tests.cluster.rig import write_json
from tests.docs.markdown import ROOT
from tests.waiting import eventually

# It leaves the caller's session, as a licence daemon does, and notes where the request is.
DAEMON = 'setsid sleep 600 & echo "$! $2" > noted.tmp; mv noted.tmp noted; '
ZEROS = [0] * 8
IDLE = {"exports_mw": {"road": ZEROS, "ridge": ZEROS}, "plan": {"mw": ZEROS}, "timed_out": False}


def shell(script: str, folder: Path, time_limit_s: float = 60) -> ExternalProgram:
    command = ["sh", "-c", script, "engine"]
    return ExternalProgram(command=command, folder=str(folder), time_limit_s=time_limit_s)


def writes(answer: object) -> str:
    return f"echo '{json.dumps(answer)}' > $3"


def answer_of(solver: str, *closed_ties: str) -> FinishJobRequest:
    study = load_study(ENGINES, only=["quarry"])
    brief, area_json = study.brief("quarry"), study.area_json["quarry"]
    for tie in (tie for tie in brief.ties if tie.name in closed_ties):
        tie.limit_mw[:] = tie.reverse_limit_mw[:] = ZEROS
    inputs = GetInputsResponse(area="quarry", brief=brief, area_json=area_json)
    confirm = ConfirmTask(targets_mw=[0] * 16, multipliers=[-50] * 16, premiums=[10] * 16)
    return Responder(inputs, solver).answer(Job(task=Task(confirm=confirm, typical_price=50)))


def nothing_is_left(folder: Path) -> bool:
    pid, request = (folder / "noted").read_text().split()
    try:
        alive = is_alive(daemon := psutil.Process(int(pid))) and daemon.name() == "sleep"
    except psutil.NoSuchProcess:
        alive = False
    return not alive and not Path(request).parent.exists()


def test_the_published_schema_is_current_and_requests_fit_it(tmp_path: Path) -> None:
    assert json.loads((ROOT / "docs/engine.schema.json").read_text()) == json.loads(schema())
    answer_of(shell("cp $2 request.json", tmp_path).as_solver())
    text = (tmp_path / "request.json").read_text()
    assert PlanRequest.model_validate_json(text).model_dump(exclude_unset=True) == json.loads(text)


def test_a_program_is_told_which_ties_are_closed(tmp_path: Path) -> None:
    answer_of(shell("cp $2 request.json", tmp_path).as_solver(), "road")
    request = PlanRequest.model_validate_json((tmp_path / "request.json").read_text())
    assert request.closed_ties == ["road"]


@pytest.mark.parametrize(
    ("script", "words"),
    [
        ("echo no licence >&2; exit 7", "exit status 7. Its output ended with:\nno licence"),
        ("kill -SEGV $$", "killed by signal 11 (Segmentation fault)"),
        ("true", "wrote no answer"),
        ("mkfifo $3", "wrote no answer"),
        ("echo oops > $3", "is not a PlanAnswer: the whole file: Invalid JSON"),
        (writes(IDLE | {"bound": float("nan")}), "bound: Input should be a finite number"),
        (writes(IDLE | {"price": {}}), "price: Extra inputs are not permitted"),
        (writes({}), "exports_mw lacks 'ridge'"),
        (writes(IDLE | {"plan": {"mw": [1]}}), "each of the 8 open periods, and has 1"),
        (
            writes({"exports_mw": {"road": [0, 0, 90, *ZEROS[3:]], "ridge": ZEROS}}),
            "tie road exceeds its bid's limit by 10.000 MW in open period 2",
        ),
        (writes(IDLE), "answer to `check` is not a CheckAnswer"),
        (
            f"[ $1 = plan ] && {writes(IDLE)} || {writes({'violations': ['dark'], 'cost': 0})}",
            "quarry: dark",
        ),
    ],
)
def test_a_failure_is_told_to_the_gateway_and_only_its_status_may_leave(
    tmp_path: Path, script: str, words: str
) -> None:
    reply = answer_of(shell(DAEMON + script, tmp_path).as_solver())
    assert words in reply.failure
    assert "Traceback" not in reply.failure
    assert reply.answer == Answer(status=Answer.STATUS_SOLVER_FAILED)
    assert nothing_is_left(tmp_path)


@pytest.mark.parametrize("script", ["trap '' TERM INT; sleep 600", "yes"])
def test_a_program_that_hangs_is_stopped(tmp_path: Path, script: str) -> None:
    reply = answer_of(shell(DAEMON + script, tmp_path, time_limit_s=0.5).as_solver())
    assert "gave no answer in 1 s" in reply.failure
    assert len(reply.failure) < 2000
    assert not (tmp_path / "noted").exists() or nothing_is_left(tmp_path)


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_a_program_ends_with_a_worker_that_is_killed(tmp_path: Path, kill: object) -> None:
    call = "import sys, tieline.external.program as p; p.ExternalProgram.from_solver(sys.argv[1])"
    solver = shell(DAEMON + "sleep 600", tmp_path).as_solver()
    command = [sys.executable, "-c", f"{call}.call('plan', b'')", solver]
    with subprocess.Popen(command, start_new_session=True) as worker:
        eventually((tmp_path / "noted").exists)
        assert callable(kill)
        kill(worker.pid, signal.SIGKILL)
    eventually(lambda: nothing_is_left(tmp_path))


def test_only_the_workers_own_file_names_a_command(tmp_path: Path) -> None:
    reply = answer_of("default")
    assert reply.answer.status == Answer.STATUS_BAD_INPUT
    assert "the worker's node.json names none" in reply.failure

    config = {"gateways": ["here:1"], "tls": dict.fromkeys(("cert", "key", "ca"), "")}
    write_json(path := tmp_path / "node.json", config | {"program": {"command": ["./engine"]}})
    with pytest.raises(BadRequestError, match=r"program\.command: './engine' is not a program"):
        WorkerConfig.read(path)
    (tmp_path / "engine").write_text("#!/bin/sh\nexit 5")
    (tmp_path / "engine").chmod(0o700)
    assert "exit status 5" in answer_of(WorkerConfig.read(path).solver).failure


def test_a_check_that_crashes_on_the_last_versions_plan_only_keeps_that_plan_from_standing(
    tmp_path: Path,
) -> None:
    """That plan was made for an earlier file, and may lack a unit that the check looks for."""
    study = load_study(ENGINES, only=["quarry"])
    valid = f"[ $1 = plan ] && {writes(IDLE)} || {writes({'violations': [], 'cost': 0})}"
    base = Plan.from_json("quarry", 8, answer_of(shell(valid, tmp_path).as_solver()).plan_json)
    inputs, targets_mw = AreaInputs.from_study(study, "quarry", 0, base), np.zeros((2, 8))
    assert standing_plan(replace(inputs, program=shell(valid, tmp_path)), targets_mw)
    assert standing_plan(replace(inputs, program=shell("exit 1", tmp_path)), targets_mw) is None
