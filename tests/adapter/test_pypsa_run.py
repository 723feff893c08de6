"""A PyPSA area beside pglib areas on a real cluster."""

import json
from pathlib import Path

import numpy as np
import pytest
from tieline.area.engines.own.appraisal import searched_prices
from tieline.area.engines.own.conformance import examine
from tieline.area.engines.own.model import OwnModel
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Networks, Settings
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.solvers.relaxation import prices_only
from tieline.study import load_study, read_result

from tests.cluster.rig import NORTH, Rig

pytest.importorskip("pypsa", reason="`make test` installs it")
from bench.own_solver import WHAT_IF, compare
from tests.catalogue.mixed_study import MixedStudy


def test_a_day_of_runs_matches_pypsas_central_solve(tmp_path: Path) -> None:
    settings = Settings(
        3, (6, 9), periods=8, period_minutes=180, seed=3, networks=Networks.ALL, buses=4
    )
    study = MixedStudy(tmp_path, settings, count=1)
    assert (study.folder / "scenarios" / WHAT_IF / "areas" / f"{NORTH}.json").exists()
    day_ahead, what_if, intraday = runs = list(compare(study, tmp_path, replicas=1))

    assert [run.result.version for run in runs] == [1, None, 2]
    assert what_if.central.cost > day_ahead.central.cost
    for run in runs:
        assert run.valid
        assert run.honest
        assert run.cost <= 1.02 * run.central.cost
    for run, scenario in ((day_ahead, None), (what_if, WHAT_IF)):
        assert "null" not in json.dumps(run.result.end_prices)
        assert audit(load_study(study.folder, scenario), run.result, also=wrong_prices).valid
    before, after = (
        json.loads(run.result.plan_json[NORTH])["series"]["storage_units/battery/state_of_charge"]
        for run in (day_ahead, intraday)
    )
    assert np.ptp(before) > 10
    assert after[: settings.event_period] == before[: settings.event_period]


def test_it_takes_part_with_reactances_on_its_ties(tmp_path: Path) -> None:
    settings = Settings(
        2, (8, 10), ties=4, periods=3, seed=3, networks=Networks.ALL, buses=6, reactances=True
    )
    mixed = MixedStudy(tmp_path / "mixed", settings, count=1)
    study = load_study(mixed.folder)
    ours, same = (AreaInputs.from_study(s, NORTH).mesh for s in (study, load_study(mixed.source)))
    assert ours and same
    assert ours.thevenin == pytest.approx(same.thevenin)
    findings = examine(AreaInputs.from_study(study, NORTH)).findings()
    assert next(finding for finding in findings if finding.check == "market flows").passed

    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study = mixed.folder
    with rig.running():
        rig.run("--out", out := rig.new_result()).json()
    verdict = audit(study, read_result(out))
    rig.assert_right_prices(out)
    assert verdict.violations == ()
    assert verdict.physical_error_mw is not None


def test_prices_that_a_store_and_lines_couple_are_all_found(tmp_path: Path) -> None:
    settings = Settings(
        3, (6, 9), periods=8, period_minutes=180, seed=3, networks=Networks.ALL, buses=4
    )
    study = load_study(MixedStudy(tmp_path, settings, count=1).folder, WHAT_IF)
    model = OwnModel(AreaInputs.from_study(study, NORTH))
    usual = np.full(model.terms.shape, 120.0)
    plan = model.solve(prices_only(-usual, 0), model.nothing_fixed(), integral=True)
    random = np.random.default_rng(0)
    for _ in range(30):
        proposed = usual * random.normal(1, 0.2, 8)
        assert np.isfinite(searched_prices(model, plan.on > 0.5, plan.exports_mw, proposed)).all()
