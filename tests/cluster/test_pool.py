"""Scheduling and admission on real processes. The simulator has the stories that depend on time."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import psutil
import pytest
from tieline.client import Access, Coordinator, TurnedAwayError, results
from tieline.operations.cluster import processes
from tieline.v1.coordinator_pb2 import Run

from tests.cluster import stubborn
from tests.cluster.rig import BASIN, DEADLINE_S, NORTH, Rig, write_json
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("pool")

DEADLINE = timedelta(seconds=DEADLINE_S)
SPARES = f"{NORTH}-worker-1", f"{BASIN}-worker-1"


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    scratch = tmp_path_factory.mktemp("pool")
    solver = f"{stubborn.__name__}:Stubborn"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
        patch.setenv(stubborn.TRAP, str(scratch))
        with Rig(scratch, 3, "--replicas", 1, "--workers", 2, "--solver", solver).running() as rig:
            rig.commit()
            yield rig


@pytest.fixture
def coordinator(rig: Rig) -> Iterator[Coordinator]:
    rig.up()
    with Coordinator(Access.open(rig.folder).endpoint()) as coordinator:
        yield coordinator


def hang(rig: Rig, coordinator: Coordinator, *, what_if: bool) -> tuple[Run, psutil.Process]:
    """Starts a run, and returns once one of its solvers hangs."""
    trap = rig.folder.parent
    coordinator.follow(coordinator.submit(DEADLINE))  # On unchanged data nothing would be solved.
    (trap / "hang").touch()
    run = coordinator.submit(DEADLINE, scenario="cold-snap", what_if=what_if)
    (caught,) = eventually(lambda: list(trap.glob("*.pid")))
    caught.unlink()
    return run, psutil.Process(int(caught.stem))


def assert_valid(rig: Rig, run: Run) -> None:
    assert run.outcome != Run.OUTCOME_REFUSED, run.reason
    results.save_run(Access.open(rig.folder), run, out := rig.new_result())
    rig.assert_valid(out, run.request.scenario or None)


def test_a_what_if_that_ignores_its_interrupt_holds_up_no_publishing_run(
    rig: Rig, coordinator: Coordinator
) -> None:
    rig.kill(*SPARES)
    what_if, solver = hang(rig, coordinator, what_if=True)
    rig.commit()
    assert processes.is_alive(solver)  # It might only be slow.

    coordinator.cancel(what_if.id)
    eventually(lambda: not processes.is_alive(solver))
    assert_valid(rig, coordinator.follow(coordinator.submit(DEADLINE, what_if=True)))


def test_an_earlier_deadline_kills_a_solver_that_ignores_its_interrupt(
    rig: Rig, coordinator: Coordinator
) -> None:
    rig.kill(*SPARES)
    relaxed, solver = hang(rig, coordinator, what_if=False)
    urgent = coordinator.follow(coordinator.submit(DEADLINE / 2))
    relaxed = coordinator.follow(relaxed)
    assert not processes.is_alive(solver)
    assert relaxed.version == urgent.version + 1
    assert_valid(rig, urgent)
    assert_valid(rig, relaxed)


def test_a_worker_that_joins_overtakes_one_that_hangs(rig: Rig, coordinator: Coordinator) -> None:
    rig.kill(*SPARES)
    run, solver = hang(rig, coordinator, what_if=False)
    rig.up()
    assert_valid(rig, coordinator.follow(run))
    eventually(lambda: not processes.is_alive(solver))


def test_a_flood_is_queued_or_turned_away_while_workers_leave(
    rig: Rig, coordinator: Coordinator
) -> None:
    config = rig.folder / "nodes/coordinator-0/node.json"
    limits = {"running_what_ifs": 3, "queued_what_ifs": 2}
    settings = json.loads(config.read_bytes())
    write_json(config, settings | {"limits": settings["limits"] | limits})
    rig.kill("coordinator-0")
    rig.up()

    def submit(_: int) -> Run | None:
        try:
            return coordinator.submit(DEADLINE, what_if=True, scenario="cold-snap")
        except TurnedAwayError:
            return None

    with rig.paused(f"{NORTH}-worker-0", f"{NORTH}-worker-1"), ThreadPoolExecutor(16) as pool:
        accepted = [run for run in pool.map(submit, range(100)) if run]
        assert len(accepted) == 5
        assert "the limit is 5" in rig.run("--what-if").json(status=4)["error"]
        publishing = coordinator.submit(DEADLINE)
    assert_valid(rig, coordinator.follow(publishing))
    rig.kill(f"{NORTH}-worker-0", f"{BASIN}-worker-1")
    for run in accepted:
        assert_valid(rig, coordinator.follow(run))
