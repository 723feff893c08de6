import json

import pytest
from tieline.reference.audit import audit
from tieline.reference.central import solve
from tieline.study import load_study
from tieline.study.documents import write_json

from tests.catalogue import TINY


def test_both_relaxations_and_the_schedule_keep_a_shared_limit(tmp_path, monkeypatch):
    folder = tmp_path / "study"
    TINY["pair"].study.write(folder)
    unlimited = solve.solve_central(load_study(folder))
    limits = {"exports": {"net_exports": {"north": 1}, "limit_mw": [5, -3, 10, 1000]}}
    grid = json.loads((folder / "grid.json").read_bytes())
    write_json(folder / "grid.json", grid | {"limits": limits})
    study = load_study(folder)

    limited, bound = solve.solve_central(study), solve.relax_central(study).bound
    assert limited.result
    assert unlimited.result
    assert audit(study, limited.result).valid
    assert {each.rule for each in audit(study, unlimited.result).violations} == {"shared_limit"}
    monkeypatch.setattr(solve, "MOST_UNIT_PERIODS_IN_ONE", 0)
    assert solve.relax_central(study).bound == pytest.approx(bound, rel=1e-3)
