"""What a what-if costs another worker's publishing run on one processor, by a simulated clock."""

import math
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from tieline.area.worker import activity, loop, renewal
from tieline.area.worker.activity import WATCH_S, ActivityFiles
from tieline.area.worker.priority import Priority
from tieline.area.worker.ration import Ration, Use

TICKS_PER_S = 1000
# A worker looks a little less often than it means to, and so at any moment of a slice.
LATE_TICKS = 3


class OverError(Exception):
    pass


class Machine:
    """One worker has an endless what-if at the foreground's priority, and another publishes."""

    def __init__(self, folder: Path, monkeypatch: pytest.MonkeyPatch, processors: int = 1) -> None:
        self.share = 1.0  # What the solver takes of the processor while the other worker solves.
        self.ticks, self.used_s, self.running = 0, 0.0, True
        self.published_s = self.lost_s = 0.0
        clock = SimpleNamespace(time=self.now, monotonic=self.now)
        monkeypatch.setattr(activity, "time", clock)
        monkeypatch.setattr(loop, "time", clock)
        monkeypatch.setattr(os, "sched_getaffinity", lambda _: {*range(processors)})
        monkeypatch.setattr(renewal, "connect", Mock())

        def touch(file: Path) -> None:
            file.write_text("")
            os.utime(file, (self.now(), self.now()))

        monkeypatch.setattr(Path, "touch", touch)
        ration = Ration()
        self.solver = Mock(priority=Priority.RATIONED, ration=ration, ready=True)
        self.solver.has_ended = lambda: False
        self.solver.resident_bytes = lambda: 0
        self.solver.count_use = lambda _, d: ration.count(Use(self.now(), self.used_s, None), d)
        self.solver.confine = lambda room: setattr(self, "running", bool(room))
        self.worker, self.publisher = loop.Worker(Mock(beacons=folder)), ActivityFiles(folder)
        self.worker._background._process = self.solver
        self.worker._background._last = Mock(done=lambda: False)

    def now(self) -> float:
        return 1000 + self.ticks / TICKS_PER_S

    def run(self, for_s: float, doing: Callable[[float], str]) -> None:
        """At each moment, the other worker is "solving", "lent" for a time slice or "idle"."""
        began, before = self.ticks, "idle"

        def wait(timeout_s: float) -> None:
            nonlocal before
            for _ in range(math.ceil(timeout_s * TICKS_PER_S) + LATE_TICKS):
                if (at_s := (self.ticks - began) / TICKS_PER_S) >= for_s:
                    raise OverError
                now = doing(at_s)
                if now == "solving" and (now != before or self.ticks % 50 == 0):
                    self.publisher.mark_busy()
                if now == "lent" != before:
                    self.publisher.mark_slice(1)
                before, self.ticks = now, self.ticks + 1
                taken = self.running * (self.share if now == "solving" else 1)
                self.used_s += taken / TICKS_PER_S
                if now == "solving":
                    self.published_s += (1 - taken) / TICKS_PER_S
                    self.lost_s += taken / TICKS_PER_S
                elif now != "idle":
                    self.lost_s += 1 / TICKS_PER_S

        self.worker._job_began = Mock(wait=wait)
        with suppress(OverError):
            self.worker._tend_solvers()


@pytest.fixture
def machine(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Machine:
    machine = Machine(tmp_path, monkeypatch)
    machine.run(2, lambda _: "idle")
    return machine


def with_slices(at_s: float) -> str:
    return "solving" if at_s % 13 < 12 else "lent"


def test_a_run_pays_for_no_ration_before_its_first_time_slice(machine: Machine) -> None:
    machine.run(13, with_slices)
    first_look_s = WATCH_S + LATE_TICKS / TICKS_PER_S
    assert machine.lost_s - first_look_s <= (machine.published_s + first_look_s) / 12 + 1e-6
    assert machine.used_s >= 2.95


def test_a_what_if_does_not_overrun_its_time_slices(machine: Machine) -> None:
    machine.run(13, with_slices)
    machine.published_s = machine.lost_s = machine.used_s = 0.0
    machine.run(3 * 13, with_slices)
    assert machine.lost_s <= machine.published_s / 12 + 1e-6
    assert machine.used_s >= 3 * (1 - WATCH_S - 0.02)


@pytest.mark.parametrize("lull_s", [0, 0.55, 0.6, 0.8, 1, 2])
def test_lulls_between_runs_do_not_cost_a_what_if_its_thirteenth(
    machine: Machine, lull_s: float
) -> None:
    machine.run(12, lambda _: "solving")
    machine.used_s = 0.0
    machine.run(60, lambda at_s: "idle" if at_s % 6 < lull_s else "solving")
    assert machine.used_s >= 0.95 * 60 / 13


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue B53: a run also pays for one look, and for a solver's loading",
)
@pytest.mark.parametrize("loaded", [True, False])
def test_a_short_run_is_slowed_by_no_more_than_a_twelfth(machine: Machine, loaded: bool) -> None:
    machine.solver.ready = loaded
    machine.run(13, with_slices)
    assert machine.lost_s <= machine.published_s / 12 + 1e-6


_BESIDE_ANOTHER_PROGRAM = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue B53: a processor that another program fills is taken to be free",
)


@pytest.mark.parametrize("others", [0, pytest.param(1, marks=_BESIDE_ANOTHER_PROGRAM)])
def test_a_solver_at_idle_priority_slows_a_long_run_by_no_more_than_a_twelfth(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, others: int
) -> None:
    """Other programs fill their processors, so both solvers share one, in the measured parts."""
    machine = Machine(tmp_path, monkeypatch, 1 + others)
    machine.solver.priority, machine.share = Priority.BACKGROUND, 0.04
    machine.run(13, with_slices)
    machine.published_s = machine.lost_s = 0.0
    machine.run(3 * 13, with_slices)
    assert machine.lost_s <= machine.published_s / 12 + 1e-6
