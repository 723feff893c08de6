from pathlib import Path

import numpy as np
from tieline.area.engines.own.engine import OwnEngine
from tieline.area.model.inputs import AreaInputs
from tieline.study import load_study

from tests.adapter.example import example_study


def test_the_bound_allows_for_a_search_that_stopped_early(tmp_path: Path) -> None:
    def bound(solver: str) -> float:
        study = load_study(example_study(tmp_path, solver=f"tests.adapter.gallery:{solver}"))
        engine = OwnEngine(AreaInputs.from_study(study, "valley"))
        return engine.bounds(np.full(engine.terms.shape, -20.0), shortfall_price=1e5).integral

    assert bound("StopsEarly") <= bound("Valley") + 1e-3
