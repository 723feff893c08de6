"""A row's coefficients, however large or small, do not widen what a check lets pass."""

from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from scipy import sparse
from scipy.optimize import Bounds, milp
from tieline.adapter import Area, Charge, Dispatch, Engine, Request, Solver
from tieline.adapter.big_m import BigMs, Rows
from tieline.adapter.pypsa import PypsaSolver
from tieline.adapter.switched import implied_rows
from tieline.area.alone import go_alone
from tieline.area.model.inputs import AreaInputs
from tieline.study import InputError, load_study

from tests.cluster.rig import write_json

BOUNDED = "Bounds\n gas_0 <= 200\n"


def area(folder: Path, rows: str, per_mw: int = 1) -> AreaInputs:
    """100 MW from gas cost 11,000, and from oil 20,000."""
    ties = {"t": {"from": "own", "to": "town", "limit_mw": 0}}
    write_json(folder / "grid.json", {"periods": 1, "areas": ["own", "town"], "ties": ties})
    file = {"solver": "model-file", "model_file": "own.lp", "typical_price": 50}
    write_json(folder / "areas/own.json", file | {"exports": {"t": "x_{t}"}})
    (folder / "areas/own.lp").write_text(
        f"Min\n {20 / per_mw} gas_0 + 9000 on_0 + {200 / per_mw} oil_0\nst\n"
        f" b: gas_0 + oil_0 - {per_mw} x_0 = {100 * per_mw}\n"
        f"{rows}Binary\n on_0\nEnd"
    )
    return AreaInputs.from_study(load_study(folder, only=["own"]), "own")


def faults(engine: Engine, **values: float) -> str:
    values = {"gas": 100, "oil": 0, "x": 0, "off": 1, "spare": 0} | values
    plan = {f"{name}_{{t}}": np.array([value]) for name, value in values.items()}
    plan = {name: row for name, row in plan.items() if name in engine._horizon.open}  # type: ignore[attr-defined]
    return "\n".join(engine.violations(Dispatch({"t": np.zeros(1)}, plan)))


@pytest.mark.parametrize(
    "rows",
    [
        f" most: gas_0 - 1e9 on_0 <= 0\n{BOUNDED}",
        f" most: 1e12 on_0 - gas_0 >= 0\n{BOUNDED}",
        f" most: 1e-9 gas_0 - on_0 <= 0\n{BOUNDED}",
        " most: gas_0 - 1e9 on_0 <= 0\n site: gas_0 + oil_0 <= 200\n",
        " most: gas_0 - 1e6 on_0 <= 0\n",
        f" most: gas_0 + 1e9 off_0 <= 1e9\n e: on_0 + off_0 = 1\n{BOUNDED}Binary\n off_0\n",
        " most: gas_0 - 200 on_0 - 1e9 spare_0 <= 0\nBounds\n spare_0 = 0\n",
        " most: 1e6 gas_0 - 2e8 on_0 <= 0\n",
    ],
)
def test_a_unit_that_is_off_makes_nothing(tmp_path: Path, rows: str) -> None:
    inputs = area(tmp_path, rows)
    assert go_alone(inputs).cost == pytest.approx(11_000)
    for noise in (0, 1e-5):
        assert "row most" in faults(inputs.own_solver(), on=noise, off=1 - noise, spare=noise)
    assert not faults(inputs.own_solver(), on=1, off=0)


@pytest.mark.parametrize(
    "rows",
    [
        " most: gas_0 - 1e9 on_0 <= 0\n",
        f" most: gas_0 - 1e9 u_0 <= 0\n e: u_0 - on_0 = 0\n{BOUNDED} u_0 <= 1\n",
        f" most: gas_0 - 1e9 u_0 <= 0\n e: u_0 - on_0 <= 0\n{BOUNDED}",
        " most: -2e9 <= gas_0 - 1e9 on_0 <= 0\n",
    ],
)
def test_an_m_that_cannot_be_tightened_is_rejected_by_name(tmp_path: Path, rows: str) -> None:
    with pytest.raises(InputError, match=r"own\.json.*model_file.*row most"):
        area(tmp_path, rows)


def test_a_model_in_watts_is_judged_in_mw(tmp_path: Path) -> None:
    inputs = area(tmp_path, " most: gas_0 - 2e8 on_0 <= 0\n", per_mw=10**6)
    assert go_alone(inputs).cost == pytest.approx(11_000)
    with pytest.raises(InputError, match="row most"):
        area(tmp_path, " most: gas_0 - 1e14 on_0 <= 0\n", per_mw=10**6)


def test_the_m_of_a_ranged_row_is_tightened(tmp_path: Path) -> None:
    solver = area(tmp_path, f" most: -1e9 <= gas_0 - 1e9 on_0 <= 0\n{BOUNDED}").own_solver()
    assert isinstance(solver, Solver)
    relaxed = solver.solve(Request([Charge([("t", 0, 1)], 0, [])], [], whole=False))
    assert relaxed
    assert relaxed.plan["on_{t}"] == pytest.approx(0.5)


