"""One fault at a time, on real processes. It may cost time, never a right answer."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from tests.cluster.rig import BASIN, NORTH, Rig
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("faults")

VICTIMS: dict[str, Callable[[Rig], str]] = {
    "coordinator-leader": lambda rig: rig.leader(),
    "gateway-leader": lambda rig: rig.leader(NORTH),
    "worker": lambda rig: f"{NORTH}-worker-0",
}


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    # The floor makes a run last long enough to be interrupted. So does a new cluster: a later run
    # on the same data keeps the last version's flows, in one round.
    with Rig(tmp_path, 2, "--solve-floor", 0.1).running() as rig:
        yield rig


@pytest.mark.parametrize("victim", VICTIMS)
def test_a_kill_in_mid_run_costs_only_time(rig: Rig, victim: str) -> None:
    latest, out, pids = rig.schedule()["version"], rig.new_result(), rig.pids()
    name = VICTIMS[victim](rig)
    run = rig.start_run("--key", f"kill-{victim}", "--out", out)
    rig.under_way(f"kill-{victim}", rounds=3)
    rig.kill(name)
    if victim == "worker":
        rig.up()
    assert run.wait().json()["version"] == latest + 1
    rig.assert_valid(out)

    rig.up()
    assert [node for node, pid in rig.pids().items() if pid != pids[node]] == [name]
    assert rig.versions_by_area() == dict.fromkeys((NORTH, BASIN), latest + 1)


def test_paused_leaders_are_passed_by_and_left_alone(rig: Rig) -> None:
    latest, out, pids = rig.schedule()["version"], rig.new_result(), rig.pids()
    leaders = rig.leader(), rig.leader(BASIN)
    run = rig.start_run("--key", "pause", "--out", out)
    rig.under_way("pause", rounds=3)
    with rig.paused(*leaders):
        assert run.wait().json()["version"] == latest + 1
        rig.up()
        assert rig.pids() == pids
    rig.assert_valid(out)
    for name in leaders:
        assert rig.schedule("--node", name)["version"] == latest + 1


def test_a_replica_without_a_majority_does_not_guess(rig: Rig) -> None:
    with rig.paused("coordinator-1", "coordinator-2"):
        assert "version" not in rig("schedule", "--node", "coordinator-0", "--json").json(4)


def test_a_replica_with_an_emptied_disk_catches_up(rig: Rig) -> None:
    version, name = rig.commit(), f"{BASIN}-gateway-1"
    rig.kill(name)
    eventually(lambda: rig("status", "--json").stdout.count('"down"'))
    shutil.rmtree(rig.nodes()[name]["data_dir"])
    rig.up()
    eventually(lambda: rig("schedule", "--node", name).status != 4)
    assert rig.schedule("--node", name) == rig.schedule("--version", version)
