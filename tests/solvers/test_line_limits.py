"""The search for broken limits, against a power flow of the network without each line."""

import tracemalloc

import numpy as np
import pytest
from tieline.solvers.line_limits import LineLimits, LineRows
from tieline.solvers.problem import AreaProblem, Line


def ring_with_chords(buses, periods, limit_mw):
    random = np.random.default_rng(buses)
    ends = [(bus, (bus + 1) % buses) for bus in range(buses)]
    ends += [tuple(random.choice(buses, 2, replace=False)) for _ in range(buses // 2)]
    limits_mw, ones = np.full(periods, limit_mw), np.ones(periods)
    lines = tuple(
        Line(a, b, random.uniform(0.05, 0.3), 1e6 * ones, None, limits_mw, True) for a, b in ends
    )
    injections_mw = random.normal(0, 50, (buses, periods))
    problem = AreaProblem(periods, ones, ones, np.ones(buses) / buses, lines, (), (), ())
    return problem, injections_mw - injections_mw.mean(axis=0)


def test_each_line_is_reported_with_its_worst_loss():
    problem, injections_mw = ring_with_chords(30, 4, 70.0)
    incidence = np.array([np.eye(30)[x.from_bus] - np.eye(30)[x.to_bus] for x in problem.lines])
    worst_mw = 0
    for lost in np.eye(len(incidence)):
        per_angle = incidence * ((1 - lost) / [line.reactance for line in problem.lines])[:, None]
        after_mw = per_angle @ np.linalg.pinv(incidence.T @ per_angle) @ injections_mw
        worst_mw = np.maximum(worst_mw, np.abs(after_mw))

    limits = LineLimits(problem)
    rows = limits.broken(flows_mw := limits.flows_mw(injections_mw), LineRows.none(), at_once=999)
    assert 0 < len(rows.line) == np.count_nonzero(worst_mw > 70) < np.size(worst_mw)
    assert rows.levels_mw(flows_mw) == pytest.approx(np.asarray(worst_mw)[rows.line, rows.period])


def test_a_network_that_is_overloaded_everywhere_takes_little_memory():
    """It has 39 million broken triples of line, loss and period."""
    problem, injections_mw = ring_with_chords(600, 48, 0.001)
    limits = LineLimits(problem)
    flows_mw = limits.flows_mw(injections_mw)
    tracemalloc.start()
    rows = limits.broken(flows_mw, LineRows.none(), at_once=10)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(rows.line) == 480
    assert peak_bytes < 200e6
