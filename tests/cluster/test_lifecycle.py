"""Starting and stopping."""

import errno
import json
import os
import re
import shutil
import subprocess
import threading
from pathlib import Path

import psutil
import pytest
from tieline.client.trust import Trust
from tieline.generate import Settings, generate
from tieline.operations.cluster import Cluster, processes
from tieline.operations.party.party import Party
from tieline.operations.programs import program

from tests.cluster.rig import BASIN, NORTH, Rig, tieline, write_json
from tests.deploy.parties import cut_down, new_host
from tests.waiting import eventually


def test_down_leaves_no_process_and_up_brings_back_the_versions(tmp_path: Path) -> None:
    with Rig(tmp_path, 3, "--replicas", 5).running() as rig:
        assert len(rig.nodes()) == 3 * 5 + 2
        rig.commit()
        published = rig.schedule()
        nodes = [psutil.Process(pid) for pid in rig.pids().values()]
        everyone = nodes + [child for node in nodes for child in node.children()]
        nodes[0].suspend()
        nodes[-1].suspend()

        assert rig("down").status == 0
        assert not any(map(processes.is_alive, everyone))
        assert rig("status").status == 4
        log = Path(rig.nodes()["coordinator-1"]["log"]).read_text()
        assert re.search(r'"msg":"stopping".*"cause":"terminated', log)

        # The cluster holds all that it needs.
        shutil.rmtree(rig.study)
        rig.up()
        assert rig.schedule() == published
        assert rig.run("--scenario", "cold-snap").json()["version"] == 2


def test_stopping_survives_a_pid_that_a_thread_has_taken_over(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pidfd_open, node = os.pidfd_open, psutil.Popen(["sleep", "60"])

    def as_for_a_thread(pid: int, flags: int) -> int:
        if pid == node.pid:
            raise OSError(errno.ENOENT, os.strerror(errno.ENOENT))
        return pidfd_open(pid, flags)

    monkeypatch.setattr(os, "pidfd_open", as_for_a_thread)
    processes.stop([node])
    assert node.poll() is not None


def test_reaping_passes_over_a_real_thread() -> None:
    """psutil raises a bare OSError for a live thread, where a zombie gets one of its own errors."""
    done = threading.Event()
    thread = threading.Thread(target=done.wait)
    thread.start()
    try:
        processes._reap([psutil.Process(thread.native_id)])
    finally:
        done.set()


def test_nodes_started_by_hand_take_part(tmp_path: Path) -> None:
    with Rig(tmp_path, 4, "--replicas", 1).running() as rig:
        by_hand = {
            "coordinator-0": ("tielined", "serve"),
            f"{NORTH}-worker-0": ("tieline", "worker"),
        }
        doomed = [psutil.Process(rig.pids()[name]) for name in by_hand]
        rig.kill(*by_hand)
        eventually(lambda: not any(map(processes.is_alive, doomed)))
        started = {
            name: subprocess.Popen(
                [program(command), verb, "node.json"], cwd=rig.folder / "nodes" / name
            )
            for name, (command, verb) in by_hand.items()
        }
        assert rig.commit() == 1
        rig.up()
        assert all(rig.pids()[name] == process.pid for name, process in started.items())
    assert all(process.poll() is not None for process in started.values())


def test_floors_workers_and_a_reloaded_study(tmp_path: Path) -> None:
    floor_s = 0.1
    options = "--replicas", 1, "--workers", 2, "--solve-floor", f"{BASIN}={floor_s}"
    with Rig(tmp_path, 5, *options).running() as rig:
        workers = [node for node in rig.nodes().values() if node["role"] == "worker"]
        assert sorted(worker["area"] for worker in workers) == [NORTH, NORTH, BASIN, BASIN]

        path = rig.study / f"areas/{NORTH}.json"
        area = json.loads(path.read_bytes())
        write_json(path, area | {"demand": [0.98 * mw for mw in area["demand"]]})
        write_json(rig.study / "scenarios/new/grid.json", {})
        rig.run("--scenario", "new").assert_bad_input("tieline load")
        assert rig("load").status == 0

        out = rig.new_result()
        report = rig.run("--scenario", "new", "--out", out).json()
        rig.assert_valid(out)
        assert report["seconds"] >= floor_s * report["solves"][BASIN] / 2


def test_up_starts_an_area_that_the_study_has_gained(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    generate(whole := tmp_path / "whole", Settings(3, (5, 8), ties=3, periods=6))
    shutil.rmtree(rig.study)
    cut_down(whole, [NORTH, BASIN], most_ties=1).rename(rig.study)
    with rig.running():
        rig.commit()
        before = rig.pids()
        shutil.copytree(whole, rig.study, dirs_exist_ok=True)
        rig("load").assert_bad_input("corran-coast is new", "tieline up")
        rig.up()
        assert before.items() < rig.pids().items()
        assert rig.commit() == 2
        assert rig("schedule", "--version", 1, "--out", rig.new_result()).status == 0


def test_down_finds_nodes_behind_a_link_and_in_a_renamed_folder(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        nodes, original = [psutil.Process(pid) for pid in rig.pids().values()], rig.folder
        try:
            (original / "nodes").rename(tmp_path / "disk")
            (original / "nodes").symlink_to(tmp_path / "disk")
            rig.folder = original.rename(tmp_path / "renamed")
            assert rig("down").status == 0
            assert not any(map(processes.is_alive, nodes))
        finally:
            processes.stop(nodes)


@pytest.mark.parametrize("old_machine", ["running", "lost"])
def test_workers_follow_a_gateway_of_one_that_moves(tmp_path: Path, old_machine: str) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        party, worker = Party(rig.folder / "credentials/areas" / NORTH), f"{NORTH}-worker-0"
        gateway, folder = f"{NORTH}-gateway-0", rig.folder / "nodes" / worker
        if old_machine == "lost":
            processes.stop([psutil.Process(rig.pids()[gateway])])
        said = tieline("party", "move", party.folder, gateway, f"{new_host()}:7400").stdout
        if old_machine == "lost":
            assert "enrol each of them again" in said
            party.enrol(folder, "worker", worker)
        eventually(lambda: Trust.read(folder).own.replicas == party.trust.own.replicas)


def test_a_lone_coordinator_refuses_runs_before_any_area_has_confirmed_its_disk(
    tmp_path: Path,
) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        version, cluster = rig.commit(), Cluster.open(rig.folder)
        assert rig("down").status == 0
        processes.start(cluster.replicas(None)[0])
        assert rig.run("--key", "early", deadline=1).json(3)["latest_version"] is None
        rig.up()
        eventually(lambda: rig("schedule").status == 0)
        assert rig.run("--key", "early").json(3)["latest_version"] == version
