"""Times the upgrade of a local cluster in which another build has committed a day of versions."""

import argparse
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.main_job import tieline, workspace

DEADLINE = ("--deadline", "900s")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("old", type=Path, help="the other build's .venv/bin")
    parser.add_argument("--versions", type=int, default=96)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--keep", type=Path, help="keep the day in this folder, and use it again")


def main(arguments: argparse.Namespace) -> None:
    with workspace(arguments.keep) as folder:
        upgrade = Upgrade(arguments.old, folder, arguments.versions)
        try:
            if not upgrade.day.exists():
                upgrade.play_a_day()
            for _ in range(arguments.repeats):
                print(json.dumps(upgrade.time()), flush=True)
        finally:
            tieline("down", "--dir", upgrade.cluster)


class Upgrade:
    def __init__(self, programs: Path, folder: Path, versions: int) -> None:
        self._programs, self._folder, self._versions = programs, folder, versions
        self.study, self.cluster, self.day = folder / "study", folder / "cluster", folder / "day"
        self._at = ("--dir", self.cluster)
        self._seconds: dict[str, float] = {}

    def play_a_day(self) -> None:
        """A day-ahead run, and then four intraday runs for each period."""
        self._old("tieline", "generate", self.study)
        self._old("tieline", "up", self.study, *self._at)
        for slot in range(self._versions):
            self._old("tieline", "run", *self._at, *DEADLINE, "--from-period", slot // 4)
        self._old("tieline", "down", *self._at)
        shutil.copytree(self.cluster, self.day)

    def time(self) -> dict[str, float]:
        """Follows the runbook. The seconds do not include installing the wheel."""
        shutil.rmtree(self.cluster)
        shutil.copytree(self.day, self.cluster)
        self._old("tieline", "up", self.study, *self._at)
        before = json.loads(self._old("tieline", "schedule", *self._at, "--json"))
        with self._step("backups"), TemporaryDirectory(dir=self._folder) as backups:
            for config in self.cluster.glob("nodes/*-0/node.json"):
                if "worker" not in config.parent.name:
                    self._old("tielined", "backup", config, Path(backups, config.parent.name))
        with self._step("down"):
            self._old("tieline", "down", *self._at)
        with self._step("up"):
            tieline("up", self.study, *self._at)
        with self._step("load"):
            tieline("load", *self._at)
        after = json.loads(tieline("schedule", *self._at, "--json"))
        with self._step("next run"):
            options = ("--from-period", self._versions // 4, "--json")
            run = json.loads(tieline("run", *self._at, *DEADLINE, *options))
        if after["flows"] != before["flows"] or run["version"] != self._versions + 1:
            sys.exit(f"the upgrade did not keep version {self._versions}")
        tieline("down", *self._at)
        return self._seconds

    def _old(self, program: str, *words: object) -> str:
        command = [str(word) for word in (self._programs / program, *words)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    @contextmanager
    def _step(self, name: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self._seconds[name] = round(time.monotonic() - began, 1)
