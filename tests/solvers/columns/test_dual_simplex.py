"""Our simplex against HiGHS, from bases that are wrong in every way."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.columns import dual_simplex
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.last_resort import solve_with_highs
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sparse import Block, Sparse
from tieline.solvers.program import InfeasibleError


def random_programme(rng: np.random.Generator) -> Separable:
    """Small whole numbers and repeated columns make ties and singular bases common."""
    rows, others = int(rng.integers(1, 120)), int(rng.integers(1, 200))
    is_filled = rng.random((rows, others)) < rng.choice([2 / rows, 0.3])
    table = (rng.integers(-3, 4, is_filled.shape) * is_filled)[:, rng.integers(others, size=others)]
    table = np.hstack([table * rng.choice([1, 100], others), -np.eye(rows)])
    row, column = np.nonzero(table)
    matrix = Sparse.of(rows, rows + others, Block(row, column, table[row, column]))

    count = matrix.width
    lower = rng.integers(-5, 1, count).astype(np.float64)
    upper = lower + rng.integers(0, 10, count)
    kinks, slopes = (np.sort(rng.integers(-5, 6, (count, n))).astype(np.float64) for n in (4, 5))
    curves = Curves.table(kinks, slopes * rng.integers(2, size=(count, 1)), lower, upper, 0)
    feasible = np.clip(rng.normal(0, 3, count).round(), lower, upper)
    metric = rng.choice([1e-7, 0.01, 1], rows)
    return Separable(curves, matrix, matrix.times(feasible), others + np.arange(rows), metric)


def minimise_from_anywhere(programme: Separable, rng: np.random.Generator) -> Vertex:
    count = programme.matrix.width
    basic = rng.random(count) < rng.random()
    values, prices = rng.normal(0, 3, (2, count))
    return dual_simplex.minimise(programme, basic, values, prices, money_unit=1)


@pytest.mark.parametrize("seed", range(60))
def test_finds_the_optimum_unaided(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    rng = np.random.default_rng(seed)
    programme = random_programme(rng)
    curves, matrix = programme.curves, programme.matrix
    optimum = pytest.approx(curves.cost(solve_with_highs(programme, 1).values), abs=0.01)

    monkeypatch.delattr(dual_simplex, "solve_with_highs")
    found = minimise_from_anywhere(programme, rng)
    assert found.basic.sum() == matrix.height
    assert matrix.times(found.values) == pytest.approx(programme.rhs, abs=1e-5)
    assert curves.cost(found.values) == optimum
    best = curves.best_response(matrix.transposed_times(found.duals))
    assert curves.cost(best) + found.duals @ (programme.rhs - matrix.times(best)) == optimum


@pytest.mark.parametrize("seed", range(3))
def test_hundreds_of_sparse_updates_stay_accurate(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As in a clearing, a column spans two periods, so the factors last for many pivots."""
    rng, rows = np.random.default_rng(seed), 2000
    own, count = np.arange(rows), 4 * rows
    blocks = [Block(own, k * rows + own, rng.uniform(0.5, 2, rows)) for k in range(3)]
    blocks += [Block.filled(own[1:], own[:-1], -1), Block.filled(own, 3 * rows + own, -1)]
    matrix = Sparse.of(rows, count, *blocks)
    curves = Curves.linear(np.zeros(count), np.ones(count), rng.normal(size=count))
    rhs = matrix.times(rng.random(count))
    programme = Separable(curves, matrix, rhs, 3 * rows + own, np.ones(rows))
    optimum = curves.cost(solve_with_highs(programme, 1).values)

    iterate, updates, zeros = dual_simplex._iterate, [], np.zeros(count)

    def counted(*arguments):
        result = iterate(*arguments)
        updates.append(arguments[3].size[0])
        return result

    monkeypatch.delattr(dual_simplex, "solve_with_highs")
    monkeypatch.setattr(dual_simplex, "_iterate", counted)
    found = dual_simplex.minimise(programme, np.arange(count) >= 3 * rows, zeros, zeros, 1)
    assert curves.cost(found.values) == pytest.approx(optimum, abs=0.01)
    assert min(updates[:2]) > 256


def test_distrusts_an_optimum_that_breaks_the_equations(monkeypatch: pytest.MonkeyPatch) -> None:
    rng = np.random.default_rng(0)
    programme = random_programme(rng)
    monkeypatch.setattr(dual_simplex, "_iterate", lambda *_: (True, 0))
    found = minimise_from_anywhere(programme, rng)
    assert programme.matrix.times(found.values) == pytest.approx(programme.rhs, abs=1e-5)


def test_reports_a_programme_without_a_solution() -> None:
    rng = np.random.default_rng(0)
    programme = random_programme(rng)
    with pytest.raises(InfeasibleError):
        minimise_from_anywhere(replace(programme, rhs=programme.rhs + 1e6), rng)
