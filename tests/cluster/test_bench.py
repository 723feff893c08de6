import json
import subprocess
import sys
from pathlib import Path

from tieline.operations.cluster import Cluster, processes

BENCH = Path(__file__).parents[2] / "bench" / "main_job.py"


def test_the_benchmark_reports_a_checked_run_and_stops_its_cluster(tmp_path: Path) -> None:
    size = "--areas=2", "--generators=5:8", "--periods=6", "--replicas=1", "--improve-for=3s"
    more = "--intraday=wind-forecast", "--from-period=1", f"--keep={tmp_path / 'kept'}"
    checker = tmp_path / "checker"
    checker.write_text(f'#!/bin/sh\necho "$4" >> {tmp_path / "asked"}\n')
    checker.chmod(0o700)
    command = [sys.executable, str(BENCH), *size, *more, f"--checker={checker}", "--json"]
    figures = json.loads(subprocess.check_output(command))
    assert figures["valid"]
    assert (tmp_path / "asked").read_text().splitlines() == ["wind-forecast", ""]
    assert 0 < figures["intraday"]["wind-forecast"]["cost"] != figures["cost"]
    assert all(figures[name] > 0 for name in ("seconds", "rounds", "solves", "cost"))
    assert 0 < figures["solving_seconds"] < figures["seconds"] < figures["command_seconds"]
    assert processes.find(Cluster.open(tmp_path / "kept/cluster").nodes) == {}


def test_targets_without_updates_leave_their_columns_open() -> None:
    size = "--areas=2", "--generators=5:8", "--periods=6", "--replicas=1", "--improve-for=0s"
    command = [sys.executable, "-m", "bench", "targets", "hours", "--count=1", "--updates=0"]
    table = subprocess.check_output([*command, *size], cwd=BENCH.parents[1], text=True)
    assert table.splitlines()[-1].split()[-2:] == ["nan", "nan"]
