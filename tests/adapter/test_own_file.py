from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.own.bid_curves import amount_due, bid_curves_for
from tieline.area.engines.own.model import OwnModel
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator import validate
from tieline.common.engine_error import EngineError
from tieline.reference.central import solve_central
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import Terms, prices_only
from tieline.study import InputError, load_study

from tests.adapter.example import EXAMPLE, example_study


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"solver": "nowhere:Solver"}, "solver: 'nowhere:Solver' cannot be loaded"),
        ({"solver": "os:abort"}, "solver: 'os:abort' cannot be loaded"),
        ({"solver": "valley:Highs"}, "solver: 'valley:Highs' is not a subclass"),
        ({"solver": "valley:Solver"}, "solver: .* lacks __init__, cost, solve"),
        ({"lake_mwh": None}, "lake_mwh: is missing"),
        ({"demand_mw": [1] * 9}, "a series must have 8 periods for this run, not 9"),
        ({"gas": {"per_mwh": 0}}, "solver: .* typical_price"),
        ({"gas": 7}, "cannot be read by valley:Valley"),
        ({"start": "today"}, "start: must be a time"),
        ({"outages": {}}, "outages: is for pglib-uc files"),
    ],
)
def test_a_bad_file_is_named(tmp_path: Path, changes: dict[str, Any], message: str) -> None:
    with pytest.raises(InputError, match=f"valley.json: {message}"):
        load_study(example_study(tmp_path, **changes))


def test_an_engine_can_change_neither_its_file_nor_the_plan_that_it_checks(tmp_path: Path) -> None:
    study = load_study(example_study(tmp_path, solver="tests.adapter.gallery:Scribbles"))
    model = OwnModel(inputs := AreaInputs.from_study(study, "valley"))
    terms = prices_only(np.full(model.terms.shape, -70.0), 0)
    answer = model.solve(terms, model.nothing_fixed(), integral=True)
    plan = model.plan(answer)
    made, verdict = plan.to_json(), validate(inputs, plan)
    assert plan.to_json() == made
    assert verdict.violations == ()
    assert verdict.cost == pytest.approx(answer.cost)


def test_an_engine_that_hangs_while_it_reads_its_file_is_stopped(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tieline.study.own_file.LEAST_READING_S", 0, raising=False)
    with pytest.raises(EngineError, match="gave no answer"):
        load_study(example_study(tmp_path, solver="tests.adapter.gallery:HangsWhileReading"))


def test_what_needs_a_pglib_file_says_so() -> None:
    with pytest.raises(InputError, match="brings its own solver"):
        solve_central(load_study(EXAMPLE))


def test_the_charges_interpolate_the_terms() -> None:
    random, shape = np.random.default_rng(1), (2, 5)
    ties = [TieEnd(name, 0, np.full(5, -300.0), np.full(5, 500.0), None, None) for name in "ab"]
    targets_mw, exports_mw = random.uniform(-300, 500, (2, *shape))
    terms = Terms(targets_mw, random.normal(0, 30, shape), random.random(shape), np.ones(5), 7, 0)
    off_mw = exports_mw - targets_mw
    linear = (terms.multipliers * off_mw + 7 * np.abs(off_mw)).sum()
    square = ((terms.tie_weights * off_mw**2).sum() + (off_mw.sum(axis=0) ** 2).sum()) / 2
    due = amount_due(bid_curves_for(ties, terms), dict(zip("ab", exports_mw, strict=True)))
    assert square <= due - linear <= square * 9 / 8
