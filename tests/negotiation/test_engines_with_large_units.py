"""Tiny studies whose engines or slow areas no price brings to agree."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.area.engines.solver_choice import BIDS_ONLY, BIDS_ONLY_MILP
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.cluster.rig import Rig
from tests.differential.costs import linear_trial
from tests.known_issues import expect, known_issue
from tests.negotiation.test_when_to_stop import study_of, tie, unit


def large_units_behind_a_ramp(tmp_path):
    """Neither area may shed load. A central solve costs 109,100."""
    small, large = unit(50, 70, 25, start=500, on=0, lasts=2), unit(400, 10, 240, start=2000, on=0)
    others = unit(200, 60, 120, start=500), unit(400, 50, 200, start=500, on=0)
    study_of(
        tmp_path,
        tie("ab", 200, ramp_mw=20),
        a=([250, 290, 180, 390, 240, 240], small, large),
        b=([260, 430, 410, 430, 220, 320], *others),
    )
    for path in tmp_path.glob("areas/*.json"):
        area = json.loads(path.read_text())
        del area["shedding_price"]
        write_json(path, area)
    return load_study(tmp_path)


# An exact engine passes, and a heuristic one shows U8.
ENGINES = pytest.mark.parametrize(
    "engine",
    [
        BIDS_ONLY_MILP,
        pytest.param(
            BIDS_ONLY,
            marks=[
                pytest.mark.long,
                known_issue(
                    "known issue U8 (W): Beside an engine that proves no bound and often misses its"
                    " best plan, a tiny study of large units can be far too dear, with `wide_gap`"
                    " set, or be refused. Have the engine solve such a model exactly."
                ),
            ],
        ),
    ],
)


@ENGINES
def test_two_engines_agree_within_a_hundred_calls(tmp_path, negotiator, engine):
    study = large_units_behind_a_ramp(tmp_path)
    setting = Setting(negotiator, floor=lambda *_: 0.5, floors_only=True, bids_only=("a", "b"))
    expect(rehearse(study, replace(setting, engine=engine, deadline_s=50, improve_for_s=0)).result)


def test_two_engines_agree_on_a_cluster(tmp_path):
    rig = Rig(tmp_path, 1, "--replicas", 1, "--solver", BIDS_ONLY_MILP, "--solve-floor", 0.5)
    large_units_behind_a_ramp(study := tmp_path / "engines")
    rig.study = study
    with rig.running():
        assert rig.run(deadline="50s").status == 0


def test_a_slow_engine_behind_a_ramp_is_priced_in_time(tmp_path, negotiator):
    units = unit(200, 40, 80, on=0), unit(300, 45, 120, start=500)
    study = study_of(
        tmp_path,
        tie("ab", 200, ramp_mw=50),
        a=([534.092, 397.335], *units, unit(400, 80, 200, start=2000, lasts=2)),
        b=([138.928, 213.761], unit(400, 75, 160, start=500, on=0, lasts=2)),
    )
    setting = Setting(negotiator, floor=lambda area, _: 40 if area == "b" else 0.25)
    assert rehearse(study, replace(setting, floors_only=True, bids_only=("b",))).result


def test_a_wider_limit_makes_no_run_dearer_beside_a_slow_area(tmp_path, negotiator):
    assert dict(linear_trial(4061, tmp_path, negotiator)).keys() == {"published"}


def test_a_slow_area_in_a_loop_is_priced_in_time(negotiator):
    setting = Setting(negotiator, floor=lambda area, _: 40 if area == "a0" else 2, improve_for_s=0)
    study = load_study(Path(__file__).parent / "slow-in-a-loop")
    assert rehearse(study, replace(setting, floors_only=True)).result