def test_a_dear_start_is_no_big_m(tmp_path: Path) -> None:
    rows = " most: gas_0 - 200 on_0 <= 0\n start: paid_0 - 5e7 on_0 >= 0\n"
    assert go_alone(area(tmp_path, rows)).cost == pytest.approx(11_000)


def test_tightening_keeps_every_whole_solution_and_adds_none() -> None:
    random, changed = np.random.default_rng(0), 0
    points = np.array([*product([-5, 0, 2.5, 9], [0, 1, 7], [0, 1], [0, 1, 2])], float)
    for _ in range(300):
        rows = random.integers(-3, 4, (3, 4)) * random.choice([1, 1e7], (3, 4)) ** [0, 0, 1, 1]
        is_upper = random.random(3) < 0.5
        limits = rows @ points[random.integers(len(points))] + np.where(is_upper, 0.25, -0.25)
        limits = np.where(is_upper, -np.inf, limits), np.where(is_upper, limits, np.inf)
        model = Rows(
            points.min(0), points.max(0), sparse.csr_array(rows), *limits, np.array([2, 3])
        )
        tight, lower, upper = BigMs(model).tightened()
        before, after = points @ rows.T, points @ tight.toarray().T
        allowed = ((limits[0] <= before) & (before <= limits[1])).all(axis=1)
        assert (((lower - 1e-6 <= after) & (after <= upper + 1e-6)).all(axis=1) == allowed).all()
        changed += (tight.toarray() != rows).any()
    assert changed > 50


def network(**fields: Any) -> PypsaSolver:
    pytest.importorskip("pypsa")
    file = {"solver": "pypsa", "buses": {"b": {}}, "loads": {"l": {"bus": "b", "p_set": 100}}}
    return PypsaSolver(Area(file | fields, [], 1, 0, 1, {}))


@pytest.mark.parametrize("weight", [4e-7, 1, 1e9])
def test_a_pypsa_budget_in_any_unit(weight: float) -> None:
    def broken(mwh: float) -> bool:
        solver = network(
            generators={"g": {"bus": "b", "p_nom": 200, "carrier": "gas"}},
            carriers={"gas": {"co2_emissions": weight}},
            global_constraints={"co2": {"sense": "<=", "constant": weight * mwh}},
        )
        return any(solver.violations(Dispatch({}, {"generators/g/p": np.array([100.0])})))

    assert not broken(100)
    assert broken(99.99)


def test_a_committable_pypsa_unit_needs_its_real_capacity() -> None:
    with pytest.raises(ValueError, match="real capacity"):
        network(generators={"g": {"bus": "b", "p_nom": 1e9, "committable": True}})


@pytest.mark.parametrize(
    "rows",
    [
        f" most: gas_0 + spare_0 - 1e9 on_0 = 0\n{BOUNDED}",
        f" size: size_0 - 1e9 on_0 = 0\n most: gas_0 - size_0 <= 0\n{BOUNDED}",
        f" size: size_0 - 1e3 on_0 <= 0\n most: gas_0 - 1e3 size_0 <= 0\n{BOUNDED}",
        f" m: gas_0 + spare_0 + 1e9 off_0 = 1e9\n e: on_0 + off_0 = 1\n{BOUNDED}Binary\n off_0\n",
    ],
)
def test_an_m_in_an_equation_or_in_several_rows_is_tightened(tmp_path, rows):
    solver = area(tmp_path, rows).own_solver()
    assert isinstance(solver, Solver)
    relaxed = solver.solve(Request([Charge([("t", 0, 1)], 0, [])], [], whole=False))
    assert relaxed
    assert relaxed.plan["on_{t}"] == pytest.approx(100 / 200)
    assert go_alone(area(tmp_path, rows)).cost == pytest.approx(11_000)


def test_an_implied_row_cuts_off_no_whole_solution():
    rng, tried = np.random.default_rng(0), 0
    while tried < 60:
        weights = rng.choice([0, 0, 1, 2, -1, -300], (3, 6)).astype(float)
        weights[:, :2] = rng.choice([0, 0, -2e4, 2e4], (3, 2))
        most = rng.choice([0, 0, 0, 5, 2e4], 3)
        least = np.where(rng.random(3) < 0.5, most, -np.inf)
        lower = np.append([0.0, 0], rng.choice([0, 0, 0, -9], 4))
        upper = np.append([1.0, 1], rng.choice([50, 1e5], 4))
        model = Rows(lower, upper, sparse.csr_array(weights), least, most, np.arange(2))
        rows, limits = implied_rows(model)
        for (row, limit), on in product(zip(rows.toarray(), limits, strict=True), np.ndindex(2, 2)):
            bounds = Bounds(np.append(on, lower[2:]), np.append(on, upper[2:]))
            worst = milp(-row, bounds=bounds, constraints=(weights, least, most))
            assert worst.fun is None or -worst.fun <= limit + 1e-6
        tried += len(limits)
