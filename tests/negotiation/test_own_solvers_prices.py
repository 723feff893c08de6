"""The price of a full tie between areas whose own solvers report no prices."""

import json
from pathlib import Path

import pytest
from tieline.study import Study, load_study

from bench.rehearsal import Rehearsal, Setting, rehearse

pytestmark = pytest.mark.usefixtures("named_engines")


def valleys(
    folder: Path, ties: int, exporter: float, importer: float, lake_mwh: float = 0
) -> Study:
    """Each has a gas plant at the given price. Only the exporter may have a lake."""
    (folder / "areas").mkdir(parents=True)
    links = {f"t{n}": {"from": "a", "to": "b", "limit_mw": 100} for n in range(ties)}
    grid = {"periods": 3, "areas": ["a", "b"], "ties": links}
    (folder / "grid.json").write_text(json.dumps(grid))
    for name, price, lake in [("a", exporter, lake_mwh), ("b", importer, 0)]:
        gas = {"min_mw": 0, "max_mw": 1000, "per_mwh": price, "per_hour": 0}
        area = {"solver": "valley:Valley", "demand_mw": [500] * 3, "lake_mwh": lake, "gas": gas}
        (folder / f"areas/{name}.json").write_text(json.dumps(area))
    return load_study(folder)


def play(study: Study, negotiator: Path, base: Rehearsal | None = None) -> Rehearsal:
    from_period = 2 if base else 0
    setting = Setting(
        negotiator, floor=lambda *_: 2, base=base, from_period=from_period, improve_for_s=0
    )
    run = rehearse(study, setting)
    assert run.result, run.reason
    return run


@pytest.mark.parametrize(("ties", "exporter", "importer"), [(1, 40, 500), (2, 4, 50)])
def test_a_full_tie_that_is_kept_has_todays_price(
    ties: int, exporter: float, importer: float, negotiator: Path, tmp_path: Path
) -> None:
    base = play(valleys(tmp_path / "before", ties, 40, 50), negotiator)
    run = play(valleys(tmp_path / "after", ties, exporter, importer), negotiator, base)
    assert run.prices
    assert run.prices["t0"] == pytest.approx([(exporter + importer) / 2], rel=0.1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue W5: a first run takes some rent for an own solver's price on a full tie",
)
def test_a_full_tie_of_a_first_run_is_priced_halfway(negotiator: Path, tmp_path: Path) -> None:
    run = play(valleys(tmp_path, 1, 400, 50, lake_mwh=9000), negotiator)
    assert run.prices
    assert run.prices["t0"] == pytest.approx([25] * 3, rel=0.1)
