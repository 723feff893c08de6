"""Threads change no result, survive a fork, and stay away from a busy machine."""

import multiprocessing
import os
import threading
from pathlib import Path

import numpy as np
import pytest
from tieline.solvers.columns import cores
from tieline.solvers.columns.dispatch.meshed import MeshedDispatcher
from tieline.solvers.columns.interior import path

from tests.solvers.columns.test_meshed_dispatch import committed


@pytest.fixture
def idle(monkeypatch):
    monkeypatch.setattr(cores, "has_idle_core", lambda _: True)


def meeting():
    """It ends only if two threads work at once."""
    barrier = threading.Barrier(2, timeout=60)
    return sorted(cores.side_by_side(lambda _: barrier.wait(), range(2)))


def test_the_number_of_threads_changes_no_digit(monkeypatch):
    problem, terms, on = committed(1)
    monkeypatch.setattr(path, "_LARGE", 0)
    found = []
    for is_idle in (False, True):
        monkeypatch.setattr(cores, "has_idle_core", lambda _, is_idle=is_idle: is_idle)
        solution = MeshedDispatcher(problem).solve(terms, on)
        found.append([solution.output_mw, solution.marginal_cost])
    assert all(map(np.array_equal, *found))


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_fork_gets_threads_of_its_own(idle):
    assert meeting() == [0, 1]
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply(meeting) == [0, 1]


def test_a_failure_in_any_part_reaches_the_caller(idle):
    barrier = threading.Barrier(2, timeout=60)

    def fail_in_a_helper(_):
        barrier.wait()
        if threading.current_thread().name.startswith("solver"):
            raise ArithmeticError

    with pytest.raises(ArithmeticError):
        cores.side_by_side(fail_in_a_helper, range(2))


@pytest.mark.parametrize(
    ("running", "allowed", "is_idle"), [(31, 32, True), (32, 32, False), (1, 1, False)]
)
def test_only_idle_cores_are_used(monkeypatch, running, allowed, is_idle):
    monkeypatch.setattr(Path, "read_text", lambda _: f"1.00 1.00 1.00 {running}/900 77\n")
    monkeypatch.setattr(os, "cpu_count", lambda: 32)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(allowed))
    assert cores.has_idle_core.__wrapped__(0) == is_idle
